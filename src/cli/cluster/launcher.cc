#include "cli/cluster/launcher.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <csignal>
#include <set>
#include <thread>

#include "cli/cluster/cluster_directory.h"
#include "cli/cluster/daemon.h"
#include "cli/cluster/init.h"
#include "cli/cluster/slow_nodes.h"
#include "cli/cluster/status.h"
#include "node/cluster_file.h"
#include "node/node_process.h"
#include "platform/tcp.h"

namespace quorate {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = std::chrono::milliseconds(25);
constexpr Duration kStartTimeout = std::chrono::seconds(120);
// How long start waits for storage nodes that the writers can do without.
constexpr Duration kStorageGracePeriod = std::chrono::seconds(5);
constexpr Duration kStopTimeout = std::chrono::seconds(10);

// The default is a share of the disk, which here holds other things too.
constexpr std::uint32_t kDiskReserveMb = 256;

// Detects a conflict before the ports are recorded in the cluster file.
Result<void> check_ports_are_free(const ClusterConfig& config) {
  EpollEventLoop loop;
  for (const NodeConfig& node : config.nodes) {
    for (const auto& address :
         {std::optional(node.address), node.sql_address, node.metrics_address}) {
      if (!address) continue;
      Result<void> result = create_tcp_listener(loop, *address, nullptr)->open([](auto) {});
      if (result) continue;
      result.error()->message += "; choose another --base-port";
      return result;
    }
  }
  return {};
}

Result<void> create_cluster(const ClusterDirectory& directory, const ClusterStartOptions& options,
                            VolumeContents contents) {
  const std::size_t writer_count = options.writer_count.value_or(kDefaultNodeCount);
  const std::size_t storage_node_count = options.storage_node_count.value_or(kDefaultNodeCount);
  ClusterConfig config =
      TRY(plan_cluster({.writer_hosts = std::vector<std::string>(writer_count, "127.0.0.1"),
                        .storage_hosts = std::vector<std::string>(storage_node_count, "127.0.0.1"),
                        .base_port = options.base_port,
                        .segment_count = options.segment_count}));
  if (!options.uses_tls) config.tls_directory.reset();
  config.writer_cache_mb = options.cache_mb.value_or(get_default_writer_cache_mb(writer_count));
  config.writer_threads = options.writer_thread_count;
  config.replace_after_s = options.replace_after_s;
  config.disk_reserve_mb = kDiskReserveMb;
  TRY(check_ports_are_free(config));
  for (const NodeConfig& node : get_nodes(config, NodeRole::kStorage)) {
    TRY(DataDirectory::create_volume(directory.get_data_directory(node), contents));
  }
  return create_cluster_file(config, directory.get_cluster_file());
}

Result<void> check_fixed_options(const ClusterConfig& config, const ClusterStartOptions& options) {
  const auto check = [](std::string_view name, std::optional<std::uint32_t> given,
                        std::size_t existing) -> Result<void> {
    if (!given || *given == existing) return {};
    return make_error(ErrorCode::kInvalidParameterValue,
                      "{0} {1} differs from the existing cluster, which has {0} {2}", name, *given,
                      existing);
  };
  TRY(check("--writers", options.writer_count, get_nodes(config, NodeRole::kWriter).size()));
  TRY(check("--storage-nodes", options.storage_node_count,
            get_nodes(config, NodeRole::kStorage).size()));
  // The node on the first port may have been removed, so any range with every node in it matches.
  const auto is_outside_range = [&](const NodeConfig& node) {
    return node.sql_address.value_or(node.address).port <= options.base_port ||
           node.address.port >= options.base_port.value_or(0) + kMaxPortCount;
  };
  if (std::ranges::any_of(config.nodes, is_outside_range)) {
    TRY(check("--base-port", options.base_port, get_base_port(config)));
  }
  TRY(check("--replace-after-s", options.replace_after_s,
            config.replace_after_s.value_or(kDefaultReplaceAfterSeconds)));
  TRY(check("--segments", options.segment_count, config.segment_count));
  if (options.uses_tls && !config.tls_directory) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "--tls differs from the existing cluster, which has no certificates");
  }
  return {};
}

