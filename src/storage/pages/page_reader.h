#pragma once

#include <map>

// Reads of the page store that check its answers against the version directory (D1). They run on
// the store's threads.

#include "protocol/messages.h"
#include "runtime/key_value_store.h"
#include "storage/pages/directory_cache.h"

namespace quorate {

struct PageScan {
  // The part of the requested range that the other fields describe.
  PageRange range;
  // In ascending order. Includes the damaged pages that decode, for what they still hold.
  std::vector<CopiedPage> pages;
  std::vector<PageRange> damaged_ranges;
  // The stored versions that the directory lacks.
  VersionRuns unlisted_runs;
  std::size_t byte_count = 0;
};

// Selects the pages that have a version outside the closed snapshot `since`.
struct ChangeFilter {
  Snapshot since;
  // The directory has the origin of every such page, so the other pages need not be read (D6).
  bool is_listed = false;
};

// Reads about byte_limit bytes from the start of range. The store should hold every record of the
// closed snapshot `held`.
Result<PageScan> scan_checked_pages(KeyValueStore::Reader& reader, PageRange range,
                                    std::size_t byte_limit, const Snapshot& held,
                                    const std::optional<ChangeFilter>& filter);

struct OriginScan {
  // Per log, the last entry that has written one of the pages read.
  Snapshot origins;
  // Absent at the end of the store.
  std::optional<PageId> next_page;
};

// Reads about byte_limit bytes of pages, starting at first_page.
Result<OriginScan> scan_page_origins(KeyValueStore::Reader& reader, PageId first_page,
                                     std::size_t byte_limit);

// Returns the stored history of page followed by `buffered`, or nothing if that is damaged. It
// should hold every record of the closed snapshot `held`.
Result<std::optional<std::string>> read_checked_history(KeyValueStore::Reader& reader,
                                                        DirectoryCache& cache, PageId page,
                                                        std::string_view buffered,
                                                        const Snapshot& held);

struct RollbackScan {
  // The new values of the keys that change.
  std::map<std::string, std::string> values;
  // Absent after the last page.
  std::optional<PageId> next_page;
};

// Computes the first pages from first_page on, and their directory, without the revisions outside
// the closed snapshot `kept`. Fails with kSnapshotTooOld if a page's version has been collected.
Result<RollbackScan> scan_for_rollback(KeyValueStore::Reader& reader, PageId first_page,
                                       std::size_t byte_limit, const Snapshot& kept);

}  // namespace quorate
