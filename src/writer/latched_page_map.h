#pragma once

#include <optional>
#include <vector>

#include "base/mutex.h"
#include "base/prefetch.h"
#include "page/page_map.h"
#include "page/page_threading.h"

namespace quorate {

// A PageMap that only the holder of the writer's lock changes, and that every thread can read. The
// holder reads without a latch. Any other access needs the latch of the page's shard. If
// PageThreading is not concurrent, there is one shard, and its latch does nothing.
template <typename Value>
class alignas(64) LatchedPageMap {
  struct alignas(64) Shard {
    Mutex mutex;
    // Rarely written, unlike the cache line of the mutex.
    alignas(64) PageMap<Value> pages;
  };

 public:
  // Gives access to one shard, while it holds its latch.
  class Latch {
   public:
    explicit Latch(Shard& shard) : pages_(shard.pages) {
      if (PageThreading::is_concurrent()) lock_.emplace(shard.mutex);
    }

    PageMap<Value>& operator*() const { return pages_; }
    PageMap<Value>* operator->() const { return &pages_; }

   private:
    std::optional<MutexLock> lock_;
    PageMap<Value>& pages_;
  };

  explicit LatchedPageMap(std::size_t reserved_count) {
    for (Shard& shard : shards_) {
      shard.pages = PageMap<Value>(reserved_count / shards_.size());
    }
  }

  [[nodiscard]] Latch latch_shard(PageId page) const { return Latch(get_shard(page)); }

  // These require the writer's lock.

  [[nodiscard]] Value* find(PageId page) const { return get_shard(page).pages.find(page); }

  void prefetch(PageId page) const {
    const Shard& shard = get_shard(page);
    prefetch_for_writing(&shard.mutex);
    shard.pages.prefetch(page);
  }

  // Calls update with each page and its value, and erases those for which it returns true.
  template <typename Update>
  void erase_if(Update update) {
    for (Shard& shard : shards_) {
      const Latch pages(shard);
      std::vector<PageId> erased_pages;
      pages->for_each([&](PageId page, const Value&) {
        if (update(page, *pages->find(page))) erased_pages.push_back(page);
      });
      for (const PageId page : erased_pages) {
        pages->erase(page);
      }
    }
  }

 private:
  static constexpr unsigned kShardBits = 7;

  // The multiplier differs from that of PageMap, so that the pages of a shard use all its buckets.
  Shard& get_shard(PageId page) const {
    const std::uint64_t hash = static_cast<std::uint64_t>(page) * 0xD6E8FEB86659FD93ULL;
    return shards_[(hash >> (64 - kShardBits)) & shard_mask_];
  }

  const std::size_t shard_mask_ = PageThreading::is_concurrent() ? (1U << kShardBits) - 1 : 0;
  mutable std::vector<Shard> shards_ = std::vector<Shard>(shard_mask_ + 1);
};

}  // namespace quorate
