#pragma once

#include <atomic>
#include <span>

#include "writer/page_table.h"

namespace quorate {

// Finds this writer's undecided attempts by page. Functions that are not marked as thread-safe
// require the writer's lock.
class UndecidedPages {
 public:
  using Access = UndecidedAccess;

  explicit UndecidedPages(PageTable& pages) : pages_(pages) {}

  // See PageEntry.
  [[nodiscard]] std::span<const Access> find_accesses(PageId page) const;
  [[nodiscard]] const Access* find_newest_write(PageId page) const;
  [[nodiscard]] const Access* find_readable_write(PageId page) const;

  // Waits for the entry of page.
  void prefetch_accesses(PageId page) const {
    const PageEntry* const entry = pages_.find(page);
    if (entry != nullptr) prefetch_for_writing(entry->undecided_accesses.get());
  }

  void add(const AttemptRef& attempt);
  // Has no effect on an attempt that is absent.
  void remove(const Attempt& attempt);
  // Like remove, for an attempt whose pages have been applied to the cache.
  void remove_applied(const Attempt& attempt);
  void clear();

  // Puts new_write, of attempt, at the position of old_write in its page's chain.
  void replace_write(const PageAccess& old_write, const AttemptRef& attempt,
                     const PageAccess& new_write);
  // Changes a write that other threads may be reading.
  void replace_images(PageAccess& write, PageRef base_image, PageRef image);

  // Changes whenever an attempt is added or removed.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }

  // Changes before any write is replaced or removed, except by remove_applied. Thread-safe.
  [[nodiscard]] std::uint64_t get_removal_count() const { return removal_count_; }

 private:
  PageTable& pages_;
  std::uint64_t change_count_ = 0;
  // Every read of a page loads this, so it does not share the cache line of change_count_.
  alignas(64) std::atomic<std::uint64_t> removal_count_ = 0;
};

}  // namespace quorate
