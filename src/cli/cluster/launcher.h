#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "node/cluster_config.h"

// Runs every node of a cluster as a process on this machine.

namespace quorate {

inline constexpr std::uint32_t kDefaultNodeCount = 6;

struct ClusterStartOptions {
  std::filesystem::path data_directory;

  // Fixed when the cluster is created. Later calls omit them or repeat the same values.
  std::optional<std::uint32_t> writer_count;
  std::optional<std::uint32_t> storage_node_count;
  std::optional<std::uint32_t> base_port;
  std::optional<std::uint32_t> segment_count;
  std::optional<std::uint32_t> replace_after_s;
  bool uses_tls = false;

  // These apply to the processes that this call starts. The cache size and the thread count given
  // at creation are the defaults of later calls.
  std::optional<std::uint32_t> cache_mb;
  std::optional<std::uint32_t> writer_thread_count;
  Duration zone_round_trip{};
  Duration cache_lag{};
  Duration slow_storage_delay{};
};

// Creates the cluster if necessary, starts the nodes that are down as copies of the current
// executable, waits until all writers accept commits, and returns a multi-host connection string.
Result<std::string> start_cluster(const ClusterStartOptions& options);

// Creates a cluster that awaits a restore, unless one exists, and starts its storage nodes.
Result<ClusterConfig> start_restore_target(const ClusterStartOptions& options);

// Starts one node of an existing cluster, and waits until it is up.
Result<void> start_local_node(const std::filesystem::path& data_directory, const NodeConfig& node);

// Waits until the nodes have exited.
Result<void> stop_local_nodes(const std::filesystem::path& data_directory,
                              const std::vector<NodeConfig>& nodes);

// Deletes the data directory of a removed node. A later writer may get its name, in another zone.
Result<void> delete_local_node(const std::filesystem::path& data_directory, const NodeConfig& node);

// Stops the writers, then the storage nodes, and waits until they have exited.
Result<void> stop_cluster(const std::filesystem::path& data_directory);

}  // namespace quorate
