#include "txn/read_view.h"

#include <algorithm>

#include "base/probe.h"
#include "btree/search.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxOldPageCount = 128;

PageHandle make_handle(PageId id, CommittedPage page) {
  return {.id = id, .version = page.version, .image = std::move(page.image), .is_committed = true};
}

bool has_failed(const PageFetch& fetch) {
  return fetch.result && !*fetch.result;
}

}  // namespace

ReadView::ReadView(Writer& writer, ClientFiber& fiber, Visibility visibility)
    : writer_(writer),
      fiber_(fiber),
      cache_(writer.get_cache()),
      undecided_(writer.get_pipeline().get_undecided()),
      initial_snapshot_(writer.get_snapshots(), writer.get_applier().get_snapshot(),
                        writer.get_context().get_time()),
      visibility_(visibility),
      change_count_(writer.get_change_count()),
      may_speculate_(visibility != Visibility::kCommitted &&
                     !writer.get_pipeline().get_speculations().is_empty()) {}

void ReadView::move_to(SyncPointRef point) {
  CHECK(predecessors_.empty());
  sync_point_ = std::move(point);
  snapshot_ = &sync_point_->snapshot->get_snapshot();
  visibility_ = Visibility::kCommitted;
  may_speculate_ = false;
  included_commits_.remove_applied(writer_, *snapshot_);
  old_pages_.clear();
}

bool ReadView::has_version(PageRead read) {
  if (writer_.find_newest_version(read.page) != read.version) return false;
  if (may_speculate_) leaf_reads_.push_back(read);
  return true;
}

Result<void> ReadView::check_for_changes() {
  if (visibility_ == Visibility::kCommitted) return {};
  const MonitorScope lock = writer_.acquire_lock();
  if (writer_.get_change_count() == change_count_) return {};
  if (predecessors_.empty()) {
    visibility_ = Visibility::kCommitted;
    may_speculate_ = false;
    return {};
  }
  PROBE("txn.restarted_after_suspension");
  return request_restart();
}

Failure ReadView::request_restart() {
  needs_restart_ = true;
  return make_error(ErrorCode::kSerializationFailure, "the transaction must be re-executed");
}

// Returns the newest version of page if the view had it at its start.
std::optional<PageHandle> ReadView::find_unchanged_page(PageId page) {
  // The cache misses of the two lookups overlap.
  if (writer_.get_monitor().is_held()) cache_.prefetch(page);
  const bool sees_undecided = visibility_ != Visibility::kCommitted;
  writer_.get_monitor().allow_preemption();
  std::optional<UndecidedPages::Access> write;
  if (sees_undecided || !included_commits_.is_empty()) write = undecided_.copy_readable_write(page);
  if (write && (!sees_undecided || write->change_count > undecided_change_count_))
    return std::nullopt;

  // A version moves from the undecided pages to the cache, so they are searched in that order.
  writer_.get_monitor().allow_preemption();
  CommittedPage committed;
  if (!write || !write->page->image->is_leaf()) committed = cache_.copy_newest(page);
  if (sees_undecided && has_lost_versions()) return std::nullopt;
  if (included_commits_.has_writer_recovered()) return std::nullopt;

  // A committed leaf under an undecided internal page is a root that is being split.
  if (write && (!committed.image || committed.image->is_leaf())) {
    const PageAccess& access = *write->page;
    if (std::ranges::find(predecessors_, write->attempt) == predecessors_.end()) {
      predecessors_.push_back(std::move(write->attempt));
    }
    return PageHandle{.id = page, .version = access.base_version + 1, .image = access.image};
  }
  if (!committed.image || !snapshot_->includes(committed.origin)) return std::nullopt;
  return make_handle(page, std::move(committed));
}

Result<PageHandle> ReadView::read_page(PageId page) {
  Result<PageHandle> handle = find_page_version(page);
  if (may_speculate_ && handle && handle->image->is_leaf()) {
    leaf_reads_.push_back({page, handle->version});
  }
  return handle;
}

