#pragma once

#include "runtime/monitor.h"
#include "writer/commit_pipeline.h"
#include "writer/page_fetcher.h"
#include "writer/page_pins.h"
#include "writer/thread_page_cache.h"

namespace quorate {

// The start of an execution: an applied snapshot, which stays registered while this exists, and
// the attempts that were undecided then.
struct OpenSnapshot {
  std::shared_ptr<const ReadState> state;
  // Attempts with a higher UndecidedAccess::change_count were submitted later.
  std::uint64_t undecided_change_count = 0;
  MonotonicTime start_time;
  // Empty unless they were requested.
  PendingCommitList pending_commits;
};

// The writer as transactions read it: snapshots, and the page versions in the cache, in undecided
// attempts and in storage. CommitPipeline is the other half.
class PageReader {
 public:
  class Host {
   public:
    virtual ~Host() = default;
    [[nodiscard]] virtual ReadState get_read_state() const = 0;
    // Returns whether the applied entries form a snapshot. They do not just after a skip (T3).
    [[nodiscard]] virtual bool is_consistent() const = 0;
  };

  PageReader(const EventLoop& loop, Monitor& monitor, Slot slot, SnapshotRegistry& snapshots,
             PageCache& cache, const CommitPipeline& pipeline, PageFetcher& fetcher,
             const Host& host)
      : loop_(loop),
        monitor_(monitor),
        slot_(slot),
        snapshots_(snapshots),
        cache_(cache),
        pipeline_(pipeline),
        fetcher_(fetcher),
        host_(host) {}

  // --- Thread-safe ---

  // See Writer.
  [[nodiscard]] MonitorScope acquire_lock() const { return MonitorScope(&monitor_); }
  [[nodiscard]] Monitor& get_monitor() const { return monitor_; }
  [[nodiscard]] Slot get_slot() const { return slot_; }

  // Like open_snapshot, but for a caller without the lock as of the last publish_state. Returns
  // nothing unless is_available.
  [[nodiscard]] std::optional<OpenSnapshot> try_open_snapshot(
      bool includes_pending_commits = false);

  // Like Writer::is_available, but for a caller without the lock as of the last publish_state.
  [[nodiscard]] bool is_available() const;

  // Returns the schema version of a snapshot that is opened now. Takes no shared lock.
  [[nodiscard]] std::uint64_t get_schema_version() const;

  // Returns whether every snapshot that is opened from now on includes the committed attempt.
  [[nodiscard]] bool is_published(const Attempt& attempt) const {
    return !monitor_.is_shared() || published_log_index_ >= attempt.get_log_index();
  }

  // See PageCache.
  template <typename Visitor>
  auto visit_page(PageId page, Visitor visit) const {
    return cache_.visit_page(page, visit);
  }

  // See ThreadPageCache. A writer with one thread makes no copies.
  [[nodiscard]] const CommittedPage* find_thread_copy(PageId page) {
    ThreadPageCache* const cache = monitor_.is_shared() ? find_thread_cache() : nullptr;
    return cache != nullptr ? cache->find_newest(page) : nullptr;
  }
  void record_shared_read(PageId page, const PageEntry& entry) {
    ThreadPageCache* const cache = monitor_.is_shared() ? find_thread_cache() : nullptr;
    if (cache != nullptr) cache->record_shared_read(page, entry);
  }

  // Returns the version of page at snapshot, if it has been superseded and is still cached.
  [[nodiscard]] std::optional<CommittedPage> find_old_version(PageId page,
                                                              const Snapshot& snapshot) const {
    return cache_.get_old_versions().copy_at(page, snapshot);
  }

  // Returns the version of page at snapshot, if it is cached.
  [[nodiscard]] std::optional<PageVersion> find_version_at(PageId page,
                                                           const Snapshot& snapshot) const;

  // Returns the newest version of page, committed or undecided, if it is known.
  [[nodiscard]] std::optional<PageVersion> find_newest_version(PageId page) const;

  // Starts loading pages from storage, or from the page cache into the processor's.
  void prefetch_pages(std::span<const PageId> pages);

