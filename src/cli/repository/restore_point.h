#pragma once

#include "cli/repository/occurrence_tracker.h"

namespace quorate {

// Selects the commits of a restore.
struct RestoreLimit {
  // Without it, the restore reaches the end of the archive.
  std::optional<UnixTime> time;
  // Among the occurrences of time. A higher one selects the last.
  std::size_t occurrence_index = 0;
  // The search for occurrences includes the log files with lower numbers.
  std::uint64_t min_file_count = 0;
};

// A closed snapshot.
struct RestorePoint {
  LogHeaders last_headers;
  // Oldest first.
  std::vector<TimeOccurrence> occurrences;
  TimeOccurrence selected;
  // The earliest commit until the restore time whose dependencies are not archived.
  std::optional<UnixTime> first_blocked_time;
  // How far the archiver's clock was ahead of the writers', or 0 if the log files do not prove
  // that.
  UnixTime archiver_lead = 0;
  // The search has read the log files with lower numbers.
  std::uint64_t file_count = 0;
  // The commits of the last one are all later than the restore time.
  bool has_passed_time = false;
  // See OccurrenceTracker.
  bool has_uncertain_commit = false;
};

// B3: verifies the log files from the start of the backup, and returns the snapshot that limit
// selects. Reads no file beyond `end`, nor, without a time, beyond its complete time (B7). Fails
// unless that snapshot includes what the backup requires (B4).
Result<RestorePoint> find_restore_point(const Repository& repository, const BackupManifest& backup,
                                        ArchiveEnd end, RestoreLimit limit);

}  // namespace quorate
