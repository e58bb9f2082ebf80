#include "txn/pages/read_view.h"

#include <algorithm>

#include "base/probe.h"
#include "btree/search.h"
#include "txn/conflict_error.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxOldPageCount = 128;
// Further predecessors are whole attempts, so that a long scan searches a short list.
constexpr std::size_t kMaxPagePredecessorCount = 64;
constexpr std::size_t kPinnedPagesPerPrefetch = 128;

PageHandle make_handle(PageId id, CommittedPage page) {
  return {.id = id, .version = page.version, .image = std::move(page.image), .is_committed = true};
}

bool has_failed(const PageFetch& fetch) {
  return fetch.result && !*fetch.result;
}

}  // namespace

ReadView::ReadView(PageReader& reader, ClientFiber& fiber, Visibility visibility,
                   OpenSnapshot start)
    : reader_(reader),
      fiber_(fiber),
      start_(std::move(start)),
      visibility_(visibility),
      may_speculate_(visibility != Visibility::kCommitted && start_.state->has_speculations) {
  PendingCommitList pending_commits = std::exchange(start_.pending_commits, {});
  if (visibility == Visibility::kCommitted) {
    included_commits_ = {reader, std::move(pending_commits), *start_.state};
  }
}

ReadView::ReadView(const ReadView& earlier_view, const SyncPoint& point)
    : ReadView(earlier_view.reader_, earlier_view.fiber_, Visibility::kCommitted,
               {.state = point.state}) {
  include_commits_of(earlier_view);
}

void ReadView::move_to(SyncPointRef point) {
  CHECK(predecessors_.empty() && !has_fixed_snapshot_);
  sync_point_ = std::move(point);
  snapshot_ = &sync_point_->get_snapshot();
  visibility_ = Visibility::kCommitted;
  may_speculate_ = false;

  shortcuts_.clear();
  old_pages_.clear();
}

bool ReadView::has_version(PageRead read) {
  const CommittedPage* const copy = reader_.find_thread_copy(read.page);
  if ((copy != nullptr ? copy->version : reader_.find_newest_version(read.page)) != read.version)
    return false;
  if (may_speculate_) leaf_reads_.push_back(read);
  return true;
}

Result<void> ReadView::check_for_changes() {
  if (visibility_ == Visibility::kCommitted) return {};
  const MonitorScope lock = reader_.acquire_lock();
  return reader_.has_changed_since(start_) ? leave_undecided_versions() : Result<void>();
}

Result<void> ReadView::leave_undecided_versions() {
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
  constexpr std::string_view kCause = "a change that requires the transaction to start over";
  return fiber_.get_restartable_view() == this ? make_restart_error(kCause)
                                               : make_conflict_error(kCause);
}

void ReadView::add_predecessor(const UndecidedAccess& write, TreeId used_tree) {
  for (Predecessor& predecessor : predecessors_) {
    if (predecessor.write == write.page ||
        (predecessor.write == nullptr && predecessor.attempt == write.attempt)) {
      if (predecessor.tree != used_tree) predecessor.tree = PageId::kNone;
      return;
    }
  }
  predecessors_.push_back(
      predecessors_.size() < kMaxPagePredecessorCount
          ? write.make_predecessor(used_tree)
          : Predecessor{.attempt = write.attempt, .revision = write.attempt->get_revision()});
}

// Returns the newest version of page, committed or undecided, if the view had it at its start.
std::optional<PageHandle> ReadView::find_unchanged_page(PageId page, const PageEntry& entry,
                                                        TreeId used_tree) {
  if (has_lost_versions()) return std::nullopt;

  const CommittedPage& committed = entry.newest;
  const UndecidedAccess* const write = entry.find_readable_write(max_change_count_);
  // A committed leaf under an undecided internal page is a root that is being split.
  if (write != nullptr &&
      (write->page->image->is_leaf() || !committed.image || committed.image->is_leaf())) {
    if (write->change_count > start_.undecided_change_count) return std::nullopt;
    add_predecessor(*write, used_tree);
    const PageAccess& access = *write->page;
    return PageHandle{.id = page, .version = access.base_version + 1, .image = access.image};
  }
  if (!committed.image || !snapshot_->includes(committed.origin)) return std::nullopt;
  committed.image->prefetch_header();
  return make_handle(page, committed);
}