Result<PageHandle> ReadView::find_page_version(PageId page) {
  if (std::optional<PageHandle> handle = find_unchanged_page(page)) return std::move(*handle);
  const MonitorScope lock = writer_.acquire_lock();
  TRY(check_for_changes());
  PageCache& cache = writer_.get_cache();
  const Snapshot& snapshot = *snapshot_;
  if (!included_commits_.is_empty()) {
    if (auto handle = included_commits_.read_page(writer_, fiber_, snapshot, page, point_key_)) {
      return std::move(*handle);
    }
  }
  if (const CommittedPage* const cached = cache.find_at(page, snapshot)) {
    return make_handle(page, *cached);
  }
  // No undecided attempt had written the page when the view was taken, so from here on the version
  // at the snapshot is right even if the wait brings changes.
  if (const auto old = old_pages_.find(page);
      old != old_pages_.end() && !has_failed(*old->second)) {
    return make_handle(page, TRY(wait_for_page(std::shared_ptr(old->second))));
  }
  if (cache.find_newest(page) == nullptr && writer_.get_applier().is_consistent()) {
    TRY(load_page(page));
    if (const CommittedPage* const loaded = cache.find_at(page, snapshot)) {
      return make_handle(page, *loaded);
    }
  }
  PROBE("txn.fetched_old_version");
  return make_handle(page, TRY(wait_for_page(fetch_old_versions(page))));
}

// Only the newest version of a page shows whether an older one is needed. So the hint loads that,
// and the first page that needs an older one starts the fetches for the pages after it.
std::shared_ptr<PageFetch> ReadView::fetch_old_versions(PageId page) {
  if (old_pages_.size() >= kMaxOldPageCount) old_pages_.clear();
  PageFetcher& fetcher = writer_.get_page_fetcher();
  PageCache& cache = writer_.get_cache();
  std::shared_ptr<PageFetch> fetch = old_pages_[page] = fetcher.fetch(page, *snapshot_);
  const std::span next_pages(std::ranges::find(hinted_pages_, page), hinted_pages_.end());
  for (const PageId next_page : next_pages.first(std::min(next_pages.size(), kMaxOldPageCount))) {
    if (!old_pages_.contains(next_page) && cache.find_at(next_page, *snapshot_) == nullptr) {
      old_pages_[next_page] = fetcher.fetch(next_page, *snapshot_);
    }
  }
  return fetch;
}

// Each loop depends on the loads of the one before, and its own cache misses overlap.
void ReadView::prefetch_pages(std::span<const PageId> pages) {
  if (pages.size() > 1) hinted_pages_.assign(pages.begin(), pages.end());
  for (const PageId page : pages) {
    cache_.prefetch_image(page);
  }
  absl::InlinedVector<PageRef, 64> images;
  for (const PageId page : pages) {
    if (PageRef image = cache_.copy_newest(page).image) {
      images.push_back(std::move(image));
      continue;
    }
    const MonitorScope lock = writer_.acquire_lock();
    if (writer_.get_applier().is_consistent()) {
      PROBE("txn.prefetched_page");
      writer_.get_page_fetcher().load(page, writer_.get_applier().get_snapshot());
    }
  }
  std::ranges::for_each(images, &Page::prefetch_search_keys);
}

Result<void> ReadView::load_leaves(TreeId tree, std::span<const std::string_view> keys) {
  const MonitorScope unlock(nullptr);
  const std::vector<PageId> leaves = TRY(list_leaves(*this, tree, keys));
  prefetch_pages(leaves);
  for (const PageId leaf : leaves) {
    if (!cache_.copy_newest(leaf).image) TRY(read_newest_page(leaf));
  }
  return {};
}

Result<PageHandle> ReadView::read_newest_page(PageId page) {
  const MonitorScope lock = writer_.acquire_lock();
  while (true) {
    if (const CommittedPage* const cached = writer_.get_cache().find_newest(page)) {
      return make_handle(page, *cached);
    }
    TRY(fiber_.wait_until_available());
    TRY(load_page(page));
  }
}

Result<void> ReadView::load_page(PageId page) {
  TRY(wait_for_page(writer_.get_page_fetcher().load(page, writer_.get_applier().get_snapshot())));
  return {};
}

Result<CommittedPage> ReadView::wait_for_page(const std::shared_ptr<PageFetch>& fetch) {
  TRY(fiber_.wait_interruptibly(fetch->on_result, [&] { return fetch->result.has_value(); }));
  CHECK(fetch->result);
  return *fetch->result;
}

}  // namespace quorate
