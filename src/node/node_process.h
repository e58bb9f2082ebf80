#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "node/data_directory.h"
#include "node/fault_controller.h"
#include "platform/epoll_event_loop.h"
#include "protocol/snapshot.h"

namespace quorate {

// The command line of `quorate writer` and `quorate storage`.
struct NodeOptions {
  std::filesystem::path cluster_file;
  std::string name;
  // Required for a storage node.
  std::optional<std::filesystem::path> data_directory;
  // Override the addresses of the cluster file for binding only.
  std::optional<SocketAddress> listen_address;
  std::optional<SocketAddress> sql_listen_address;
  std::optional<std::uint32_t> cache_mb;
  std::optional<std::uint32_t> thread_count;
  bool enables_faults = false;
  // Require enables_faults.
  SimulatedDelays delays;
};

// What a process provides to its role. All of it lives until the process exits.
struct NodeEnvironment {
  const NodeOptions& options;
  const ClusterConfig& config;
  const NodeConfig& node;
  EpollEventLoop& loop;
  Network& network;
  // For SQL clients.
  TlsContext client_tls;
  // Null without options.data_directory.
  DataDirectory* data_directory;
  // Null without options.enables_faults.
  DiskFaultInjector* disk_fault_injector;
};

// The part of a process that differs between writers and storage nodes.
class NodeService {
 public:
  virtual ~NodeService() = default;

  virtual Result<void> start() = 0;
  [[nodiscard]] virtual NodeReport get_report() const = 0;

  // Returns nullptr at a writer.
  [[nodiscard]] virtual PageDatabase* find_page_database() { return nullptr; }

  // See ControlRequest::pins_snapshot.
  virtual Result<Snapshot> pin_applied_snapshot() {
    return make_error(ErrorCode::kFeatureNotSupported, "the node is not a writer");
  }

  // Suspends the calling fiber until the change is committed.
  virtual Result<void> change_membership(const MembershipChange& /*change*/) {
    return make_error(ErrorCode::kFeatureNotSupported, "only a writer changes the membership");
  }

  // See ControlRequest::cold_log_check. Suspends the calling fiber.
  virtual LogIndex count_cold_entries(EntryId /*previous*/) { return 0; }

  // See StorageNode.
  [[nodiscard]] virtual std::optional<DiskSummary> get_disk_summary(
      const LogPositions& /*available*/) const {
    return std::nullopt;
  }
  virtual void suspend_appends() {}
  virtual Result<void> force_restart(const ForcedRestartPlan& /*plan*/) {
    return make_error(ErrorCode::kFeatureNotSupported, "the node stores no logs");
  }

  [[nodiscard]] virtual ForcedRestartList get_forced_restarts() const { return {}; }

  // These can suspend the calling fiber.
  virtual Result<BackupReply> serve_backup(const BackupRequest& /*request*/) {
    return make_error(ErrorCode::kFeatureNotSupported, "the node stores no volume");
  }
  virtual Result<void> serve_restore(const RestoreRequest& /*request*/) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      "the node does not await a restore, which needs a new cluster");
  }

  // Once this holds, the process replaces itself with a new one. See HaltCause::kStaleProcess.
  [[nodiscard]] virtual bool is_stale() const = 0;
  // See StorageNode. Once there is one, the process exits.
  [[nodiscard]] virtual std::optional<std::uint8_t> find_conflicting_zone() const {
    return std::nullopt;
  }

  // Begins a graceful shutdown. The process exits once is_drained, or after a timeout.
  virtual void drain() {}
  [[nodiscard]] virtual bool is_drained() const { return true; }
};

Result<std::unique_ptr<NodeService>> create_writer_service(const NodeEnvironment& environment);
Result<std::unique_ptr<NodeService>> create_storage_service(const NodeEnvironment& environment);
// Stands in for the storage service until a restore has filled the data directory.
Result<std::unique_ptr<NodeService>> create_restore_service(const NodeEnvironment& environment);

// Sets up the log, the signals and the limits of a long-running process.
void configure_process(const std::string& name);

// Returns the number of log entries in snapshot. Its difference between nodes is their lag.
[[nodiscard]] std::uint64_t count_entries(const Snapshot& snapshot);

// Runs a node until SIGTERM or SIGINT and then exits the process. Returns only an error.
Result<void> run_node(NodeRole role, const NodeOptions& options);

// Returns the cache size of each of process_count writers that share this machine.
[[nodiscard]] std::uint32_t get_default_writer_cache_mb(std::size_t process_count);

}  // namespace quorate