// Returns the committed version that the view sees, if it is cached and needs no wait.
std::optional<PageHandle> ReadView::find_committed_page(PageId page, const PageEntry& entry) const {
  if (included_commits_.has_writer_recovered()) return std::nullopt;
  if (const AttemptRef* const author =
          included_commits_.is_empty()
              ? nullptr
              : included_commits_.find_last_author(*snapshot_, page, entry, point_key_)) {
    // The session's next snapshot must include what this one has shown.
    const Attempt& attempt = **author;
    if (!attempt.is_committed() || !reader_.is_published(attempt)) return std::nullopt;
    return IncludedCommits::get_written_page(attempt, page);
  }
  if (!entry.newest.image) return std::nullopt;
  if (snapshot_->includes(entry.newest.origin)) {
    entry.newest.image->prefetch_header();
    return make_handle(page, entry.newest);
  }
  std::optional<CommittedPage> old = reader_.find_old_version(page, *snapshot_);
  return old ? std::optional(make_handle(page, std::move(*old))) : std::nullopt;
}

std::optional<PageHandle> ReadView::find_thread_copy(PageId page) {
  const CommittedPage* const copy = reader_.find_thread_copy(page);
  if (copy == nullptr || !snapshot_->includes(copy->origin)) return std::nullopt;
  // Otherwise a write that the view includes may have left the page.
  const bool has_all_writes = visibility_ == Visibility::kCommitted
                                  ? !included_commits_.has_writer_recovered()
                                  : !has_lost_versions();
  return has_all_writes ? std::optional(make_handle(page, *copy)) : std::nullopt;
}

Result<PageHandle> ReadView::read_shared_page(PageId page, TreeId used_tree) {
  bool is_cached = false;
  std::optional<PageHandle> handle = reader_.visit_page(page, [&](const PageEntry& entry) {
    is_cached = entry.newest.image != nullptr;
    reader_.record_shared_read(page, entry);
    return visibility_ == Visibility::kCommitted ? find_committed_page(page, entry)
                                                 : find_unchanged_page(page, entry, used_tree);
  });
  if (handle) return std::move(*handle);
  if (visibility_ == Visibility::kCommitted || !is_cached) return read_changed_page(page);
  TRY(leave_undecided_versions());
  return read_shared_page(page, used_tree);
}

Result<PageHandle> ReadView::read_page(PageId page, TreeId used_tree) {
  reader_.get_monitor().allow_preemption();
  std::optional<PageHandle> handle = find_thread_copy(page);
  if (!handle) handle = TRY(read_shared_page(page, used_tree));
  if (may_speculate_ && handle->image->is_leaf()) leaf_reads_.push_back({page, handle->version});
  return std::move(*handle);
}

