#include "storage/pages/page_database.h"

#include <spdlog/spdlog.h>

#include "base/prefetch.h"
#include "base/probe.h"
#include "protocol/placement.h"
#include "storage/pages/page_keys.h"

namespace quorate {
namespace {

constexpr Duration kOpenRetryDelay = std::chrono::seconds(1);
// Further runs are left to the next scan.
constexpr std::size_t kMaxUnlistedRunCount = std::size_t{1} << 20U;
constexpr std::ptrdiff_t kPrefetchDistance = 16;
constexpr std::size_t kPrefetchedRevisionBytes = 2 * kCacheLineBytes;

// No segment has this page. Each batch lists the next version of it in the directory, so a gap
// shows a batch that the store has lost together with its own directory entries (D1).
constexpr PageId kCheckpointCounterPage = get_first_page(kMaxSegmentCount);
// The last versions of these are BucketWrites::get_total, and how many of those writes were lost
// and have been made up for.
constexpr PageId kWriteCounterPage = get_next_page(kCheckpointCounterPage);
constexpr PageId kLostWriteCounterPage = get_next_page(kWriteCounterPage);

// The last version of this page is one above the directory floor in slot (D6).
PageId get_floor_page(Slot slot) {
  return PageId{static_cast<std::uint64_t>(get_next_page(kLostWriteCounterPage)) + slot};
}

std::uint64_t get_counter(const VersionRuns& counters, PageId page) {
  const std::span<const VersionRun> runs = find_page_runs(counters, page);
  return runs.empty() ? 0 : runs.back().last;
}

bool is_any_key_lost(const std::vector<KeyInterval>& lost_keys, const KeyInterval& keys) {
  return std::ranges::any_of(lost_keys, [&](const KeyInterval& lost) {
    return lost.first <= keys.last && keys.first <= lost.last;
  });
}

bool is_key_lost(const std::vector<KeyInterval>& lost_keys, std::string_view key) {
  return is_any_key_lost(lost_keys, {std::string(key), std::string(key)});
}

Failure make_closed_error() {
  return make_error(ErrorCode::kUnavailable, "the page store is not open");
}

Failure make_damage_error(PageId page) {
  return make_error(ErrorCode::kDataCorrupted, "page {:x} is damaged", fmt::underlying(page));
}

void write_directory(KeyValueStore::Batch& batch, DirectoryCache& cache, BucketWrites& writes,
                     VersionRuns runs) {
  normalize_runs(runs);
  for (auto begin = runs.begin(); begin != runs.end();) {
    const PageRange bucket = get_bucket(begin->page);
    const auto end = std::find_if(begin, runs.end(),
                                  [&](const VersionRun& run) { return run.page > bucket.last; });
    std::string encoded = encode_bucket({begin, end});
    if (bucket.first != kCheckpointCounterPage) {
      const std::uint64_t number = writes.add_write(bucket.first);
      encoded += encode_write_numbers({{{.first = number, .last = number}}});
    } else if (writes.get_total() > 0) {
      // This is the last bucket.
      const std::string total = encode_bucket({{{kWriteCounterPage, 1, writes.get_total()}}});
      encoded = merge_buckets(std::array<std::string_view, 2>{encoded, total});
    }
    batch.merge(make_store_key(KeyKind::kBucket, bucket.first), encoded);
    cache.record_runs(bucket, {begin, end});
    begin = end;
  }
}

void write_history(KeyValueStore::Batch& batch, PageId page, std::string_view history,
                   bool is_image_due) {
  if (is_image_due) {
    batch.merge_eagerly(make_store_key(KeyKind::kPage, page), history);
  } else {
    batch.merge(make_store_key(KeyKind::kPage, page), history);
  }
}

void write_loaded_pages(KeyValueStore::Batch& batch, const std::vector<CopiedPage>& pages) {
  for (const auto& [page, history] : pages) {
    bool is_image_due = false;
    for_each_revision(history, [&](const PageRevision& revision) {
      is_image_due |= needs_new_image(revision.version);
    });
    write_history(batch, page, history, is_image_due);
  }
}

VersionRuns list_history_runs(const std::vector<CopiedPage>& pages) {
  VersionRuns runs;
  for (const auto& [page, history] : pages) {
    append_history_runs(page, history, runs);
  }
  return runs;
}

void write_redo(KeyValueStore::Batch& batch, const RedoBuffer& redo, VersionRuns runs,
                absl::FunctionRef<void(VersionRuns)> list_versions) {
  // Reused, because the page faults of a new vector take longer than sorting it.
  thread_local std::vector<RedoBuffer::Link> links;
  redo.copy_sorted_links(links);
  for (auto link = links.begin(); link != links.end(); ++link) {
    if (links.end() - link > kPrefetchDistance) redo.prefetch(link[kPrefetchDistance].page);
    VersionRun run{link->page, link->version, link->version};
    // A closed snapshot that includes the last version includes the others, which need no origin.
    if (link + 1 == links.end() || link[1].page != link->page) {
      const EntryId origin = redo.get_newest_version(link->page).origin;
      run.origin_index = origin.index;
      run.origin_slot = origin.slot;
    }
    append_run(runs, run);
  }
  list_versions(std::move(runs));
  std::string history;
  for (auto link = links.begin(); link != links.end(); history.clear()) {
    const PageId page = link->page;
    bool is_image_due = false;
    for (; link != links.end() && link->page == page; ++link) {
      if (links.end() - link > kPrefetchDistance) {
        prefetch_memory(link[kPrefetchDistance].data, kPrefetchedRevisionBytes);
      }
      history.append(link->data, link->size);
      is_image_due |= needs_new_image(link->version);
    }
    write_history(batch, page, history, is_image_due);
  }
}

// Calls start with a completion once the earlier operations of queue have called theirs.
template <typename Operation>
void enqueue_operation(std::deque<Task>& queue, Completion<void> completion, Operation start) {
  auto start_next = [&queue, completion = std::move(completion)](Result<void> result) mutable {
    completion(std::move(result));
    queue.pop_front();
    if (!queue.empty()) std::exchange(queue.front(), nullptr)();
  };
  queue.emplace_back([start = std::move(start), start_next = std::move(start_next)]() mutable {
    start(std::move(start_next));
  });
  if (queue.size() == 1) std::exchange(queue.front(), nullptr)();
}

// Like KeyValueStore::read, for a query that returns a Result<T>.
template <typename T, typename Query>
void query_store(KeyValueStore& store, Query query, Completion<T> completion) {
  auto [read, finish] = connect_result(std::move(query), std::move(completion));
  store.read(std::move(read), std::move(finish));
}

}  // namespace

PageDatabase::PageDatabase(EventLoop& loop, KeyValueStore& store, Task on_open,
                           absl::AnyInvocable<Snapshot()> get_applied)
    : loop_(loop),
      store_(store),
      on_open_(std::move(on_open)),
      get_applied_(std::move(get_applied)) {}

void PageDatabase::open() {
  auto merge = [retention = retention_](std::string_view key,
                                        std::span<const std::string_view> values) {
    const auto retained = (std::scoped_lock(retention->mutex), retention->snapshots);
    return merge_store_values(key, values, *retained);
  };
  store_.open(std::move(merge), [this](Result<std::vector<KeyInterval>> lost_keys) {
    if (lost_keys) {
      read_checkpoint(std::move(*lost_keys));
    } else {
      retry_open(lost_keys.error());
    }
  });
}

void PageDatabase::read_checkpoint(std::vector<KeyInterval> lost_keys) {
  const auto directory = std::make_shared<DirectorySummary>();
  const auto read = [directory](KeyValueStore::Reader& reader) -> Result<Checkpoint> {
    const std::string key = make_store_key(KeyKind::kBucket, kCheckpointCounterPage);
    decode_bucket(kCheckpointCounterPage, TRY(reader.read(key)), directory->counters);
    directory->writes = TRY(BucketWrites::read_directory(reader));
    directory->page_bound = TRY(decode_page_bound(TRY(reader.read(std::string(kPageBoundKey)))));
    directory->encoded_copies = TRY(reader.read(std::string(kCopyProgressKey)));
    return reader.read(std::string(kCheckpointKey)).and_then(decode_checkpoint);
  };
  auto finish = [this, directory, lost_keys = std::move(lost_keys)](Result<Checkpoint> checkpoint) {
    if (!checkpoint) {
      retry_open(checkpoint.error());
      return;
    }
    checkpoint_ = std::move(*checkpoint);
    stored_page_bound_ = directory->page_bound;
    page_bound_.unite(stored_page_bound_);
    for (const KeyInterval& keys : lost_keys) {
      if (const std::optional<PageRange> pages = find_enclosing_pages(keys)) {
        add_damage(*pages, "were in a damaged file");
      }
    }
    has_lost_keys_ = !lost_keys.empty();
    has_lost_checkpoint_ = is_key_lost(lost_keys, kCheckpointKey);
    const std::string encoded_copies = std::move(directory->encoded_copies);
    check_checkpoint_numbers(std::move(*directory), lost_keys);
    restore_copies(encoded_copies);
    may_have_quarantine_ = true;
    open_error_.clear();
    is_open_ = true;
    on_open_();
  };
  query_store<Checkpoint>(store_, read, std::move(finish));
}

void PageDatabase::check_checkpoint_numbers(DirectorySummary directory,
                                            const std::vector<KeyInterval>& lost_keys) {
  auto& [counters, writes, page_bound, encoded_copies] = directory;
  normalize_runs(counters);
  const std::span<const VersionRun> batches = find_page_runs(counters, kCheckpointCounterPage);
  checkpoint_number_ = get_counter(counters, kCheckpointCounterPage);
  const bool lacks_batch = !batches.empty() && batches.back().first > 1;

  // A store that has lost its last batch has also lost that batch's counter.
  const std::uint64_t write_count =
      std::max(get_counter(counters, kWriteCounterPage),
               bucket_writes_ ? bucket_writes_->get_finished_total() : 0);
  lost_write_count_ = get_counter(counters, kLostWriteCounterPage);
  const bool lacks_write = writes->get_total() + lost_write_count_ < write_count;
  if (lacks_write) lost_write_count_ = write_count - writes->get_total();
  writes->add_lost_writes(lost_write_count_);
  const bool is_directory_key_lost = is_any_key_lost(lost_keys, get_directory_keys());
  if (is_directory_key_lost) writes->skip_numbers(loop_.generate_random());
  bucket_writes_ = std::move(writes);

  lacks_checkpoint_numbers_ = lacks_batch || lacks_write;
  restore_directory_floor(counters);
  std::erase_if(unlisted_runs_,
                [](const VersionRun& run) { return run.page >= kCheckpointCounterPage; });
  if ((lacks_batch &&
       !is_key_lost(lost_keys, make_store_key(KeyKind::kBucket, kCheckpointCounterPage))) ||
      (lacks_write && !is_directory_key_lost)) {
    add_damage({PageId::kNone, kLastPage}, "may lack the versions of a lost file");
  }
}

void PageDatabase::restore_copies(std::string_view encoded) {
  may_have_stored_copies_ |= !encoded.empty();
  initial_copies_.clear();
  if (has_lost_keys_ || lacks_checkpoint_numbers_) return;
  initial_copies_ =
      decode<std::vector<CopyProgress>>(encoded).value_or(std::vector<CopyProgress>());
}

void PageDatabase::restore_directory_floor(const VersionRuns& counters) {
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    stored_floor_[slot] =
        std::max<std::uint64_t>(get_counter(counters, get_floor_page(slot)), 1) - 1;
  }
  directory_floor_.unite(stored_floor_);
  const bool is_of_earlier_release = get_counter(counters, get_floor_page(0)) == 0;
  if (is_of_earlier_release || has_lost_keys_ || lacks_checkpoint_numbers_ || reopen_count_ > 0) {
    directory_floor_.unite(get_indexes(checkpoint_.logs));
    directory_floor_.unite(get_applied_());
  }
}

