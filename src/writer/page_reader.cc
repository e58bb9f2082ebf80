#include "writer/page_reader.h"

#include "base/probe.h"

namespace quorate {

OpenSnapshot PageReader::open_snapshot() {
  monitor_.check_held();
  return {.state = snapshots_.register_state(host_.get_read_state()),
          .undecided_change_count = pipeline_.get_undecided().get_change_count(),
          .start_time = loop_.get_time()};
}

void PageReader::publish_state() {
  monitor_.check_held();
  const std::shared_ptr<RegisteredState>& state = snapshots_.register_state(host_.get_read_state());
  state->undecided_change_count.store(pipeline_.get_undecided().get_change_count(),
                                      std::memory_order_release);
  if (state == published_state_) return;
  const MutexLock lock(publication_mutex_);
  published_state_ = state;
  published_log_index_ = state->snapshot[slot_];
}

void PageReader::tick() {
  snapshots_.tick();
  // After a pause of the process, the published snapshot would count as that of a long transaction.
  if (monitor_.is_shared()) publish_state();
}

std::optional<OpenSnapshot> PageReader::try_open_published_snapshot() const {
  const MonotonicTime now = loop_.get_time();
  std::shared_ptr<const RegisteredState> state;
  {
    const MutexLock lock(publication_mutex_);
    state = published_state_;
  }
  if (now > state->availability_deadline) return std::nullopt;
  const std::uint64_t change_count = state->undecided_change_count;
  return OpenSnapshot{
      .state = std::move(state), .undecided_change_count = change_count, .start_time = now};
}

bool PageReader::has_changed_since(const OpenSnapshot& snapshot) const {
  monitor_.check_held();
  return pipeline_.get_undecided().get_change_count() != snapshot.undecided_change_count ||
         host_.get_read_state().applied_count != snapshot.state->applied_count;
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
