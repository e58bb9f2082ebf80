#include "protocol/log_history.h"

#include <algorithm>

namespace quorate {
namespace {

// Leaves an epoch enough sequences for 89 years at 100,000 attempts per second.
constexpr unsigned kEpochIdShift = 48;
constexpr std::size_t kMaxEpochCount = 256;

// Returns whether `earlier` has a lower epoch than `later`, but a chosen entry at or after the
// chosen start of `later`.
bool is_overlapping(const EpochRange& earlier, const EpochRange& later, LogIndex chosen_index) {
  return earlier.epoch < later.epoch &&
         later.first_index <= std::min(earlier.last_index, chosen_index);
}

}  // namespace

EpochId get_epoch_id(AttemptSequence sequence) {
  return static_cast<EpochId>(sequence >> kEpochIdShift);
}

AttemptSequence make_first_sequence(std::uint64_t random_number) {
  return (1 + random_number % (get_epoch_id(kEndedEpochSequence) - 1U)) << kEpochIdShift;
}

bool LogHistory::conflicts_with(const LogHistory& other) const {
  const LogIndex common_index = std::min(chosen_index, other.chosen_index);
  return std::ranges::any_of(epochs, [&](const EpochRange& left) {
    return std::ranges::any_of(other.epochs, [&](const EpochRange& right) {
      return (left.epoch == right.epoch && left.id != right.id) ||
             is_overlapping(left, right, common_index) || is_overlapping(right, left, common_index);
    });
  });
}

LogHistory LogHistory::get_suffix(std::size_t chosen_epoch_count) const {
  const auto unchosen =
      std::ranges::upper_bound(epochs, chosen_index, {}, &EpochRange::first_index);
  const auto first =
      std::ranges::prev(unchosen, static_cast<std::ptrdiff_t>(chosen_epoch_count), epochs.begin());
  return {.epochs = {first, epochs.end()}, .chosen_index = chosen_index};
}

void LogHistory::append_entry(const EntryHeader& header) {
  const auto [epoch, index] = header.position;
  if (index == 0) return;
  erase_entries_after(index - 1);
  if (epochs.empty() || epochs.back().epoch != epoch) {
    if (epochs.size() >= kMaxEpochCount) epochs.erase(epochs.begin());
    epochs.push_back(
        {.epoch = epoch, .id = get_epoch_id(header.low_water_mark), .first_index = index});
  }
  epochs.back().last_index = index;
}

void LogHistory::erase_entries_after(LogIndex index) {
  while (!epochs.empty() && epochs.back().first_index > index) {
    epochs.pop_back();
  }
  if (!epochs.empty()) epochs.back().last_index = std::min(epochs.back().last_index, index);
  chosen_index = std::min(chosen_index, index);
}

LogHistory make_entry_history(LogPosition position, AttemptSequence low_water_mark) {
  if (low_water_mark == kEndedEpochSequence) return {};
  LogHistory history;
  history.append_entry({.position = position, .low_water_mark = low_water_mark});
  history.chosen_index = position.index;
  return history;
}

}  // namespace quorate
