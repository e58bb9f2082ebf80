#pragma once

#include <absl/container/inlined_vector.h>

#include "writer/page_cache.h"

namespace quorate {

// Keeps the newest versions of some pages known, even if their images are evicted.
class PagePins {
 public:
  explicit PagePins(PageCache& cache) : cache_(cache), generation_(cache.get_generation()) {}
  PagePins(PagePins&& other) noexcept
      : cache_(other.cache_),
        generation_(other.generation_),
        pages_(std::exchange(other.pages_, {})) {}
  PagePins& operator=(PagePins&&) = delete;
  ~PagePins() { release_pages(); }

  // Unlike release_pages, this does not need the writer's lock.
  void pin_page(PageId page) {
    if (cache_.pin(page, generation_)) pages_.push_back(page);
  }

  void release_pages() {
    for (const PageId page : pages_) {
      if (cache_.get_generation() == generation_) cache_.unpin(page);
    }
    pages_.clear();
  }

 private:
  PageCache& cache_;
  std::uint64_t generation_;
  absl::InlinedVector<PageId, 4> pages_;
};

}  // namespace quorate
