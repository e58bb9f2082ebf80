#include "txn/pages/page_transaction.h"

#include "base/probe.h"
#include "btree/range_estimate.h"
#include "btree/search.h"
#include "btree/sorted_update.h"
#include "btree/tree_cursor.h"
#include "btree/tree_partition.h"
#include "btree/tree_verification.h"
#include "btree/update.h"
#include "txn/feed/lane_appender.h"
#include "txn/internal_trees.h"
#include "txn/locks/lock_table.h"
#include "txn/maintenance/dropped_trees.h"

namespace quorate {
namespace {

// The limits apply to the pages that existed before the transaction, because those that it
// allocated are spilled.
constexpr std::size_t kMaxPageCount = 262'144;
constexpr std::size_t kMaxRedoBytes = std::size_t{96} << 20U;
// The leaves of one step stay in the processor's cache between their prefetch and their use.
constexpr std::size_t kSortedWritesPerStep = 64;

Failure make_page_limit_error() {
  return make_error(ErrorCode::kProgramLimitExceeded,
                    "transaction writes or validates more than {} pages", kMaxPageCount);
}

}  // namespace

class PageTransaction::RangeCursor final : public Cursor {
 public:
  RangeCursor(PageTransaction& transaction, TreeId tree, KeyRange range, ScanDirection direction,
              ReadMode mode)
      : transaction_(transaction),
        tree_(tree),
        mode_(mode),
        cursor_(transaction, tree, std::move(range), direction) {}

  Result<bool> advance() override {
    TRY(transaction_.begin_read(tree_, mode_, std::nullopt, /*has_recorded_range=*/true));
    return cursor_.advance(
        [this](const PageHandle& leaf) { transaction_.observe_leaf(tree_, leaf, mode_); });
  }

  [[nodiscard]] std::string_view get_key() const override { return cursor_.get_key(); }
  [[nodiscard]] std::string_view get_value() const override { return cursor_.get_value(); }

