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
  return std::ranges::count_if(std::views::values(histories_), [&](const LogHistories& logs) {
    return get_last_index(logs.at(slot)) >= index || logs.at(slot).is_lost;
  });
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