void PageDatabase::retry_open(const Error& error) {
  // The first retry is immediate, because it salvages any file that the attempt found damaged.
  loop_.schedule(open_error_.empty() ? Duration() : kOpenRetryDelay, [this] { open(); });
  if (std::exchange(open_error_, error->message) == error->message) return;
  spdlog::error("cannot open the page store: {}", open_error_);
}

void PageDatabase::set_retained_snapshots(RetainedSnapshots retained) {
  const std::scoped_lock lock(retention_->mutex);
  retention_->snapshots = std::make_shared<RetainedSnapshots>(std::move(retained));
}

void PageDatabase::report_damage(PageRange pages, std::string_view cause) {
  const std::optional<DamagedPages::Damage> known = damage_.find_first(pages);
  if (!known || known->pages != pages) add_damage(pages, cause);
}

void PageDatabase::add_damage(PageRange pages, std::string_view cause) {
  Snapshot entries = get_applied_();
  entries.unite(get_indexes(checkpoint_.logs));
  // A node that has applied nothing will obtain every record from the logs or by T2.
  if (entries == Snapshot()) return;
  PROBE("pages.found_damage");
  spdlog::error("pages {:x} to {:x} {}; copying them from other replicas",
                fmt::underlying(pages.first), fmt::underlying(pages.last), cause);
  damage_.add({.pages = pages, .entries = entries});
}

