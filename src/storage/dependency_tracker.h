#pragma once

#include "protocol/messages.h"
#include "protocol/placement.h"

namespace quorate {

// Returns the later of two dependencies on one log, and of equal ones the one with an epoch.
inline LogPosition select_later_dependency(LogPosition left, LogPosition right) {
  return std::pair(left.index, left.epoch) < std::pair(right.index, right.epoch) ? right : left;
}

// E1: the last entry of one log on which the entries of any log depend, as far as the storage nodes
// have reported it. Performs no I/O.
class DependencyTracker {
 public:
  explicit DependencyTracker(Slot slot) : dependency_{.slot = slot} {}

  void record_report(NodeId sender, const DependencyReport& report);

  // The epoch of the position is zero if it is unknown.
  [[nodiscard]] const AppliedEntry& get_dependency() const { return dependency_; }

  // Returns the replicas that have not reported, of each used log without three active ones that
  // have. Any of them may hold an entry with a later dependency, which its log would adopt (R2).
  [[nodiscard]] NodeSet get_missing_nodes(const Placement& placement) const;

 private:
  AppliedEntry dependency_;
  NodeSet reporting_nodes_;
  // Complete once no replica of log kRegistrySlot is missing.
  EpochRegistry registry_;
  // Per log, the nodes that have reported an active replica of it.
  std::array<NodeSet, kSlotCount> active_nodes_;
};

}  // namespace quorate
