#include "writer/page_cache.h"

#include "base/probe.h"
#include "page/redo.h"

namespace quorate {
namespace {

// At most one part in this many holds superseded versions. Others are read from storage.
constexpr std::size_t kOldVersionShare = 4;

}  // namespace

PageCache::PageCache(EventLoop& loop, std::size_t capacity_bytes, const SnapshotRegistry& snapshots)
    : capacity_pages_(std::max<std::size_t>(capacity_bytes / kPageBytes, 1)),
      snapshots_(snapshots),
      evict_(loop, [this] { evict(); }) {
  // Growing the table later would stall every connection.
  entries_.reserve(capacity_pages_);
}

const CommittedPage* PageCache::find_newest(PageId page) {
  const auto entry = entries_.find(page);
  if (entry == entries_.end() || !entry->second.newest.image) return nullptr;
  policy_.record_access(entry->second.usage);
  return &entry->second.newest;
}

const CommittedPage* PageCache::find_at(PageId page, const Snapshot& snapshot) {
  const CommittedPage* const newest = find_newest(page);
  if (newest != nullptr && snapshot.includes(newest->origin)) return newest;
  const auto versions = old_versions_.find(page);
  if (versions == old_versions_.end()) return nullptr;
  const auto* const version = std::ranges::partition_point(
      versions->second, [&](const OldVersion& old) { return snapshot.includes(old.successor); });
  if (version == versions->second.end() || !snapshot.includes(version->page.origin)) return nullptr;
  return &version->page;
}

const CommittedPage* PageCache::find_version(PageId page) const {
  const auto entry = entries_.find(page);
  return entry == entries_.end() ? nullptr : &entry->second.newest;
}

bool PageCache::pin(PageId page) {
  const auto entry = entries_.find(page);
  if (entry == entries_.end()) return false;
  ++entry->second.pin_count;
  return true;
}

bool PageCache::is_pinned(PageId page) const {
  const auto entry = entries_.find(page);
  return entry != entries_.end() && entry->second.pin_count > 0;
}

void PageCache::unpin(PageId page) {
  const auto entry = entries_.find(page);
  if (--entry->second.pin_count == 0 && !entry->second.newest.image) entries_.erase(entry);
}

void PageCache::apply(const Record& record, EntryId origin, PageRef image) {
  if (const auto load = loads_.find(record.page); load != loads_.end()) {
    load->second.push_back({record.base_version, origin, std::string(record.redo)});
  }
  auto entry = entries_.find(record.page);
  if (entry == entries_.end()) {
    if (!image) return;
    entry =
        entries_.try_emplace(record.page, Entry{.newest = {.version = record.base_version}}).first;
  }
  advance(record.page, entry->second, record, origin, std::move(image));
}

void PageCache::advance(PageId page, Entry& entry, const Record& record, EntryId origin,
                        PageRef image) {
  CommittedPage& newest = entry.newest;
  CHECK(newest.version == record.base_version, "page {:x}: cached version {}, base_version {}",
        static_cast<std::uint64_t>(page), newest.version, record.base_version);
  const Snapshot* const reader = snapshots_.find_newest();
  if (newest.image && reader != nullptr && reader->includes(newest.origin) &&
      !reader->includes(origin)) {
    old_versions_[page].push_back({.page = newest, .successor = origin});
    old_version_queue_.push_back(page);
  }
  if (!old_version_queue_.empty()) evict_.request();

  newest.version = record.base_version + 1;
  newest.origin = origin;
  if (image) {
    set_image(page, entry, std::move(image));
  } else if (newest.image && !record.redo.empty()) {
    CHECK(apply_redo(make_exclusive(newest.image), record.redo));
  }
}

void PageCache::set_image(PageId page, Entry& entry, PageRef image) {
  if (!entry.newest.image) {
    entry.usage = policy_.admit_page(page);
    evict_.request();
  }
  entry.newest.image = std::move(image);
}

void PageCache::finish_load(PageId page, std::optional<CommittedPage> loaded) {
  const auto load = loads_.extract(page);
  if (!loaded || find_newest(page) != nullptr) return;
  Entry& entry = entries_[page];
  entry.newest = {.version = loaded->version, .origin = loaded->origin};
  set_image(page, entry, std::move(loaded->image));
  for (const BufferedRecord& record : load.mapped()) {
    PROBE("cache.applied_record_after_load");
    // Unlike advance, this keeps no superseded version, which could be older than those kept
    // before.
    CHECK(entry.newest.version == record.base_version);
    CHECK(apply_redo(make_exclusive(entry.newest.image), record.redo));
    entry.newest.version = record.base_version + 1;
    entry.newest.origin = record.origin;
  }
}

void PageCache::clear() {
  ++generation_;
  entries_.erase(entries_.begin(), entries_.end());
  policy_ = EvictionPolicy(capacity_pages_);
  old_versions_.clear();
  old_version_queue_.clear();
  loads_.clear();
}

void PageCache::drop_old_versions() {
  const Snapshot* const oldest = snapshots_.find_oldest();
  for (; !old_version_queue_.empty(); old_version_queue_.pop_front()) {
    const auto versions = old_versions_.find(old_version_queue_.front());
    if (oldest != nullptr && !oldest->includes(versions->second.front().successor) &&
        old_version_queue_.size() <= capacity_pages_ / kOldVersionShare) {
      return;
    }
    versions->second.erase(versions->second.begin());
    if (versions->second.empty()) old_versions_.erase(versions);
  }
}

void PageCache::evict() {
  drop_old_versions();
  const auto get_usage = [this](PageId page) -> EvictionPolicy::Usage& {
    return entries_.at(page).usage;
  };
  while (policy_.get_page_count() + old_version_queue_.size() > capacity_pages_) {
    const auto entry = entries_.find(policy_.evict_page(get_usage));
    if (entry->second.pin_count > 0) {
      entry->second.newest.image.reset();
    } else {
      PROBE("cache.evicted_page");
      entries_.erase(entry);
    }
  }
}

}  // namespace quorate
