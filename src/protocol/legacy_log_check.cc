#include "protocol/legacy_log_check.h"

#include <algorithm>
#include <ranges>

namespace quorate {
namespace {

LogIndex get_last_index(const LogHistory& log) {
  return log.epochs.empty() ? 0 : log.epochs.back().last_index;
}

bool lacks_id(const LogHistory& log) {
  return !log.epochs.empty() && log.epochs.back().id == 0;
}

}  // namespace

std::size_t LegacyLogCheck::count_possible_holders(Slot slot, LogIndex index) const {
  std::size_t holder_count = 0;
  std::size_t lost_count = 0;
  for (const LogHistories& logs : std::views::values(histories_)) {
    if (get_last_index(logs.at(slot)) >= index) {
      ++holder_count;
    } else if (logs.at(slot).is_lost) {
      ++lost_count;
    }
  }
  // Fewer than three lost logs do not support a single holder, which may be the third faulty disk.
  return holder_count == 1 && lost_count < kQuorum - 1 ? 1 : holder_count + lost_count;
}

bool LegacyLogCheck::has_unconfirmed_entry(NodeId left, NodeId right,
                                           const Placement& placement) const {
  if (!histories_.contains(left) || !histories_.contains(right)) return false;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const LogHistory& left_log = histories_.at(left).at(slot);
    const LogHistory& right_log = histories_.at(right).at(slot);
    const LogIndex chosen_index = std::max(left_log.chosen_index, right_log.chosen_index);
    if ((lacks_id(left_log) || lacks_id(right_log)) &&
        std::min(get_last_index(left_log), get_last_index(right_log)) < chosen_index &&
        placement.find_log_replica(slot, left) && placement.find_log_replica(slot, right) &&
        count_possible_holders(slot, chosen_index) < kQuorum - 1) {
      return true;
    }
  }
  return false;
}

}  // namespace quorate