template <typename T, typename Operation>
void PageDatabase::run_operation(Completion<T> completion, Operation operation) {
  if (!is_open_) {
    loop_.post([completion = std::move(completion)]() mutable { completion(make_closed_error()); });
    return;
  }
  operation([this, reopen_count = reopen_count_,
             completion = std::move(completion)](Result<T> result) mutable {
    if (reopen_count != reopen_count_) {
      result = make_closed_error();
    } else if (!result && result.error()->code == ErrorCode::kDataCorrupted) {
      PROBE("pages.reopened_damaged_store");
      spdlog::error("found damage in the {}", result.error()->message);
      is_open_ = false;
      ++reopen_count_;
      open();
    }
    completion(std::move(result));
  });
}

template <typename T, typename Query>
void PageDatabase::run_query(Query query, Completion<T> completion) {
  run_operation(std::move(completion), [&](Completion<T> finish) {
    auto checked_query = [query = std::move(query),
                          writes = bucket_writes_](KeyValueStore::Reader& source) mutable {
      DirectoryCheckingReader reader(source, *writes);
      return query(reader);
    };
    if (running_query_count_++ == 0) read_progress_time_ = loop_.get_time();
    query_store<T>(store_, std::move(checked_query),
                   [this, finish = std::move(finish)](Result<T> result) mutable {
                     --running_query_count_;
                     read_progress_time_ = loop_.get_time();
                     finish(std::move(result));
                   });
  });
}

