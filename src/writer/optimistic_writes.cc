#include "writer/optimistic_writes.h"

#include <algorithm>

#include "page/page_map.h"
#include "protocol/placement.h"
#include "writer/commit_marker.h"

namespace quorate {
namespace {

constexpr unsigned kBucketBits = 15;

// The low bits of the hash are equal for the pages that have one number in different slots.
std::size_t get_bucket_index(PageId page) {
  return hash_page(page) >> (64U - kBucketBits);
}

// See kSegmentShift.
bool is_system_root(PageId page) {
  return static_cast<std::uint64_t>(page) >> (kSegmentShift - 1) == 0;
}

}  // namespace

void OptimisticWrites::enable_recording() {
  buckets_.resize(std::size_t{1} << kBucketBits);
}

void OptimisticWrites::record_attempts(std::string_view attempts, std::uint64_t applied_count) {
  for_each_attempt(attempts, [&](const AttemptRecords& attempt) {
    std::uint64_t write_count = applied_count;
    if (attempt.has_row_turns()) {
      // A split, a merge or the change of a key takes the earlier writes along to other pages.
      // The entries of a system root, such as the outcomes of transactions, move only to new pages.
      const bool has_new_page =
          std::ranges::find(attempt.records, 0, &Record::base_version) != attempt.records.end();
      write_count = 0;
      for (const Record& record : attempt.records) {
        if (has_new_page || !is_system_root(record.page))
          write_count = std::max(write_count, get_write_count(record.page));
      }
    }
    // Its spilled leaves become reachable without a record, so any page may have got those writes.
    if (write_count > last_skip_count_ &&
        std::ranges::any_of(attempt.records, may_create_commit_marker)) {
      last_skip_count_ = write_count;
      if (write_count > last_write_count_) last_write_count_ = write_count;
    }
    for (const Record& record : attempt.records) {
      if (write_count > get_write_count(record.page)) record_write(record.page, write_count);
    }
  });
}

void OptimisticWrites::record_write(PageId page, std::uint64_t applied_count) {
  Bucket& bucket = buckets_[get_bucket_index(page)];
  if (std::exchange(bucket.page, page) != page) {
    bucket.other_write_count =
        std::max(bucket.other_write_count, std::exchange(bucket.write_count, applied_count));
  }
  bucket.write_count = std::max(bucket.write_count, applied_count);
  if (applied_count > last_write_count_) last_write_count_ = applied_count;
}

std::uint64_t OptimisticWrites::get_write_count(PageId page) const {
  const Bucket& bucket = buckets_[get_bucket_index(page)];
  return std::max(last_skip_count_,
                  bucket.page == page ? bucket.write_count : bucket.other_write_count);
}

}  // namespace quorate