Result<ClusterConfig> load_or_create_cluster(const ClusterDirectory& directory,
                                             const ClusterStartOptions& options,
                                             VolumeContents contents) {
  if (!TRY(probe_path(directory.get_cluster_file()))) {
    TRY(ensure_directory(directory.get_path() / "run"));
    const auto lock = TRY(try_lock_file(directory.get_path() / "run" / "creation"));
    if (!lock) {
      return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                        "another process is creating a cluster in {}",
                        directory.get_path().native());
    }
    if (!TRY(probe_path(directory.get_cluster_file()))) {
      TRY(create_cluster(directory, options, contents));
    }
  }
  ClusterConfig config = TRY(directory.load_config());
  TRY(check_fixed_options(config, options));
  return config;
}

// Fails if only some storage nodes await a restore, which can then neither be repeated nor finish.
Result<bool> is_awaiting_restore(const ClusterDirectory& directory, const ClusterConfig& config) {
  const std::vector<NodeConfig> nodes = get_nodes(config, NodeRole::kStorage);
  const std::size_t awaiting_count = std::ranges::count_if(nodes, [&](const NodeConfig& node) {
    return DataDirectory::awaits_restore(directory.get_data_directory(node));
  });
  if (awaiting_count == 0 || awaiting_count == nodes.size()) return awaiting_count > 0;
  return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                    "the restore into {} has finished on only {} of {} storage nodes; restore into "
                    "a new directory",
                    directory.get_path().native(), nodes.size() - awaiting_count, nodes.size());
}

// Starts each of the given nodes that is down, and waits until all are up.
class Launcher {
 public:
  Launcher(const ClusterDirectory& directory, const ClusterConfig& config,
           const ClusterStartOptions& options, std::vector<NodeConfig> nodes)
      : directory_(directory),
        nodes_(std::move(nodes)),
        options_(options),
        slow_nodes_(select_slow_nodes(get_topology(config))) {}

  Result<void> run() {
    const Clock::time_point start_time = Clock::now();
    while (true) {
      // Repeated, because a process that was killed just before this call may still be exiting.
      TRY(launch_missing_nodes());
      const ClusterStatus status = TRY(get_cluster_status(directory_.get_path()));
      const Clock::duration elapsed_time = Clock::now() - start_time;
      const auto pending = std::ranges::find_if(status.nodes, [&](const NodeStatus& node) {
        const bool is_required =
            node.node.role == NodeRole::kWriter || elapsed_time < kStorageGracePeriod || !node.pid;
        return is_required && std::ranges::count(nodes_, node.node) > 0 &&
               node.state != NodeState::kUp;
      });
      if (pending == status.nodes.end()) return {};
      const auto witness = std::ranges::find_if(status.nodes, &NodeStatus::shows_loss);
      if (witness != status.nodes.end() && elapsed_time > kStorageGracePeriod) {
        return make_error(ErrorCode::kDataCorrupted, "{} refuses to work: {}", witness->node.name,
                          witness->detail);
      }
      if (elapsed_time > kStartTimeout) {
        return make_error(ErrorCode::kUnavailable, "{} is not ready after {} s: {} (log: {})",
                          pending->node.name, kStartTimeout / std::chrono::seconds(1),
                          pending->detail, directory_.get_log_file(pending->node).native());
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }

  Result<void> launch_missing_nodes() {
    for (const NodeConfig& node : nodes_) {
      if (directory_.find_process(node)) continue;
      if (!launched_nodes_.insert(node.id).second) return make_exit_error(node);
      TRY(start_daemon(get_arguments(node), directory_.get_lock_file(node),
                       directory_.get_log_file(node)));
    }
    return {};
  }

 private:
  [[nodiscard]] Failure make_exit_error(const NodeConfig& node) const {
    const std::filesystem::path log_file = directory_.get_log_file(node);
    std::string log = read_whole_file(log_file).value_or("");
    absl::StripTrailingAsciiWhitespace(&log);
    return make_error(ErrorCode::kUnavailable, "{} exited during start; {} ends with:\n{}",
                      node.name, log_file.native(), log.substr(log.rfind('\n') + 1));
  }

  [[nodiscard]] std::vector<std::string> get_arguments(const NodeConfig& node) const {
    std::vector<std::string> arguments = {std::filesystem::read_symlink("/proc/self/exe"),
                                          std::string(get_role_name(node.role)), "--enable-faults"};
    const auto add_option = [&](const char* name, std::string value) {
      arguments.insert(arguments.end(), {name, std::move(value)});
    };
    const auto add_delay = [&](const char* name, Duration delay) {
      const double milliseconds = std::chrono::duration<double, std::milli>(delay).count();
      if (milliseconds > 0) add_option(name, fmt::format("{}", milliseconds));
    };
    add_option("--name", node.name);
    add_option("--cluster-file", directory_.get_cluster_file());
    add_option("--data-dir", directory_.get_data_directory(node));
    add_delay("--zone-rtt-ms", options_.zone_round_trip);
    if (node.role == NodeRole::kWriter) {
      add_delay("--cache-lag-ms", options_.cache_lag);
      if (options_.cache_mb) add_option("--cache-mb", std::to_string(*options_.cache_mb));
      if (const auto count = options_.writer_thread_count) {
        add_option("--threads", std::to_string(*count));
      }
    }
    if (slow_nodes_[get_node_index(node.id)]) {
      add_delay("--send-delay-ms", options_.slow_storage_delay);
    }
    return arguments;
  }

  const ClusterDirectory& directory_;
  std::vector<NodeConfig> nodes_;
  const ClusterStartOptions& options_;
  const NodeSet slow_nodes_;
  std::set<NodeId> launched_nodes_;
};

// Returns whether all of nodes exited within kStopTimeout.
bool terminate_nodes(const ClusterDirectory& directory, const std::vector<NodeConfig>& nodes,
                     int signal_number) {
  for (const NodeConfig& node : nodes) {
    if (const std::optional<pid_t> pid = directory.find_process(node)) {
      // A paused process handles a signal only after SIGCONT.
      kill(*pid, SIGCONT);
      kill(*pid, signal_number);
    }
  }
  const Clock::time_point deadline = Clock::now() + kStopTimeout;
  const auto is_running = [&](const NodeConfig& node) {
    return directory.find_process(node).has_value();
  };
  while (std::ranges::any_of(nodes, is_running)) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

}  // namespace

Result<std::string> start_cluster(const ClusterStartOptions& options) {
  const ClusterDirectory directory(options.data_directory);
  const ClusterConfig config =
      TRY(load_or_create_cluster(directory, options, VolumeContents::kEmpty));
  if (TRY(is_awaiting_restore(directory, config))) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      "the restore into {} has not finished; repeat `quorate restore`",
                      directory.get_path().native());
  }
  TRY(Launcher(directory, config, options, config.nodes).run());
  return format_dsn(config, get_nodes(config, NodeRole::kWriter));
}

