#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/mutex.h"
#include "page/page.h"
#include "page/page_map.h"
#include "protocol/snapshot.h"

namespace quorate {

struct CommittedPage {
  PageRef image;
  PageVersion version = 0;
  // The entry that wrote this version.
  EntryId origin;
};

// Destroys images, overlapping their cache misses.
void release_images(std::vector<PageRef> images);

// Superseded page versions, kept in the order in which they were replaced. Requires the writer's
// lock, except for copy_at.
class OldVersions {
 public:
  // successor is the entry that replaced version.
  void add(PageId page, CommittedPage version, EntryId successor);

  // Returns the version of page that snapshot sees, or nullptr.
  [[nodiscard]] const CommittedPage* find_at(PageId page, const Snapshot& snapshot) const;

  // Like find_at, but thread-safe.
  [[nodiscard]] std::optional<CommittedPage> copy_at(PageId page, const Snapshot& snapshot) const;

  // Removes what no snapshot from oldest_snapshot on sees, which is everything if that is null, and
  // then the oldest versions beyond max_count.
  std::vector<PageRef> take_unneeded(const Snapshot* oldest_snapshot, std::size_t max_count);

  [[nodiscard]] std::size_t get_count() const { return queue_.size(); }

 private:
  // Numbers the versions in the order of add, from 1.
  using Sequence = std::uint64_t;

  struct OldVersion {
    PageId page = PageId::kNone;
    CommittedPage version;
    EntryId successor;
    // The previous version in its bucket, which may have been removed.
    Sequence previous = 0;
  };

  static constexpr std::size_t kMinBucketCount = 2048;

  [[nodiscard]] std::size_t get_bucket_index(PageId page) const {
    return hash_page(page) >> std::countl_zero(buckets_.size() - 1);
  }
  void rehash(std::size_t bucket_count);

  // Changes take it besides the writer's lock. It may be taken under the latch of a page.
  mutable Mutex mutex_;
  std::deque<OldVersion> queue_;
  Sequence first_sequence_ = 1;
  // The last version of the pages with each hash. Removing a version need not update this.
  std::vector<Sequence> buckets_ = std::vector<Sequence>(kMinBucketCount);
};

}  // namespace quorate