  // See SchemaTracker::has_changed_since. Takes the writer's lock.
  [[nodiscard]] bool has_tree_changed_since(TreeId tree, std::uint64_t schema_version) const {
    const MonitorScope lock = acquire_lock();
    return pipeline_.get_schema().has_changed_since(tree, schema_version);
  }

  // Returns whether an attempt has aborted or a speculation has ended since state.
  [[nodiscard]] bool has_lost_versions_since(const ReadState& state) const {
    return pipeline_.get_undecided().get_removal_count() != state.removal_count;
  }

  // See CommitPipeline.
  [[nodiscard]] std::uint64_t get_recovery_count() const { return pipeline_.get_recovery_count(); }

  [[nodiscard]] PagePins create_pins(const ReadState& state) const {
    return {monitor_, cache_, state.cache_generation};
  }

  // --- Require the writer's lock ---

  [[nodiscard]] OpenSnapshot open_snapshot(bool includes_pending_commits = false);

  // Call before a shared lock is released, and before anything else implies the new state.
  void publish_state();
  void tick();

  // Returns whether the newest version of any page, committed or undecided, may have changed.
  [[nodiscard]] bool has_changed_since(const OpenSnapshot& snapshot) const;

  // See PageCache.
  [[nodiscard]] const CommittedPage* find_newest(PageId page) const {
    return get_cache().find_newest(page);
  }
  [[nodiscard]] const CommittedPage* find_at(PageId page, const Snapshot& snapshot) const {
    return get_cache().find_at(page, snapshot);
  }
  [[nodiscard]] const CommittedPage* find_version(PageId page) const {
    return get_cache().find_version(page);
  }
  [[nodiscard]] std::size_t get_cache_bytes() const { return get_cache().get_bytes(); }
  [[nodiscard]] std::uint64_t get_cache_generation() const { return get_cache().get_generation(); }
  void hold_image(PageId page) { get_cache().hold_image(page); }
  void release_image(PageId page) { get_cache().release_image(page); }
  [[nodiscard]] bool is_pinned(PageId page) const { return get_cache().is_pinned(page); }
  [[nodiscard]] PagePins create_pins() const {
    return {monitor_, cache_, get_cache().get_generation()};
  }

  // Returns the slot that wrote the newest version of page, if it is known.
  [[nodiscard]] std::optional<Slot> find_last_writer(PageId page) const;

  // Reads page into the cache, or joins the load in progress. Returns nullptr just after a skip.
  std::shared_ptr<PageFetch> try_load_page(PageId page);

  // Reads page as of snapshot, for the caller alone.
  std::shared_ptr<PageFetch> fetch_page(PageId page, const Snapshot& snapshot);

 private:
  // Returns nullptr if the process has had more threads than thread_caches_ has elements.
  [[nodiscard]] ThreadPageCache* find_thread_cache();

  [[nodiscard]] bool reads_published_state() const {
    return monitor_.is_shared() && !monitor_.is_held();
  }

  [[nodiscard]] PageCache& get_cache() const {
    monitor_.check_held();
    return cache_;
  }

  const EventLoop& loop_;
  Monitor& monitor_;
  Slot slot_;
  SnapshotRegistry& snapshots_;
  PageCache& cache_;
  const CommitPipeline& pipeline_;
  PageFetcher& fetcher_;
  const Host& host_;
  // Each belongs to the thread with that index.
  std::array<std::unique_ptr<ThreadPageCache>, 128> thread_caches_;

  // Copies from published_, whose cache line other threads write.
  alignas(64) const ReadState* last_published_state_ = nullptr;
  std::uint64_t last_published_change_count_ = 0;
  alignas(64) std::atomic<LogIndex> published_log_index_ = 0;
  std::atomic<MonotonicTime> published_deadline_ = MonotonicTime::min();
  std::atomic<std::uint64_t> published_schema_version_ = 0;
  // Every execution locks it, so it shares a cache line only with what it guards.
  alignas(64) mutable Mutex publication_mutex_;
  OpenSnapshot published_ ABSL_GUARDED_BY(publication_mutex_){
      .state = std::make_shared<ReadState>()};
};

}  // namespace quorate
