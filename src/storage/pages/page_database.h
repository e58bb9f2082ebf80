#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "protocol/page_bound.h"
#include "runtime/event_loop.h"
#include "storage/checkpoint.h"
#include "storage/completions.h"
#include "storage/pages/bucket_writes.h"
#include "storage/pages/damaged_pages.h"
#include "storage/pages/page_reader.h"
#include "storage/pages/redo_buffer.h"

namespace quorate {

// The page histories, the version directory and the checkpoint of one storage node, on disk. It
// tracks which pages are damaged, and keeps serving the others.
class PageDatabase {
 public:
  // on_open is called whenever the store has opened. get_applied returns the entries that the node
  // has applied or skipped since it started, if any.
  PageDatabase(
      EventLoop& loop, KeyValueStore& store, Task on_open = [] {},
      absl::AnyInvocable<Snapshot()> get_applied = [] { return Snapshot(); });

  // Retries until it succeeds. The store also reopens to salvage a damaged file.
  void open();

  // While the database is not open, every operation fails.
  [[nodiscard]] bool is_open() const { return is_open_; }
  // Returns why the latest attempt to open has failed, or an empty string.
  [[nodiscard]] const std::string& get_open_error() const { return open_error_; }
  [[nodiscard]] const Checkpoint& get_checkpoint() const { return checkpoint_; }

  // Returns what the last checkpoint before the store opened has recorded, as far as it is valid.
  [[nodiscard]] const std::vector<CopyProgress>& get_initial_copies() const {
    return initial_copies_;
  }
  // While reads are running, returns when the first started or the last completed.
  [[nodiscard]] std::optional<MonotonicTime> get_read_progress_time() const {
    return running_query_count_ > 0 ? std::optional(read_progress_time_) : std::nullopt;
  }

  // D7. A change is stored with the next write, and before any page of a later load_pages.
  [[nodiscard]] const PageBound& get_page_bound() const { return page_bound_; }
  void raise_page_bound(const PageBound& bound) { page_bound_.unite(bound); }
  // Requires that the versions which restart discards have been erased.
  void lower_page_bound(const ForcedRestart& restart);

  // Lets compaction collect the versions that other snapshots would read.
  void set_retained_snapshots(RetainedSnapshots retained);

  // Returns whether scans have found versions that the next checkpoint will add to the directory.
  [[nodiscard]] bool has_unlisted_versions() const {
    return !unlisted_runs_.empty() || stored_floor_ != directory_floor_;
  }
  // Rises whenever the store may have lost keys.
  [[nodiscard]] std::uint64_t get_reopen_count() const { return reopen_count_; }

  // copies replaces the stored ones.
  void write_checkpoint(std::shared_ptr<const RedoBuffer> redo, const Checkpoint& checkpoint,
                        Completion<void> completion, const std::vector<CopyProgress>& copies = {});

  // Requires ascending page ids.
  void import_pages(std::vector<CopiedPage> pages, Completion<void> completion);
  // Like import_pages, for many pages. It writes the pages of one segment apart from the directory:
  // a batch with both would span the keys of every earlier one, which compaction then rewrites.
  // With is_redo, it builds the images that are due. Otherwise several calls run concurrently.
  void load_pages(std::shared_ptr<const std::vector<CopiedPage>> pages, bool is_redo,
                  Completion<void> completion);

  // Runs one step of erasing the segment whose lowest stored page is first_page. Its directory
  // stays, so that an outdated checkpoint that reappears after damage cannot present it as empty.
  void erase_segment(PageId first_page, Completion<void> completion);

  // Returns the lowest stored page id that is at least first_page.
  void find_stored_page(PageId first_page, Completion<std::optional<PageId>> completion);

  void scan_origins(PageId first_page, std::size_t byte_limit, Completion<OriginScan> completion);

  void scan_rollback(PageId first_page, std::size_t byte_limit, const Snapshot& kept,
                     Completion<RollbackScan> completion);
  // Stores the result of scan_for_rollback, and returns the first_page of the next call, if one is
  // needed. That is PageId::kNone again if a salvage may have brought revisions back. Requires that
  // nothing else writes.
  void roll_back_pages(PageId first_page, std::size_t byte_limit, const Snapshot& kept,
                       Completion<std::optional<PageId>> completion);

  // Returns the page as of a closed snapshot, whose records are all stored or in the history
  // `buffered`. Fails with kDataCorrupted if the page is damaged. The result can be partial.
  void read_page(PageId page, const Snapshot& snapshot, std::string buffered,
                 Completion<MaterializedPage> completion);

  // Scans the start of a range within one segment, and calls summarize on a background thread. The
  // scan's damaged_ranges include the known damage, and may overlap. With `since`, which is closed,
  // the scan has only the pages that changed after it, and need not check the others.
  template <typename T>
  void scan_pages(PageRange range, std::size_t byte_limit,
                  absl::AnyInvocable<Result<T>(PageScan)> summarize, Completion<T> completion,
                  const std::optional<Snapshot>& since = std::nullopt) {
    auto [consume, finish] = connect_result(std::move(summarize), std::move(completion));
    start_scan(range, byte_limit, since, std::move(consume), std::move(finish));
  }