void PageDatabase::run_write(BatchFiller fill, Completion<void> completion) {
  run_operation(std::move(completion), [&](Completion<void> finish) {
    enqueue_operation(queued_writes_, std::move(finish),
                      [this, reopen_count = reopen_count_,
                       fill = std::move(fill)](Completion<void> start_next) mutable {
                        reopen_count == reopen_count_
                            ? write_batch(std::move(fill), std::move(start_next))
                            : start_next(make_closed_error());
                      });
  });
}

void PageDatabase::write_batch(BatchFiller fill, Completion<void> completion) {
  const PageVersion number = checkpoint_number_ + 1;
  directory_cache_->start_write();
  store_.write(
      [fill = std::move(fill), cache = directory_cache_, writes = bucket_writes_, number,
       floor = directory_floor_, bound = page_bound_](KeyValueStore::Batch& batch) mutable {
        if (bound != PageBound()) batch.put(kPageBoundKey, encode(bound));
        fill(batch, [&](VersionRuns runs) {
          runs.push_back({kCheckpointCounterPage, number, number});
          for (Slot slot = 0; slot < kSlotCount; ++slot) {
            if (slot == 0 || floor[slot] > 0)
              runs.push_back({get_floor_page(slot), 1, floor[slot] + 1});
          }
          write_directory(batch, *cache, *writes, std::move(runs));
        });
      },
      [this, writes = bucket_writes_, number, floor = directory_floor_, bound = page_bound_,
       completion = std::move(completion)](Result<void> result) mutable {
        directory_cache_->finish_write();
        writes->finish_batch(result.has_value());
        if (result) {
          checkpoint_number_ = number;
          stored_floor_ = floor;
          stored_page_bound_ = bound;
        }
        completion(std::move(result));
      });
}

