#include "cli/repository/redo_verification.h"

#include <absl/container/btree_map.h>

#include "cli/client/interrupt.h"
#include "cli/repository/log_replay.h"
#include "storage/cluster_progress.h"
#include "storage/pages/page_history.h"

namespace quorate {
namespace {

// The revisions of the lowest pages that the logs write.
struct ChangedPages {
  absl::btree_map<PageId, std::string> histories;
  // This page and the higher ones did not fit.
  std::optional<PageId> first_omitted_page;
};

Result<ChangedPages> collect_redo(const RestoreSource& source, std::size_t memory_bytes) {
  ChangedPages pages;
  // Includes the space for each page's image.
  std::size_t byte_count = 0;
  const auto add_revision = [&](PageId page, const PageRevision& revision) {
    if (pages.first_omitted_page && page >= *pages.first_omitted_page) return;
    std::string& history = pages.histories[page];
    const std::size_t previous_bytes = history.size();
    encode_to(history, revision);
    byte_count += history.size() - previous_bytes + (previous_bytes == 0 ? kPageBytes : 0);
    while (byte_count > memory_bytes) {
      const auto last = pages.histories.extract(std::prev(pages.histories.end()));
      byte_count -= last.mapped().size() + kPageBytes;
      pages.first_omitted_page = last.key();
    }
  };
  TRY(replay_archive(source.repository, source.chain.back().manifest.start.archive,
                     get_indexes(source.point.last_headers), [&](Slot slot, const LogEntry& entry) {
                       for_each_entry_revision(slot, entry, add_revision);
                       return Result<void>();
                     }));
  return pages;
}

Result<void> add_stored_histories(const Repository& repository, const Backup& backup,
                                  ChangedPages& pages) {
  for (const auto& [range, file_bytes] : backup.manifest.files) {
    const auto first_changed = pages.histories.lower_bound(range.first);
    if (first_changed == pages.histories.end() || first_changed->first > range.last) continue;
    TRY(client::check_for_interrupt());
    const PageFile file =
        TRY(repository.read_page_file(backup.number, backup.manifest.start, range.first));
    for (const PageBlock& block : file.blocks) {
      for (const CopiedPage& stored : TRY(block.decompress_value())) {
        const auto changed = pages.histories.find(stored.page);
        if (changed != pages.histories.end()) changed->second += stored.history;
      }
    }
  }
  return {};
}

bool can_build_newest_version(std::string_view history) {
  PageVersion newest_version = 0;
  for_each_revision(history, [&](const PageRevision& revision) {
    newest_version = std::max(newest_version, revision.version);
  });
  const Result<MaterializedPage> page = materialize_page(history, make_unbounded_snapshot());
  return page && page->version == newest_version;
}

}  // namespace

Result<void> verify_archived_redo(const RestoreSource& source, std::size_t memory_bytes,
                                  ProgressPrinter& progress) {
  ChangedPages pages = TRY(collect_redo(source, memory_bytes));
  for (const Backup& backup : source.chain) {
    TRY(add_stored_histories(source.repository, backup, pages));
  }
  const auto unreadable_count = std::ranges::count_if(
      pages.histories, [](const auto& entry) { return !can_build_newest_version(entry.second); });
  if (unreadable_count > 0) {
    return make_error(ErrorCode::kDataCorrupted,
                      "a restore to this time would leave {} of its pages unreadable, because "
                      "their archived redo does not apply",
                      unreadable_count);
  }
  progress.print_line(fmt::format(
      "the archived redo applies to {} pages{}", pages.histories.size(),
      pages.first_omitted_page ? "; the other changed pages exceed the memory limit, and only a "
                                 "restore checks their redo"
                               : ""));
  return {};
}

}  // namespace quorate
