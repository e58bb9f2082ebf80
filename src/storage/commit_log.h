#pragma once

#include <deque>
#include <vector>

#include "protocol/log_entry.h"

namespace quorate {

// One replica's copy of the retained entries of one log. Two logs that have an entry at the same
// position are equal up to it.
class CommitLog {
 public:
  explicit CommitLog(std::vector<LogPosition> epoch_starts = {})
      : epoch_starts_(std::move(epoch_starts)) {}

  // The header of the last entry that was dropped. It is chosen.
  [[nodiscard]] const EntryHeader& get_base() const { return base_; }

  // The first known position of each recent epoch among the dropped entries, in ascending order.
  [[nodiscard]] const std::vector<LogPosition>& get_epoch_starts() const { return epoch_starts_; }
  // Returns the last of them whose index is at most max_index, or position 0.
  [[nodiscard]] LogPosition find_epoch_start(LogIndex max_index) const;

  // Requires an index from that of the base to that of the last entry.
  [[nodiscard]] const EntryHeader& get_header(LogIndex index) const;

  [[nodiscard]] const EntryHeader& get_last_header() const {
    return entries_.empty() ? base_ : entries_.back().header;
  }
  [[nodiscard]] LogPosition get_last() const { return get_last_header().position; }
  [[nodiscard]] LogPosition get_chosen() const { return get_header(chosen_index_).position; }
  [[nodiscard]] std::size_t get_bytes() const { return bytes_; }
  [[nodiscard]] std::size_t get_chosen_bytes() const;

  // Returns false for a position before the base.
  [[nodiscard]] bool contains(LogPosition position) const;

  // Returns the entries that follow after_index, up to the first one that reaches byte_limit.
  [[nodiscard]] std::vector<LogEntry> read_entries(LogIndex after_index, std::size_t byte_limit,
                                                   bool includes_unchosen) const;
  // Returns the size of what read_entries would return.
  [[nodiscard]] std::size_t measure_entries(LogIndex after_index, std::size_t byte_limit,
                                            bool includes_unchosen) const {
    return find_range(after_index, byte_limit, includes_unchosen).bytes;
  }

  // Replaces the entries from the index of entry on. Requires that none of them is chosen, and that
  // the log contains the predecessor of entry.
  void append(LogEntry entry);

  // Records that position, which need not be in this log, is chosen.
  void mark_chosen(LogPosition position);

  // Makes the chosen entry header the base. If the log does not contain it, drops every entry.
  void truncate_through(const EntryHeader& header);

 private:
  struct Range {
    LogIndex last_index = 0;
    std::size_t bytes = 0;
  };

  [[nodiscard]] Range find_range(LogIndex after_index, std::size_t byte_limit,
                                 bool includes_unchosen) const;
  [[nodiscard]] const LogEntry& get_entry(LogIndex index) const {
    return entries_.at(index - base_.position.index - 1);
  }
  void record_dropped_position(LogPosition position);

  std::vector<LogPosition> epoch_starts_;
  EntryHeader base_;
  std::deque<LogEntry> entries_;
  LogIndex chosen_index_ = 0;
  std::size_t bytes_ = 0;
};

}  // namespace quorate