void PageDatabase::lower_page_bound(const ForcedRestart& restart) {
  page_bound_.entries.intersect(get_indexes(restart.last_positions));
  page_bound_.epoch = restart.boundary_epoch;
}

void PageDatabase::clear_quarantine() {
  // The next process must raise the floor again, unless it is stored.
  if (stored_floor_ != directory_floor_) return;
  // The lost keys must explain the gap in the checkpoint numbers until a checkpoint has filled it.
  if (damage_.get_range_count() == 0 && lacks_checkpoint_numbers_) {
    if (std::ranges::count(unlisted_runs_, kCheckpointCounterPage, &VersionRun::page) > 0) return;
    unlisted_runs_.push_back({kCheckpointCounterPage, 1, checkpoint_number_});
    if (lost_write_count_ > 0) {
      unlisted_runs_.push_back({kLostWriteCounterPage, 1, lost_write_count_});
    }
    return;
  }
  if (damage_.get_range_count() > 0 || !std::exchange(may_have_quarantine_, false)) return;
  run_operation<void>(
      [this](const Result<void>& result) {
        may_have_quarantine_ |= !result;
        if (result) has_lost_keys_ = false;
      },
      [&](Completion<void> finish) { store_.clear_quarantine(std::move(finish)); });
}

void PageDatabase::write_checkpoint(std::shared_ptr<const RedoBuffer> redo,
                                    const Checkpoint& checkpoint, Completion<void> completion,
                                    const std::vector<CopyProgress>& copies) {
  may_have_stored_copies_ |= !copies.empty();
  const bool fills_gap =
      std::ranges::count(unlisted_runs_, kCheckpointCounterPage, &VersionRun::page) > 0;
  auto fill = [redo = std::move(redo), checkpoint, runs = std::exchange(unlisted_runs_, {}),
               encoded_copies = may_have_stored_copies_ ? encode(copies) : std::string()](
                  KeyValueStore::Batch& batch, VersionLister list_versions) mutable {
    batch.put(kCheckpointKey, encode_checkpoint(checkpoint));
    if (!encoded_copies.empty()) batch.put(kCopyProgressKey, encoded_copies);
    write_redo(batch, *redo, std::move(runs), list_versions);
  };
  run_write(std::move(fill), [this, checkpoint, fills_gap,
                              completion = std::move(completion)](Result<void> result) mutable {
    if (result) {
      checkpoint_ = checkpoint;
      if (fills_gap) lacks_checkpoint_numbers_ = false;
    }
    completion(std::move(result));
  });
}

void PageDatabase::import_pages(std::vector<CopiedPage> pages, Completion<void> completion) {
  auto fill = [pages = std::move(pages)](KeyValueStore::Batch& batch, VersionLister list_versions) {
    list_versions(list_history_runs(pages));
    for (const auto& [page, history] : pages) {
      batch.merge(make_store_key(KeyKind::kPage, page), history);
    }
  };
  run_write(std::move(fill), std::move(completion));
}

void PageDatabase::load_pages(std::shared_ptr<const std::vector<CopiedPage>> pages, bool is_redo,
                              Completion<void> completion) {
  // Without directory keys, a file that spans segments could enter the level above the last, from
  // which one compaction would rewrite the whole store (journal/bugs/restore-fills-the-disk.md).
  if (!pages->empty() && get_segment(pages->front().page) != get_segment(pages->back().page)) {
    run_write(
        [pages = std::move(pages)](KeyValueStore::Batch& batch, VersionLister list_versions) {
          list_versions(list_history_runs(*pages));
          write_loaded_pages(batch, *pages);
        },
        std::move(completion));
    return;
  }
  if (page_bound_ == stored_page_bound_) {
    load_segment_pages(std::move(pages), is_redo, std::move(completion));
    return;
  }
  run_write([](KeyValueStore::Batch& /*batch*/, VersionLister list_versions) { list_versions({}); },
            [this, pages = std::move(pages), is_redo,
             completion = std::move(completion)](Result<void> result) mutable {
              result ? load_segment_pages(std::move(pages), is_redo, std::move(completion))
                     : completion(std::move(result));
            });
}

