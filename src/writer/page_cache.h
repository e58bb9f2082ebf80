#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "page/page.h"
#include "protocol/node_context.h"
#include "writer/page_table.h"
#include "writer/snapshot_registry.h"

namespace quorate {

// Committed page versions: the newest as of the applied snapshot, and superseded ones that a
// running transaction may still read. Pointers into the cache are valid until it is next changed.
// Functions that are not marked as thread-safe require the writer's lock.
class PageCache {
 public:
  PageCache(EventLoop& loop, std::size_t capacity_bytes, const SnapshotRegistry& snapshots);

  // Returns nullptr unless the page's image is cached.
  const CommittedPage* find_newest(PageId page);
  const CommittedPage* find_at(PageId page, const Snapshot& snapshot);

  // Returns visit(entry), for an empty entry if page has none. Thread-safe.
  template <typename Visitor>
  auto visit_page(PageId page, Visitor visit) const {
    const auto shard = entries_.latch_shard(page);
    PageEntry* const entry = shard->find(page);
    if (entry == nullptr) return visit(PageEntry());
    if (entry->newest.image) policy_.record_access(entry->usage);
    return visit(*entry);
  }

  [[nodiscard]] std::size_t get_capacity_pages() const { return capacity_pages_; }
  [[nodiscard]] PageTable& get_table() { return entries_; }
  [[nodiscard]] const OldVersions& get_old_versions() const { return old_versions_; }

  // Like find_newest, but the result has no image if the page is only pinned.
  [[nodiscard]] const CommittedPage* find_version(PageId page) const;

  // Keeps the version of a cached page tracked even if its image is evicted. Returns false if the
  // page is not cached. Pins do not survive clear, so this also fails if get_generation is no
  // longer generation. Thread-safe, unlike unpin.
  bool pin(PageId page, std::uint64_t generation);
  void unpin(PageId page);
  // Like unpin, but thread-safe. Returns false if the page has been evicted, because only the
  // holder of the writer's lock may remove its entry.
  bool try_unpin(PageId page, std::uint64_t generation);
  [[nodiscard]] bool is_pinned(PageId page) const;
  [[nodiscard]] std::uint64_t get_generation() const { return generation_; }

  // Keeps the image of page cached once it has been loaded, beyond the capacity if necessary. Like
  // pins, holds do not survive clear.
  void hold_image(PageId page) { ++image_holds_[page].count; }
  void release_image(PageId page);

  // Start loading what a lookup of page, or applying the records, will read.
  void prefetch(PageId page) const { entries_.prefetch(page); }
  void prefetch(std::span<const Record> records) const;

  // Starts loading what a search of page reads first. Thread-safe.
  void prefetch_image(PageId page) const;

  // Applies a committed write record. A non-null image is its result, and is cached even if the
  // page was not. Redo that does not apply drops the image, so that readers get storage's error.
  void apply(const Record& record, EntryId origin, PageRef image);

  // Call after the records of another writer's entry are applied. Caches the pages that they have
  // split off pages in use, which the next searches would otherwise have to fetch one after
  // another.
  void adopt_new_siblings(std::string_view encoded_attempts, EntryId origin);

  // From begin_load on, the page's records are kept. finish_load applies them to `loaded`, which is
  // the page as of begin_load, and caches the result (S6). Without `loaded` it gives up.
  void begin_load(PageId page) { loads_.try_emplace(page); }
  void finish_load(PageId page, std::optional<CommittedPage> loaded);
  // Ends the load of a page whose redo does not apply. Pins the version of partial_page until
  // clear, without its image, so that a transaction which frees the page can be validated.
  void finish_partial_load(PageId page, const CommittedPage& partial_page);

  // Also abandons the loads.
  void clear();

  [[nodiscard]] std::size_t get_bytes() const {
    return image_bytes_ + old_versions_.get_count() * kPageBytes;
  }

 private:
  struct BufferedRecord {
    PageVersion base_version = 0;
    EntryId origin;
    std::string redo;
  };

  struct ImageHold {
    std::uint32_t count = 0;
    // The page has left policy_, and is cached only for its holders.
    bool is_evicted = false;
  };

  void set_image(PageId page, PageEntry& entry, PageRef image);
  // Requires the latch, and a page that has left policy_. The version stays if it is pinned.
  void drop_image(PageId page, PageMap<PageEntry>& shard);
  [[nodiscard]] bool should_keep_version(const PageEntry& entry, EntryId successor) const;
  // Returns false if the redo does not apply.
  bool advance(PageId page, PageEntry& entry, const Record& record, EntryId origin, PageRef image);
  [[nodiscard]] bool is_overfull() const {
    return get_bytes() > (capacity_pages_ + evicted_hold_count_) * kPageBytes;
  }
  void update_bytes(PageEntry& entry);
  void evict();

  std::size_t capacity_pages_;
  const SnapshotRegistry& snapshots_;
  // Deferred, so that a page outlives the wake-up of the fibers that waited for it.
  DeferredCall evict_;
  std::atomic<std::uint64_t> generation_ = 0;

  // Reserved, because growing it would stall every connection.
  PageTable entries_{capacity_pages_};
  std::size_t image_bytes_ = 0;
  // Holds the pages that have an image.
  EvictionPolicy policy_{capacity_pages_};
  absl::flat_hash_map<PageId, ImageHold> image_holds_;
  std::size_t evicted_hold_count_ = 0;
  OldVersions old_versions_;
  // The new right links of pages in use, since the last adopt_new_siblings.
  std::vector<PageId> new_siblings_;
  absl::flat_hash_map<PageId, std::vector<BufferedRecord>> loads_;
};

}  // namespace quorate
