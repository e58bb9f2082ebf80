#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "node/control.h"

namespace quorate {

enum class NodeState { kUp, kRecovering, kFenced, kDown };

struct NodeStatus {
  NodeConfig node;
  // A process that does not answer, such as a paused one, is down but has a pid.
  NodeState state = NodeState::kDown;
  std::string detail;
  std::vector<Metric> metrics;
  // The nodes for which a restart of this node's logs waits.
  std::vector<std::string> awaited_names;
  // See NodeReport.
  bool shows_loss = false;
  std::vector<std::string> quarantined_snapshots;
  std::vector<KnownNode> known_nodes;
  // Empty for a storage node.
  std::string dsn;
  // For a local cluster only.
  std::optional<pid_t> pid;
  std::optional<std::filesystem::path> data_directory;
  // A process of another directory answers at the address of the node.
  bool is_address_taken = false;
};

struct ClusterStatus {
  std::vector<NodeStatus> nodes;
  // The newest that a node has reported, or version 0.
  Membership membership;
  // Element n is the number of segments that have n replicas on nodes that are up.
  std::array<std::uint32_t, kReplicaCount + 1> segment_counts{};
  // The option that selects this cluster in a shell command, if the status was read through one.
  std::string location_option;
};

// A node that does not answer within timeout counts as down.
Result<ClusterStatus> query_nodes(const ClusterConfig& config, Duration timeout);

// These return within two seconds.
Result<ClusterStatus> query_nodes(const ClusterConfig& config);
Result<ClusterStatus> get_cluster_status(const std::filesystem::path& data_directory);
Result<ClusterStatus> get_remote_cluster_status(const std::filesystem::path& cluster_file);

// Fails if the nodes of another directory, such as the original of a copy, run at the addresses of
// the local cluster.
Result<void> check_addresses_are_own(const std::filesystem::path& data_directory);

// Fails if no node has reported a membership.
Result<Membership> get_membership(const ClusterStatus& status);

// Returns the connection strings of the writers that are up, and fails if there is none.
Result<std::vector<std::string>> get_running_writer_dsns(const ClusterStatus& status);

// The same, but repeats get_status for up to 10 s while no writer is up.
Result<std::vector<std::string>> wait_for_writer_dsns(
    const std::function<Result<ClusterStatus>()>& get_status);

[[nodiscard]] std::string format_status_json(const ClusterStatus& status);

// Omits the connection strings, which contain the password.
[[nodiscard]] std::string format_status_table(const ClusterStatus& status);

}  // namespace quorate
