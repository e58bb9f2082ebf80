#pragma once

#include <algorithm>
#include <bit>
#include <utility>
#include <vector>

#include "base/check.h"
#include "page/page_id.h"

namespace quorate {

// Fibonacci hashing, which mixes the high bits best. The fold lets the segment and the slot reach
// all of those.
inline std::uint64_t hash_page(PageId page) {
  const auto id = static_cast<std::uint64_t>(page);
  return (id ^ (id >> 32U)) * 0x9E3779B97F4A7C15ULL;
}

// A hash table for the lookups of the commit path, which nearly always miss the processor's cache.
// With linear probing and no separate metadata, a lookup is one miss, and prefetch hides all of it.
// Library tables take two dependent ones (journal/decisions/commit-path.md).
//
// Inserting and erasing invalidate pointers to values.
template <typename Value>
class PageMap {
 public:
  // The table holds reserved_count pages without rehashing, and never shrinks below that.
  explicit PageMap(std::size_t reserved_count = 0) { reset(reserved_count); }

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }

  void prefetch(PageId page) const {
    const Bucket* const bucket = buckets_.data() + get_home_index(page);
    __builtin_prefetch(bucket);
    __builtin_prefetch(bucket + 1);
  }

  // Returns nullptr for an absent page.
  [[nodiscard]] const Value* find(PageId page) const {
    const Bucket& bucket = buckets_[find_index(page)];
    return bucket.page == PageId::kNone ? nullptr : &bucket.value;
  }
  [[nodiscard]] Value* find(PageId page) {
    return const_cast<Value*>(std::as_const(*this).find(page));
  }

  // Inserts a default value for an absent page, which must not be PageId::kNone.
  Value& operator[](PageId page) {
    std::size_t index = find_index(page);
    if (buckets_[index].page == PageId::kNone) {
      CHECK(page != PageId::kNone);
      if (2 * ++size_ > buckets_.size()) {
        rehash(2 * buckets_.size());
        index = find_index(page);
      }
      buckets_[index].page = page;
    }
    return buckets_[index].value;
  }

  // Has no effect on an absent page.
  void erase(PageId page) {
    std::size_t gap = find_index(page);
    if (buckets_[gap].page == PageId::kNone) return;
    // Moves back each following page whose probe sequence crosses the gap.
    for (std::size_t index = (gap + 1) & mask_; buckets_[index].page != PageId::kNone;
         index = (index + 1) & mask_) {
      if (((index - get_home_index(buckets_[index].page)) & mask_) < ((index - gap) & mask_)) {
        continue;
      }
      buckets_[gap] = std::move(buckets_[index]);
      gap = index;
    }
    buckets_[gap] = {};
    // One large transaction must not leave the later lookups scattered over a large table.
    if (--size_ < buckets_.size() / kMaxBucketsPerPage && buckets_.size() > min_bucket_count_) {
      rehash(buckets_.size() / 2);
    }
  }

  void clear() {
    if (std::exchange(size_, 0) == 0) return;
    buckets_.clear();
    rehash(min_bucket_count_);
  }

  // Like assigning PageMap(reserved_count), but keeps the memory if at least a quarter is needed.
  void reset(std::size_t reserved_count) {
    min_bucket_count_ = std::bit_ceil(std::max(2 * reserved_count, kMinBucketCount));
    size_ = 0;
    buckets_.clear();
    if (buckets_.capacity() > 4 * min_bucket_count_) buckets_.shrink_to_fit();
    create_buckets(min_bucket_count_);
  }

  // Calls visit(page, value) for each page, in no particular order.
  template <typename Visitor>
  void for_each(Visitor visit) const {
    for (const Bucket& bucket : buckets_) {
      if (bucket.page != PageId::kNone) visit(bucket.page, bucket.value);
    }
  }

 private:
  static constexpr std::size_t kMinBucketCount = 16;
  static constexpr std::size_t kMaxBucketsPerPage = 32;

  struct Bucket {
    PageId page = PageId::kNone;
    Value value{};
  };

  [[nodiscard]] std::size_t get_home_index(PageId page) const { return hash_page(page) >> shift_; }

  // Returns the bucket of page, or the empty one in which it would be inserted.
  [[nodiscard]] std::size_t find_index(PageId page) const {
    std::size_t index = get_home_index(page);
    while (buckets_[index].page != page && buckets_[index].page != PageId::kNone) {
      index = (index + 1) & mask_;
    }
    return index;
  }

  // Requires that there are none.
  void create_buckets(std::size_t bucket_count) {
    mask_ = bucket_count - 1;
    shift_ = std::countl_zero(mask_);
    buckets_.resize(bucket_count);
  }

  void rehash(std::size_t bucket_count) {
    std::vector<Bucket> old_buckets = std::exchange(buckets_, {});
    create_buckets(bucket_count);
    for (Bucket& bucket : old_buckets) {
      if (bucket.page != PageId::kNone) buckets_[find_index(bucket.page)] = std::move(bucket);
    }
  }

  std::size_t min_bucket_count_;
  // At most half are used.
  std::vector<Bucket> buckets_;
  std::size_t mask_ = 0;
  unsigned shift_ = 0;
  std::size_t size_ = 0;
};

}  // namespace quorate
