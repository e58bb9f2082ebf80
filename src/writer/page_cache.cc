#include "writer/page_cache.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "page/redo.h"
#include "runtime/monitor.h"
#include "writer/streamed_entry.h"

namespace quorate {
namespace {

// At most one part in this many holds superseded versions. Others are read from storage.
constexpr std::size_t kOldVersionShare = 4;
// Keeping a version means copying the page. After this many without a read, a page is mostly used
// by other writers, and short transactions fetch its old versions instead
// (journal/decisions/page-versions.md).
constexpr std::uint8_t kMaxUnreadVersionCount = 8;

// Returns whether nothing else is left in entry.
bool drop_version(PageEntry& entry) {
  entry = {.undecided_accesses = std::move(entry.undecided_accesses)};
  return !entry.undecided_accesses;
}

}  // namespace

PageCache::PageCache(EventLoop& loop, std::size_t capacity_bytes, const SnapshotRegistry& snapshots)
    : capacity_pages_(std::max<std::size_t>(capacity_bytes / kPageBytes, 1)),
      snapshots_(snapshots),
      evict_(loop, [this] { evict(); }) {}

const CommittedPage* PageCache::find_newest(PageId page) {
  PageEntry* const entry = entries_.find(page);
  if (entry == nullptr || !entry->newest.image) return nullptr;
  policy_.record_access(entry->usage);
  return &entry->newest;
}

const CommittedPage* PageCache::find_at(PageId page, const Snapshot& snapshot) {
  const CommittedPage* const newest = find_newest(page);
  if (newest != nullptr && snapshot.includes(newest->origin)) return newest;
  return old_versions_.find_at(page, snapshot);
}

const CommittedPage* PageCache::find_version(PageId page) const {
  const PageEntry* const entry = entries_.find(page);
  return entry != nullptr && entry->has_version ? &entry->newest : nullptr;
}

bool PageCache::pin(PageId page, std::uint64_t generation) {
  const auto shard = entries_.latch_shard(page);
  PageEntry* const entry = shard->find(page);
  if (entry == nullptr || !entry->has_version || generation != generation_) return false;
  ++entry->pin_count;
  return true;
}

bool PageCache::try_unpin(PageId page, std::uint64_t generation) {
  const auto shard = entries_.latch_shard(page);
  if (generation != generation_) return true;
  PageEntry& entry = *shard->find(page);
  if (!entry.newest.image) return false;
  --entry.pin_count;
  return true;
}

bool PageCache::is_pinned(PageId page) const {
  const auto shard = entries_.latch_shard(page);
  const PageEntry* const entry = shard->find(page);
  return entry != nullptr && entry->pin_count > 0;
}

void PageCache::unpin(PageId page) {
  const auto shard = entries_.latch_shard(page);
  PageEntry& entry = *shard->find(page);
  if (--entry.pin_count == 0 && !entry.newest.image && drop_version(entry)) shard->erase(page);
}

void PageCache::release_image(PageId page) {
  const auto hold = image_holds_.find(page);
  if (--hold->second.count > 0) return;
  if (hold->second.is_evicted) drop_image(page, *entries_.latch_shard(page));
  image_holds_.erase(hold);
}

// Each loop depends on the loads of the one before, and its own cache misses overlap.
void PageCache::prefetch(std::span<const Record> records) const {
  for (const Record& record : records) {
    prefetch(record.page);
  }
  absl::InlinedVector<std::pair<const Page*, std::string_view>, 64> changes;
  for (const Record& record : records) {
    const CommittedPage* const cached = find_version(record.page);
    if (cached == nullptr || !cached->image) continue;
    cached->image->prefetch_header();
    changes.emplace_back(cached->image.get(), record.redo);
  }
  for (const auto& [page, redo] : changes) {
    prefetch_redo_target(*page, redo);
  }
}

void PageCache::prefetch_image(PageId page) const {
  const auto shard = entries_.latch_shard(page);
  const PageEntry* const entry = shard->find(page);
  if (entry != nullptr && entry->newest.image) entry->newest.image->prefetch_header();
}

void PageCache::apply(const Record& record, EntryId origin, PageRef image) {
  if (const auto load = loads_.find(record.page); load != loads_.end()) {
    load->second.push_back({record.base_version, origin, std::string(record.redo)});
  }
  if (!image && find_version(record.page) == nullptr) return;
  const auto shard = entries_.latch_shard(record.page);
  PageEntry& entry = (*shard)[record.page];
  entries_.invalidate_copies(record.page, entry);
  if (!entry.has_version) entry.newest.version = record.base_version;
  if (advance(record.page, entry, record, origin, std::move(image))) return;
  if (record.redo != kOmittedRedo) {
    spdlog::error("the redo of entry {} of log {} does not apply to page {:x}", origin.index,
                  origin.slot, fmt::underlying(record.page));
  }
  policy_.remove_page(record.page);
  drop_image(record.page, *shard);
}

bool PageCache::should_keep_version(const PageEntry& entry, EntryId successor) const {
  const Snapshot* const reader = entry.usage.kept_version_count < kMaxUnreadVersionCount
                                     ? snapshots_.find_newest()
                                     : snapshots_.find_newest_long_lived();
  return entry.newest.image && reader != nullptr && reader->includes(entry.newest.origin) &&
         !reader->includes(successor);
}

bool PageCache::advance(PageId page, PageEntry& entry, const Record& record, EntryId origin,
                        PageRef image) {
  CommittedPage& newest = entry.newest;
  CHECK(newest.version == record.base_version, "page {:x}: cached version {}, base_version {}",
        static_cast<std::uint64_t>(page), newest.version, record.base_version);
  if (should_keep_version(entry, origin)) {
    if (entry.usage.kept_version_count < kMaxUnreadVersionCount) ++entry.usage.kept_version_count;
    old_versions_.add(page, newest, origin);
  }
  if (old_versions_.get_count() > 0) evict_.request();

  newest.version = record.base_version + 1;
  newest.origin = origin;
  if (image) {
    set_image(page, entry, std::move(image));
  } else if (newest.image && !record.redo.empty()) {
    const PageId old_sibling = newest.image->get_right_sibling();
    if (!apply_redo(make_exclusive(newest.image), record.redo)) return false;
    if (newest.image->get_right_sibling() != old_sibling && entry.usage.was_accessed) {
      new_siblings_.push_back(newest.image->get_right_sibling());
    }
  }
  update_bytes(entry);
  return true;
}

void PageCache::adopt_new_siblings(std::string_view encoded_attempts, EntryId origin) {
  if (new_siblings_.empty()) return;
  absl::flat_hash_map<PageId, absl::InlinedVector<Record, 1>> new_pages;
  for_each_attempt(encoded_attempts, [&](const AttemptRecords& attempt) {
    for (const Record& record : attempt.records) {
      if (record.base_version == 0 || new_pages.contains(record.page)) {
        new_pages[record.page].push_back(record);
      }
    }
  });
  for (PageId page : std::exchange(new_siblings_, {})) {
    while (const auto records = new_pages.extract(page)) {
      CommittedPage sibling{.image = create_empty_page(), .origin = origin};
      for (const Record& record : records.mapped()) {
        CHECK(record.base_version == sibling.version++);
        if (!apply_redo(make_exclusive(sibling.image), record.redo)) return;
      }
      const PageId next = sibling.image->get_right_sibling();
      if (loads_.try_emplace(page).second) {
        PROBE("cache.adopted_new_sibling");
        finish_load(page, std::move(sibling));
      }
      page = next;
    }
  }
}

void PageCache::set_image(PageId page, PageEntry& entry, PageRef image) {
  if (!entry.newest.image) entry.usage = policy_.admit_page(page);
  entry.newest.image = std::move(image);
  entry.has_version = true;
}

// Counting at least kPageBytes keeps the page count within capacity_pages_.
void PageCache::update_bytes(PageEntry& entry) {
  const PageRef& image = entry.newest.image;
  image_bytes_ -= entry.bytes;
  entry.bytes = image ? std::max(image->get_memory_bytes(), kPageBytes) : 0;
  image_bytes_ += entry.bytes;
  if (is_overfull()) evict_.request();
}

void PageCache::finish_load(PageId page, std::optional<CommittedPage> loaded) {
  const auto load = loads_.extract(page);
  if (!loaded || find_newest(page) != nullptr) return;
  for (const BufferedRecord& record : load.mapped()) {
    PROBE("cache.applied_record_after_load");
    // Unlike advance, this keeps no superseded version, which could be older than those kept
    // before.
    CHECK(loaded->version == record.base_version);
    if (!apply_redo(make_exclusive(loaded->image), record.redo)) return;
    loaded->version = record.base_version + 1;
    loaded->origin = record.origin;
  }
  const auto shard = entries_.latch_shard(page);
  PageEntry& entry = (*shard)[page];
  entry.newest = {.version = loaded->version, .origin = loaded->origin};
  set_image(page, entry, std::move(loaded->image));
  update_bytes(entry);
}

void PageCache::finish_partial_load(PageId page, const CommittedPage& partial_page) {
  const auto load = loads_.extract(page);
  if (!load.mapped().empty() || find_version(page) != nullptr) return;
  const auto shard = entries_.latch_shard(page);
  PageEntry& entry = (*shard)[page];
  entry.newest = {.version = partial_page.version, .origin = partial_page.origin};
  entry.has_version = true;
  ++entry.pin_count;
}

void PageCache::clear() {
  ++generation_;
  entries_.erase_if([this](PageId page, PageEntry& entry) {
    entries_.invalidate_copies(page, entry);
    return drop_version(entry);
  });
  image_bytes_ = 0;
  policy_.clear();
  old_versions_.take_unneeded(/*oldest_snapshot=*/nullptr, /*max_count=*/0);
  image_holds_.clear();
  evicted_hold_count_ = 0;
  loads_.clear();
}

void PageCache::evict() {
  std::vector<PageRef> old_images =
      old_versions_.take_unneeded(snapshots_.find_oldest(), capacity_pages_ / kOldVersionShare);
  const auto get_usage = [this](PageId page) -> EvictionPolicy::Usage& {
    return entries_.find(page)->usage;
  };
  // The last page stays, even if it is larger than the capacity.
  while (is_overfull() && policy_.get_page_count() > 1) {
    const PageId page = policy_.evict_page(get_usage);
    if (const auto hold = image_holds_.find(page); hold != image_holds_.end()) {
      PROBE("cache.held_evicted_page");
      hold->second.is_evicted = true;
      ++evicted_hold_count_;
      continue;
    }
    PROBE("cache.evicted_page");
    drop_image(page, *entries_.latch_shard(page));
  }
  const MonitorScope unlock(nullptr);
  release_images(std::move(old_images));
}

void PageCache::drop_image(PageId page, PageMap<PageEntry>& shard) {
  if (const auto hold = image_holds_.find(page); hold != image_holds_.end()) {
    if (std::exchange(hold->second.is_evicted, false)) --evicted_hold_count_;
  }
  PageEntry& entry = *shard.find(page);
  entries_.invalidate_copies(page, entry);
  entry.newest.image.reset();
  image_bytes_ -= std::exchange(entry.bytes, 0);
  if (entry.pin_count == 0 && drop_version(entry)) shard.erase(page);
}

}  // namespace quorate
