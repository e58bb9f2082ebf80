#pragma once

#include <absl/functional/function_ref.h>

#include "cli/backup/progress.h"
#include "cli/repository/repository.h"

namespace quorate {

struct Backup {
  BackupNumber number = 0;
  BackupManifest manifest;
};

// A full backup and the incremental ones that follow it, oldest first.
using BackupChain = std::vector<Backup>;

// Returns the chain that ends with `last`. Fails unless all its files exist with their sizes.
Result<BackupChain> load_backup_chain(const Repository& repository, const VolumeIdentity& volume,
                                      BackupNumber last);

// Returns false for a backup of an earlier release, which did not notice a rollback (B6).
[[nodiscard]] bool has_epoch_ids(const BackupManifest& manifest);

// Returns the earliest time to which the backup restores.
[[nodiscard]] UnixTime get_first_restore_time(const BackupManifest& manifest,
                                              const ArchiveState& state);

// Returns the newest complete backup that is consistent at `time`, if there is one.
Result<std::optional<BackupNumber>> find_backup(const Repository& repository,
                                                const ArchiveState& state,
                                                std::optional<UnixTime> time);

struct VerifiedPageFile {
  PageFileEntry entry;
  // Per log, the last entry that has written one of the pages.
  Snapshot origins;
};

// Builds each page of block, and adds the entries that have written it to origins.
Result<void> verify_block(const PageBlock& block, Snapshot& origins);

// Reads a page file, and builds each of its pages.
Result<VerifiedPageFile> verify_page_file(const Repository& repository, BackupNumber backup,
                                          const BackupStart& start, PageId first_page);

Result<void> verify_page_files(const Repository& repository, const BackupChain& chain,
                               ProgressPrinter& progress);

using PageFileVisitor = absl::FunctionRef<Result<void>(const Backup&, PageId first_page)>;

// Visits the files of one segment, oldest backup first.
Result<void> for_each_page_file(const BackupChain& chain, SegmentId segment, PageFileVisitor visit);

[[nodiscard]] std::uint64_t count_file_bytes(const BackupManifest& manifest);

}  // namespace quorate
