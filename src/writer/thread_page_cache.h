#pragma once

#include <vector>

#include "writer/page_table.h"

namespace quorate {

// One thread's copies of the pages that it reads far more often than anyone writes them, such as
// the upper levels of trees. A read of the shared table writes the cache lines of a latch and of a
// reference count, which the next thread has to fetch from this core. See
// journal/decisions/committer.md.
class ThreadPageCache {
 public:
  // The size follows capacity_pages, which is that of the shared cache.
  ThreadPageCache(const PageTable& table, std::size_t capacity_pages);

  // Returns the newest committed version of page, or nullptr. The page then has no undecided write.
  const CommittedPage* find_newest(PageId page) {
    Slot& slot = get_slot(page);
    if (slot.page != page || !slot.copy.image ||
        slot.generation != table_.get_copy_generation(page)) {
      return nullptr;
    }
    // The eviction policy of the shared cache has to see some of the reads.
    return ++slot.hit_count % kHitsPerSharedRead == 0 ? nullptr : &slot.copy;
  }

  // Call after find_newest has failed, under the latch of entry.
  void record_shared_read(PageId page, const PageEntry& entry);

 private:
  static constexpr std::uint8_t kHitsPerSharedRead = 32;

  struct alignas(64) Slot {
    PageId page = PageId::kNone;
    // Has no image until read_count has reached its limit.
    CommittedPage copy;
    std::uint64_t generation = 0;
    // Rises with the shared reads of this version, and falls with those of other pages.
    std::uint8_t read_count = 0;
    std::uint8_t hit_count = 0;
  };

  Slot& get_slot(PageId page) { return slots_[hash_page(page) >> shift_]; }

  const PageTable& table_;
  std::vector<Slot> slots_;
  int shift_;
};

}  // namespace quorate
