#include "cli/cluster/init.h"

#include <map>

#include "node/cluster_file.h"

namespace quorate {
namespace {

class PortAllocator {
 public:
  explicit PortAllocator(std::uint32_t base_port) : base_port_(base_port) {}

  Result<SocketAddress> allocate_address(const std::string& host) {
    const std::uint32_t offset = ++allocated_counts_[host];
    if (offset >= kMaxPortCount) {
      return make_error(
          ErrorCode::kProgramLimitExceeded,
          "the nodes on {} need more than {} ports: a writer needs 2, a storage node 1", host,
          kMaxPortCount - 1);
    }
    // Parsing validates host.
    return parse_socket_address(
        format_socket_address({host, static_cast<std::uint16_t>(base_port_ + offset)}));
  }

 private:
  std::uint32_t base_port_;
  std::map<std::string, std::uint32_t> allocated_counts_;
};

void add_nodes(ClusterConfig& config, NodeRole role, const std::vector<std::string>& hosts) {
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    config.nodes.push_back({.role = role,
                            .id = get_node_id(role, index),
                            .name = fmt::format("{}-{}", get_role_name(role), index + 1),
                            .zone = static_cast<std::uint8_t>(index % kZoneCount),
                            .address = {.host = hosts[index]}});
  }
}

}  // namespace

Result<ClusterConfig> plan_cluster(const ClusterInitOptions& options) {
  ClusterConfig config = generate_cluster_config();
  config.segment_count = options.segment_count.value_or(kDefaultSegmentCount);
  config.allows_plaintext = options.allows_plaintext;
  if (!options.allows_plaintext) config.tls_directory = "tls";
  add_nodes(config, NodeRole::kWriter, options.writer_hosts);
  add_nodes(config, NodeRole::kStorage, options.storage_hosts);

  PortAllocator ports(options.base_port.value_or(kDefaultBasePort));
  for (NodeConfig& node : config.nodes) {
    if (node.role != NodeRole::kWriter) continue;
    node.sql_address = TRY(ports.allocate_address(node.address.host));
  }
  for (NodeConfig& node : config.nodes) {
    node.address = TRY(ports.allocate_address(node.address.host));
  }
  for (NodeConfig& node : config.nodes) {
    if (const Result<SocketAddress> address = ports.allocate_address(node.address.host)) {
      node.metrics_address = {"127.0.0.1", address->port};
    }
  }
  return config;
}

Result<std::filesystem::path> initialize_cluster(const ClusterInitOptions& options) {
  std::filesystem::path path = std::filesystem::path(options.output_directory) / kClusterFileName;
  TRY(create_cluster_file(TRY(plan_cluster(options)), path));
  return path;
}

}  // namespace quorate
