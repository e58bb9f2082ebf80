#include "txn/rows/row_transaction.h"

#include "base/probe.h"
#include "btree/search.h"
#include "btree/update.h"
#include "txn/conflict_error.h"
#include "txn/internal_trees.h"

namespace quorate {
namespace {

using enum KeyRead::LeafConflict;

// A transaction that has filled one such part of its buffer is likely to outgrow it.
constexpr std::size_t kBufferPartCount = 16;

bool uses_key_checks(const TransactionOptions& options) {
  return options.requires_current_data || options.is_serializable;
}

}  // namespace

RowTransaction::RowTransaction(TransactionServices& services, ClientFiber& fiber,
                               const TransactionOptions& options, OpenSnapshot start)
    : services_(services),
      fiber_(fiber),
      options_(options),
      reads_(services.limits.max_logged_read_count, [this] { return confirm_and_drop_reads(); }),
      is_buffering_(uses_key_checks(options)) {
  if (options.requires_current_data) merge_registration_ = services.merges.register_transaction();
  set_snapshot(std::move(start), options.is_strong);
}

// --- Statements ---

void RowTransaction::set_snapshot(OpenSnapshot start, bool is_strong) {
  if (options_.imported_snapshot != nullptr) start = *options_.imported_snapshot;
  TransactionOptions options = options_;
  options.is_strong = is_strong;
  pages_ = std::make_shared<PageTransaction>(services_, fiber_, options, Visibility::kCommitted,
                                             std::move(start));
  pages_->make_interactive(reads_);
  // Under READ COMMITTED, the first statement replaces this snapshot after a round of its own.
  if (!options_.is_read_committed) pages_->get_freshness().request_sync_point();
  last_confirmation_time_ = pages_->get_start_time();
}

Result<void> RowTransaction::renew_snapshot() {
  const bool is_strong = !waiting_.is_repeatable;
  if (is_strong) TRY(fiber_.synchronize());
  OpenSnapshot start = TRY(fiber_.open_snapshot(options_.includes_pending_commits));
  PROBE("txn.renewed_snapshot");
  reads_.drop_reads();
  statement_count_ = 0;
  set_snapshot(std::move(start), is_strong);
  for (std::size_t count = 0; !is_buffering_ && count < savepoints_.size(); ++count) {
    pages_->create_savepoint();
  }
  return {};
}

bool RowTransaction::try_resume_renewal() {
  if (!options_.is_read_committed || !can_advance_snapshot() || has_row_lock_ || is_stale_ ||
      statement_point_) {
    return false;
  }
  // The old pages can have validated the leaves that nested statements have read.
  const std::shared_ptr<PageTransaction> old_pages = pages_;
  reads_.drop_reads();
  statement_count_ = 0;
  set_snapshot(old_pages->get_view().get_start(), /*is_strong=*/true);
  pages_->inherit_schema_version(*old_pages);
  first_pages_.reset();
  replaced_pages_.reset();
  unchanged_leaf_ = PageId::kNone;
  tail_point_.reset();
  tail_point_expiry_time_ = MonotonicTime::min();
  first_unconfirmed_read_.reset();
  statement_kind_ = StatementKind::kRead;
  has_tried_to_write_ = follows_write_ = follows_lock_ = has_advanced_snapshot_ = false;
  return true;
}

Result<void> RowTransaction::finish_statement() {
  if (statement_point_) {
    TRY(confirm_skipping_reads());
    if (is_stale_) return make_stale_error();
  }
  if (options_.is_read_committed) {
    const MonotonicTime now = services_.writer.get_context().get_time();
    if (!has_tried_to_write_ && !pages_->has_pages()) {
      TRY(renew_snapshot());
    } else if (first_unconfirmed_read_ &&
               now - last_confirmation_time_ > services_.limits.confirmation_interval) {
      TRY(confirm_statement());
    }
  }
  if (moves_for_each_statement()) TRY(guards_.arm_turn_guards(*pages_));
  first_read_of_statement_ = reads_.get_next_number();
  return {};
}

Result<void> RowTransaction::begin_statement(StatementKind kind) {
  if (lookup_observer_ != nullptr && !has_page_checks() && kind != StatementKind::kRead &&
      kind != StatementKind::kAdvisoryLock) {
    lookup_observer_->prepare_opening_statement();
  }
  // A client that got an error for a granted lock would never unlock. Its next statement can fail.
  if (kind != StatementKind::kAdvisoryLock) TRY(finish_statement());
  ++statement_count_;
  if ((statement_count_ == 2 && !options_.is_serializable) || omits_validation()) {
    first_read_of_second_statement_ = reads_.get_next_number();
  }
  // The sync point may include commits that were sent after the client had its first rows.
  if (!options_.is_read_committed && (statement_count_ > 1 || kind == StatementKind::kRead)) {
    pages_->get_view().fix_snapshot();
  }
  follows_lock_ |= kind == StatementKind::kAdvisoryLock ||
                   (options_.is_read_committed && pages_->has_locked_rows());
  follows_locking_statement_ |= statement_kind_ >= StatementKind::kLocking;
  statement_kind_ = kind;
  has_tail_point_ = false;
  if (kind == StatementKind::kAdvisoryLock) {
    tail_point_expiry_time_ = MonotonicTime::min();
    // The next sync point does not apply to the reads that are confirmed.
    if (is_in_tail()) reads_.seal_reads();
  }
  waiting_.has_current_snapshot = moves_for_each_statement() && statement_count_ == 1 &&
                                  !pages_->get_freshness().is_unconfirmed();
  waiting_.protects_reads = false;
  waiting_.has_new_lock |= kind == StatementKind::kAdvisoryLock;
  follows_write_ = has_tried_to_write_;
  follows_row_lock_ = has_row_lock_;
  has_tried_to_write_ |= kind != StatementKind::kRead;
  return pages_->begin_statement(kind);
}

std::unique_ptr<Transaction> RowTransaction::copy_snapshot() {
  auto copy =
      std::make_unique<PageTransaction>(services_, fiber_, TransactionOptions(),
                                        Visibility::kCommitted, pages_->get_view().get_start());
  copy->inherit_schema_version(*pages_);
  return copy;
}

Result<void> RowTransaction::confirm_statement() {
  if (is_buffering_ && (waiting_.is_in_repeatable_statement || waiting_.has_current_snapshot))
    return {};
  // The caller of an untracked scan accounts for missed writes only if it commits.
  TRY(confirm_reads(first_read_of_statement_, ReadMode::kUntracked));
  if (statement_count_ > 1 && pages_->validates_all_reads() && !options_.is_serializable &&
      !options_.is_read_committed) {
    // In PostgreSQL, this statement would have had a snapshot of its own.
    const SyncPointRef point = services_.sync_points.request_point();
    TRY(fiber_.wait_for_round(point->round));
    TRY(compare_reads(first_read_of_statement_, point, ReadMode::kSnapshot));
  }
  if (is_stale_ || has_outdated_writes_) return make_stale_error();
  return {};
}

bool RowTransaction::has_buffered_work() {
  // pages_ validates the leaf of a read that was protected only after its statement.
  const auto is_checked = [&](const KeyRead& read) {
    return read.mode > ReadMode::kSnapshot || (read.is_protected && pages_->has_pages());
  };
  return is_buffering_ &&
         (writes_.get_write_count() > 0 || std::ranges::any_of(get_reads(), is_checked));
}

void RowTransaction::mark_validated_reads() {
  if ((pages_->validates_all_reads() && !omits_validation()) || validates_first_statement_) {
    for (KeyRead& read :
         reads_.get_reads_from(validates_first_statement_ ? 0 : first_read_of_second_statement_)) {
      if (read.mode == ReadMode::kSnapshot && !read.is_protected) read.mode = ReadMode::kValidated;
    }
  }
}

Result<bool> RowTransaction::isolate_key(TreeId tree, std::string_view key,
                                         const EntryStamp& stamp) {
  const PageRef leaf = TRY(find_position(pages_->get_view(), tree, key)).page.image;
  const EntryStamp earlier_stamp = find_stamp(*leaf, key).value_or(EntryStamp());
  if (!options_.is_read_committed && stamp.is_written_since(earlier_stamp)) return false;
  isolated_keys_.try_emplace({tree, std::string(key)},
                             IsolatedKey{isolated_keys_.size(), reads_.get_next_number(), stamp,
                                         stamp.is_exclusively_locked_since(earlier_stamp)});
  return true;
}

void RowTransaction::mark_isolated_reads() {
  if (isolated_keys_.empty()) return;
  const std::span<KeyRead> reads = reads_.get_reads_from(0);
  const std::uint64_t first_number = reads_.get_next_number() - reads.size();
  for (std::size_t index = 0; index < reads.size(); ++index) {
    KeyRead& read = reads[index];
    if (read.on_leaf_conflict != kFail || read.kind == KeyRead::Kind::kRange) continue;
    const auto key = isolated_keys_.find({read.tree, read.range.begin});
    if (key != isolated_keys_.end() && first_number + index >= key->second.first_read_number) {
      read.on_leaf_conflict = kIsolate;
    }
  }
}

Result<void> RowTransaction::finish_execution() {
  TRY(enforce_limits());
  reads_.end_read();
  if (!is_buffering_ && !savepoints_.empty()) TRY(pages_->release_all_savepoints());
  shared_locks_ = TRY(select_named_rows(services_.writer, fiber_, std::move(shared_locks_)));
  if (!is_buffering_) TRY(log_shared_locks(*pages_));
  TRY(pages_->apply_deferred_writes());
  mark_validated_reads();
  mark_isolated_reads();
  // Otherwise the commit validates them.
  if (omits_validation() || (options_.waits_for_rows && is_buffering_)) TRY(confirm_tail_reads());
  tail_point_.reset();
  first_unconfirmed_read_.reset();
  if (!has_buffered_work()) {
    record_changed_leaf();
    TRY(guards_.add_to_outdated_attempt(*pages_));
  }
  if (!has_tried_to_write_ && !has_buffered_work() && !pages_->has_pages()) return {};
  const FreshnessCheck& freshness = pages_->get_freshness();
  const bool can_vote = has_buffered_work() && freshness.has_all_reads() && !statement_point_;
  if (can_vote && !is_stale_ && !freshness.has_sync_point()) return {};
  return confirm_execution();
}

Result<void> RowTransaction::confirm_execution() {
  TRY(confirm_reads(0));
  if (is_stale_) return make_stale_error();
  pages_->get_freshness().set_fresh();
  return {};
}

Result<void> RowTransaction::confirm_reads(std::uint64_t first_number, ReadMode min_mode) {
  TRY(confirm_skipping_reads());
  TRY(confirm_tail_reads());
  FreshnessCheck& freshness = pages_->get_freshness();
  if (!freshness.is_unconfirmed()) return {};
  return compare_reads(first_number, TRY(freshness.wait_for_sync_point()), min_mode);
}

Result<void> RowTransaction::confirm_skipping_reads() {
  if (!statement_point_) return {};
  TRY(fiber_.wait_for_round(statement_point_->round));
  TRY(compare_reads(first_read_of_statement_, statement_point_, ReadMode::kSkipping,
                    ReadMode::kSkipping));
  statement_point_.reset();
  return {};
}

Result<void> RowTransaction::compare_reads(std::uint64_t first_number, const SyncPointRef& point,
                                           ReadMode min_mode, ReadMode max_mode,
                                           bool is_tail_check) {
  ReadView& view = pages_->get_view();
  ReadView later_view(view, *point);
  const std::span<const KeyRead> reads = reads_.get_reads_from(first_number);
  const TreeKeySet untracked_keys = list_untracked_keys(reads);
  for (const KeyRead& read : reads) {
    if (read.mode < min_mode || read.mode > max_mode || read.is_untracked_key()) continue;
    if (is_tail_check ? read.kind == KeyRead::Kind::kRange && read.leaves.empty()
                      : read.is_protected)
      continue;
    // The committed pages of a tree that this transaction has created are its own spills.
    if (pages_->has_allocated(read.tree)) continue;
    TRY(check_for_interrupt());
    // The leaves of a dropped tree do not show later writes, and may have been freed.
    is_stale_ |=
        point->get_schema_version() != get_schema_version() &&
        services_.writer.get_reader().has_tree_changed_since(read.tree, get_schema_version());
    // The entries of a private leaf can come from a committed one that has changed.
    const auto is_private = [&](const PageRead& leaf) { return pages_->has_allocated(leaf.page); };
    if (is_stale_ ||
        (read.has_same_leaves(later_view) && std::ranges::none_of(read.leaves, is_private)))
      continue;
    is_stale_ = read.mode == ReadMode::kSkipping
                    ? TRY(read.find_missed_key(view, later_view, *this, untracked_keys)).has_value()
                    : TRY(read.find_changed_key(view, later_view, *this)).has_value();
    has_stale_search_ = is_stale_ && read.mode == ReadMode::kSkipping;
  }
  return {};
}

Failure RowTransaction::make_stale_error() {
  PROBE("txn.stale_interactive_transaction");
  const MonitorScope lock = services_.writer.acquire_lock();
  services_.sync_policy.record_stale_transaction(services_.writer.get_context().get_time() -
                                                 pages_->get_start_time());
  return make_conflict_error("a recent commit that the snapshot of this transaction lacks");
}

// --- Reads ---

bool RowTransaction::is_logging() {
  return uses_key_checks(options_) && (is_buffering_ || pages_->get_freshness().is_unconfirmed() ||
                                       pages_->validates_all_reads());
}

// While the transaction buffers, RowPlacer locks and validates. With kSkipping, pages_ only reports
// the leaves. That suffices after a move, because move_to_pages then repeats the reads.
ReadMode RowTransaction::get_page_mode(const KeyRead& read) const {
  if (read.is_protected) return ReadMode::kSkipping;
  if (is_buffering_) {
    return std::min(read.mode, has_advanced_snapshot_ ? ReadMode::kSkipping : ReadMode::kSnapshot);
  }
  return read.is_validated_search ? ReadMode::kValidated : read.mode;
}

void RowTransaction::request_statement_point(const KeyRead& read) {
  if (is_in_tail() && read.mode >= ReadMode::kSnapshot && !has_waiting_confirmation()) {
    if (!has_tail_point_) request_tail_point();
    record_unconfirmed_read();
  }
  if (read.mode != ReadMode::kSkipping || !follows_lock_ || statement_point_) return;
  // WaitingStatement compares the search, and can repeat it.
  if (is_buffering_ && waiting_.is_in_repeatable_statement) return;
  statement_point_ = services_.sync_points.request_point();
}

// Another transaction's lock on a row shows only in the version of its leaf.
KeyRead RowTransaction::make_read(TreeId tree, KeyRead::Kind kind, ReadMode mode) {
  has_row_lock_ |= mode > ReadMode::kSnapshot;
  const bool is_lock = mode == ReadMode::kExclusive ||
                       (mode == ReadMode::kValidated && kind == KeyRead::Kind::kValue);
  const bool is_protected = waiting_.protects_reads && is_buffering_ &&
                            mode == ReadMode::kSnapshot && kind != KeyRead::Kind::kPresence;
  return {.tree = tree,
          .kind = kind,
          .mode = mode,
          .on_leaf_conflict = is_lock ? kFail : kIgnore,
          .is_validated_search = is_later_search(mode),
          .is_protected = is_protected};
}

Result<std::optional<std::string_view>> RowTransaction::read_key(KeyRead read,
                                                                 std::string_view key) {
  const TreeId tree = read.tree;
  const ReadMode page_mode = get_page_mode(read);
  const bool writes_leaf = read.on_leaf_conflict == kFail && read.mode != ReadMode::kValidated;
  const bool needs_leaf =
      !is_buffering_ || (read.on_leaf_conflict == kFail && !options_.is_replayed);
  if (const RowBuffer::Write* const write =
          reads_buffer() ? writes_.find_write(tree, key) : nullptr) {
    return write->value;
  }
  reads_.end_read();
  const std::uint64_t read_number = reads_.get_next_number();
  if (is_logging()) {
    request_statement_point(read);
    reads_.add_read(std::move(read)).range.begin = key;
  }
  const ReadView::PointRead point_read(pages_->get_view(),
                                       needs_leaf ? std::nullopt : std::optional(key));
  const std::optional<std::string_view> value = TRY(pages_->get(tree, key, page_mode));
  if (writes_leaf && first_pages_ && !pages_->has_allocated(tree)) {
    for (KeyRead& logged : reads_.get_reads_from(read_number)) {
      TRY(compare_with_first_snapshot(logged));
    }
  }
  return value;
}

Result<std::optional<std::string_view>> RowTransaction::get(TreeId tree, std::string_view key,
                                                            ReadMode mode) {
  TRY(enforce_limits());
  if (lookup_observer_ != nullptr && mode >= ReadMode::kSnapshot) {
    TRY(lookup_observer_->handle_lookup(*this, tree, key));
  }
  return read_key(make_read(tree, KeyRead::Kind::kValue, mode), key);
}

Result<bool> RowTransaction::contains(TreeId tree, std::string_view key, ReadMode mode) {
  TRY(enforce_limits());
  const bool had_row_lock = has_row_lock_;
  KeyRead read = make_read(tree, KeyRead::Kind::kPresence, mode);
  // The empty key of a guard tree is no row.
  if (key.empty()) has_row_lock_ = had_row_lock;
  return TRY(read_key(std::move(read), key)).has_value();
}

std::unique_ptr<Cursor> RowTransaction::scan(TreeId tree, KeyRange range, ScanDirection direction,
                                             ReadMode mode) {
  if (!is_logging() && !reads_buffer())
    return pages_->scan(tree, std::move(range), direction, mode);
  KeyRead read = make_read(tree, KeyRead::Kind::kRange, mode);
  std::unique_ptr<Cursor> cursor = pages_->scan(tree, range, direction, get_page_mode(read));
  if (reads_buffer()) {
    cursor = writes_.overlay_cursor(std::move(cursor), tree, range, direction);
    marker_replacer_.record_scan(tree, writes_);
  }
  if (!is_logging()) return cursor;
  request_statement_point(read);
  read.range = std::move(range);
  read.filter = search_filter_;
  return reads_.log_cursor(std::move(cursor), std::move(read), direction);
}

Result<bool> RowTransaction::may_have_written(TreeId tree, std::string_view key) {
  if (is_buffering_) return writes_.find_write(tree, key) != nullptr;
  if (pages_->has_allocated(tree)) return true;
  const std::optional<std::string_view> value = TRY(pages_->get(tree, key, ReadMode::kUntracked));
  const PageRef leaf = TRY(find_position(pages_->get_view(), tree, key)).page.image;
  return value != find_value(*leaf, key);
}

// --- Writes ---

Result<bool> RowTransaction::write_if(KeyRead read, std::string_view key,
                                      std::optional<bool> expects_key,
                                      std::optional<std::string_view> value) {
  TRY(enforce_limits());
  if (value) TRY(check_entry_size(key, *value));
  const TreeId tree = read.tree;
  const std::uint64_t read_number = reads_.get_next_number();
  const bool has_key = TRY(read_key(std::move(read), key)).has_value();
  const bool is_written = expects_key.value_or(has_key) == has_key;
  for (KeyRead& logged : reads_.get_reads_from(read_number)) {
    logged.is_written = is_written;
    logged.mode = is_written ? ReadMode::kExclusive : ReadMode::kSnapshot;
    if (!is_written) logged.on_leaf_conflict = kIgnore;
  }
  if (is_written) TRY(write_entry({.tree = tree, .key = key, .value = value, .is_row = true}));
  return is_written;
}

Result<bool> RowTransaction::insert(TreeId tree, std::string_view key, std::string_view value) {
  if (lookup_observer_ != nullptr) TRY(lookup_observer_->handle_lookup(*this, tree, key));
  return insert_key(tree, key, value, kFail);
}

Result<bool> RowTransaction::insert_generated(TreeId tree, std::string_view key,
                                              std::string_view value) {
  return insert_key(tree, key, value, kMoveToNewLeaf);
}

Result<bool> RowTransaction::insert_derived(TreeId tree, std::string_view key,
                                            std::string_view value) {
  return insert_key(tree, key, value, kIgnore);
}

Result<bool> RowTransaction::insert_key(TreeId tree, std::string_view key, std::string_view value,
                                        KeyRead::LeafConflict on_leaf_conflict) {
  // This saves a bulk load the second search for each key. No other transaction can change a tree
  // that this one has created.
  if (!is_logging() || pages_->has_allocated(tree)) {
    has_row_lock_ = true;
    reads_.end_read();
    return pages_->insert(tree, key, value);
  }
  return write_if(
      {.tree = tree, .kind = KeyRead::Kind::kPresence, .on_leaf_conflict = on_leaf_conflict}, key,
      /*expects_key=*/false, value);
}

Result<void> RowTransaction::put(TreeId tree, std::string_view key, std::string_view value) {
  TRY(write_if({.tree = tree, .on_leaf_conflict = kFail}, key, std::nullopt, value));
  return {};
}

Result<bool> RowTransaction::erase(TreeId tree, std::string_view key) {
  return write_if({.tree = tree, .on_leaf_conflict = kFail}, key, /*expects_key=*/true,
                  std::nullopt);
}

Result<void> RowTransaction::write_derived(TreeId tree, std::string_view key,
                                           std::optional<std::string_view> value) {
  return write_entry({.tree = tree, .key = key, .value = value});
}

Result<void> RowTransaction::write_entry(const RowBuffer::Write& write) {
  TRY(enforce_limits());
  has_tried_to_write_ = has_row_lock_ = true;
  reads_.end_read();
  if (!is_buffering_) return write.apply_to(*pages_);
  if (write.value) TRY(check_entry_size(write.key, *write.value));
  writes_.add_write(write.tree, write.key, write.value, write.is_row);
  return {};
}

Result<void> RowTransaction::lock_key(TreeId tree, std::string_view key) {
  TRY(enforce_limits());
  guards_.record_lock(tree, key, RowLockKind::kKeyUpdate);
  reads_.end_read();
  if (!is_buffering_) return pages_->log_key_lock(tree, key);
  key_locks_.push_back({tree, std::string(key)});
  return key_locks_.size() > services_.limits.max_logged_read_count ? stop_buffering()
                                                                    : Result<void>();
}

Result<void> RowTransaction::log_key_locks(PageTransaction& target) const {
  for (const auto& [tree, key] : key_locks_) {
    TRY(target.log_key_lock(tree, key));
  }
  return {};
}

Result<void> RowTransaction::record_shared_lock(TreeId tree, std::uint32_t relation_id,
                                                std::optional<std::string_view> key) {
  // Further rows are looked up in the lock table of the snapshot, which needs no memory.
  if (!is_buffering_ && shared_locks_.size() >= services_.limits.max_logged_read_count) {
    reads_.end_read();
    return pages_->record_shared_lock(tree, relation_id, key);
  }
  if (key && (!is_buffering_ || writes_.find_write(tree, *key) == nullptr)) {
    shared_locks_.push_back({tree, relation_id, std::string(*key)});
  }
  return {};
}

Result<void> RowTransaction::log_shared_locks(PageTransaction& target) const {
  for (const SharedRowLock& lock : shared_locks_) {
    TRY(target.log_shared_lock(lock.tree, lock.key));
  }
  return {};
}

Result<TreeId> RowTransaction::create_tree() {
  TRY(stop_buffering());
  return pages_->create_tree();
}

Result<TreeId> RowTransaction::salvage_tree(TreeId tree) {
  TRY(stop_buffering());
  return pages_->salvage_tree(tree);
}

Result<void> RowTransaction::drop_tree(TreeId tree) {
  TRY(stop_buffering());
  return pages_->drop_tree(tree);
}

void RowTransaction::mark_schema_change(TreeId tree) {
  has_barrier_ |= tree == kBarrierTree;
  if (is_buffering_ && tree != kBarrierTree) {
    altered_trees_.push_back(tree);
  } else {
    pages_->mark_schema_change(tree);
  }
}

Result<void> RowTransaction::enforce_limits() {
  if (!merge_postponement_ &&
      (is_buffering_
           ? writes_.get_bytes() > services_.limits.max_buffered_write_bytes / kBufferPartCount
           : has_tried_to_write_ && pages_->is_long())) {
    merge_postponement_ = services_.merges.postpone_merges();
  }
  if (is_buffering_ &&
      ((writes_.get_bytes() > services_.limits.max_buffered_write_bytes && !has_extended_buffer_) ||
       !altered_trees_.empty()))
    TRY(stop_buffering());
  return reads_.is_full() ? confirm_and_drop_reads() : Result<void>();
}

// From here on, the commit validates the leaves of these reads instead of their keys.
Result<void> RowTransaction::confirm_and_drop_reads() {
  TRY(stop_buffering());
  TRY(confirm_reads(0));
  record_changed_leaf();
  reads_.drop_reads();
  return {};
}

Result<void> RowTransaction::stop_buffering() {
  reads_.end_read();
  if (!is_buffering_) return {};
  pages_->set_writes_hidden(false);
  Result<void> result = move_to_pages();
  pages_->set_writes_hidden(writes_.has_visibility_limit());
  is_buffering_ = !result;
  if (!result) pages_->discard_writes();
  return result;
}

// Open cursors still refer to the buffered writes, so those are kept.
Result<void> RowTransaction::move_to_pages() {
  PROBE("txn.stopped_buffering");
  // Otherwise pages_ has made these reads itself.
  if (has_advanced_snapshot_) {
    mark_validated_reads();
    // A later lock makes pages_ validate these.
    for (const KeyRead& read : reads_.get_reads_from(first_read_of_second_statement_)) {
      if (statement_count_ > 1 && read.mode == ReadMode::kSnapshot) TRY(read.repeat_in(*pages_));
    }
  }
  for (const KeyRead& read : get_reads()) {
    if (read.mode > ReadMode::kSnapshot && !read.is_written) TRY(read.repeat_in(*pages_));
    if (read.is_validated_search || read.is_protected) TRY(read.validate_in(*pages_));
  }
  Savepoint applied;
  const auto apply_until = [&](const Savepoint& end) -> Result<void> {
    while (applied.write_count < end.write_count) {
      TRY(marker_replacer_.apply_write(writes_, writes_.get_write(applied.write_count++), *pages_));
    }
    while (applied.key_lock_count < end.key_lock_count) {
      const auto& [tree, key] = key_locks_[applied.key_lock_count++];
      TRY(pages_->log_key_lock(tree, key));
    }
    while (applied.altered_tree_count < end.altered_tree_count) {
      pages_->mark_schema_change(altered_trees_[applied.altered_tree_count++]);
    }
    return {};
  };
  for (const Savepoint& savepoint : savepoints_) {
    TRY(apply_until(savepoint));
    pages_->create_savepoint();
  }
  return apply_until({.write_count = writes_.get_write_count(),
                      .altered_tree_count = altered_trees_.size(),
                      .key_lock_count = key_locks_.size()});
}

// --- Savepoints ---

SavepointId RowTransaction::create_savepoint() {
  if (!is_buffering_) pages_->create_savepoint();
  savepoints_.push_back({reads_.get_next_number(), writes_.get_write_count(), altered_trees_.size(),
                         isolated_keys_.size(), shared_locks_.size(), key_locks_.size()});
  return SavepointId{savepoints_.size() - 1};
}

// The reads stay, because the client may have seen their results. Only their locks are released.
void RowTransaction::roll_back_to(SavepointId savepoint) {
  if (!is_buffering_) pages_->roll_back_to(savepoint);
  savepoints_.resize(static_cast<std::size_t>(savepoint) + 1);
  Savepoint& target = savepoints_.back();
  writes_.roll_back_to(target.write_count);
  altered_trees_.resize(target.altered_tree_count);
  shared_locks_.resize(target.shared_lock_count);
  key_locks_.resize(target.key_lock_count);
  guards_.handle_rollback();
  if (isolated_keys_.size() > target.isolated_key_count) {
    absl::erase_if(isolated_keys_, [&](const auto& entry) {
      return entry.second.earlier_key_count >= target.isolated_key_count;
    });
  }
  // An unrepeatable statement acquires its turns last, so its reads can precede a holder's commit.
  const bool lacks_turns = waiting_.is_in_statement && !waiting_.is_in_repeatable_statement;
  for (KeyRead& read : reads_.get_reads_from(target.first_read_number)) {
    if (read.mode == ReadMode::kExclusive) read.mode = ReadMode::kSnapshot;
    read.on_leaf_conflict = kIgnore;
    read.is_written = false;
    // The turns of these rows end too.
    if (moves_for_each_statement() && !waiting_.has_table_lock && !lacks_turns &&
        (read.kind == KeyRead::Kind::kRange || !read.range.begin.empty()) &&
        (read.mode >= ReadMode::kSnapshot || read.is_validated_search)) {
      read.protect();
    }
  }
  target.first_read_number = reads_.get_next_number();
}

void RowTransaction::release_savepoint(SavepointId savepoint) {
  if (!is_buffering_) pages_->release_savepoint(savepoint);
  savepoints_.resize(static_cast<std::size_t>(savepoint));
}

}  // namespace quorate
