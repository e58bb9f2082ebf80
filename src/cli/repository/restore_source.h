#pragma once

#include "cli/repository/backup_chain.h"
#include "cli/repository/log_replay.h"

namespace quorate {

// The part of a repository that one restore reads.
struct RestoreSource {
  Repository repository;
  VolumeIdentity volume;
  BackupChain chain;
  // The arguments and the result of replay_archive.
  ArchiveEnd end;
  std::optional<UnixTime> time;
  RestorePoint point;
};

// Selects the backups for a restore to time, or else to the end of the archive, and verifies the
// log files. Fails if the repository may lack a commit that was acknowledged before that time.
Result<RestoreSource> select_restore_source(const Repository& repository,
                                            std::optional<UnixTime> time,
                                            ProgressPrinter& progress);

// Fails if the restore point lacks a commit whose time is not after the restore time.
Result<void> check_no_commit_omitted(const RestoreSource& source);

}  // namespace quorate
