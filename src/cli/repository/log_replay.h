#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <future>

#include "cli/repository/repository.h"
#include "storage/pages/page_history.h"

namespace quorate {

// When an entry was stamped, and between which times of the archive it was chosen.
struct EntryTimes {
  // On its writer's clock, or 0 for an entry without attempts.
  UnixTime commit_time = 0;
  // The complete time before its log file.
  UnixTime previous_complete_time = 0;
  UnixTime write_time = 0;
};

struct ArchivedEntry {
  Slot slot = 0;
  LogEntry entry;
  EntryTimes times;
};

// Orders the entries of consecutive log files so that each follows its dependencies.
class LogReplay {
 public:
  // Continues after start.
  LogReplay(const Repository& repository, const ArchiveState& start)
      : repository_(repository), state_(start), taken_(get_indexes(start.last_headers)) {}

  // As of the last queued file.
  [[nodiscard]] ArchiveEnd get_end() const { return state_.end; }
  [[nodiscard]] const Snapshot& get_taken() const { return taken_; }
  [[nodiscard]] std::optional<UnixTime> find_first_queued_time() const;

  [[nodiscard]] Result<LogFile> read_next_file();
  // Requires the result of read_next_file, and its entries.
  Result<void> queue_entries(const LogFile& file, EntriesBySlot entries);
  // Of the entries whose dependencies are taken, returns the one with the earliest commit time.
  std::optional<ArchivedEntry> take_ready_entry();

 private:
  const Repository& repository_;
  ArchiveState state_;
  Snapshot taken_;
  std::array<std::deque<ArchivedEntry>, kSlotCount> queues_;
  // By file number. These hide the latency of a remote repository.
  std::map<std::uint64_t, std::future<Result<LogFile>>> prefetched_files_;
  // Only the files that the state file has committed are prefetched, because an archiver can
  // replace a later one.
  std::optional<std::uint64_t> committed_file_count_;
};

using EntryVisitor = absl::FunctionRef<Result<void>(Slot, const LogEntry&)>;

// Returns whether the two cannot be entries of one history (B6).
[[nodiscard]] bool have_different_histories(const LogHeaders& left, const LogHeaders& right);

// Returns whether `state` does not continue the earlier state `start` without a gap.
[[nodiscard]] bool has_gap_since(const ArchiveState& start, const ArchiveState& state);

// Returns how far the archive continues without a gap from its earlier state `start`.
[[nodiscard]] ArchiveEnd find_contiguous_end(const ArchiveState& start, const ArchiveState& state);

// Visits the entries from start through the closed snapshot `last`, each after its dependencies.
Result<void> replay_archive(const Repository& repository, const ArchiveState& start,
                            const Snapshot& last, EntryVisitor visit);

// Visits the page versions that an entry of the log `slot` writes.
void for_each_entry_revision(Slot slot, const LogEntry& entry,
                             absl::FunctionRef<void(PageId, const PageRevision&)> visit);

[[nodiscard]] std::vector<UnixTime> list_commit_times(const EntriesBySlot& entries);

Result<std::vector<UnixTime>> read_commit_times(const Repository& repository,
                                                const VolumeIdentity& volume,
                                                std::uint64_t file_number);

// Returns the time of the last commit that state includes, or 0 if no intact log file has it.
[[nodiscard]] Result<UnixTime> find_last_commit_time(const Repository& repository,
                                                     const ArchiveState& state);

}  // namespace quorate
