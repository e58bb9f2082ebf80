#include "storage/pages/version_directory.h"

#include <algorithm>

#include "base/codec.h"
#include "storage/pages/page_history.h"

namespace quorate {
namespace {

constexpr std::uint64_t kPagesPerBucket = 1024;
// The page_offset of a run of write numbers.
constexpr std::uint16_t kWriteNumberOffset = kPagesPerBucket;
// Added to the page_offset of a run that is followed by its origin.
constexpr std::uint16_t kOriginFlag = 2 * kPagesPerBucket;

struct StoredRun {
  std::uint16_t page_offset = 0;
  PageVersion first = 0;
  PageVersion further_count = 0;
};

// Extends run by other, and returns true, if they overlap or touch.
bool try_join(VersionRun& run, const VersionRun& other) {
  if (run.page != other.page || other.first > run.last + 1 || run.first > other.last + 1) {
    return false;
  }
  const PageVersion first = std::min(run.first, other.first);
  if (std::pair(other.last, other.origin_index) > std::pair(run.last, run.origin_index))
    run = other;
  run.first = first;
  return true;
}

void decode_runs(PageId first_page, std::string_view encoded, VersionRuns& runs,
                 VersionRuns& write_numbers) {
  Decoder decoder(encoded);
  for (StoredRun run; decoder.read(run);) {
    EntryId origin;
    if (run.page_offset >= kOriginFlag) {
      run.page_offset -= kOriginFlag;
      if (!decoder.read(origin) || origin.slot >= kSlotCount) return;
    }
    if (run.page_offset > kWriteNumberOffset) return;
    const PageVersion last = run.first + run.further_count;
    if (run.page_offset == kWriteNumberOffset) {
      write_numbers.push_back({.first = run.first, .last = last});
    } else {
      runs.push_back({PageId{static_cast<std::uint64_t>(first_page) + run.page_offset}, run.first,
                      last, origin.index, origin.slot});
    }
  }
}

}  // namespace

void normalize_runs(VersionRuns& runs) {
  if (!std::ranges::is_sorted(runs)) std::ranges::sort(runs);
  std::size_t run_count = 0;
  for (const VersionRun& run : runs) {
    if (run_count == 0 || !try_join(runs[run_count - 1], run)) runs[run_count++] = run;
  }
  runs.resize(run_count);
}

void append_run(VersionRuns& runs, const VersionRun& run) {
  if (runs.empty() || !try_join(runs.back(), run)) runs.push_back(run);
}

bool append_history_runs(PageId page, std::string_view history, VersionRuns& runs) {
  return for_each_revision(history, [&](const PageRevision& revision) {
    append_run(runs, {page, revision.is_image ? 1 : revision.version, revision.version,
                      revision.origin.index, revision.origin.slot});
  });
}

std::span<const VersionRun> find_page_runs(std::span<const VersionRun> runs, PageId page) {
  return std::ranges::equal_range(runs, page, {}, &VersionRun::page);
}

bool includes_runs(std::span<const VersionRun> runs, std::span<const VersionRun> subset) {
  const auto get_end = [](const VersionRun& run) { return std::pair(run.page, run.last); };
  return std::ranges::all_of(subset, [&](const VersionRun& expected) {
    const auto run = std::ranges::lower_bound(runs, get_end(expected), {}, get_end);
    return run != runs.end() && run->page == expected.page && run->first <= expected.first;
  });
}

PageRange get_bucket(PageId page) {
  const std::uint64_t first = static_cast<std::uint64_t>(page) / kPagesPerBucket * kPagesPerBucket;
  return {.first = PageId{first}, .last = PageId{first + kPagesPerBucket - 1}};
}

std::string encode_bucket(std::span<const VersionRun> runs) {
  std::string encoded;
  for (const VersionRun& run : runs) {
    const bool has_origin = run.origin_index > 0;
    const std::uint64_t page_offset =
        static_cast<std::uint64_t>(run.page) % kPagesPerBucket + (has_origin ? kOriginFlag : 0);
    encode_to(encoded, StoredRun{.page_offset = static_cast<std::uint16_t>(page_offset),
                                 .first = run.first,
                                 .further_count = run.last - run.first});
    if (has_origin) encode_to(encoded, EntryId{run.origin_slot, run.origin_index});
  }
  return encoded;
}

void decode_bucket(PageId first_page, std::string_view encoded, VersionRuns& runs) {
  VersionRuns numbers;
  decode_runs(first_page, encoded, runs, numbers);
}

std::string merge_buckets(std::span<const std::string_view> encodings) {
  VersionRuns runs;
  VersionRuns numbers;
  for (const std::string_view encoded : encodings) {
    decode_runs(PageId::kNone, encoded, runs, numbers);
  }
  normalize_runs(runs);
  normalize_runs(numbers);
  return encode_bucket(runs) + encode_write_numbers(numbers);
}

std::string encode_write_numbers(std::span<const VersionRun> numbers) {
  std::string encoded;
  for (const VersionRun& run : numbers) {
    encode_to(encoded, StoredRun{kWriteNumberOffset, run.first, run.last - run.first});
  }
  return encoded;
}

VersionRuns decode_write_numbers(std::string_view bucket) {
  VersionRuns runs;
  VersionRuns numbers;
  decode_runs(PageId::kNone, bucket, runs, numbers);
  return numbers;
}

}  // namespace quorate
