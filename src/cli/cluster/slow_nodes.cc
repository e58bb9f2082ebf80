#include "cli/cluster/slow_nodes.h"

#include <algorithm>
#include <set>

namespace quorate {
namespace {

std::set<ReplicaSet> get_replica_sets(const Topology& topology) {
  const Placement placement(create_initial_membership(topology));
  std::set<ReplicaSet> replica_sets;
  for (std::uint32_t segment = 0; segment < topology.segment_count; ++segment) {
    replica_sets.insert(placement.get_segment_replicas(static_cast<SegmentId>(segment)));
  }
  for (const NodeInfo& node : topology.nodes) {
    if (node.slot) replica_sets.insert(placement.get_log_replicas(*node.slot));
  }
  return replica_sets;
}

std::size_t count_members(const ReplicaSet& replicas, const NodeSet& nodes) {
  return std::ranges::count_if(replicas, [&](NodeId node) { return nodes[get_node_index(node)]; });
}

}  // namespace

NodeSet select_slow_nodes(const Topology& topology) {
  const std::set<ReplicaSet> replica_sets = get_replica_sets(topology);
  std::array<NodeSet, kZoneCount> selections;
  for (std::size_t zone = 0; zone < kZoneCount; ++zone) {
    for (const ReplicaSet& replicas : replica_sets) {
      if (count_members(replicas, selections.at(zone)) > 0) continue;
      selections.at(zone).set(get_node_index(replicas.at(zone * kReplicaCount / kZoneCount)));
    }
  }
  return std::ranges::min(selections, {}, [&](const NodeSet& selection) {
    const auto has_two = [&](const ReplicaSet& replicas) {
      return count_members(replicas, selection) > 1;
    };
    return std::pair(std::ranges::count_if(replica_sets, has_two), selection.count());
  });
}

}  // namespace quorate