 private:
  PageTransaction& transaction_;
  TreeId tree_;
  ReadMode mode_;
  TreeCursor cursor_;
};

PageTransaction::PageTransaction(TransactionServices& services, ClientFiber& fiber,
                                 const TransactionOptions& options, Visibility visibility,
                                 OpenSnapshot start)
    : writer_(services.writer),
      fiber_(fiber),
      maintenance_(services.maintenance),
      stamps_(services.stamps),
      is_read_committed_(options.is_read_committed),
      waits_for_rows_(options.waits_for_rows),
      validates_all_reads_(options.is_serializable),
      start_(start.state->start),
      pins_(writer_.get_reader().create_pins(*start.state)),
      view_(writer_.get_reader(), fiber, visibility, std::move(start)),
      deferred_(services.limits),
      spiller_(writer_, fiber, view_, buffer_, services.spills),
      freshness_(services, fiber, view_, options.requires_current_data && !options.is_strong),
      guards_(services, fiber) {
  fiber.start_time_slice();
}

// --- Transaction ---

Result<void> PageTransaction::check_for_interrupt() {
  if (may_yield_ && fiber_.yield_if_due()) {
    has_yielded_ = true;
    rebaser_.reset();
    // The earlier a long execution leaves the undecided versions, the less work a restart wastes.
    TRY(view_.check_for_changes());
    if (unlocks_at_yield_) Monitor::exchange_held(nullptr);
  }
  return fiber_.get_interrupt();
}

Result<void> PageTransaction::begin_operation(TreeId tree, std::optional<std::string_view> key,
                                              bool has_recorded_range) {
  if (!unposted_splits_.empty()) [[unlikely]] {
    return make_error(ErrorCode::kInternalError, "a failed write was not rolled back");
  }
  if (!hides_writes_) TRY(spiller_.spill_before_savepoints(*this));
  if (!hides_writes_ && deferred_.has_writes(tree)) [[unlikely]] {
    deferred_.exclude_tree(tree);
    TRY(apply_deferred_entries());
  }
  if (rebaser_) key ? rebaser_->record_key(tree, *key) : rebaser_->exclude_tree(tree);
  if (!has_recorded_range) view_.record_key(tree, key);
  tree_ = tree;
  if (buffer_.get_page_count() > kMaxPageCount) return make_page_limit_error();
  if (freshness_.is_overfull()) [[unlikely]] {
    TRY(confirm_leaves());
  }
  return check_for_interrupt();
}

Result<void> PageTransaction::begin_read(TreeId tree, ReadMode mode,
                                         std::optional<std::string_view> key,
                                         bool has_recorded_range) {
  if (mode < ReadMode::kSnapshot) [[unlikely]] {
    if (freshness_.can_move_view()) TRY(confirm_leaves());
    view_.fix_snapshot();
  }
  return begin_operation(tree, key, has_recorded_range);
}

Result<void> PageTransaction::confirm_leaves() {
  if (!TRY(freshness_.confirm_leaves()) && observer_ == nullptr) return view_.request_restart();
  buffer_.forget_committed_shortcuts();
  return {};
}

Result<void> PageTransaction::begin_statement(StatementKind kind) {
  const bool locks_rows =
      kind >= StatementKind::kLocking || (kind == StatementKind::kWrite && is_read_committed_);
  if (locks_rows && later_reads_.size() > kMaxPageCount) return make_page_limit_error();
  validates_searches_ = is_read_committed_ && observer_ == nullptr && has_pages();
  has_locked_rows_ |= locks_rows;
  if (++statement_count_ > 1 && has_locked_rows_ && !std::exchange(validates_all_reads_, true)) {
    for (const auto& [page, read] : std::exchange(later_reads_, {})) {
      buffer_.validate_page(read);
    }
  }
  return {};
}

Result<std::optional<std::string_view>> PageTransaction::get(TreeId tree, std::string_view key,
                                                             ReadMode mode) {
  TRY(begin_read(tree, mode, key));
  EntryPosition position = TRY(find_position(*this, tree, key));
  observe_leaf(tree, position.page, mode);
  if (!position.has_key(key)) return std::nullopt;
  const std::size_t index = position.index;
  last_leaf_ = mode == ReadMode::kExclusive ? lock_entry(std::move(position))
                                            : std::move(position.page.image);
  return last_leaf_->get_value(index);
}

PageRef PageTransaction::lock_entry(EntryPosition position) {
  const PageId leaf = position.page.id;
  if (has_allocated(tree_)) return std::move(position.page.image);
  edit_page(std::move(position.page))
      .apply(RecordUse{static_cast<std::uint16_t>(position.index), EntryUse::kExclusiveLock});
  return buffer_.find_access(leaf)->image;
}

Result<void> PageTransaction::log_key_lock(TreeId tree, std::string_view key) {
  if (has_allocated(tree)) return {};
  TRY(begin_operation(tree, key));
  last_leaf_.reset();
  EntryPosition position = TRY(find_position(*this, tree, key));
  if (!position.has_key(key)) return {};
  edit_page(std::move(position.page))
      .apply(RecordUse{static_cast<std::uint16_t>(position.index), EntryUse::kKeyLock});
  return {};
}

Result<std::optional<EntryStamp>> PageTransaction::get_stamp(TreeId tree, std::string_view key,
                                                             ReadMode mode) {
  if (!TRY(get(tree, key, mode))) return std::nullopt;
  return find_stamp(*last_leaf_, key);
}

std::unique_ptr<Cursor> PageTransaction::scan(TreeId tree, KeyRange range, ScanDirection direction,
                                              ReadMode mode) {
  view_.record_range(tree, range);
  return std::make_unique<RangeCursor>(*this, tree, std::move(range), direction, mode);
}

Result<void> PageTransaction::prefetch_keys(TreeId tree, std::span<const std::string_view> keys) {
  TRY(begin_operation(tree));
  return prefetch_leaves(*this, tree, keys);
}

Result<double> PageTransaction::estimate_leaf_count(TreeId tree, const KeyRange& range) {
  TRY(begin_operation(tree));
  return quorate::estimate_leaf_count(*this, tree, range);
}

std::string_view PageTransaction::get_new_stamp(bool is_row, std::string_view value) {
  if (!is_row && value.empty()) return {};
  if (new_stamp_.empty()) new_stamp_ = stamps_.generate_stamp();
  return new_stamp_;
}

Result<bool> PageTransaction::insert_entry(TreeId tree, std::string_view key,
                                           std::string_view value, bool is_row) {
  TRY(begin_operation(tree, key));
  last_leaf_.reset();
  const bool is_inserted =
      TRY(store_entry(*this, tree, key, value, OnExistingKey::kKeep, get_new_stamp(is_row, value)));
  TRY(is_inserted ? finish_write() : observe_key(tree, key));
  return is_inserted;
}

Result<void> PageTransaction::put_entry(TreeId tree, std::string_view key, std::string_view value,
                                        bool is_row) {
  TRY(begin_operation(tree, key));
  last_leaf_.reset();
  TRY(store_entry(*this, tree, key, value, OnExistingKey::kReplace, get_new_stamp(is_row, value)));
  return finish_write();
}

Result<bool> PageTransaction::erase(TreeId tree, std::string_view key) {
  TRY(begin_operation(tree, key));
  last_leaf_.reset();
  const bool is_erased = TRY(erase_entry(*this, tree, key));
  TRY(is_erased ? finish_write() : observe_key(tree, key));
  return is_erased;
}

Result<void> PageTransaction::write_derived(TreeId tree, std::string_view key,
                                            std::optional<std::string_view> value) {
  if (value) TRY(check_entry_size(key, *value));
  if (deferred_.try_defer(tree, key, value)) {
    return deferred_.is_full() ? apply_deferred_entries() : check_for_interrupt();
  }
  if (value) return put_entry(tree, key, *value, /*is_row=*/false);
  TRY(erase(tree, key));
  return {};
}

Result<bool> PageTransaction::has_named_lock(std::uint32_t relation_id, std::string_view key) {
  // A validation of these leaves would lose to the requests for all other names.
  const auto confirm_leaf = [&](TreeId lock_tree, const PageHandle& leaf) {
    freshness_.record_read({lock_tree, leaf.id, leaf.version, leaf.image->get_right_sibling()});
  };
  return has_lock_request(view_, make_row_lock_name(relation_id, key), confirm_leaf);
}

Result<void> PageTransaction::record_shared_lock(TreeId tree, std::uint32_t relation_id,
                                                 std::optional<std::string_view> key) {
  if (key && TRY(has_named_lock(relation_id, *key))) {
    TRY(log_shared_lock(tree, *key));
  }
  return {};
}

Result<void> PageTransaction::log_shared_lock(TreeId tree, std::string_view key) {
  TRY(begin_operation(tree));
  EntryPosition position = TRY(find_position(*this, tree, key));
  const PageId leaf = position.page.id;
  if (has_allocated(tree) || !position.has_key(key)) return {};
  edit_page(std::move(position.page))
      .apply(RecordUse{static_cast<std::uint16_t>(position.index), EntryUse::kSharedLock});
  buffer_.record_shared_lock(leaf);
  return {};
}

Result<void> PageTransaction::apply_deferred_writes() {
  TRY(apply_deferred_entries());
  // No write need follow the release of a savepoint.
  if (buffer_.get_generation() > 0) TRY(spiller_.spill_retained_pages(*this));
  // Only a short one-shot execution is likely to see the newest versions of guards.
  if (observer_ != nullptr || is_long()) return guards_.add_to_outdated_attempt(*this);
  if (guards_.has_newer_guard()) return guards_.add_to_outdated_attempt(*this);
  // A guard differs only if the view has moved to a sync point.
  if (TRY(guards_.add_to_attempt(*this))) return view_.request_restart();
  return {};
}

Result<void> PageTransaction::apply_deferred_entries() {
  if (deferred_.is_empty()) return {};
  PROBE("txn.applied_deferred_writes");
  const std::shared_ptr<const RowBuffer> writes = deferred_.take_writes();
  return apply_sorted_writes(writes->list_last_writes(),
                             [](const RowBuffer::Write&) { return Result<void>(); });
}

Result<void> PageTransaction::apply_sorted_writes(
    std::span<const RowBuffer::Write* const> writes,
    absl::FunctionRef<Result<void>(const RowBuffer::Write&)> handle_absent_key) {
  // With one operation per key, the execution depends on no other entries (W13, W16).
  const bool is_small = writes.size() < kSortedWritesPerStep;
  absl::InlinedVector<std::string_view, kSortedWritesPerStep> keys;
  absl::InlinedVector<std::string_view, kSortedWritesPerStep> values;
  std::string_view new_stamp;
  for (std::size_t index = 0; index < writes.size(); ++index) {
    const RowBuffer::Write& write = *writes[index];
    const bool is_last_of_tree =
        index + 1 == writes.size() || writes[index + 1]->tree != write.tree;
    if (!write.value) {
      if (!TRY(erase(write.tree, write.key))) {
        TRY(handle_absent_key(write));
        // The change feed shows an entry that is inserted and erased again, so a later check of its
        // leaf must depend on this commit.
        TRY(contains(write.tree, write.key, ReadMode::kExclusive));
      }
    } else if (is_small || (is_last_of_tree && keys.empty())) {
      TRY(put_entry(write.tree, write.key, *write.value, write.is_row));
    } else {
      keys.push_back(write.key);
      values.push_back(*write.value);
      if (new_stamp.empty()) new_stamp = get_new_stamp(write.is_row, *write.value);
    }
    if (keys.empty() || (!is_last_of_tree && keys.size() < kSortedWritesPerStep)) continue;
    TRY(restructure(write.tree, [&](PageSource& source) {
      return store_sorted_entries(source, write.tree, keys, values, std::exchange(new_stamp, {}),
                                  write.is_row ? LeafFill::kFull : LeafFill::kWithReserve);
    }));
    keys.clear();
    values.clear();
  }
  return {};
}

Result<TreeId> PageTransaction::create_tree() {
  PageHandle root = allocate_page();
  const TreeId tree = root.id;
  TRY(begin_operation(tree));
  edit_page(std::move(root)).apply(FormatPage());
  return tree;
}

Result<void> PageTransaction::verify_tree(TreeId tree, TreePart part) {
  TRY(begin_operation(tree));
  return verify_tree_structure(*this, tree, part,
                               [&](const PageHandle&) { return check_for_interrupt(); });
}

Result<std::vector<std::string>> PageTransaction::list_partition_keys(TreeId tree,
                                                                      std::size_t range_count) {
  TRY(begin_operation(tree));
  return quorate::list_partition_keys(*this, tree, range_count);
}

Result<void> PageTransaction::append_entries(TreeId tree, std::span<const std::string_view> keys,
                                             std::span<const std::string_view> values) {
  return restructure(tree, [&](PageSource& source) -> Result<void> {
    // A transaction that writes the root posts its own separators.
    if (!spiller_.is_private(tree)) edit_page(TRY(read_page(tree)));
    return append_sorted_entries(source, tree, keys, values);
  });
}

std::shared_ptr<const OpenSnapshot> PageTransaction::export_snapshot() {
  return has_pages() ? nullptr : std::make_shared<OpenSnapshot>(view_.get_start());
}

Result<TreeId> PageTransaction::salvage_tree(TreeId tree) {
  TRY(begin_read(tree, ReadMode::kUntracked, std::nullopt));
  const TreeId copy = TRY(create_tree());
  std::string low_key;
  TRY(visit_reachable_leaves(*this, tree, [&](const PageHandle& leaf) -> Result<void> {
    if (leaf.is_committed && leaf.version == 0) return {};
    observe_leaf(tree, leaf, ReadMode::kExclusive);
    for (std::size_t index = 0; index < leaf.image->get_entry_count(); ++index) {
      const std::string_view key = leaf.image->get_key(index);
      if (TRY(insert(copy, key, leaf.image->get_value(index)))) continue;
      // Of two entries with one key, writes have changed the one that a search finds.
      if (TRY(find_leaf_below(*this, tree, get_next_key(key), low_key)).id == leaf.id)
        TRY(put(copy, key, leaf.image->get_value(index)));
    }
    return {};
  }));
  return copy;
}

Result<void> PageTransaction::drop_tree(TreeId tree) {
  mark_schema_change(tree);
  return record_dropped_tree(*this, kDroppedTreeListTree, tree);
}

SavepointId PageTransaction::create_savepoint() {
  deferred_.create_savepoint();
  return buffer_.create_savepoint();
}

void PageTransaction::roll_back_to(SavepointId savepoint) {
  deferred_.roll_back_to(savepoint);
  guards_.handle_rollback();
  buffer_.roll_back_to(savepoint);
  finish_rollback();
}

void PageTransaction::discard_writes() {
  deferred_.discard_writes();
  buffer_.discard_writes();
  finish_rollback();
}

// Both may refer to pages that have left their trees.
void PageTransaction::finish_rollback() {
  unposted_splits_.clear();
  clear_leaf_hints();
}

void PageTransaction::release_savepoint(SavepointId savepoint) {
  deferred_.release_savepoint(savepoint);
  buffer_.release_savepoint(savepoint);
}

Result<void> PageTransaction::restructure(TreeId tree,
                                          absl::FunctionRef<Result<void>(PageSource&)> change) {
  TRY(begin_operation(tree));
  TRY(change(*this));
  return finish_write();
}

Result<PageHandle> PageTransaction::read_unreachable_page(PageId page) {
  Result<PageHandle> handle = read_page(page);
  if (handle || handle.error()->code != ErrorCode::kDataCorrupted) return handle;
  std::optional<PageHandle> partial_page = TRY(view_.read_partial_page(page));
  if (!partial_page) return handle;
  PROBE("txn.freed_partial_page");
  return std::move(*partial_page);
}

void PageTransaction::observe_leaf(TreeId tree, const PageHandle& leaf, ReadMode mode) {
  if (mode == ReadMode::kUntracked) return;
  const LeafRead read{tree, leaf.id, leaf.version, leaf.image->get_right_sibling()};
  if (observer_ != nullptr) observer_->handle_leaf(read);
  if (mode == ReadMode::kSkipping && validates_searches_) mode = ReadMode::kValidated;
  if (mode == ReadMode::kSkipping || spiller_.is_private(leaf.id)) return;
  if (rebaser_) rebaser_->record_leaf({leaf.id, leaf.version});
  if (mode == ReadMode::kExclusive) add_to_write_set(tree, leaf);
  record_read(read, mode);
}

void PageTransaction::record_read(const LeafRead& read, ReadMode mode) {
  if (mode == ReadMode::kValidated || validates_all_reads_) {
    validate_leaf(read);
  } else if (statement_count_ > 1 && later_reads_.size() <= kMaxPageCount &&
             later_reads_.try_emplace(read.page, read).second) {
    pins_.pin_page(read.page);
  }
  freshness_.record_read(read);
}

// A write that changed nothing has still told the caller whether key exists.
Result<void> PageTransaction::observe_key(TreeId tree, std::string_view key) {
  observe_leaf(tree, TRY(find_position(*this, tree, key)).page, ReadMode::kSnapshot);
  return {};
}

Result<void> PageTransaction::finish_write() {
  while (!unposted_splits_.empty()) {
    const Separator split = std::move(unposted_splits_.back());
    unposted_splits_.pop_back();
    TRY(post_separator(*this, split));
  }
  return spiller_.spill_if_due(*this);
}

// --- PageSource ---

Result<PageHandle> PageTransaction::read_page(PageId id) {
  if (hides_writes_ && !spiller_.is_private(id)) return view_.read_page(id);
  const PageAccess* const access = buffer_.find_access(id);
  if (access != nullptr && access->kind == RecordKind::kWrite) {
    return PageHandle{.id = id, .version = access->base_version, .image = access->image};
  }
  return spiller_.is_private(id) ? spiller_.read_spilled_page(id) : view_.read_page(id, tree_);
}

Result<PageHandle> PageTransaction::read_newest_page(PageId page) {
  CommittedPage newest =
      writer_.get_reader().visit_page(page, [](const PageEntry& entry) { return entry.newest; });
  if (!newest.image) return view_.read_newest_page(page);
  return PageHandle{page, newest.version, std::move(newest.image), /*is_committed=*/true};
}

void PageTransaction::prefetch_pages(std::span<const PageId> ids) {
  absl::InlinedVector<PageId, 64> unbuffered_ids;
  std::ranges::copy_if(ids, std::back_inserter(unbuffered_ids),
                       [&](PageId id) { return buffer_.find_access(id) == nullptr; });
  view_.prefetch_pages(unbuffered_ids);
}

void PageTransaction::add_to_write_set(TreeId tree, const PageHandle& page) {
  CHECK(!hides_writes_);
  writer_.get_monitor().allow_preemption();
  const bool is_private = spiller_.is_private(page.id);
  if (buffer_.add_to_write_set(tree, page, is_private) && !is_private) pins_.pin_page(page.id);
}

PageEditor PageTransaction::edit_page(PageHandle handle) {
  add_to_write_set(tree_, handle);
  const LeafRead read{tree_, handle.id, handle.version, handle.image->get_right_sibling()};
  if (observer_ != nullptr) observer_->handle_leaf(read);
  if (validates_all_reads_) buffer_.validate_page(read);
  if (!spiller_.is_private(handle.id)) freshness_.record_read(read);
  // Without this reference, a page that is already a private copy is changed in place.
  handle.image.reset();
  return buffer_.edit_page(handle.id);
}

PageHandle PageTransaction::allocate_page() {
  return {.id = spiller_.allocate_page(), .image = create_empty_page()};
}

void PageTransaction::report_split(Separator separator) {
  const PageAccess* const root = buffer_.find_access(separator.tree);
  if (spiller_.is_private(separator.tree) ||
      (root != nullptr && root->kind == RecordKind::kWrite)) {
    unposted_splits_.push_back(std::move(separator));
  } else {
    buffer_.add_split(std::move(separator));
  }
}

void PageTransaction::report_missing_separator(const Separator& separator) {
  buffer_.add_shortcut(separator);
  // An undecided leaf can lead to spilled pages, which are committed but not part of the tree.
  if (!view_.get_predecessors().empty() || !maintenance_.try_mark_reported(separator.page)) return;
  writer_.get_monitor().dispatch_task([&maintenance = maintenance_, separator] {
    maintenance.report_missing_separator(separator);
  });
}

void PageTransaction::report_empty_leaf(TreeId tree, PageId leaf, std::string_view key) {
  if (spiller_.is_private(tree)) return;
  writer_.get_monitor().dispatch_task([&maintenance = maintenance_, leaf,
                                       tree_key = TreeKey{tree, std::string(key)},
                                       now = writer_.get_context().get_time()]() mutable {
    maintenance.count_empty_leaf_scan(leaf, std::move(tree_key), now);
  });
}

// The root of a private tree may be spilled, so a merge could reach its pages.
void PageTransaction::report_underfull_leaf(TreeId tree, PageId leaf, std::string_view key) {
  if (spiller_.is_private(tree)) return;
  writer_.get_monitor().dispatch_task([&maintenance = maintenance_, leaf,
                                       tree_key = TreeKey{tree, std::string(key)},
                                       now = writer_.get_context().get_time()]() mutable {
    maintenance.add_underfull_leaf(leaf, std::move(tree_key), now);
  });
}

// --- Preparing the attempt ---

// A short one-shot execution does not need this, because its repetition finds the pages cached.
Result<void> PageTransaction::pin_remaining_pages() {
  std::vector<PageId> pages = pins_.take_failed_pages();
  std::erase_if(pages, [&](PageId page) { return buffer_.find_access(page) == nullptr; });
  if (spiller_.has_spilled())
    std::ranges::copy(buffer_.list_spilled_pages(), std::back_inserter(pages));
  return view_.load_and_pin_pages(pages, pins_);
}

Result<PreparedAttempt> PageTransaction::prepare_attempt() {
  CHECK(deferred_.is_empty());
  std::shared_ptr<const FeedState::LaneLease> lane;
  if (change_record_)
    lane = TRY(append_change_record(freshness_.get_services(), *this, *change_record_));
  // A stall of this process must not cost a transaction that has already done its work.
  if (has_pages() && writer_.get_monitor().is_held() && !writer_.is_available())
    TRY(fiber_.wait_until_available());
  // A failure shows in has_lost_pages.
  static_cast<void>(spiller_.wait_for_spill());
  if ((is_long() || observer_ != nullptr) && !spiller_.has_lost_pages()) TRY(pin_remaining_pages());
  PreparedAttempt prepared{.attempt = std::make_shared<Attempt>(),
                           .pins = std::move(pins_),
                           .splits = buffer_.get_splits(),
                           .rebaser = std::move(rebaser_),
                           .lane = std::move(lane)};
  WriteSet& write_set = *prepared.attempt;
  for (const LeafRead& read : freshness_.get_unconfirmed_reads()) {
    if (has_pages() && buffer_.validate_page(read)) prepared.confirming_pages.push_back(read.page);
  }
  if (view_.is_speculative()) {
    std::ranges::copy_if(
        view_.get_leaf_reads(), std::back_inserter(write_set.speculative_reads),
        [&](const PageRead& read) { return buffer_.find_access(read.page) == nullptr; });
    prepared.required_removal_count = view_.get_start_state().removal_count;
  }
  if (spiller_.has_lost_pages()) prepared.abort_cause = AbortCause::kWriterRecovered;
  buffer_.move_into(write_set);
  if (write_set.get_redo_bytes() > kMaxRedoBytes) {
    return make_error(ErrorCode::kProgramLimitExceeded,
                      "transaction changes {} bytes of existing pages, more than the maximum of {}",
                      write_set.get_redo_bytes(), kMaxRedoBytes);
  }
  write_set.start = start_;
  write_set.has_spilled = spiller_.has_spilled();
  write_set.has_row_turns = has_row_turns_;
  write_set.has_change_record = prepared.lane != nullptr;
  write_set.is_hidden = is_hidden_ || !write_set.altered_trees.empty();
  write_set.predecessors = view_.get_predecessors();
  // A rebase can add predecessors.
  if (prepared.rebaser || !write_set.predecessors.empty()) {
    write_set.used_keys = view_.copy_used_keys();
  }
  write_set.is_awaitable = PendingCommits::is_awaitable(write_set);
  return prepared;
}

}  // namespace quorate
