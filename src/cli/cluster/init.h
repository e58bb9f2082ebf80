#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "node/cluster_config.h"

namespace quorate {

inline constexpr std::string_view kClusterFileName = "cluster.toml";
inline constexpr std::uint32_t kDefaultBasePort = 5500;
inline constexpr std::uint32_t kMaxPortCount = 100;
inline constexpr std::uint32_t kMaxBasePort = 65536 - kMaxPortCount;

struct ClusterInitOptions {
  std::string output_directory;
  // Nodes are assigned to zones a, b, c, a, ... in this order. A host may be repeated.
  std::vector<std::string> writer_hosts;
  std::vector<std::string> storage_hosts;
  std::optional<std::uint32_t> base_port;
  std::optional<std::uint32_t> segment_count;
  bool allows_plaintext = false;
};

// Returns a configuration with new secrets. On each host, ports are assigned from base_port + 1:
// first the SQL ports, then the node ports, then the metrics ports, as long as they fit within
// kMaxPortCount. Metrics, which are not authenticated, are served on loopback.
Result<ClusterConfig> plan_cluster(const ClusterInitOptions& options);

// Returns the node that has index among those of its role, without ports.
[[nodiscard]] NodeConfig make_node_config(NodeRole role, std::size_t index,
                                          const std::string& host);

// Returns the port below the lowest one of config.
[[nodiscard]] std::uint32_t get_base_port(const ClusterConfig& config);

// Gives node the lowest ports on its host that config does not use.
Result<void> assign_free_ports(const ClusterConfig& config, NodeConfig& node);

// Creates the cluster file and the certificates, and returns the path of the former.
Result<std::filesystem::path> initialize_cluster(const ClusterInitOptions& options);

}  // namespace quorate
