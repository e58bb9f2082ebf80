#pragma once

#include <absl/functional/function_ref.h>

#include "cli/repository/repository.h"

namespace quorate {

// A closed snapshot.
struct RestorePoint {
  LogHeaders last_headers;
  // Of the replayed entries, or 0 if none of them has one.
  UnixTime last_commit_time = 0;
  // The earliest commit that is omitted only because one of its predecessors is.
  std::optional<UnixTime> first_blocked_time;
  // A commit with a later time was archived before the restore time, on the archiver's clock.
  bool omits_archived_commit = false;
};

using EntryVisitor = absl::FunctionRef<Result<void>(Slot, const LogEntry&)>;

// Returns whether `state` does not continue the earlier state `start` without a gap.
[[nodiscard]] bool has_gap_since(const ArchiveState& start, const ArchiveState& state);

// Returns how far the archive continues without a gap from its earlier state `start`.
[[nodiscard]] ArchiveEnd find_contiguous_end(const ArchiveState& start, const ArchiveState& state);

// B3: visits the entries from the start of the backup to the largest closed snapshot that has no
// commit after `time`, each after its dependencies. Reads no file beyond `end`, nor, without
// `time`, beyond its complete time (B7). Fails unless that snapshot includes what the backup
// requires (B4).
Result<RestorePoint> replay_archive(const Repository& repository, const BackupManifest& backup,
                                    ArchiveEnd end, std::optional<UnixTime> time,
                                    EntryVisitor visit);

// Like replay_archive, without a visitor.
Result<RestorePoint> find_restore_point(const Repository& repository, const BackupManifest& backup,
                                        ArchiveEnd end, std::optional<UnixTime> time);

}  // namespace quorate
