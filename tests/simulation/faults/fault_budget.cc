#include "tests/simulation/faults/fault_budget.h"

#include "tests/simulation/faults/fault_kinds.h"

namespace quorate::simulation {
namespace {

constexpr std::size_t kMaxFailedReplicas = kQuorum - 1;

}  // namespace

bool FaultBudget::record_loss(NodeId node) {
  const NodeSet lost = get_lost_nodes().set(get_node_index(node));
  if (!is_within_limit(lost)) return false;
  lost_ = lost;
  return true;
}

bool FaultBudget::record_disjoint_losses() {
  if (get_lost_nodes().any()) return false;
  for (const NodeId node : cluster_.get_storage_nodes()) {
    lost_.set(get_node_index(node));
  }
  return true;
}

NodeSet FaultBudget::get_lost_nodes() {
  NodeSet retired_nodes;
  NodeSet successors;
  for (const ReplicaGroup& group : cluster_.get_placement().get_membership().groups) {
    for (const Retirement& retirement : group.get_retirements()) {
      retired_nodes.set(get_node_index(retirement.predecessor.node));
      successors.set(get_node_index(group.replicas.at(retirement.replica_index).node));
    }
  }
  for (const NodeId node : cluster_.get_storage_nodes()) {
    DeviceImage& image = cluster_.get_device(node).image;
    // What a retired node has lost is recovered by its successor.
    if (!retired_nodes.test(get_node_index(node)) && cluster_.is_ready(node) &&
        cluster_.has_completed_promotion(node) && image.corrupt_keys.empty() &&
        !has_omitted_values(image)) {
      lost_.reset(get_node_index(node));
    }
    // M8: a successor that fails before it has recovered may lose its predecessor.
    if (!cluster_.has_completed_promotion(node) && !successors.test(get_node_index(node))) {
      lost_.set(get_node_index(node));
    }
  }
  return lost_;
}

bool FaultBudget::is_within_limit(const NodeSet& lost) const {
  const auto count_failed = [&](std::span<const NodeId> nodes) -> std::size_t {
    return std::ranges::count_if(nodes,
                                 [&](NodeId node) { return lost.test(get_node_index(node)); });
  };
  // Any nodes may come to share a group.
  if (cluster_.get_options().changes_membership) {
    return count_failed(cluster_.get_storage_nodes()) <= kMaxFailedReplicas;
  }
  // Segments share the replica sets of logs.
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (count_failed(cluster_.get_placement().get_log_replicas(slot)) > kMaxFailedReplicas) {
      return false;
    }
  }
  return true;
}

}  // namespace quorate::simulation
