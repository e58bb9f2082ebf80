#include "protocol/legacy_log_check.h"

#include <algorithm>
#include <set>

namespace quorate {
namespace {

LogIndex get_last_index(const LogHistory& log) {
  return log.epochs.empty() ? 0 : log.epochs.back().last_index;
}

Epoch get_last_epoch(const LogHistory& log) {
  return log.epochs.empty() ? 0 : log.epochs.back().epoch;
}

LogPosition get_chosen_position(const LogHistory& log) {
  const auto chosen = std::ranges::find_if(
      log.epochs.rbegin(), log.epochs.rend(),
      [&](const auto& range) { return range.first_index <= log.chosen_index; });
  return {chosen == log.epochs.rend() ? 0 : chosen->epoch, log.chosen_index};
}

bool may_hold_entry(const LogHistory& log, LogPosition position) {
  return get_last_epoch(log) >= position.epoch && get_last_index(log) >= position.index;
}

}  // namespace

bool LegacyLogCheck::would_replace_chosen_entry(Slot slot, const LogHistory& log,
                                                const LogHistory& other) const {
  const Epoch epoch = get_last_epoch(log);
  return epoch > get_last_epoch(other) && log.epochs.back().first_index <= other.chosen_index &&
         std::ranges::none_of(histories_, [&](const auto& entry) {
           return get_last_epoch(entry.second.at(slot)) > epoch;
         });
}

std::size_t LegacyLogCheck::count_possible_holders(Slot slot, LogPosition position,
                                                   const Placement& placement) const {
  std::size_t holder_count = 0;
  std::size_t lost_count = 0;
  std::set<NodeId> supporting_nodes;
  // A copy of the cluster that has continued elsewhere shares the last commit, but in a later
  // epoch.
  const auto is_supporter = [&](NodeId peer) {
    return placement.find_log_replica(slot, peer) && histories_.contains(peer) &&
           get_last_epoch(histories_.at(peer).at(slot)) >= position.epoch;
  };
  for (const auto& [node, logs] : histories_) {
    const LogHistory& log = logs.at(slot);
    if (may_hold_entry(log, position)) {
      ++holder_count;
      supporting_nodes.insert(node);
      std::ranges::copy_if(log.matching_nodes,
                           std::inserter(supporting_nodes, supporting_nodes.end()), is_supporter);
    } else if (log.is_lost) {
      ++lost_count;
      supporting_nodes.insert(node);
    }
  }
  // Fewer than three lost logs do not support a single holder, which may be the third faulty disk.
  return holder_count == 1 && lost_count < kQuorum - 1 ? 1 : supporting_nodes.size();
}

bool LegacyLogCheck::has_unconfirmed_entry(NodeId left, NodeId right,
                                           const Placement& placement) const {
  if (!histories_.contains(left) || !histories_.contains(right)) return false;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const LogHistory& left_log = histories_.at(left).at(slot);
    const LogHistory& right_log = histories_.at(right).at(slot);
    if ((!left_log.lacks_epoch_id() && !right_log.lacks_epoch_id()) ||
        !placement.find_log_replica(slot, left) || !placement.find_log_replica(slot, right)) {
      continue;
    }
    const auto is_unconfirmed = [&](const LogHistory& log, const LogHistory& other) {
      const LogPosition chosen = get_chosen_position(log);
      return would_replace_chosen_entry(slot, log, other) ||
             (!may_hold_entry(other, chosen) &&
              count_possible_holders(slot, chosen, placement) < kQuorum - 1);
    };
    if (is_unconfirmed(left_log, right_log) || is_unconfirmed(right_log, left_log)) return true;
  }
  return false;
}

}  // namespace quorate
