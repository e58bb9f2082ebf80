#include "node/cluster_config.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <set>

#include "base/checksum.h"
#include "base/codec.h"
#include "platform/certificates.h"
#include "runtime/crypto.h"
#include "types/tzdata.h"

namespace quorate {
namespace {

constexpr std::size_t kMinSecretLength = 16;
constexpr std::size_t kMaxNameLength = 63;

std::string generate_token(std::size_t byte_count) {
  return absl::BytesToHexString(generate_secret_bytes(byte_count));
}

// A name becomes part of file names and certificates, and must differ from the node selectors.
Result<void> validate_node_name(const std::string& name) {
  static const std::regex valid_pattern("[a-z][a-z0-9_-]*");
  static const std::regex reserved_pattern("ca|admin|writers|storage|zone-.");
  if (name.size() > kMaxNameLength || !std::regex_match(name, valid_pattern)) {
    return make_error(
        ErrorCode::kConfigFileError,
        "invalid node name \"{}\": expected a lowercase letter followed by at most {} "
        "lowercase letters, digits, hyphens or underscores",
        name, kMaxNameLength - 1);
  }
  if (std::regex_match(name, reserved_pattern)) {
    return make_error(ErrorCode::kConfigFileError, "node name \"{}\" is reserved", name);
  }
  return {};
}

Result<void> validate_node_counts(const ClusterConfig& config) {
  const std::size_t writer_count = get_nodes(config, NodeRole::kWriter).size();
  if (writer_count < 1 || writer_count > kSlotCount) {
    return make_error(ErrorCode::kConfigFileError, "found {} writers, expected 1 to {}",
                      writer_count, kSlotCount);
  }
  const std::vector<NodeConfig> storage_nodes = get_nodes(config, NodeRole::kStorage);
  if (storage_nodes.size() > kMaxStorageNodeCount) {
    return make_error(ErrorCode::kConfigFileError, "found {} storage nodes, expected at most {}",
                      storage_nodes.size(), kMaxStorageNodeCount);
  }
  for (std::uint8_t zone = 0; zone < std::uint8_t{kZoneCount}; ++zone) {
    const std::size_t node_count = std::ranges::count(storage_nodes, zone, &NodeConfig::zone);
    if (node_count < kReplicaCount / kZoneCount) {
      return make_error(ErrorCode::kConfigFileError,
                        "found {} storage nodes in zone {}, expected at least {}", node_count,
                        get_zone_name(zone), kReplicaCount / kZoneCount);
    }
  }
  return {};
}

Result<void> validate_addresses(const ClusterConfig& config) {
  std::set<std::string> used_addresses;
  for (const NodeConfig& node : config.nodes) {
    for (const auto& address : {std::optional(node.address), node.sql_address}) {
      if (!address) continue;
      TRY(check_transport_security(config, *address));
      if (!used_addresses.insert(format_socket_address(*address)).second) {
        return make_error(ErrorCode::kConfigFileError, "address {} of {} is used twice",
                          format_socket_address(*address), node.name);
      }
    }
  }
  return {};
}

std::string quote_dsn_value(const std::string& value) {
  if (value.find_first_of(" \t\n\v\f\r'\\") == std::string::npos) return value;
  return "'" + absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"'", "\\'"}}) + "'";
}

}  // namespace

ClusterConfig generate_cluster_config() {
  return {.cluster_id = generate_token(8),
          .secret = generate_token(32),
          .sql_user = "quorate",
          .sql_password = generate_token(16),
          .sql_database = "quorate"};
}

std::string_view get_role_name(NodeRole role) {
  return role == NodeRole::kWriter ? "writer" : "storage";
}

std::string get_zone_name(std::uint8_t zone) {
  return {static_cast<char>('a' + zone)};
}

std::optional<std::uint8_t> parse_zone_name(std::string_view name) {
  for (std::uint8_t zone = 0; zone < std::uint8_t{kZoneCount}; ++zone) {
    if (name == get_zone_name(zone)) return zone;
  }
  return std::nullopt;
}

NodeId get_node_id(NodeRole role, std::size_t index) {
  return static_cast<NodeId>(role == NodeRole::kWriter ? index : kSlotCount + index);
}

std::vector<NodeConfig> get_nodes(const ClusterConfig& config, NodeRole role) {
  std::vector<NodeConfig> nodes = config.nodes;
  std::erase_if(nodes, [&](const NodeConfig& node) { return node.role != role; });
  return nodes;
}

