#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <optional>
#include <string>

#include "node/cluster_config.h"

// Adds, drains, removes and moves the nodes of an existing cluster.

namespace quorate {

struct NewNode {
  NodeRole role = NodeRole::kStorage;
  std::string host;
  // The default is the zone with the fewest nodes of the role.
  std::optional<std::uint8_t> zone;
};

// Adds a node to the cluster file and issues its certificate. It joins once it is started.
Result<NodeConfig> add_node(const std::filesystem::path& cluster_file, const NewNode& request);

// Starts or cancels moving a storage node's replicas to the other nodes of its zone.
Result<void> set_node_draining(const ClusterConfig& config, const NodeConfig& node,
                               bool is_draining);

// Drains a storage node, and prints the progress until it holds no replica.
Result<void> drain_node(const ClusterConfig& config, const NodeConfig& node);

// Drains a storage node, calls stop_node, and removes the node from the membership if it is a
// writer, and from the cluster file.
Result<NodeConfig> remove_node(const std::filesystem::path& cluster_file, const std::string& name,
                               absl::FunctionRef<Result<void>(const NodeConfig&)> stop_node);

// Gives a node that is down another host and certificate. Needs no quorum. The caller attests that
// its process is dead.
Result<void> move_node(const std::filesystem::path& cluster_file, const std::string& name,
                       const std::string& host);

}  // namespace quorate
