#pragma once

#include <absl/functional/function_ref.h>

#include "cli/repository/repository.h"

namespace quorate {

// Selects the commits of a restore.
struct RestoreLimit {
  // Without it, the restore reaches the end of the archive.
  std::optional<UnixTime> time;
  // Takes a commit time as at most kMaxClockSkew later than the archiver wrote the entry.
  bool clamps_commit_times = false;
};

// A closed snapshot.
struct RestorePoint {
  LogHeaders last_headers;
  RestoreLimit limit;
  // Of the replayed entries, or 0 if none of them has one.
  UnixTime last_commit_time = 0;
  // The earliest commit that is omitted only because one of its predecessors is.
  std::optional<UnixTime> first_blocked_time;
  // A commit with a later time was archived before the restore time, on the archiver's clock.
  bool omits_archived_commit = false;
  // How far the archiver's clock was ahead of the writers', or 0 if the log files do not prove
  // that.
  UnixTime archiver_lead = 0;
};

using EntryVisitor = absl::FunctionRef<Result<void>(Slot, const LogEntry&)>;

// Returns whether `state` does not continue the earlier state `start` without a gap.
[[nodiscard]] bool has_gap_since(const ArchiveState& start, const ArchiveState& state);

// Returns how far the archive continues without a gap from its earlier state `start`.
[[nodiscard]] ArchiveEnd find_contiguous_end(const ArchiveState& start, const ArchiveState& state);

// B3: visits the entries from the start of the backup to the largest closed snapshot within limit,
// each after its dependencies. Reads no file beyond `end`, nor, without a time, beyond its complete
// time (B7). Fails unless that snapshot includes what the backup requires (B4).
Result<RestorePoint> replay_archive(const Repository& repository, const BackupManifest& backup,
                                    ArchiveEnd end, RestoreLimit limit, EntryVisitor visit);

// Like replay_archive, without a visitor. Clamps the commit times only if they contradict each
// other.
Result<RestorePoint> find_restore_point(const Repository& repository, const BackupManifest& backup,
                                        ArchiveEnd end, std::optional<UnixTime> time);

// Returns the time of the last commit that state includes, or 0 if no readable log file has it.
[[nodiscard]] UnixTime find_last_commit_time(const Repository& repository,
                                             const ArchiveState& state);

}  // namespace quorate
