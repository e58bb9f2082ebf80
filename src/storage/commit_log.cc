#include "storage/commit_log.h"

#include <algorithm>

#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxEpochStartCount = 64;

}  // namespace

LogPosition CommitLog::find_epoch_start(LogIndex max_index) const {
  const auto next = std::ranges::upper_bound(epoch_starts_, max_index, {}, &LogPosition::index);
  return next == epoch_starts_.begin() ? LogPosition() : *std::prev(next);
}

void CommitLog::record_dropped_position(LogPosition position) {
  if (position.epoch <= (epoch_starts_.empty() ? 0 : epoch_starts_.back().epoch)) return;
  if (epoch_starts_.size() == kMaxEpochStartCount) epoch_starts_.erase(epoch_starts_.begin());
  epoch_starts_.push_back(position);
}

const EntryHeader& CommitLog::get_header(LogIndex index) const {
  return index == base_.position.index ? base_ : get_entry(index).header;
}

std::size_t CommitLog::get_chosen_bytes() const {
  std::size_t bytes = bytes_;
  for (LogIndex index = get_last().index; index > chosen_index_; --index) {
    bytes -= get_entry(index).get_bytes();
  }
  return bytes;
}

bool CommitLog::contains(LogPosition position) const {
  return position.index >= base_.position.index && position.index <= get_last().index &&
         get_header(position.index).position == position;
}

CommitLog::Range CommitLog::find_range(LogIndex after_index, std::size_t byte_limit,
                                       bool includes_unchosen) const {
  Range range{.last_index = after_index};
  const LogIndex end_index = includes_unchosen ? get_last().index : chosen_index_;
  while (range.last_index < end_index && range.bytes < byte_limit) {
    range.bytes += get_entry(++range.last_index).get_bytes();
  }
  return range;
}

std::vector<LogEntry> CommitLog::read_entries(LogIndex after_index, std::size_t byte_limit,
                                              bool includes_unchosen) const {
  std::vector<LogEntry> entries;
  const LogIndex last_index = find_range(after_index, byte_limit, includes_unchosen).last_index;
  for (LogIndex index = after_index + 1; index <= last_index; ++index) {
    entries.push_back(get_entry(index));
  }
  return entries;
}

void CommitLog::append(LogEntry entry) {
  const LogIndex index = entry.header.position.index;
  CHECK(index > chosen_index_ && index <= get_last().index + 1, "index {}, chosen {}, last {}",
        index, chosen_index_, get_last().index);
  while (get_last().index >= index) {
    PROBE("log.replaced_entry");
    bytes_ -= entries_.back().get_bytes();
    entries_.pop_back();
  }
  bytes_ += entry.get_bytes();
  entries_.push_back(std::move(entry));
}

void CommitLog::mark_chosen(LogPosition position) {
  // The entries of one epoch have one author, so a shorter log of that epoch is a prefix.
  if (position.epoch == get_last().epoch) position = std::min(position, get_last());
  if (position.index > chosen_index_ && contains(position)) chosen_index_ = position.index;
}

void CommitLog::truncate_through(const EntryHeader& header) {
  CHECK(header.position.index >= base_.position.index);
  EntryHeader base = header;
  const std::size_t dropped_count =
      contains(base.position) ? base.position.index - base_.position.index : entries_.size();
  for (std::size_t count = 0; count < dropped_count; ++count) {
    record_dropped_position(entries_.front().header.position);
    bytes_ -= entries_.front().get_bytes();
    entries_.pop_front();
  }
  record_dropped_position(base.position);
  base_ = std::move(base);
  chosen_index_ = std::max(chosen_index_, base_.position.index);
}

}  // namespace quorate
