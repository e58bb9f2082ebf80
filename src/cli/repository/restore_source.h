#pragma once

#include "cli/repository/backup_chain.h"
#include "cli/repository/restore_point.h"

namespace quorate {

struct RestoreTarget {
  // Without it, the restore reaches the end of the archive.
  std::optional<UnixTime> time;
  // Selects among the occurrences of time, from 1.
  std::optional<std::uint32_t> occurrence_number;
  // See check_continuity.
  bool accepts_unverified_history = false;
};

// The part of a repository that one restore reads.
struct RestoreSource {
  Repository repository;
  VolumeIdentity volume;
  BackupChain chain;
  // The arguments and the result of find_restore_point.
  ArchiveEnd end;
  RestoreTarget target;
  RestorePoint point;
  // target.time also occurs where the logs of this backup do not reach.
  bool has_unreachable_occurrence = false;
};

// Selects the backups for a restore, and verifies the log files. Fails if the repository may lack a
// commit that was acknowledged before target.time.
Result<RestoreSource> select_restore_source(const Repository& repository, RestoreTarget target,
                                            ProgressPrinter& progress);

// Fails unless the restore point holds exactly the commits until the restore time.
Result<void> check_restore_point(const RestoreSource& source);

}  // namespace quorate