void PageDatabase::load_segment_pages(std::shared_ptr<const std::vector<CopiedPage>> pages,
                                      bool is_redo, Completion<void> completion) {
  const auto runs = std::make_shared<VersionRuns>();
  auto fill = [runs, pages = std::move(pages)](KeyValueStore::Batch& batch) {
    *runs = list_history_runs(*pages);
    write_loaded_pages(batch, *pages);
  };
  auto list_pages = [this, runs, completion = std::move(completion)](Result<void> result) mutable {
    if (!result) {
      completion(std::move(result));
      return;
    }
    run_write([runs](KeyValueStore::Batch& /*batch*/,
                     VersionLister list_versions) { list_versions(std::move(*runs)); },
              std::move(completion));
  };
  // This batch needs no number, because the directory shows its loss.
  run_operation<void>(std::move(list_pages), [&](Completion<void> finish) {
    is_redo ? store_.write(std::move(fill), std::move(finish))
            : store_.load(std::move(fill), std::move(finish));
  });
}

void PageDatabase::erase_segment(PageId first_page, Completion<void> completion) {
  run_operation(std::move(completion), [&](Completion<void> finish) {
    store_.erase_range(make_store_key(KeyKind::kPage, first_page),
                       make_store_key(KeyKind::kPage, get_first_page(get_segment(first_page) + 1)),
                       std::move(finish));
  });
}

void PageDatabase::find_stored_page(PageId first_page,
                                    Completion<std::optional<PageId>> completion) {
  const auto find = [first_page](KeyValueStore::Reader& reader) -> Result<std::optional<PageId>> {
    const std::vector<KeyValue> entries =
        TRY(reader.scan(make_store_key(KeyKind::kPage, first_page),
                        make_store_key(KeyKind::kPage, kLastPage), /*byte_limit=*/0));
    if (entries.empty()) return std::nullopt;
    return TRY(parse_store_key(entries.front().key));
  };
  run_query(find, std::move(completion));
}

void PageDatabase::scan_origins(PageId first_page, std::size_t byte_limit,
                                Completion<OriginScan> completion) {
  const auto scan = [=](KeyValueStore::Reader& reader) {
    return scan_page_origins(reader, first_page, byte_limit);
  };
  run_query(scan, std::move(completion));
}

void PageDatabase::scan_rollback(PageId first_page, std::size_t byte_limit, const Snapshot& kept,
                                 Completion<RollbackScan> completion) {
  const auto scan = [=](KeyValueStore::Reader& reader) {
    return scan_for_rollback(reader, first_page, byte_limit, kept);
  };
  run_query(scan, std::move(completion));
}

void PageDatabase::roll_back_pages(PageId first_page, std::size_t byte_limit, const Snapshot& kept,
                                   Completion<std::optional<PageId>> completion) {
  if (first_page == PageId::kNone) rollback_reopen_count_ = reopen_count_;
  auto finish_step =
      [this, completion = std::move(completion)](Result<std::optional<PageId>> next_page) mutable {
        next_page && !*next_page ? finish_rollback(std::move(completion))
                                 : completion(std::move(next_page));
      };
  auto write = [this, completion = std::move(finish_step)](Result<RollbackScan> scan) mutable {
    if (!scan || scan->values.empty()) {
      completion(scan.map([](const RollbackScan& unchanged) { return unchanged.next_page; }));
      return;
    }
    auto fill = [values = std::move(scan->values)](KeyValueStore::Batch& batch,
                                                   VersionLister list_versions) {
      const auto put_value = [&](const auto& entry) { batch.put(entry.first, entry.second); };
      const auto histories = values.lower_bound(make_store_key(KeyKind::kPage, PageId::kNone));
      std::for_each(values.begin(), histories, put_value);
      list_versions({});
      std::for_each(histories, values.end(), put_value);
    };
    run_write(std::move(fill), [next_page = scan->next_page, completion = std::move(completion)](
                                   const Result<void>& result) mutable {
      completion(result.map([&] { return next_page; }));
    });
  };
  scan_rollback(first_page, byte_limit, kept, std::move(write));
}

