#pragma once

#include <filesystem>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "platform/handshake.h"
#include "platform/socket_address.h"
#include "protocol/placement.h"

namespace quorate {

inline constexpr std::size_t kMaxStorageNodeCount = 1024;
inline constexpr std::uint32_t kDefaultSegmentCount = 16;
inline constexpr std::uint32_t kMinCacheMb = 1;
inline constexpr std::uint32_t kMaxCacheMb = 1U << 24U;
inline constexpr std::uint32_t kMaxWriterThreadCount = 64;
inline constexpr std::uint32_t kDefaultReplaceAfterSeconds = 60;
inline constexpr std::uint32_t kMaxReplaceAfterSeconds = 365 * 24 * 3600;

enum class NodeRole { kWriter, kStorage };

// Rises whenever a node's id is given to another machine.
using NodeGeneration = std::uint32_t;
inline constexpr NodeGeneration kMaxNodeGeneration = std::numeric_limits<NodeGeneration>::max() - 1;

struct NodeConfig {
  NodeRole role = NodeRole::kWriter;
  NodeId id{};
  std::string name;
  std::uint8_t zone = 0;
  // For other nodes and control requests.
  SocketAddress address;
  // Present exactly for writers.
  std::optional<SocketAddress> sql_address;
  std::optional<SocketAddress> metrics_address;
  NodeGeneration generation = 0;

  bool operator==(const NodeConfig&) const = default;
};

// The contents of a cluster file. docs/operations.md describes each field.
struct ClusterConfig {
  std::string cluster_id;
  std::string secret;
  std::uint32_t segment_count = kDefaultSegmentCount;
  std::string sql_user;
  std::string sql_password;
  std::string sql_database;
  std::optional<std::uint32_t> writer_cache_mb;
  std::optional<std::uint32_t> writer_threads;
  std::optional<std::uint32_t> storage_cache_mb;
  std::optional<std::uint32_t> replace_after_s;
  std::optional<std::uint32_t> repair_mb_per_s;
  std::optional<std::uint32_t> log_retention_mb;
  // Limits the cold logs of a storage node further than its free space does.
  std::optional<std::uint32_t> cold_log_mb;
  std::optional<std::uint32_t> disk_reserve_mb;
  std::optional<std::uint32_t> writer_work_mem_mb;
  std::optional<std::uint32_t> writer_queue_timeout_ms;
  std::optional<std::uint32_t> max_slot_lag_mb;
  std::optional<std::filesystem::path> tls_directory;
  bool allows_plaintext = false;
  // A writer's id is its slot.
  std::vector<NodeConfig> nodes;
  // Of storage nodes.
  std::vector<NodeId> removed_ids;

  bool operator==(const ClusterConfig&) const = default;
};

// Returns a configuration without nodes, with a new identifier, secret and password.
[[nodiscard]] ClusterConfig generate_cluster_config();

[[nodiscard]] std::string_view get_role_name(NodeRole role);
[[nodiscard]] std::string get_zone_name(std::uint8_t zone);
[[nodiscard]] std::optional<std::uint8_t> parse_zone_name(std::string_view name);

// Returns the id of the node that has index among those of its role.
[[nodiscard]] NodeId get_node_id(NodeRole role, std::size_t index);

[[nodiscard]] std::vector<NodeConfig> get_nodes(const ClusterConfig& config, NodeRole role);
Result<NodeConfig> find_node(const ClusterConfig& config, std::string_view name);

// Checks the constraints that span several fields.
Result<void> validate_cluster_config(const ClusterConfig& config);

// Fails if traffic at address would leave the machine unencrypted without config allowing it.
Result<void> check_transport_security(const ClusterConfig& config, const SocketAddress& address);

[[nodiscard]] Topology get_topology(const ClusterConfig& config);
// Returns a hash of the secret that may be stored. It is never zero.
[[nodiscard]] std::uint32_t compute_secret_fingerprint(const ClusterConfig& config);

// Covers what never changes in a volume.
[[nodiscard]] std::uint32_t compute_fingerprint(const ClusterConfig& config);

// Returns null if config has no tls_directory.
Result<TlsContext> load_tls_context(const ClusterConfig& config, std::string_view name,
                                    TlsPeerVerification verification);

Result<Credentials> load_credentials(const ClusterConfig& config, NodeId id, std::string_view name);

// Returns a libpq connection string, password included, that lists writers.
[[nodiscard]] std::string format_dsn(const ClusterConfig& config,
                                     std::span<const NodeConfig> writers);

}  // namespace quorate
