#pragma once

// The version directory lists the versions of each page that were written to the page store. It is
// computed from the committed records and stored apart from the pages, so it shows a page that the
// store has lost, in whole or in part (D1). It is only a lower bound: versions may be unlisted.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "page/page_range.h"
#include "protocol/snapshot.h"

namespace quorate {

// The versions first to last of a page.
struct VersionRun {
  PageId page = PageId::kNone;
  PageVersion first = 0;
  PageVersion last = 0;
  // The entry that wrote version `last` (D6). origin_index is zero if that is not recorded.
  LogIndex origin_index = 0;
  Slot origin_slot = 0;

  auto operator<=>(const VersionRun&) const = default;
};

// A set of page versions. It is normalized if the runs are ascending, and no two of them touch.
using VersionRuns = std::vector<VersionRun>;

void normalize_runs(VersionRuns& runs);

// Extends the last of runs instead, if it touches run.
void append_run(VersionRuns& runs, const VersionRun& run);

// Adds the versions that history holds to runs. An image stands for every version up to its own.
// Returns false if history does not decode.
bool append_history_runs(PageId page, std::string_view history, VersionRuns& runs);

// These require that `runs` is normalized.
std::span<const VersionRun> find_page_runs(std::span<const VersionRun> runs, PageId page);
bool includes_runs(std::span<const VersionRun> runs, std::span<const VersionRun> subset);

// The directory is stored in buckets of consecutive page ids. Returns the bucket of page.
PageRange get_bucket(PageId page);

// Requires runs of one bucket.
std::string encode_bucket(std::span<const VersionRun> runs);
// Adds the runs of a bucket, up to any that does not decode.
void decode_bucket(PageId first_page, std::string_view encoded, VersionRuns& runs);
std::string merge_buckets(std::span<const std::string_view> encodings);

// A bucket can end in the numbers of its writes (see BucketWrites), as runs of PageId::kNone.
std::string encode_write_numbers(std::span<const VersionRun> numbers);
VersionRuns decode_write_numbers(std::string_view bucket);

}  // namespace quorate
