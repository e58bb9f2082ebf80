#include "storage/dependency_tracker.h"

namespace quorate {

void DependencyTracker::record_report(NodeId sender, const DependencyReport& report) {
  reporting_nodes_.set(get_node_index(sender));
  registry_.merge(report.registry);
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (report.is_active.at(slot)) active_nodes_.at(slot).set(get_node_index(sender));
  }
  const LogPosition position =
      select_later_dependency(dependency_.position, report.dependencies.at(dependency_.slot));
  if (position != dependency_.position) dependency_ = {sender, dependency_.slot, position};
}

NodeSet DependencyTracker::get_missing_nodes(const Placement& placement) const {
  NodeSet required_nodes;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (slot != kRegistrySlot && !registry_.epochs.at(slot)) continue;
    NodeSet replicas;
    for (const NodeId node : placement.get_log_replicas(slot)) {
      replicas.set(get_node_index(node));
    }
    if ((replicas & active_nodes_.at(slot)).count() < kMinIntactCount) required_nodes |= replicas;
  }
  return required_nodes - reporting_nodes_;
}

}  // namespace quorate