void PageDatabase::finish_rollback(Completion<std::optional<PageId>> completion) {
  auto check_salvage = [this,
                        completion = std::move(completion)](const Result<void>& result) mutable {
    completion(result.map([&] {
      return reopen_count_ == rollback_reopen_count_ ? std::nullopt : std::optional(PageId::kNone);
    }));
  };
  run_operation<void>(std::move(check_salvage), [&](Completion<void> finish) {
    store_.purge_replaced_values(std::move(finish));
  });
}

void PageDatabase::read_page(PageId page, const Snapshot& snapshot, std::string buffered,
                             Completion<MaterializedPage> completion) {
  if (damage_.find_first({page, page})) {
    completion(make_damage_error(page));
    return;
  }
  // Absent if the history is damaged.
  using Outcome = std::optional<Result<MaterializedPage>>;
  auto read = [=, cache = directory_cache_,
               buffered = std::move(buffered)](KeyValueStore::Reader& reader) -> Result<Outcome> {
    const auto history = TRY(read_checked_history(reader, *cache, page, buffered, snapshot));
    return history ? Outcome(materialize_partial_page(*history, snapshot)) : Outcome();
  };
  auto finish = [this, page](Outcome outcome) -> Result<MaterializedPage> {
    if (!outcome) {
      report_damage({page, page}, "lack committed versions");
      return make_damage_error(page);
    }
    // Every replica may have the same redo, so this is not damage until a peer has the page (D4).
    const bool is_invalid =
        *outcome ? (*outcome)->is_partial : outcome->error()->code == ErrorCode::kDataCorrupted;
    if (is_invalid && std::exchange(last_invalid_page_, page) != page) {
      spdlog::error("cannot build page {:x}: {}", fmt::underlying(page),
                    outcome->and_then(require_complete_page).error()->message);
    }
    return std::move(*outcome);
  };
  run_query<Outcome>(std::move(read),
                     [finish, completion = std::move(completion)](Result<Outcome> outcome) mutable {
                       completion(std::move(outcome).and_then(finish));
                     });
}

void PageDatabase::start_scan(PageRange range, std::size_t byte_limit,
                              const std::optional<Snapshot>& since,
                              absl::AnyInvocable<Result<void>(PageScan)> consume,
                              Completion<void> completion) {
  struct Findings {
    std::vector<PageRange> damaged_ranges;
    VersionRuns unlisted_runs;
  };
  const bool is_complete = checkpoint_.is_complete(get_segment(range.first));
  std::optional<ChangeFilter> filter;
  if (since) filter = {*since, *since != Snapshot() && since->includes(directory_floor_)};
  auto read = [=, held = is_complete ? checkpoint_.closed_snapshot : Snapshot(),
               known_damage = damage_.find_all(range), consume = std::move(consume)](
                  KeyValueStore::Reader& reader) mutable -> Result<Findings> {
    PageScan scan = TRY(scan_checked_pages(reader, range, byte_limit, held, filter));
    Findings findings{scan.damaged_ranges, std::move(scan.unlisted_runs)};
    for (const auto& [pages, entries] : known_damage) {
      if (!scan.range.contains(pages.first)) break;
      scan.damaged_ranges.push_back({pages.first, std::min(pages.last, scan.range.last)});
    }
    std::ranges::sort(scan.damaged_ranges);
    std::ignore = consume(std::move(scan));
    return findings;
  };
  const auto record = [this](const Findings& findings) {
    for (const PageRange pages : findings.damaged_ranges) {
      report_damage(pages, "lack committed versions");
    }
    if (unlisted_runs_.size() >= kMaxUnlistedRunCount) return;
    std::ranges::copy(findings.unlisted_runs, std::back_inserter(unlisted_runs_));
  };
  run_query<Findings>(std::move(read), [record, completion = std::move(completion)](
                                           const Result<Findings>& findings) mutable {
    completion(findings.map(record));
  });
}

}  // namespace quorate
