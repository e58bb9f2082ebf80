#pragma once

#include <atomic>

#include "cli/repository/records.h"
#include "node/control_client.h"

namespace quorate {

struct DescribedNode {
  NodeConfig node;
  VolumeDescription description;
};

// The answers of the storage nodes that agree on the membership and the history. They include a
// quorum of every log.
struct VolumeStatus {
  // This machine's clock had reached it, and so had the writers' or, if none is running, the
  // storage nodes'.
  UnixTime start_time = 0;
  // On this machine's clock alone.
  UnixTime local_start_time = 0;
  // The median of the storage nodes' clocks.
  UnixTime storage_time = 0;
  // The earlier of that and the time of the writers, if one is running.
  UnixTime node_time = 0;
  // S2: every entry that was chosen before start_time is at or below its log's position.
  LogPositions targets;
  std::vector<DescribedNode> nodes;
  bool has_every_node = false;

  // Returns kSame if any node does for that log, or else kOther if any node does.
  [[nodiscard]] HistoryMatch get_match(Slot slot) const;
  // Returns, for each log, the later of headers and the last entry that a node knows to be chosen.
  [[nodiscard]] LogHeaders get_last_chosen(LogHeaders headers = {}) const;
};

// Calls the storage nodes of a cluster file, which it reloads to follow new nodes and certificates.
class VolumeClient {
 public:
  static Result<std::unique_ptr<VolumeClient>> create(const std::filesystem::path& cluster_file);

  VolumeClient(std::filesystem::path cluster_file, ClusterConfig config, Credentials credentials)
      : cluster_file_(std::move(cluster_file)),
        config_(std::move(config)),
        control_(std::move(credentials)) {}

  [[nodiscard]] const ClusterConfig& get_config() const { return config_; }
  [[nodiscard]] ControlClient& get_control() { return control_; }
  // Returns this machine's time, less the lead over the cluster that the last status has shown.
  // Thread-safe.
  [[nodiscard]] UnixTime get_cluster_time() const { return get_unix_time() - clock_lead_; }
  // Returns whether the last status has shown that lead over both the writers and the storage
  // nodes.
  [[nodiscard]] bool is_clock_lead_confirmed() const { return is_clock_lead_confirmed_; }

  // Fails with kUnavailable without a quorum.
  Result<VolumeStatus> query_status(const std::optional<ArchiveHold>& hold,
                                    const LogHeaders& known_entries = {});

  // Fails unless volume is this cluster's.
  [[nodiscard]] Result<void> check_volume(const VolumeIdentity& volume) const;

 private:
  Result<void> reload_config();
  void limit_start_time(VolumeStatus& status, Duration query_duration);

  std::filesystem::path cluster_file_;
  ClusterConfig config_;
  std::chrono::steady_clock::time_point next_reload_time_;
  ControlClient control_;
  std::atomic<UnixTime> clock_lead_ = 0;
  bool is_clock_lead_confirmed_ = false;
};

// Returns the answer to a BackupRequest, or an error that names the node.
template <typename Reply>
Result<Reply> take_reply(const NodeConfig& node, Result<NodeReport>& report) {
  if (!report) {
    return make_error(ErrorCode::kUnavailable, "{}: {}", node.name, report.error()->message);
  }
  return std::move(std::get<Reply>(report->backup));
}

}  // namespace quorate
