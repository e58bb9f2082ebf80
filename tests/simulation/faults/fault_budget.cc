#include "tests/simulation/faults/fault_budget.h"

namespace quorate::simulation {
namespace {

constexpr std::size_t kMaxFailedReplicas = kQuorum - 1;

}  // namespace

bool FaultBudget::begin_outage(std::span<const NodeId> nodes) {
  NodeSet outages;
  for (const NodeId node : nodes) {
    outages.set(get_node_index(node));
  }
  const NodeSet lost = get_lost_nodes();
  if (!is_within_limit(lost, silently_lost_, outages)) return false;
  for (const NodeId node : nodes) {
    ++outage_counts_.at(get_node_index(node));
  }
  return true;
}

void FaultBudget::end_outage(std::span<const NodeId> nodes) {
  for (const NodeId node : nodes) {
    --outage_counts_.at(get_node_index(node));
  }
}

bool FaultBudget::record_loss(NodeId node, DataLoss loss) {
  const NodeSet lost = get_lost_nodes().set(get_node_index(node));
  NodeSet silently_lost = silently_lost_;
  if (loss == DataLoss::kSilent) silently_lost.set(get_node_index(node));
  if (!is_within_limit(lost, silently_lost, {})) return false;
  lost_ = lost;
  silently_lost_ = silently_lost;
  return true;
}

NodeSet FaultBudget::get_lost_nodes() {
  for (const NodeId node : cluster_.get_storage_nodes()) {
    if (cluster_.is_ready(node) && cluster_.get_device(node).image.corrupt_keys.empty()) {
      lost_.reset(get_node_index(node));
    }
    if (!cluster_.has_completed_promotion(node)) lost_.set(get_node_index(node));
  }
  silently_lost_ &= lost_;
  return lost_;
}

bool FaultBudget::is_within_limit(const NodeSet& lost, const NodeSet& silently_lost,
                                  const NodeSet& new_outages) const {
  const auto count_failed = [&](std::span<const NodeId> nodes) -> std::size_t {
    const bool has_silent_loss = std::ranges::any_of(
        nodes, [&](NodeId node) { return silently_lost.test(get_node_index(node)); });
    return std::ranges::count_if(nodes, [&](NodeId node) {
      const std::size_t index = get_node_index(node);
      return lost.test(index) ||
             (has_silent_loss && (new_outages.test(index) || outage_counts_.at(index) > 0));
    });
  };
  // Any nodes may come to share a group, and the next promotion counts as one more failure.
  if (cluster_.get_options().changes_membership) {
    return count_failed(cluster_.get_storage_nodes()) < kMaxFailedReplicas;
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
