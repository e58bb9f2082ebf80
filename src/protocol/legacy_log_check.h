#pragma once

#include <map>

#include "protocol/log_history.h"
#include "protocol/placement.h"

namespace quorate {

// E5: the epochs of earlier releases have no ids, so only the number of replicas that hold an entry
// tells the WAL of another cluster from a current one.
class LegacyLogCheck {
 public:
  // Requires one history for each slot.
  void record_histories(NodeId node, LogHistories histories) {
    histories_[node] = std::move(histories);
  }

  // Returns whether one of the two nodes lacks a chosen entry of the other that has fewer than
  // three possible holders or that it would replace, in a log that either ends without an epoch id.
  [[nodiscard]] bool has_unconfirmed_entry(NodeId left, NodeId right,
                                           const Placement& placement) const;

 private:
  // Returns whether log has the highest epoch of all nodes, and starts it at or before a chosen
  // entry of other. In one history, a still higher epoch must have chosen that entry (L4).
  [[nodiscard]] bool would_replace_chosen_entry(Slot slot, const LogHistory& log,
                                                const LogHistory& other) const;
  // Counts the nodes that have the entry at position, have lost that log, or have a shorter WAL of
  // a holder's cluster that has reached the entry's epoch, and may have been truncated.
  [[nodiscard]] std::size_t count_possible_holders(Slot slot, LogPosition position,
                                                   const Placement& placement) const;

  std::map<NodeId, LogHistories> histories_;
};

}  // namespace quorate
