#include "writer/page_reader.h"

#include "base/probe.h"

namespace quorate {

OpenSnapshot PageReader::open_snapshot(bool includes_pending_commits) {
  monitor_.check_held();
  return {.state = snapshots_.register_state(host_.get_read_state()),
          .undecided_change_count = pipeline_.get_undecided().get_change_count(),
          .start_time = loop_.get_time(),
          .pending_commits = includes_pending_commits ? pipeline_.get_pending_commits().get_list()
                                                      : PendingCommitList()};
}

void PageReader::publish_state() {
  monitor_.check_held();
  if (!monitor_.is_shared()) return;
  const std::shared_ptr<RegisteredState>& state = snapshots_.register_state(host_.get_read_state());
  const std::uint64_t change_count = pipeline_.get_undecided().get_change_count();
  const PendingCommits& pending = pipeline_.get_pending_commits();
  if (state.get() == last_published_state_ && change_count == last_published_change_count_) return;
  last_published_change_count_ = change_count;
  // The previous values are destroyed outside the mutex.
  std::shared_ptr<const ReadState> previous_state;
  PendingCommitList previous_list;
  const MutexLock lock(publication_mutex_);
  published_.undecided_change_count = change_count;
  if (pending.get_commits().data() != published_.pending_commits.commits.data()) {
    previous_list = std::exchange(published_.pending_commits, pending.get_list());
  }
  published_.pending_commits.commits = pending.get_commits();
  if (std::exchange(last_published_state_, state.get()) == state.get()) return;
  previous_state = std::exchange(published_.state, state);
  published_deadline_ = state->availability_deadline;
  published_schema_version_ = state->start.schema_version;
  published_log_index_ = state->snapshot[slot_];
}

void PageReader::tick() {
  snapshots_.tick();
  // After a pause of the process, the published snapshot would count as that of a long transaction.
  publish_state();
}

bool PageReader::is_available() const {
  if (reads_published_state()) return loop_.get_time() <= published_deadline_.load();
  const MonitorScope lock = acquire_lock();
  return loop_.get_time() <= host_.get_read_state().availability_deadline;
}

std::uint64_t PageReader::get_schema_version() const {
  if (reads_published_state()) return published_schema_version_;
  const MonitorScope lock = acquire_lock();
  return pipeline_.get_schema().get_version();
}

std::optional<OpenSnapshot> PageReader::try_open_snapshot(bool includes_pending_commits) {
  OpenSnapshot snapshot;
  if (reads_published_state()) {
    snapshot.start_time = loop_.get_time();
    const MutexLock lock(publication_mutex_);
    snapshot.state = published_.state;
    snapshot.undecided_change_count = published_.undecided_change_count;
    if (includes_pending_commits) snapshot.pending_commits = published_.pending_commits;
  } else {
    const MonitorScope lock = acquire_lock();
    snapshot = open_snapshot(includes_pending_commits);
  }
  if (snapshot.start_time > snapshot.state->availability_deadline) return std::nullopt;
  return snapshot;
}

bool PageReader::has_changed_since(const OpenSnapshot& snapshot) const {
  monitor_.check_held();
  return pipeline_.get_undecided().get_change_count() != snapshot.undecided_change_count ||
         host_.get_read_state().applied_count != snapshot.state->applied_count;
}

ThreadPageCache* PageReader::find_thread_cache() {
  static std::atomic<std::size_t> thread_count = 0;
  thread_local const std::size_t thread_index = thread_count++;
  if (thread_index >= thread_caches_.size()) return nullptr;
  std::unique_ptr<ThreadPageCache>& cache = thread_caches_.at(thread_index);
  if (!cache)
    cache = std::make_unique<ThreadPageCache>(cache_.get_table(), cache_.get_capacity_pages());
  return cache.get();
}

std::optional<PageVersion> PageReader::find_newest_version(PageId page) const {
  const auto shard = cache_.get_table().latch_shard(page);
  const PageEntry* const entry = shard->find(page);
  if (entry == nullptr) return std::nullopt;
  if (const UndecidedAccess* const write = entry->find_newest_write()) {
    return write->page->base_version + 1;
  }
  return entry->has_version ? std::optional(entry->newest.version) : std::nullopt;
}

std::optional<PageVersion> PageReader::find_version_at(PageId page,
                                                       const Snapshot& snapshot) const {
  return visit_page(page, [&](const PageEntry& entry) -> std::optional<PageVersion> {
    if (entry.newest.image && snapshot.includes(entry.newest.origin)) return entry.newest.version;
    const std::optional<CommittedPage> old = find_old_version(page, snapshot);
    return old ? std::optional(old->version) : std::nullopt;
  });
}

std::optional<Slot> PageReader::find_last_writer(PageId page) const {
  const CommittedPage* const committed = find_version(page);
  if (pipeline_.get_undecided().find_newest_write(page) != nullptr) return slot_;
  return committed == nullptr ? std::nullopt : std::optional(committed->origin.slot);
}

// Each loop depends on the loads of the one before, and its own cache misses overlap.
void PageReader::prefetch_pages(std::span<const PageId> pages) {
  for (const PageId page : pages) {
    cache_.prefetch_image(page);
  }
  absl::InlinedVector<PageId, 64> missing_pages;
  for (const PageId page : pages) {
    visit_page(page, [&](const PageEntry& entry) {
      entry.newest.image ? entry.newest.image->prefetch_search_keys()
                         : missing_pages.push_back(page);
    });
  }
  if (missing_pages.empty()) return;
  const MonitorScope lock(&monitor_);
  for (const PageId page : missing_pages) {
    if (try_load_page(page)) PROBE("txn.prefetched_page");
  }
}

std::shared_ptr<PageFetch> PageReader::try_load_page(PageId page) {
  monitor_.check_held();
  return host_.is_consistent() ? fetcher_.load(page, host_.get_read_state().snapshot) : nullptr;
}

std::shared_ptr<PageFetch> PageReader::fetch_page(PageId page, const Snapshot& snapshot) {
  monitor_.check_held();
  return fetcher_.fetch(page, snapshot);
}

}  // namespace quorate
