#include "storage/log/commit_log.h"

#include <algorithm>

#include "base/probe.h"

namespace quorate {

const EntryHeader& CommitLog::get_header(LogIndex index) const {
  return index == base_.position.index ? base_ : get_entry(index).header;
}

std::size_t CommitLog::get_chosen_bytes() const {
  std::size_t bytes = bytes_;
  for (LogIndex index = get_last().index; index > history_.chosen_index; --index) {
    bytes -= get_entry(index).get_bytes();
  }
  return bytes;
}

std::size_t CommitLog::measure_prefix(LogIndex last_index) const {
  std::size_t bytes = 0;
  for (const LogEntry& entry : entries_) {
    if (entry.header.position.index > last_index) break;
    bytes += entry.get_bytes();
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
  const LogIndex end_index = includes_unchosen ? get_last().index : history_.chosen_index;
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
  CHECK(index > history_.chosen_index && index <= get_last().index + 1,
        "index {}, chosen {}, last {}", index, history_.chosen_index, get_last().index);
  if (get_last().index >= index) {
    PROBE("log.replaced_entry");
    erase_entries_after(index - 1);
  }
  history_.append_entry(entry.header);
  bytes_ += entry.get_bytes();
  entries_.push_back(std::move(entry));
}

void CommitLog::mark_chosen(LogPosition position) {
  // The entries of one epoch have one author, so a shorter log of that epoch is a prefix.
  if (position.epoch == get_last().epoch) position = std::min(position, get_last());
  if (position.index > history_.chosen_index && contains(position))
    history_.chosen_index = position.index;
}

LogEntry CommitLog::take_first_entry() {
  CHECK(base_.position.index < history_.chosen_index);
  LogEntry entry = std::move(entries_.front());
  entries_.pop_front();
  bytes_ -= entry.get_bytes();
  base_ = entry.header;
  return entry;
}

void CommitLog::skip_through(const EntryHeader& header, LogHistory history) {
  base_ = header;
  entries_.clear();
  bytes_ = 0;
  history_ = std::move(history);
  history_.erase_entries_after(base_.position.index);
  history_.append_entry(base_);
  history_.chosen_index = base_.position.index;
}

void CommitLog::erase_entries_after(LogIndex index) {
  CHECK(index >= base_.position.index, "index {}, base {}", index, base_.position.index);
  while (get_last().index > index) {
    bytes_ -= entries_.back().get_bytes();
    entries_.pop_back();
  }
  history_.erase_entries_after(index);
}

const EntryHeader& CommitLog::find_last_closed_header(Slot slot,
                                                      const LogPositions& available) const {
  const auto next = std::ranges::partition_point(entries_, [&](const LogEntry& entry) {
    return entry.header.position.index <= available.at(slot).index &&
           entry.header.has_dependencies_within(available);
  });
  return next == entries_.begin() ? base_ : std::prev(next)->header;
}

}  // namespace quorate
