#pragma once

#include <absl/container/inlined_vector.h>

#include "writer/page_cache.h"

namespace quorate {

// Keeps the newest versions of some pages known, even if their images are evicted.
class PagePins {
 public:
  PagePins(PageCache& cache, std::uint64_t generation) : cache_(cache), generation_(generation) {}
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

  // Pins end when the cache is cleared. Needs no lock.
  [[nodiscard]] bool has_pages() const {
    return !pages_.empty() && cache_.get_generation() == generation_;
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