// Reads a page that is not cached, or may have changed since the view was taken.
Result<PageHandle> ReadView::read_changed_page(PageId page) {
  const Snapshot& snapshot = *snapshot_;
  if (!included_commits_.is_empty()) {
    if (auto handle = included_commits_.read_page(fiber_, snapshot, page, point_key_)) {
      return std::move(*handle);
    }
  }
  const MonitorScope lock = reader_.acquire_lock();
  TRY(check_for_changes());
  if (const CommittedPage* const cached = reader_.find_at(page, snapshot)) {
    return make_handle(page, *cached);
  }
  // No undecided attempt had written the page when the view was taken, so from here on the version
  // at the snapshot is right even if the wait brings changes.
  if (const auto old = old_pages_.find(page);
      old != old_pages_.end() && !has_failed(*old->second)) {
    return make_handle(page, TRY(wait_for_page(std::shared_ptr(old->second))));
  }
  if (const auto load =
          reader_.find_newest(page) == nullptr ? reader_.try_load_page(page) : nullptr) {
    // The load uses the writer's applied snapshot, which storage may not retain after a pause.
    if (const auto newest = wait_for_page(load);
        !newest && newest.error()->code != ErrorCode::kSnapshotTooOld) {
      return Failure(newest.error());
    }
    if (const CommittedPage* const loaded = reader_.find_at(page, snapshot)) {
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
  std::shared_ptr<PageFetch> fetch = old_pages_[page] = reader_.fetch_page(page, *snapshot_);
  const std::span next_pages(std::ranges::find(hinted_pages_, page), hinted_pages_.end());
  for (const PageId next_page : next_pages.first(std::min(next_pages.size(), kMaxOldPageCount))) {
    if (!old_pages_.contains(next_page) && reader_.find_at(next_page, *snapshot_) == nullptr) {
      old_pages_[next_page] = reader_.fetch_page(next_page, *snapshot_);
    }
  }
  return fetch;
}

void ReadView::prefetch_pages(std::span<const PageId> pages) {
  if (pages.size() > 1) hinted_pages_.assign(pages.begin(), pages.end());
  reader_.prefetch_pages(pages);
}

Result<void> ReadView::load_leaves(TreeId tree, std::span<const std::string_view> keys) {
  const MonitorScope unlock(nullptr);
  const std::vector<PageId> leaves = TRY(list_leaves(*this, tree, keys));
  prefetch_pages(leaves);
  const auto has_image = [](const PageEntry& entry) { return entry.newest.image != nullptr; };
  for (const PageId leaf : leaves) {
    if (!reader_.visit_page(leaf, has_image)) TRY(read_newest_page(leaf));
  }
  return {};
}

Result<PageHandle> ReadView::read_newest_page(PageId page) {
  const MonitorScope lock = reader_.acquire_lock();
  while (true) {
    if (const CommittedPage* const cached = reader_.find_newest(page)) {
      return make_handle(page, *cached);
    }
    TRY(fiber_.wait_until_available());
    TRY(wait_for_page(reader_.try_load_page(page)));
  }
}

Result<std::optional<PageHandle>> ReadView::read_partial_page(PageId page) {
  const MonitorScope lock = reader_.acquire_lock();
  TRY(fiber_.wait_until_available());
  const std::shared_ptr<PageFetch> load = reader_.try_load_page(page);
  if (wait_for_page(load) || !load->partial_page) return std::nullopt;
  return make_handle(page, *load->partial_page);
}

Result<void> ReadView::load_and_pin_pages(std::span<const PageId> pages, PagePins& pins) {
  if (pages.empty()) return {};
  const MonitorScope lock = reader_.acquire_lock();
  std::vector<PageId> unknown_pages;
  std::ranges::copy_if(pages, std::back_inserter(unknown_pages), [&](PageId page) {
    return !pins.try_pin_page(page) && !reader_.find_newest_version(page);
  });
  for (std::size_t index = 0; index < unknown_pages.size(); ++index) {
    // After a recovery, the validation fails whatever the versions are.
    if (reader_.get_recovery_count() != start_.state->start.recovery_count) break;
    if (index % kPinnedPagesPerPrefetch == 0) {
      const auto rest = std::span(unknown_pages).subspan(index);
      reader_.prefetch_pages(rest.first(std::min(rest.size(), kPinnedPagesPerPrefetch)));
    }
    PROBE("txn.loaded_page_for_validation");
    // The load uses the writer's applied snapshot, which storage may not retain after a pause.
    if (Result<PageHandle> page = read_newest_page(unknown_pages[index]); !page) {
      if (page.error()->code == ErrorCode::kSnapshotTooOld) break;
      return Failure(std::move(page.error()));
    }
    pins.pin_page(unknown_pages[index]);
  }
  return {};
}

Result<CommittedPage> ReadView::wait_for_page(const std::shared_ptr<PageFetch>& fetch) {
  TRY(fiber_.wait_interruptibly(fetch->on_result, [&] { return fetch->result.has_value(); }));
  CHECK(fetch->result);
  return *fetch->result;
}

}  // namespace quorate
