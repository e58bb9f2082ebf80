#include "storage/log/log_lag_tracker.h"

namespace quorate {

void LogLagTracker::record_reply(NodeId peer, const SyncReply& reply, const Placement& placement,
                                 const Snapshot& applied) {
  const auto [entry, is_first_reply] = applied_at_last_reply_.try_emplace(peer);
  const Snapshot expected = std::exchange(entry->second, applied);
  bool has_entries = !is_first_reply;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    has_entries &= reply.last_positions.at(slot).value_or(LogPosition()).index >= expected[slot] ||
                   !placement.find_log_replica(slot, peer);
  }
  current_nodes_.set(get_node_index(peer), has_entries);
}

}  // namespace quorate