Result<NodeConfig> find_node(const ClusterConfig& config, std::string_view name) {
  const auto node = std::ranges::find(config.nodes, name, &NodeConfig::name);
  if (node != config.nodes.end()) return *node;
  return make_error(ErrorCode::kConfigFileError, "the cluster has no node named \"{}\"", name);
}

Result<void> validate_cluster_config(const ClusterConfig& config) {
  if (config.secret.size() < kMinSecretLength) {
    return make_error(ErrorCode::kConfigFileError, "secret has {} characters, expected at least {}",
                      config.secret.size(), kMinSecretLength);
  }
  TRY(validate_node_counts(config));
  std::set<std::string_view> names;
  std::set<NodeId> ids;
  for (const NodeConfig& node : config.nodes) {
    TRY(validate_node_name(node.name));
    if (!ids.insert(node.id).second) {
      return make_error(ErrorCode::kConfigFileError, "id {} of {} is used twice",
                        get_node_index(node.id), node.name);
    }
    if (std::ranges::count(config.removed_ids, node.id) > 0) {
      return make_error(ErrorCode::kConfigFileError, "id {} of {} is in removed_ids",
                        get_node_index(node.id), node.name);
    }
    if (!names.insert(node.name).second) {
      return make_error(ErrorCode::kConfigFileError, "node name \"{}\" is used twice", node.name);
    }
  }
  return validate_addresses(config);
}

Result<void> check_transport_security(const ClusterConfig& config, const SocketAddress& address) {
  if (config.tls_directory || config.allows_plaintext || is_loopback(address.host)) return {};
  return make_error(ErrorCode::kConfigFileError,
                    "{} is not a loopback address, so it requires TLS: set tls_directory, or "
                    "allow_plaintext = true on a trusted network",
                    format_socket_address(address));
}

std::uint32_t compute_secret_fingerprint(const ClusterConfig& config) {
  return compute_checksum(compute_hmac_sha256(config.secret, "forced restart")) | 1U;
}

Topology get_topology(const ClusterConfig& config) {
  Topology topology{.segment_count = config.segment_count};
  for (const NodeConfig& node : config.nodes) {
    NodeInfo& info =
        topology.nodes.emplace_back(NodeInfo{.id = node.id, .name = node.name, .zone = node.zone});
    if (node.role == NodeRole::kWriter) info.slot = static_cast<Slot>(node.id);
  }
  return topology;
}

std::uint32_t compute_fingerprint(const ClusterConfig& config) {
  return compute_checksum(encode(config.cluster_id) + encode(config.segment_count));
}

Result<TlsContext> load_tls_context(const ClusterConfig& config, std::string_view name,
                                    TlsPeerVerification verification) {
  if (!config.tls_directory) return nullptr;
  const TlsFiles files = get_tls_files(*config.tls_directory, std::string(name));
  TlsContext context = TRY(load_tls_context(files, verification));
  if (get_common_name(context) == name) return context;
  return make_error(ErrorCode::kConfigFileError, R"({} has the common name "{}", expected "{}")",
                    files.certificate.native(), absl::CHexEscape(get_common_name(context)), name);
}

Result<Credentials> load_credentials(const ClusterConfig& config, NodeId id,
                                     std::string_view name) {
  TlsContext tls = TRY(load_tls_context(config, name, TlsPeerVerification::kRequired));
  return Credentials{
      .local_id = id,
      .local_name = std::string(name),
      .secret = config.secret,
      .fingerprint = compute_fingerprint(config),
      .tls = std::move(tls),
      .tzdata_version = get_node_index(id) < kSlotCount ? read_tzdata_version() : ""};
}

std::string format_dsn(const ClusterConfig& config, std::span<const NodeConfig> writers) {
  std::vector<std::string> hosts;
  std::vector<std::uint16_t> ports;
  for (const NodeConfig& writer : writers) {
    hosts.push_back(writer.sql_address->host);
    ports.push_back(writer.sql_address->port);
  }
  std::string dsn =
      fmt::format("host={} port={} user={} password={} dbname={}", fmt::join(hosts, ","),
                  fmt::join(ports, ","), quote_dsn_value(config.sql_user),
                  quote_dsn_value(config.sql_password), quote_dsn_value(config.sql_database));
  if (config.tls_directory) {
    dsn += " sslmode=verify-full sslrootcert=" +
           quote_dsn_value(get_tls_files(*config.tls_directory, "").ca_certificate);
  }
  return dsn;
}

}  // namespace quorate