Result<ClusterConfig> start_restore_target(const ClusterStartOptions& options) {
  const ClusterDirectory directory(options.data_directory);
  ClusterConfig config = TRY(load_or_create_cluster(directory, options, VolumeContents::kRestored));
  const std::vector<NodeConfig> nodes = get_nodes(config, NodeRole::kStorage);
  if (!TRY(is_awaiting_restore(directory, config))) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      "{} already holds a cluster; restore into a new directory",
                      directory.get_path().native());
  }
  TRY(Launcher(directory, config, options, nodes).launch_missing_nodes());
  return config;
}

Result<void> start_local_node(const std::filesystem::path& data_directory, const NodeConfig& node) {
  const ClusterDirectory directory(data_directory);
  return Launcher(directory, TRY(directory.load_config()), {}, {node}).run();
}

Result<void> stop_local_nodes(const std::filesystem::path& data_directory,
                              const std::vector<NodeConfig>& nodes) {
  const ClusterDirectory directory(data_directory);
  if (terminate_nodes(directory, nodes, SIGTERM) || terminate_nodes(directory, nodes, SIGKILL)) {
    return {};
  }
  return make_error(ErrorCode::kInternalError, "a {} process is still running after SIGKILL",
                    get_role_name(nodes.front().role));
}

Result<void> delete_local_node(const std::filesystem::path& data_directory,
                               const NodeConfig& node) {
  return remove_directory(ClusterDirectory(data_directory).get_data_directory(node));
}

Result<void> stop_cluster(const std::filesystem::path& data_directory) {
  const ClusterConfig config = TRY(ClusterDirectory(data_directory).load_config());
  TRY(stop_local_nodes(data_directory, get_nodes(config, NodeRole::kWriter)));
  return stop_local_nodes(data_directory, get_nodes(config, NodeRole::kStorage));
}

}  // namespace quorate
