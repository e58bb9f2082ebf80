#pragma once

#include <memory>
#include <ranges>
#include <span>

#include "writer/attempt.h"
#include "writer/eviction_policy.h"
#include "writer/latched_page_map.h"
#include "writer/old_versions.h"

namespace quorate {

// What an undecided attempt does to one page.
struct UndecidedAccess {
  AttemptRef attempt;
  const PageAccess* page = nullptr;
  // The result of UndecidedPages::get_change_count after the attempt was added.
  std::uint64_t change_count = 0;
  // Copied from page and attempt, which another core has probably written.
  bool is_write = false;
  bool is_hidden = false;

  // Requires is_write. For tree, see Predecessor.
  [[nodiscard]] Predecessor make_predecessor(TreeId tree) const {
    return {.attempt = attempt,
            .write = page,
            .tree = tree == page->tree ? tree : PageId::kNone,
            .revision = attempt->get_revision()};
  }
};

using UndecidedAccesses = absl::InlinedVector<UndecidedAccess, 1>;

// All that the writer knows of one page. With its key it fills one cache line, so that reading,
// validating or applying a page takes one cache miss and one latch.
struct PageEntry {
  // Belongs to UndecidedPages. Oldest first, and null instead of empty.
  std::unique_ptr<UndecidedAccesses> undecided_accesses;

  // The others belong to PageCache.
  CommittedPage newest;
  // Needs the latch even for reading.
  std::uint32_t pin_count = 0;
  // The memory that is counted for the image.
  std::uint16_t bytes = 0;
  // Whether `newest` is kept up to date. It has no image if the page is only pinned.
  bool has_version = false;
  // A ThreadPageCache may have `newest`. Needs the latch even for reading.
  mutable bool has_thread_copies = false;
  EvictionPolicy::Usage usage;

  // The writes among them form a chain of versions.
  [[nodiscard]] std::span<const UndecidedAccess> get_undecided_accesses() const {
    if (!undecided_accesses) return {};
    return {undecided_accesses->data(), undecided_accesses->size()};
  }

  // Returns the last write of the chain, or nullptr.
  [[nodiscard]] const UndecidedAccess* find_newest_write() const {
    return find_last_write([](const UndecidedAccess& /*write*/) { return true; });
  }

  // Like find_newest_write, but ignores a hidden attempt, and those added after max_change_count.
  [[nodiscard]] const UndecidedAccess* find_readable_write(
      std::uint64_t max_change_count = UINT64_MAX) const {
    return find_last_write([&](const UndecidedAccess& write) {
      return !write.is_hidden && write.change_count <= max_change_count;
    });
  }

 private:
  template <typename Predicate>
  [[nodiscard]] const UndecidedAccess* find_last_write(Predicate is_eligible) const {
    for (const UndecidedAccess& access : std::views::reverse(get_undecided_accesses())) {
      if (access.is_write && is_eligible(access)) return &access;
    }
    return nullptr;
  }
};

static_assert(sizeof(PageId) + sizeof(PageEntry) == kCacheLineBytes);

// Has an entry for each page with a version or an undecided access.
class PageTable : public LatchedPageMap<PageEntry> {
 public:
  using LatchedPageMap::LatchedPageMap;

  // Changes when the copies of page, or of another page with a similar hash, become invalid.
  // Thread-safe.
  [[nodiscard]] std::uint64_t get_copy_generation(PageId page) const {
    return copy_generations_[get_generation_index(page)];
  }

  // Call under the latch before entry gets an undecided write, or its image is replaced or dropped.
  void invalidate_copies(PageId page, PageEntry& entry) {
    if (std::exchange(entry.has_thread_copies, false))
      ++copy_generations_[get_generation_index(page)];
  }

 private:
  static constexpr unsigned kGenerationBits = 9;

  static std::size_t get_generation_index(PageId page) {
    return hash_page(page) >> (64 - kGenerationBits);
  }

  // Only pages that are rarely written have copies, so these cache lines stay shared.
  std::vector<std::atomic<std::uint64_t>> copy_generations_ =
      std::vector<std::atomic<std::uint64_t>>(std::size_t{1} << kGenerationBits);
};

}  // namespace quorate
