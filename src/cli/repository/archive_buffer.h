#pragma once

#include <deque>

#include "cli/repository/records.h"

namespace quorate {

// The entries that an archiver has read and not yet written. The logs are read independently, so an
// entry is pending until it can be released with every commit that preceded it (B7).
class ArchiveBuffer {
 public:
  // Continues after the last entries of state.
  explicit ArchiveBuffer(const ArchiveState& state)
      : received_(state.last_headers),
        released_(received_),
        complete_time_(state.end.complete_time) {}

  [[nodiscard]] const LogHeaders& get_received() const { return received_; }
  [[nodiscard]] UnixTime get_received_commit_time() const { return received_commit_time_; }
  [[nodiscard]] const LogHeaders& get_released() const { return released_; }
  // Every entry that was chosen before this time is released.
  [[nodiscard]] UnixTime get_complete_time() const { return complete_time_; }
  [[nodiscard]] std::size_t get_pending_bytes() const { return pending_bytes_; }
  [[nodiscard]] std::size_t get_released_bytes() const { return released_bytes_; }

  // Records the result of a sync_logs round that started at `time`, after the last add_entry.
  void add_target(UnixTime time, const LogPositions& positions);
  // Requires the next entry of the log.
  void add_entry(Slot slot, LogEntry entry);

  // Releases the entries up to the latest commit time through which all have been received.
  void release_complete_entries();
  // Releases every entry, without advancing the complete time.
  void release_all_entries() { release_through(received_commit_time_); }
  EntriesBySlot take_released_entries();

 private:
  struct Target {
    UnixTime time = 0;
    LogPositions positions;
    // The latest of the entries that were received before `time`.
    UnixTime commit_time = 0;

    [[nodiscard]] bool is_reached_by(const LogHeaders& headers) const;
  };

  void release_through(UnixTime commit_time);

  LogHeaders received_;
  LogHeaders released_;
  UnixTime complete_time_;
  UnixTime received_commit_time_ = 0;
  UnixTime released_commit_time_ = 0;
  // Not reached by released_, oldest first.
  std::deque<Target> targets_;
  std::array<std::deque<LogEntry>, kSlotCount> pending_entries_;
  std::size_t pending_bytes_ = 0;
  EntriesBySlot released_entries_;
  std::size_t released_bytes_ = 0;
};

}  // namespace quorate
