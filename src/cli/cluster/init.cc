#include "cli/cluster/init.h"

#include <algorithm>
#include <map>
#include <set>

#include "node/cluster_file.h"

namespace quorate {
namespace {

// Allocates the lowest ports above a base port that no node uses on the same host.
class PortAllocator {
 public:
  PortAllocator(std::uint32_t base_port, const std::vector<NodeConfig>& nodes)
      : base_port_(base_port) {
    for (const NodeConfig& node : nodes) {
      for (const auto& address :
           {std::optional(node.address), node.sql_address, node.metrics_address}) {
        if (address) used_ports_[node.address.host].insert(address->port);
      }
    }
  }

  Result<SocketAddress> allocate_address(const std::string& host) {
    for (std::uint32_t port = base_port_ + 1; port < base_port_ + kMaxPortCount; ++port) {
      if (!used_ports_[host].insert(port).second) continue;
      // Parsing validates host.
      return parse_socket_address(format_socket_address({host, static_cast<std::uint16_t>(port)}));
    }
    return make_error(ErrorCode::kProgramLimitExceeded,
                      "the nodes on {} need more than {} ports: a writer needs 2, a storage node 1",
                      host, kMaxPortCount - 1);
  }

  Result<void> assign_ports(std::span<NodeConfig> nodes) {
    for (NodeConfig& node : nodes) {
      if (node.role == NodeRole::kWriter) {
        node.sql_address = TRY(allocate_address(node.address.host));
      }
    }
    for (NodeConfig& node : nodes) {
      node.address = TRY(allocate_address(node.address.host));
    }
    for (NodeConfig& node : nodes) {
      node.metrics_address.reset();
      if (const Result<SocketAddress> address = allocate_address(node.address.host)) {
        node.metrics_address = {is_loopback(address->host) ? address->host : "127.0.0.1",
                                address->port};
      }
    }
    return {};
  }

 private:
  std::uint32_t base_port_;
  std::map<std::string, std::set<std::uint32_t>> used_ports_;
};

void add_nodes(ClusterConfig& config, NodeRole role, const std::vector<std::string>& hosts) {
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    config.nodes.push_back(make_node_config(role, index, hosts[index]));
  }
}

}  // namespace

NodeConfig make_node_config(NodeRole role, std::size_t index, const std::string& host) {
  return {.role = role,
          .id = get_node_id(role, index),
          .name = fmt::format("{}-{}", get_role_name(role), index + 1),
          .zone = static_cast<std::uint8_t>(index % kZoneCount),
          .address = {.host = host}};
}

std::uint32_t get_base_port(const ClusterConfig& config) {
  const auto get_first_port = [](const NodeConfig& node) {
    return node.sql_address.value_or(node.address).port;
  };
  return get_first_port(std::ranges::min(config.nodes, {}, get_first_port)) - 1;
}

Result<void> assign_free_ports(const ClusterConfig& config, NodeConfig& node) {
  return PortAllocator(get_base_port(config), config.nodes).assign_ports({&node, 1});
}

Result<ClusterConfig> plan_cluster(const ClusterInitOptions& options) {
  ClusterConfig config = generate_cluster_config();
  config.segment_count = options.segment_count.value_or(kDefaultSegmentCount);
  config.allows_plaintext = options.allows_plaintext;
  if (!options.allows_plaintext) config.tls_directory = "tls";
  add_nodes(config, NodeRole::kWriter, options.writer_hosts);
  add_nodes(config, NodeRole::kStorage, options.storage_hosts);

  TRY(PortAllocator(options.base_port.value_or(kDefaultBasePort), {}).assign_ports(config.nodes));
  return config;
}

Result<std::filesystem::path> initialize_cluster(const ClusterInitOptions& options) {
  std::filesystem::path path = std::filesystem::path(options.output_directory) / kClusterFileName;
  TRY(create_cluster_file(TRY(plan_cluster(options)), path));
  return path;
}

}  // namespace quorate
