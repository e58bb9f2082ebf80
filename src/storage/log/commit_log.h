#pragma once

#include <deque>
#include <vector>

#include "protocol/log_history.h"

namespace quorate {

// One replica's copy of the retained entries of one log. Two logs that have an entry at the same
// position are equal up to it.
class CommitLog {
 public:
  // The header of the last entry that was dropped. It is chosen.
  [[nodiscard]] const EntryHeader& get_base() const { return base_; }

  // Includes the recent epochs of the dropped entries.
  [[nodiscard]] const LogHistory& get_history() const { return history_; }

  // Requires an index from that of the base to that of the last entry.
  [[nodiscard]] const EntryHeader& get_header(LogIndex index) const;
  // Requires the index of a retained entry.
  [[nodiscard]] const LogEntry& get_entry(LogIndex index) const {
    return entries_.at(index - base_.position.index - 1);
  }

  [[nodiscard]] const EntryHeader& get_last_header() const {
    return entries_.empty() ? base_ : entries_.back().header;
  }
  [[nodiscard]] LogPosition get_last() const { return get_last_header().position; }
  [[nodiscard]] LogPosition get_chosen() const {
    return get_header(history_.chosen_index).position;
  }
  [[nodiscard]] std::size_t get_bytes() const { return bytes_; }
  [[nodiscard]] std::size_t get_chosen_bytes() const;
  // Returns the size of the retained entries up to last_index.
  [[nodiscard]] std::size_t measure_prefix(LogIndex last_index) const;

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

  // Drops the first entry, which must be chosen, and returns it.
  LogEntry take_first_entry();
  // Drops every entry, and makes the chosen entry header, which is of history, the base.
  void skip_through(const EntryHeader& header, LogHistory history);

  // Erases the entries after index, even chosen ones. Requires at least the index of the base.
  void erase_entries_after(LogIndex index);

  // Returns the header of the last entry that logs which end at `available` contain with its
  // dependencies, or else of the base. slot is that of this log.
  [[nodiscard]] const EntryHeader& find_last_closed_header(Slot slot,
                                                           const LogPositions& available) const;

 private:
  struct Range {
    LogIndex last_index = 0;
    std::size_t bytes = 0;
  };

  [[nodiscard]] Range find_range(LogIndex after_index, std::size_t byte_limit,
                                 bool includes_unchosen) const;

  LogHistory history_;
  EntryHeader base_;
  std::deque<LogEntry> entries_;
  std::size_t bytes_ = 0;
};

}  // namespace quorate
