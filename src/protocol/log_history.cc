#include "protocol/log_history.h"

#include <algorithm>

namespace quorate {
namespace {

// Leaves an epoch enough sequences for 89 years at 100,000 attempts per second.
constexpr unsigned kEpochIdShift = 48;
// An attempt sequence has this many of the lowest bits of its epoch id.
constexpr unsigned kSequenceIdBits = 64 - kEpochIdShift;
// Bounds the history in a WAL record or a message to about 200 KB.
constexpr std::size_t kMaxEpochCount = 16'384;

// Returns whether `earlier`, which has the lower epoch, has a chosen entry at or after the chosen
// start of `later`.
bool is_overlapping(const EpochRange& earlier, const EpochRange& later, LogIndex chosen_index) {
  return later.first_index <= std::min(earlier.last_index, chosen_index);
}

// Returns whether `newer` has dropped every epoch of `older`. The size tells a full history, which
// may since have erased unchosen epochs, from a result of get_suffix.
bool has_forgotten_epochs(const LogHistory& newer, const LogHistory& older) {
  return newer.epochs.size() > kMaxEpochCount / 2 && !older.epochs.empty() &&
         older.epochs.back().epoch < newer.epochs.front().epoch &&
         newer.epochs.front().first_index > 1;
}

}  // namespace

EpochId get_epoch_id(LowWaterMark mark) {
  return (mark.high << kSequenceIdBits) | (mark.low >> kEpochIdShift);
}

LowWaterMark make_first_sequence(std::uint64_t random_number) {
  LowWaterMark mark = (1 + random_number % (get_epoch_id(kEndedEpochSequence) - 1U))
                      << kEpochIdShift;
  mark.high = random_number >> kSequenceIdBits;
  return mark;
}

bool LogHistory::conflicts_with(const LogHistory& other) const {
  return contradicts(other) || has_forgotten_epochs(*this, other) ||
         has_forgotten_epochs(other, *this);
}

bool LogHistory::contradicts(const LogHistory& other) const {
  const LogIndex common_index = std::min(chosen_index, other.chosen_index);
  const auto& [shorter, longer] = std::ranges::minmax(epochs, other.epochs, {}, std::ranges::size);
  // Indexes ascend with epochs, so a range that overlaps any other overlaps a neighbor.
  return std::ranges::any_of(shorter, [&](const EpochRange& range) {
    const auto [same, later] =
        std::ranges::equal_range(longer, range.epoch, {}, &EpochRange::epoch);
    return (same != later && same->id != range.id) ||
           (same != longer.begin() && is_overlapping(*std::prev(same), range, common_index)) ||
           (later != longer.end() && is_overlapping(range, *later, common_index));
  });
}

bool LogHistory::may_include_epoch(Epoch epoch, EpochId id) const {
  const auto range = std::ranges::lower_bound(epochs, epoch, {}, &EpochRange::epoch);
  if (range == epochs.end()) return false;
  return range->epoch == epoch ? range->id == id
                               : range == epochs.begin() && range->first_index > 1;
}

EpochRange LogHistory::get_last_chosen_epoch() const {
  const auto unchosen =
      std::ranges::upper_bound(epochs, chosen_index, {}, &EpochRange::first_index);
  return unchosen == epochs.begin() ? EpochRange() : *std::prev(unchosen);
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

LogHistory make_entry_history(LogPosition position, LowWaterMark low_water_mark) {
  if (low_water_mark == kEndedEpochSequence) return {};
  LogHistory history;
  history.append_entry({.position = position, .low_water_mark = low_water_mark});
  history.chosen_index = position.index;
  return history;
}

}  // namespace quorate
