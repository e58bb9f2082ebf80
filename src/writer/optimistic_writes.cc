#include "writer/optimistic_writes.h"

#include <algorithm>

#include "base/codec.h"
#include "page/page_map.h"
#include "page/redo.h"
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

// A lane of the change feed is extended without a high key, which a split never lacks.
bool is_lane_extension(const PageOperation& operation) {
  const auto* const truncation = std::get_if<TruncatePage>(&operation);
  return truncation != nullptr && truncation->entry_count > 0 && truncation->high_key.empty() &&
         truncation->right_sibling != PageId::kNone;
}

}  // namespace

bool may_move_entries(std::string_view redo) {
  // The lowest index of an inserted entry. The feed patches the order key of its record there.
  std::optional<std::uint16_t> new_index;
  const auto keeps_entries = [&](const auto& operation) {
    using Operation = std::decay_t<decltype(operation)>;
    if constexpr (std::is_same_v<Operation, InsertEntry> ||
                  std::is_same_v<Operation, InsertStampedEntry>) {
      new_index = std::min(operation.index, new_index.value_or(operation.index));
      return true;
    } else if constexpr (std::is_same_v<Operation, InsertKey>) {
      new_index.reset();
      return true;
    } else if constexpr (std::is_same_v<Operation, PatchValue>) {
      return operation.index == new_index;
    } else {
      return is_lane_extension(operation);
    }
  };
  for (Decoder decoder(redo); !decoder.is_at_end();) {
    PageOperation operation;
    if (!decoder.read(operation) || !std::visit(keeps_entries, operation)) return true;
  }
  return false;
}

void OptimisticWrites::enable_recording() {
  buckets_.resize(std::size_t{1} << kBucketBits);
}

void OptimisticWrites::record_attempts(std::string_view attempts, std::uint64_t applied_count) {
  for_each_attempt(attempts, [&](const AttemptRecords& attempt) {
    std::uint64_t write_count = applied_count;
    std::uint64_t new_page_write_count = applied_count;
    if (attempt.has_row_turns()) {
      // A split, a merge or the change of a key takes the earlier writes along to other pages.
      // The entries of a system root, such as the outcomes of transactions, move only to new pages.
      write_count = new_page_write_count = 0;
      for (const Record& record : attempt.records) {
        const std::uint64_t count = get_write_count(record.page);
        if (count <= write_count || !may_move_entries(record.redo)) continue;
        new_page_write_count = std::max(new_page_write_count, count);
        if (!is_system_root(record.page)) write_count = count;
      }
    }
    // Its spilled leaves become reachable without a record, so any page may have got those writes.
    if (new_page_write_count > last_skip_count_ &&
        std::ranges::any_of(attempt.records, [](const Record& record) {
          return !is_system_root(record.page) && may_create_commit_marker(record);
        })) {
      last_skip_count_ = new_page_write_count;
      if (last_skip_count_ > last_write_count_) last_write_count_ = last_skip_count_;
    }
    for (const Record& record : attempt.records) {
      const std::uint64_t count = record.base_version == 0 ? new_page_write_count : write_count;
      if (count > get_write_count(record.page)) record_write(record.page, count);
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
