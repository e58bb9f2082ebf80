#include "cli/repository/redo_verification.h"

#include <absl/container/btree_map.h>

#include "cli/client/interrupt.h"
#include "cli/repository/log_replay.h"
#include "storage/cluster_progress.h"
#include "storage/pages/page_history.h"

namespace quorate {
namespace {

// The revisions of the pages that one pass over the logs checks.
struct ChangedPages {
  absl::btree_map<PageId, std::string> histories;
  // This page and the higher ones did not fit.
  std::optional<PageId> first_omitted_page;
};

Result<void> add_stored_histories(const RestoreSource& source, ChangedPages& pages) {
  for (const Backup& backup : source.chain) {
    for (const auto& [range, file_bytes] : backup.manifest.files) {
      const auto first_changed = pages.histories.lower_bound(range.first);
      if (first_changed == pages.histories.end() || first_changed->first > range.last) continue;
      TRY(client::check_for_interrupt());
      const PageFile file =
          TRY(source.repository.read_page_file(backup.number, backup.manifest.start, range.first));
      for (const PageBlock& block : file.blocks) {
        for (const CopiedPage& stored : TRY(block.decompress_value())) {
          const auto changed = pages.histories.find(stored.page);
          if (changed != pages.histories.end()) changed->second += stored.history;
        }
      }
    }
  }
  return {};
}

// Returns the lowest pages from first_page on that fit in memory_bytes, and at least one if the
// logs write any.
Result<ChangedPages> collect_redo(const RestoreSource& source, PageId first_page,
                                  std::size_t memory_bytes) {
  ChangedPages pages;
  // Includes the space for each page's image.
  std::size_t byte_count = 0;
  const auto add_revision = [&](PageId page, const PageRevision& revision) {
    if (page < first_page || (pages.first_omitted_page && page >= *pages.first_omitted_page))
      return;
    std::string& history = pages.histories[page];
    const std::size_t previous_bytes = history.size();
    encode_to(history, revision);
    byte_count += history.size() - previous_bytes + (previous_bytes == 0 ? kPageBytes : 0);
    while (byte_count > memory_bytes && pages.histories.size() > 1) {
      const auto last = pages.histories.extract(std::prev(pages.histories.end()));
      byte_count -= last.mapped().size() + kPageBytes;
      pages.first_omitted_page = last.key();
    }
  };
  // A history whose redo does not apply cannot shrink, so this grows with it.
  std::size_t compaction_threshold_bytes = memory_bytes;
  const auto add_entry = [&](Slot slot, const LogEntry& entry) -> Result<void> {
    for_each_entry_revision(slot, entry, add_revision);
    if (byte_count <= compaction_threshold_bytes) return {};
    // The redo of the only remaining page exceeds memory_bytes.
    TRY(add_stored_histories(source, pages));
    std::string& history = pages.histories.begin()->second;
    const std::string_view revisions = history;
    history = compact_histories({&revisions, 1}, {.horizon = make_unbounded_snapshot()});
    byte_count = history.size() + kPageBytes;
    compaction_threshold_bytes = std::max(memory_bytes, 2 * byte_count);
    return {};
  };
  TRY(replay_archive(source.repository, source.chain.back().manifest.start.archive,
                     get_indexes(source.point.last_headers), add_entry));
  return pages;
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
  std::size_t page_count = 0;
  std::int64_t unreadable_count = 0;
  for (std::optional<PageId> first_page = PageId::kNone; first_page;) {
    ChangedPages pages = TRY(collect_redo(source, *first_page, memory_bytes));
    TRY(add_stored_histories(source, pages));
    page_count += pages.histories.size();
    unreadable_count += std::ranges::count_if(
        pages.histories, [](const auto& entry) { return !can_build_newest_version(entry.second); });
    first_page = pages.first_omitted_page;
    if (first_page) {
      progress.print_line_if_due(fmt::format(
          "checked the redo of {} pages; reading the logs again for the others", page_count));
    }
  }
  if (unreadable_count > 0) {
    return make_error(ErrorCode::kDataCorrupted,
                      "a restore to this time would leave {} of its pages unreadable, because "
                      "their archived redo does not apply",
                      unreadable_count);
  }
  progress.print_line(fmt::format("the archived redo applies to {} pages", page_count));
  return {};
}

}  // namespace quorate
