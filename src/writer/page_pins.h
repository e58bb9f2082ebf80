#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "runtime/monitor.h"
#include "writer/page_cache.h"

namespace quorate {

// Keeps the newest versions of some pages known, even if their images are evicted. Takes the
// writer's lock, monitor, only to release an evicted page.
class PagePins {
 public:
  PagePins(Monitor& monitor, PageCache& cache, std::uint64_t generation)
      : monitor_(monitor), cache_(cache), generation_(generation) {}
  PagePins(PagePins&& other) noexcept
      : monitor_(other.monitor_),
        cache_(other.cache_),
        generation_(other.generation_),
        pages_(std::exchange(other.pages_, {})),
        failed_pages_(std::move(other.failed_pages_)) {}
  PagePins& operator=(PagePins&&) = delete;
  ~PagePins() { release_pages(); }

  // Returns false if the cache has no committed version of page.
  bool try_pin_page(PageId page) {
    if (!cache_.pin(page, generation_)) return false;
    pages_.push_back(page);
    return true;
  }

  // Like try_pin_page, but leaves a failure to the caller of take_failed_pages.
  void pin_page(PageId page) {
    if (!try_pin_page(page)) failed_pages_.push_back(page);
  }
  [[nodiscard]] std::vector<PageId> take_failed_pages() { return std::exchange(failed_pages_, {}); }

  // Pins end when the cache is cleared.
  [[nodiscard]] bool has_pages() const {
    return !pages_.empty() && cache_.get_generation() == generation_;
  }

  void release_pages() {
    while (!pages_.empty() && cache_.try_unpin(pages_.back(), generation_)) {
      pages_.pop_back();
    }
    if (pages_.empty()) return;
    const MonitorScope lock(&monitor_);
    for (const PageId page : pages_) {
      if (cache_.get_generation() == generation_) cache_.unpin(page);
    }
    pages_.clear();
  }

 private:
  Monitor& monitor_;
  PageCache& cache_;
  std::uint64_t generation_;
  absl::InlinedVector<PageId, 4> pages_;
  std::vector<PageId> failed_pages_;
};

}  // namespace quorate
