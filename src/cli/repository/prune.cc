#include "cli/repository/prune.h"

#include "cli/repository/continuity_check.h"
#include "cli/repository/restore_point.h"

namespace quorate {

Result<PruneResult> prune_repository(const Repository& repository, UnixTime oldest_time) {
  // This creates no lock file in a directory that is not a repository.
  TRY(repository.read_state());
  const std::unique_ptr<RepositoryLock> lock = TRY(repository.lock_backups());
  const ArchiveState state = TRY(repository.read_state());
  const std::optional<BackupNumber> oldest_kept = TRY(find_backup(repository, state, oldest_time));
  if (!oldest_kept) return PruneResult();
  const BackupChain chain = TRY(load_backup_chain(repository, state.volume, *oldest_kept));
  const BackupManifest& kept = chain.back().manifest;

  std::vector<BackupNumber> obsolete = TRY(repository.list_backups());
  std::erase_if(obsolete, [&](BackupNumber number) { return number >= chain.front().number; });
  std::vector<Backup> superseded(chain.begin(), chain.end() - 1);
  std::erase_if(superseded, [](const Backup& backup) { return backup.manifest.is_base_only; });
  // Until now, the older backups could have stood in for a damaged one.
  if (!obsolete.empty() || !superseded.empty()) {
    ProgressPrinter progress;
    TRY(verify_page_files(repository, chain, progress));
    const ArchiveEnd end = find_contiguous_end(kept.start.archive, state);
    const RestorePoint point =
        TRY(find_restore_point(repository, kept, end, {get_first_restore_time(kept, state)}));
    TRY(check_continuity(repository, chain, get_indexes(point.last_headers),
                         /*accepts_unverified_history=*/true));
  }

  // The removals come first, because the disk may be too full to rewrite a manifest.
  PruneResult result;
  for (const BackupNumber number : obsolete) {
    TRY(repository.remove_backup(*lock, number));
    ++result.backup_count;
  }
  result.log_file_count =
      TRY(repository.remove_log_files_before(*lock, kept.start.archive.end.file_count));
  for (auto& [number, manifest] : superseded) {
    manifest.is_base_only = true;
    TRY(write_record(*lock, repository.get_manifest_path(number), manifest));
  }
  return result;
}

}  // namespace quorate
