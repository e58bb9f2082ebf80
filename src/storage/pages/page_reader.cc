#include "storage/pages/page_reader.h"

#include <algorithm>
#include <map>

#include "base/probe.h"
#include "protocol/placement.h"
#include "storage/pages/damaged_pages.h"
#include "storage/pages/page_history.h"
#include "storage/pages/page_keys.h"

namespace quorate {
namespace {

// A page takes a few bytes in the directory, so this share of a scan's bytes usually covers more
// pages than the scan reads.
constexpr std::size_t kDirectoryShare = 128;
constexpr std::size_t kSkippingDirectoryShare = 16;
// A scan reads its whole range if that has at most this many times as many pages as have changed.
constexpr std::size_t kMaxReadAmplification = 2;

struct StoredValues {
  std::map<PageId, std::string> values;
  std::size_t byte_count = 0;
  // The byte limit ended the scan.
  bool is_partial = false;
};

Result<StoredValues> scan_values(KeyValueStore::Reader& reader, KeyKind kind, PageRange range,
                                 std::size_t byte_limit) {
  StoredValues stored;
  for (KeyValue& entry : TRY(reader.scan(make_store_key(kind, range.first),
                                         make_store_key(kind, range.last) + '\0', byte_limit))) {
    stored.byte_count += entry.key.size() + entry.value.size();
    stored.values.emplace(TRY(parse_store_key(entry.key)), std::move(entry.value));
  }
  stored.is_partial = stored.byte_count > byte_limit;
  return stored;
}

// Like scan_values, but may omit the pages whose origins in directory are all within `since`.
Result<StoredValues> read_changed_histories(KeyValueStore::Reader& reader, PageRange range,
                                            std::size_t byte_limit, const VersionRuns& directory,
                                            const Snapshot& since) {
  std::vector<PageId> changed_pages;
  std::size_t listed_count = 0;
  for (const VersionRun& run : directory) {
    if (!range.contains(run.page)) continue;
    ++listed_count;
    if (run.origin_index > since[run.origin_slot]) changed_pages.push_back(run.page);
  }
  if (kMaxReadAmplification * changed_pages.size() >= listed_count) {
    return scan_values(reader, KeyKind::kPage, range, byte_limit);
  }
  PROBE("pages.skipped_unchanged_pages");
  StoredValues stored;
  for (const PageId page : changed_pages) {
    std::string& history = stored.values[page];
    history = TRY(reader.read(make_store_key(KeyKind::kPage, page)));
    stored.byte_count += history.size();
    stored.is_partial = stored.byte_count > byte_limit;
    if (stored.is_partial) break;
  }
  return stored;
}

// Returns the normalized runs of history, or nothing if it does not decode.
std::optional<VersionRuns> find_stored_runs(PageId page, std::string_view history) {
  VersionRuns runs;
  if (!append_history_runs(page, history, runs)) return std::nullopt;
  normalize_runs(runs);
  return runs;
}

// A closed snapshot that includes a version includes all earlier ones.
bool has_gap(std::string_view history, const VersionRuns& runs, const Snapshot& held) {
  const PageVersion chain_end = !runs.empty() && runs.front().first == 1 ? runs.front().last : 0;
  if (runs.empty() || runs.back().last == chain_end) return false;
  bool is_found = false;
  for_each_revision(history, [&](const PageRevision& revision) {
    is_found = is_found || (revision.version > chain_end && held.includes(revision.origin));
  });
  return is_found;
}

bool is_intact(std::string_view history, const std::optional<VersionRuns>& stored_runs,
               std::span<const VersionRun> listed_runs, const Snapshot& held) {
  return stored_runs && includes_runs(*stored_runs, listed_runs) &&
         !has_gap(history, *stored_runs, held);
}

Result<VersionRuns> read_listed_runs(KeyValueStore::Reader& reader, DirectoryCache& cache,
                                     PageId page) {
  const PageRange bucket = get_bucket(page);
  const std::uint64_t finished_write_count = cache.get_finished_write_count();
  VersionRuns runs;
  decode_bucket(bucket.first, TRY(reader.read(make_store_key(KeyKind::kBucket, bucket.first))),
                runs);
  cache.add_bucket(bucket, runs, finished_write_count);
  std::erase_if(runs, [&](const VersionRun& run) { return run.page != page; });
  return runs;
}

// Returns the encoded bucket without the versions of page from first_version on.
std::string unlist_versions(std::string_view bucket, PageId page, PageVersion first_version) {
  VersionRuns runs;
  decode_bucket(get_bucket(page).first, bucket, runs);
  for (VersionRun& run : runs) {
    if (run.page != page) continue;
    // D6: the newest remaining version may have no listed origin, even in a run that stays whole.
    // So the page counts as changed in every scan, until it has a new version.
    run = {page, run.first, std::min(run.last, first_version - 1),
           std::numeric_limits<LogIndex>::max()};
  }
  std::erase_if(runs, [](const VersionRun& run) { return run.last < run.first; });
  return encode_bucket(runs) + encode_write_numbers(decode_write_numbers(bucket));
}

}  // namespace

// Here and below the directory is read first, so that a concurrent write cannot make it newer than
// the pages.
Result<PageScan> scan_checked_pages(KeyValueStore::Reader& reader, PageRange range,
                                    std::size_t byte_limit, const Snapshot& held,
                                    const std::optional<ChangeFilter>& filter) {
  const bool skips_pages = filter && filter->is_listed;
  const StoredValues buckets =
      TRY(scan_values(reader, KeyKind::kBucket, {get_bucket(range.first).first, range.last},
                      byte_limit / (skips_pages ? kSkippingDirectoryShare : kDirectoryShare)));
  if (buckets.is_partial) {
    range.last = std::min(range.last, get_bucket(buckets.values.rbegin()->first).last);
  }
  VersionRuns directory;
  for (const auto& [first_page, encoded] : buckets.values) {
    decode_bucket(first_page, encoded, directory);
  }
  normalize_runs(directory);

  StoredValues histories =
      TRY(skips_pages ? read_changed_histories(reader, range, byte_limit, directory, filter->since)
                      : scan_values(reader, KeyKind::kPage, range, byte_limit));
  if (histories.is_partial) range.last = histories.values.rbegin()->first;
  for (const VersionRun& run : directory) {
    if (skips_pages && run.origin_index <= filter->since[run.origin_slot]) continue;
    if (range.contains(run.page)) histories.values.try_emplace(run.page);
  }

  PageScan scan{.range = range, .byte_count = histories.byte_count};
  PageRangeBuilder damaged_pages;
  for (auto& [page, history] : histories.values) {
    const std::optional<VersionRuns> stored_runs = find_stored_runs(page, history);
    const std::span<const VersionRun> listed_runs = find_page_runs(directory, page);
    damaged_pages.add_page(page, !is_intact(history, stored_runs, listed_runs, held));
    if (!stored_runs || history.empty()) continue;
    if (!includes_runs(listed_runs, *stored_runs)) {
      std::ranges::copy(*stored_runs, std::back_inserter(scan.unlisted_runs));
    }
    if (filter && !has_changed_since(history, filter->since)) continue;
    scan.pages.push_back({.page = page, .history = std::move(history)});
  }
  scan.damaged_ranges = damaged_pages.take_ranges();
  return scan;
}

Result<OriginScan> scan_page_origins(KeyValueStore::Reader& reader, PageId first_page,
                                     std::size_t byte_limit) {
  const StoredValues histories =
      TRY(scan_values(reader, KeyKind::kPage, {first_page, kLastPage}, byte_limit));
  OriginScan scan;
  for (const auto& [page, history] : histories.values) {
    for_each_revision(history, [&](const PageRevision& revision) {
      const auto [slot, index] = revision.origin;
      scan.origins[slot] = std::max(scan.origins[slot], index);
    });
  }
  if (histories.is_partial) scan.next_page = get_next_page(histories.values.rbegin()->first);
  return scan;
}

Result<RollbackScan> scan_for_rollback(KeyValueStore::Reader& reader, PageId first_page,
                                       std::size_t byte_limit, const Snapshot& kept) {
  const StoredValues histories =
      TRY(scan_values(reader, KeyKind::kPage, {first_page, kLastPage}, byte_limit));
  RollbackScan scan;
  for (const auto& [page, history] : histories.values) {
    PageVersion first_discarded = std::numeric_limits<PageVersion>::max();
    for_each_revision(history, [&](const PageRevision& revision) {
      if (!kept.includes(revision.origin))
        first_discarded = std::min(first_discarded, revision.version);
    });
    if (first_discarded == std::numeric_limits<PageVersion>::max()) continue;
    scan.values[make_store_key(KeyKind::kPage, page)] = TRY(select_revisions(history, kept));
    const auto [bucket, is_new] =
        scan.values.try_emplace(make_store_key(KeyKind::kBucket, get_bucket(page).first));
    if (is_new) bucket->second = TRY(reader.read(bucket->first));
    bucket->second = unlist_versions(bucket->second, page, first_discarded);
  }
  if (histories.is_partial) scan.next_page = get_next_page(histories.values.rbegin()->first);
  return scan;
}

Result<std::optional<std::string>> read_checked_history(KeyValueStore::Reader& reader,
                                                        DirectoryCache& cache, PageId page,
                                                        std::string_view buffered,
                                                        const Snapshot& held) {
  const auto read_history =
      [&](std::span<const VersionRun> listed_runs) -> Result<std::optional<std::string>> {
    std::string history = TRY(reader.read(make_store_key(KeyKind::kPage, page)));
    history += buffered;
    if (!is_intact(history, find_stored_runs(page, history), listed_runs, held))
      return std::nullopt;
    return history;
  };
  // A history with every version up to the highest has the listed ones. Another one can be intact
  // too, because the logs are applied in any order.
  if (const std::optional<PageVersion> highest = cache.find_highest_version(page)) {
    const VersionRun run{page, 1, *highest};
    if (auto history = TRY(read_history(std::span(&run, *highest > 0 ? 1 : 0)))) return history;
  }
  return read_history(TRY(read_listed_runs(reader, cache, page)));
}

}  // namespace quorate
