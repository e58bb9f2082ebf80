#pragma once

#include <array>
#include <optional>

#include "page/page_id.h"
#include "protocol/snapshot.h"

namespace quorate {

// Remembers which pages the most recently applied entries may have written. Any other page is the
// same at an earlier snapshot, which a replica can serve without the latest commit notices (S9).
class RecentWrites {
 public:
  // Call for each write of each applied entry.
  void record_write(PageId page) { current_.written_pages.insert(page); }
  void prefetch(PageId page) const { current_.written_pages.prefetch(page); }

  // Call when entries are skipped, because they may have written any page.
  void record_unknown_writes() {
    current_.start.reset();
    previous_.start.reset();
  }

  // Forgets the interval before the current one. Requires that applied includes every entry that
  // was applied or skipped so far.
  void start_interval(const Snapshot& applied) {
    previous_ = current_;
    current_.start = applied;
    current_.written_pages.clear();
  }

  // Returns a part of snapshot that includes the same versions of page. Requires that snapshot is
  // applied.
  [[nodiscard]] Snapshot reduce_snapshot(PageId page, Snapshot snapshot) const {
    for (const Interval* const interval : {&current_, &previous_}) {
      if (!interval->start || interval->written_pages.may_contain(page)) break;
      snapshot.intersect(*interval->start);
    }
    return snapshot;
  }

 private:
  // A Bloom filter of 32 KiB in which a page has three bits of one word.
  class PageFilter {
   public:
    void insert(PageId page) { words_[get_word_index(page)] |= get_mask(page); }
    void prefetch(PageId page) const { __builtin_prefetch(&words_[get_word_index(page)]); }
    void clear() { words_.fill(0); }

    [[nodiscard]] bool may_contain(PageId page) const {
      return (words_[get_word_index(page)] & get_mask(page)) == get_mask(page);
    }

   private:
    // Multiplicative hashing, which mixes only the high bits well.
    static std::uint64_t compute_hash(PageId page) {
      return static_cast<std::uint64_t>(page) * 0x9E3779B97F4A7C15U;
    }
    static std::size_t get_word_index(PageId page) { return compute_hash(page) >> 52U; }
    static std::uint64_t get_mask(PageId page) {
      std::uint64_t mask = 0;
      for (const unsigned shift : {34U, 40U, 46U}) {
        mask |= std::uint64_t{1} << (compute_hash(page) >> shift & 63U);
      }
      return mask;
    }

    std::array<std::uint64_t, 4096> words_{};
  };

  struct Interval {
    std::optional<Snapshot> start;
    PageFilter written_pages;
  };

  Interval current_;
  Interval previous_;
};

}  // namespace quorate