  [[nodiscard]] const DamagedPages& get_damage() const { return damage_; }
  DamagedPages& get_damage() { return damage_; }
  void report_damage(PageRange pages, std::string_view cause);

  // Returns whether the checkpoint that the store opened with may have been absent or outdated.
  [[nodiscard]] bool has_lost_checkpoint() const { return has_lost_checkpoint_; }
  // Returns whether the store has a record of lost keys, which count as damaged at every start.
  [[nodiscard]] bool has_lost_keys() const { return has_lost_keys_; }
  // Deletes that record and the quarantined files, unless some pages are still damaged.
  void clear_quarantine();

 private:
  // Adds runs, and the number of the batch, to the directory.
  using VersionLister = absl::FunctionRef<void(VersionRuns runs)>;
  // Must call list_versions once, at the position of the directory in the order of the keys.
  using BatchFiller = absl::AnyInvocable<void(KeyValueStore::Batch&, VersionLister list_versions)>;

  // What is read of the directory when the store opens.
  struct DirectorySummary {
    // The runs of the bucket of kCheckpointCounterPage.
    VersionRuns counters;
    std::shared_ptr<BucketWrites> writes;
    PageBound page_bound;
    std::string encoded_copies;
  };

  // Read by compaction threads.
  struct SharedRetention {
    std::mutex mutex;
    // Guarded by mutex.
    std::shared_ptr<const RetainedSnapshots> snapshots = std::make_shared<RetainedSnapshots>();
  };

  void read_checkpoint(std::vector<KeyInterval> lost_keys);
  // Takes every page for damaged if a batch or a bucket's write is absent, unless lost_keys explain
  // that.
  void check_checkpoint_numbers(DirectorySummary directory,
                                const std::vector<KeyInterval>& lost_keys);
  void restore_copies(std::string_view encoded);
  void restore_directory_floor(const VersionRuns& counters);
  void retry_open(const Error& error);
  void add_damage(PageRange pages, std::string_view cause);
  // An error of consume is not one of the store, so it is ignored here.
  void start_scan(PageRange range, std::size_t byte_limit, const std::optional<Snapshot>& since,
                  absl::AnyInvocable<Result<void>(PageScan)> consume, Completion<void> completion);

  // Starts an operation, which fails if the store meets damage before it completes.
  template <typename T, typename Operation>
  void run_operation(Completion<T> completion, Operation operation);
  // Batches are written one at a time, so that a failed one leaves no gap in their numbers.
  void run_write(BatchFiller fill, Completion<void> completion);
  void write_batch(BatchFiller fill, Completion<void> completion);
  void load_segment_pages(std::shared_ptr<const std::vector<CopiedPage>> pages, bool is_redo,
                          Completion<void> completion);
  void finish_rollback(Completion<std::optional<PageId>> completion);
  template <typename T, typename Query>
  void run_query(Query query, Completion<T> completion);

  EventLoop& loop_;
  KeyValueStore& store_;
  Task on_open_;
  absl::AnyInvocable<Snapshot()> get_applied_;
  std::shared_ptr<SharedRetention> retention_ = std::make_shared<SharedRetention>();
  // Shared with the store's threads.
  std::shared_ptr<DirectoryCache> directory_cache_ = std::make_shared<DirectoryCache>();
  // Shared with the store's threads. Replaced whenever the store opens.
  std::shared_ptr<BucketWrites> bucket_writes_;
  Checkpoint checkpoint_;
  PageBound page_bound_;
  PageBound stored_page_bound_;
  std::vector<CopyProgress> initial_copies_;
  bool may_have_stored_copies_ = false;
  std::size_t running_query_count_ = 0;
  MonotonicTime read_progress_time_;
  bool is_open_ = false;
  std::string open_error_;
  std::uint64_t reopen_count_ = 0;
  // The reopen_count_ at the last roll_back_pages from the first page.
  std::uint64_t rollback_reopen_count_ = 0;
  // Each starts a write. The first has been started.
  std::deque<Task> queued_writes_;
  // D6: the directory has the origin of each page that has a version outside this snapshot.
  Snapshot directory_floor_;
  Snapshot stored_floor_;
  DamagedPages damage_;
  bool has_lost_keys_ = false;
  bool has_lost_checkpoint_ = false;
  bool may_have_quarantine_ = false;
  // The number of the last batch. See kCheckpointCounterPage.
  PageVersion checkpoint_number_ = 0;
  // Also set while kLostWriteCounterPage is below lost_write_count_.
  bool lacks_checkpoint_numbers_ = false;
  std::uint64_t lost_write_count_ = 0;
  VersionRuns unlisted_runs_;
  // Keeps a writer's retries from repeating a log line.
  PageId last_invalid_page_ = PageId::kNone;
};

}  // namespace quorate
