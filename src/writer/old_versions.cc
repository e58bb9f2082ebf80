#include "writer/old_versions.h"

#include <bit>

namespace quorate {
namespace {

constexpr std::size_t kMaxBucketsPerVersion = 32;
// In pages. Freeing one reads its header, and then the heap that the header names.
constexpr std::size_t kPrefetchDistance = 6;

}  // namespace

void release_images(std::vector<PageRef> images) {
  for (std::size_t index = 0; index < images.size() + 2 * kPrefetchDistance; ++index) {
    if (index < images.size()) prefetch_memory(images[index].get(), 2 * kCacheLineBytes);
    // Both differences wrap around at first.
    if (const std::size_t middle = index - kPrefetchDistance; middle < images.size()) {
      images[middle]->prefetch_heap_header();
    }
    if (const std::size_t last = index - 2 * kPrefetchDistance; last < images.size()) {
      images[last].reset();
    }
  }
}

void OldVersions::add(PageId page, CommittedPage version, EntryId successor) {
  const MutexLock lock(mutex_);
  if (2 * queue_.size() >= buckets_.size()) rehash(2 * buckets_.size());
  const Sequence previous =
      std::exchange(buckets_[get_bucket_index(page)], first_sequence_ + queue_.size());
  queue_.push_back({page, std::move(version), successor, previous});
}

const CommittedPage* OldVersions::find_at(PageId page, const Snapshot& snapshot) const {
  for (Sequence sequence = buckets_[get_bucket_index(page)]; sequence >= first_sequence_;) {
    const OldVersion& old = queue_[sequence - first_sequence_];
    if (old.page == page && snapshot.includes(old.successor)) break;
    if (old.page == page && snapshot.includes(old.version.origin)) return &old.version;
    sequence = old.previous;
  }
  return nullptr;
}

std::optional<CommittedPage> OldVersions::copy_at(PageId page, const Snapshot& snapshot) const {
  const MutexLock lock(mutex_);
  const CommittedPage* const version = find_at(page, snapshot);
  return version == nullptr ? std::nullopt : std::optional(*version);
}

std::vector<PageRef> OldVersions::take_unneeded(const Snapshot* oldest_snapshot,
                                                std::size_t max_count) {
  const MutexLock lock(mutex_);
  std::vector<PageRef> images;
  for (; !queue_.empty(); queue_.pop_front(), ++first_sequence_) {
    OldVersion& old = queue_.front();
    if (oldest_snapshot != nullptr && !oldest_snapshot->includes(old.successor) &&
        queue_.size() <= max_count) {
      break;
    }
    images.push_back(std::move(old.version.image));
  }
  if (buckets_.size() > std::max(kMinBucketCount, kMaxBucketsPerVersion * queue_.size())) {
    rehash(std::max(kMinBucketCount, std::bit_ceil(4 * queue_.size())));
  }
  return images;
}

void OldVersions::rehash(std::size_t bucket_count) {
  buckets_ = std::vector<Sequence>(bucket_count);
  for (Sequence sequence = first_sequence_; OldVersion & old : queue_) {
    old.previous = std::exchange(buckets_[get_bucket_index(old.page)], sequence++);
  }
}

}  // namespace quorate
