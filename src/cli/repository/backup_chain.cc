#include "cli/repository/backup_chain.h"

#include <numeric>

#include "cli/repository/log_replay.h"
#include "cli/repository/segment_workers.h"
#include "page/redo.h"
#include "protocol/log_history.h"
#include "protocol/placement.h"
#include "runtime/machine.h"
#include "storage/cluster_progress.h"
#include "storage/pages/page_history.h"

namespace quorate {
namespace {

Result<void> check_file_sizes(const Repository& repository, const Backup& backup) {
  const RepositoryStorage::Listing sizes =
      TRY(repository.get_storage().list_directory(repository.get_backup_path(backup.number)));
  for (const auto& [range, file_bytes] : backup.manifest.files) {
    const std::filesystem::path path = repository.get_page_file_path(backup.number, range.first);
    if (!sizes.contains(path.filename())) return make_missing_file_error(path);
    if (const std::uint64_t size = sizes.at(path.filename()); size != file_bytes) {
      return make_damaged_file_error(path,
                                     fmt::format("it has {} bytes, expected {}", size, file_bytes));
    }
  }
  return {};
}

}  // namespace

Result<void> verify_block(const PageBlock& block, Snapshot& origins) {
  for (const CopiedPage& copied : TRY(block.decompress_value())) {
    Page page;
    TRY(apply_redo(page, TRY(materialize_page(copied.history, make_unbounded_snapshot())).image));
    for_each_revision(copied.history, [&](const PageRevision& revision) {
      LogIndex& index = origins[revision.origin.slot];
      index = std::max(index, revision.origin.index);
    });
  }
  return {};
}

Result<BackupChain> load_backup_chain(const Repository& repository, const VolumeIdentity& volume,
                                      BackupNumber last) {
  BackupChain chain;
  for (BackupNumber number = last; chain.empty() || chain.back().manifest.start.since; --number) {
    const std::filesystem::path path = repository.get_manifest_path(number);
    Backup backup{number, TRY(repository.read_record<BackupManifest>(path))};
    const ArchiveState& start = backup.manifest.start.archive;
    if (start.volume != volume) return make_damaged_file_error(path, "it is of another repository");
    if (!chain.empty() &&
        (chain.back().manifest.start.since != get_closure(start.last_headers) ||
         have_different_histories(start.last_headers,
                                  chain.back().manifest.start.archive.last_headers))) {
      return make_damaged_file_error(path, "the next backup is based on another one");
    }
    TRY(check_file_sizes(repository, backup));
    chain.push_back(std::move(backup));
  }
  std::ranges::reverse(chain);
  return chain;
}

bool has_epoch_ids(const BackupManifest& manifest) {
  return std::ranges::any_of(manifest.start.archive.last_headers, [](const EntryHeader& header) {
    return get_epoch_id(header.low_water_mark) != 0;
  });
}

UnixTime get_first_restore_time(const BackupManifest& manifest, const ArchiveState& state) {
  // The archive may not have reached consistent_time, if an earlier release wrote the manifest or
  // the cluster's clocks are behind.
  const ArchiveState& start = manifest.start.archive;
  const UnixTime end_time =
      std::max(start.end.complete_time, find_contiguous_end(start, state).complete_time);
  return std::min(manifest.consistent_time, end_time);
}

Result<std::optional<BackupNumber>> find_backup(const Repository& repository,
                                                const ArchiveState& state,
                                                std::optional<UnixTime> time) {
  for (auto numbers = TRY(repository.list_complete_backups()); !numbers.empty();
       numbers.pop_back()) {
    const auto manifest =
        TRY(repository.read_record<BackupManifest>(repository.get_manifest_path(numbers.back())));
    if (manifest.is_base_only) break;
    if (!time || get_first_restore_time(manifest, state) <= *time) return numbers.back();
  }
  return std::nullopt;
}

Result<VerifiedPageFile> verify_page_file(const Repository& repository, BackupNumber backup,
                                          const BackupStart& start, PageId first_page) {
  const std::filesystem::path path = repository.get_page_file_path(backup, first_page);
  const PageFile file = TRY(repository.read_page_file(backup, start, first_page));
  const std::optional<std::uint64_t> size = TRY(repository.get_storage().find_file_size(path));
  if (!size) return make_missing_file_error(path);
  VerifiedPageFile verified{.entry = {file.range, *size}};
  for (const PageBlock& block : file.blocks) {
    const Result<void> result = verify_block(block, verified.origins);
    if (!result) return make_damaged_file_error(path, result.error()->message);
  }
  return verified;
}

Result<void> verify_page_files(const Repository& repository, const BackupChain& chain,
                               ProgressPrinter& progress) {
  const auto verify_segment = [&](SegmentId segment, const std::stop_token& /*stop*/) {
    return for_each_page_file(
        chain, segment, [&](const Backup& backup, PageId first_page) -> Result<void> {
          TRY(verify_page_file(repository, backup.number, backup.manifest.start, first_page));
          return {};
        });
  };
  const std::uint32_t segment_count = chain.back().manifest.start.archive.volume.segment_count;
  TRY(process_segments(segment_count, get_core_count(), verify_segment, [&](std::uint32_t count) {
    progress.print_line_if_due(fmt::format("verified {} of {} segments", count, segment_count));
    return Result<void>();
  }));
  progress.print_line(fmt::format("the pages of backups {} to {} are intact", chain.front().number,
                                  chain.back().number));
  return {};
}

Result<void> for_each_page_file(const BackupChain& chain, SegmentId segment,
                                PageFileVisitor visit) {
  const auto get_file_segment = [](const PageFileEntry& file) {
    return get_segment(file.range.first);
  };
  for (const Backup& backup : chain) {
    for (const PageFileEntry& file :
         std::ranges::equal_range(backup.manifest.files, segment, {}, get_file_segment)) {
      TRY(visit(backup, file.range.first));
    }
  }
  return {};
}

std::uint64_t count_file_bytes(const BackupManifest& manifest) {
  return std::transform_reduce(manifest.files.begin(), manifest.files.end(), std::uint64_t{0},
                               std::plus(), std::mem_fn(&PageFileEntry::file_bytes));
}

}  // namespace quorate
