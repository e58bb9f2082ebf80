// Moves a transaction that has written or locked rows to a later snapshot.

#include "base/probe.h"
#include "btree/range_comparison.h"
#include "btree/search.h"
#include "txn/conflict_error.h"
#include "txn/internal_trees.h"
#include "txn/rows/row_placer.h"

namespace quorate {
namespace {

static_assert(std::ranges::count(kDefinitionNeutralTrees, kBarrierTree) == 1);

// A move of the snapshot compares every read. Beyond this many, it happens at most once in this
// time for each of them, so that a long transaction does not take quadratic time.
constexpr std::size_t kCheapMoveReadCount = 256;
constexpr Duration kMoveIntervalPerRead = std::chrono::microseconds(2);

}  // namespace

Result<void> RowTransaction::begin_query(const QueryOptions& query) {
  if (!is_in_tail() || !is_logging()) return {};
  if (moves_for_each_statement() && TRY(try_begin_waiting_query(query))) {
    tail_point_expiry_time_ = MonotonicTime::min();
    return {};
  }
  const NodeContext& context = services_.writer.get_context();
  const bool is_shared = query.shares_sync_point && context.get_time() < tail_point_expiry_time_;
  has_tail_point_ = true;
  if (!is_shared) {
    request_tail_point();
    TRY(fiber_.wait_for_round(tail_point_->round));
    tail_point_expiry_time_ = context.get_time() + services_.limits.max_sync_point_age;
  }
  if (!query.may_move || !can_advance_snapshot() || !is_move_due()) return {};
  const MoveOutcome outcome = TRY(try_move_to_newest_snapshot());
  if (outcome == MoveOutcome::kConflict && !is_loser_replayed_) {
    PROBE("txn.lost_before_statement");
    return make_conflict_error("a concurrent update of a row that this transaction has used");
  }
  if (outcome == MoveOutcome::kMoved && !is_shared) tail_point_.reset();
  return {};
}

// A later point is a stricter check of the reads that are still unconfirmed.
void RowTransaction::request_tail_point() {
  tail_point_ = services_.sync_points.request_point();
  has_tail_point_ = true;
}

bool RowTransaction::has_waiting_confirmation() const {
  const bool precedes_execution =
      waiting_.is_repeatable && !waiting_.is_in_statement && moves_for_each_statement();
  return is_buffering_ && (precedes_execution || waiting_.is_in_repeatable_statement ||
                           waiting_.has_current_snapshot);
}

void RowTransaction::record_unconfirmed_read() {
  if (tail_point_ && !first_unconfirmed_read_)
    first_unconfirmed_read_ = std::max(first_read_of_statement_, reads_.get_sealed_count());
}

// An open cursor can have read on without a call of this transaction.
bool RowTransaction::has_unconfirmed_reads() {
  if (reads_.get_next_number() > std::max(first_read_of_statement_, reads_.get_sealed_count()) &&
      !has_waiting_confirmation()) {
    record_unconfirmed_read();
  }
  return first_unconfirmed_read_.has_value();
}

Result<void> RowTransaction::confirm_tail_reads() {
  if (!tail_point_ || !has_unconfirmed_reads()) return {};
  TRY(fiber_.wait_for_round(tail_point_->round));
  // An overflow of reads_ does not report is_stale_, so it must not postpone confirm_statement.
  if (!is_stale_) last_confirmation_time_ = services_.writer.get_context().get_time();
  if (pages_->get_view().get_snapshot().includes(tail_point_->get_snapshot())) {
    tail_point_.reset();
    first_unconfirmed_read_.reset();
    return {};
  }
  PROBE("txn.compared_tail_reads");
  TRY(compare_reads(first_unconfirmed_read_.value_or(0), tail_point_, ReadMode::kSnapshot,
                    ReadMode::kExclusive, /*is_tail_check=*/true));
  reads_.seal_reads();
  first_unconfirmed_read_.reset();
  return {};
}

Result<void> RowTransaction::confirm_result(bool is_row_count) {
  if (!is_in_tail()) return {};
  TRY(confirm_skipping_reads());
  if (is_stale_) return make_stale_error();
  TRY(confirm_tail_reads());
  // The replay compares the row count. A failure here would prevent it.
  if (is_row_count && is_loser_replayed_ && !omits_validation()) {
    has_outdated_writes_ |= std::exchange(is_stale_, false);
    return {};
  }
  if (is_stale_ || has_outdated_writes_) return make_stale_error();
  return {};
}

Result<void> RowTransaction::confirm_independent_result() {
  const bool had_outdated_writes = std::exchange(has_outdated_writes_, false);
  Result<void> result = confirm_result(/*is_row_count=*/false);
  has_outdated_writes_ = had_outdated_writes;
  return result;
}

Result<void> RowTransaction::validate_tail_reads() {
  if (!is_in_tail()) return {};
  reads_.end_read();
  const SyncPointRef point = services_.sync_points.request_point();
  TRY(fiber_.wait_for_round(point->round));
  TRY(compare_reads(first_read_of_second_statement_, point, ReadMode::kSnapshot,
                    ReadMode::kExclusive, /*is_tail_check=*/true));
  if (is_stale_)
    return make_conflict_error("a concurrent update of a row that was read under a table lock");
  return {};
}

bool RowTransaction::is_move_due() {
  const Duration age = services_.writer.get_context().get_time() - last_move_time_;
  return get_reads().size() <= kCheapMoveReadCount ||
         age >= kMoveIntervalPerRead * std::ssize(get_reads());
}

Result<bool> RowTransaction::try_begin_waiting_query(const QueryOptions& query) {
  if (waiting_.is_in_repeatable_statement) return true;
  if (!query.may_move) return false;
  if (waiting_.is_repeatable) {
    // The newer the snapshot, the less likely is a second execution.
    if (is_move_due()) TRY(try_move_to_newest_snapshot());
    return true;
  }
  TRY(fiber_.synchronize());
  if (TRY(try_move_to_newest_snapshot()) != MoveOutcome::kMoved) return false;
  follows_lock_ = false;
  waiting_.has_current_snapshot = true;
  waiting_.protects_reads = !waiting_.has_table_lock && !waiting_.is_in_statement;
  return true;
}

Result<RowTransaction::MoveOutcome> RowTransaction::try_move_to_newest_snapshot() {
  using enum MoveOutcome;
  // A move compares all reads of a replayed transaction, but not all of another.
  if (!is_loser_replayed_) TRY(confirm_tail_reads());
  std::optional<OpenSnapshot> snapshot = services_.writer.get_reader().try_open_snapshot();
  if (!snapshot) return kRefused;
  last_move_time_ = snapshot->start_time;
  const ReadView& view = pages_->get_view();
  if (view.get_snapshot().includes(snapshot->state->snapshot)) {
    first_unconfirmed_read_.reset();
    return kMoved;
  }
  if (!snapshot->state->snapshot.includes(view.get_snapshot())) return kRefused;
  TransactionOptions options = options_;
  // The first snapshot has confirmed the transaction (W10).
  options.is_strong = true;

  auto newer = std::make_shared<PageTransaction>(services_, fiber_, options, Visibility::kCommitted,
                                                 std::move(*snapshot));
  newer->get_view().include_commits_of(view);
  std::shared_ptr<PageTransaction> older = pages_;
  if (const MoveOutcome outcome = TRY(try_move_to(std::move(newer))); outcome != kMoved)
    return outcome;
  PROBE("txn.statement_snapshot");
  if (!first_pages_ && !options_.waits_for_rows) first_pages_ = std::move(older);
  return kMoved;
}

// The commit compares the new snapshot with the newest pages. The same checks between the old and
// the new snapshot complete that comparison (W11).
Result<RowTransaction::MoveOutcome> RowTransaction::try_move_to(
    std::shared_ptr<PageTransaction> newer) {
  using enum MoveOutcome;
  if (is_stale_ || pages_->has_writer_recovered()) return kRefused;
  if (newer->get_schema_version() != get_schema_version()) {
    const MonitorScope lock = services_.writer.acquire_lock();
    const SchemaTracker& schema = services_.writer.get_pipeline().get_schema();
    if (schema.has_any_definition_changed_since(get_schema_version())) return kRefused;
    // The session keeps its catalog.
    newer->inherit_schema_version(*pages_);
  }
  reads_.end_read();
  mark_validated_reads();
  mark_isolated_reads();
  if (const MoveOutcome outcome = TRY(RowPlacer::try_move_reads(services_, *this, *newer));
      outcome != kMoved) {
    return outcome;
  }
  newer->inherit_statements(*pages_);
  newer->make_interactive(reads_);
  pages_ = std::move(newer);
  unchanged_leaf_ = PageId::kNone;
  has_advanced_snapshot_ = true;
  last_confirmation_time_ = pages_->get_start_time();
  first_unconfirmed_read_.reset();
  lost_read_.reset();
  return kMoved;
}

bool RowTransaction::can_replace_snapshot() {
  const auto is_range = [](const KeyRead& read) { return read.kind == KeyRead::Kind::kRange; };
  return statement_count_ == 1 && can_advance_snapshot() && writes_.get_write_count() == 0 &&
         isolated_keys_.empty() && !pages_->get_freshness().is_unconfirmed() &&
         get_reads().size() <= kCheapMoveReadCount && std::ranges::none_of(get_reads(), is_range);
}

Result<bool> RowTransaction::try_replace_snapshot() {
  TRY(fiber_.wait_until_available());
  if (replaced_pages_ || !can_replace_snapshot()) return false;
  TransactionOptions options = options_;
  // The old snapshot has confirmed the transaction (W10).
  options.is_strong = true;
  options.includes_pending_commits = true;
  auto newer =
      std::make_shared<PageTransaction>(services_, fiber_, options, Visibility::kCommitted);
  for (const KeyRead& read : get_reads()) {
    if (!read.has_same_leaves(newer->get_view())) {
      PROBE("txn.kept_snapshot_after_turn");
      return false;
    }
  }
  std::shared_ptr<PageTransaction> older = pages_;
  if (TRY(try_move_to(std::move(newer))) != MoveOutcome::kMoved) return false;
  PROBE("txn.replaced_snapshot_after_turn");
  replaced_pages_ = std::move(older);
  return true;
}

Result<bool> RowTransaction::advance_snapshot(bool may_move) {
  if (!follows_lock_) return !follows_write_;
  if (!may_move || !can_advance_snapshot()) return false;
  const MonitorScope lock = services_.writer.acquire_lock();
  TRY(confirm_reads(0));
  TRY(fiber_.synchronize());
  TRY(fiber_.wait_until_available());
  TransactionOptions options = options_;
  options.is_strong = true;
  if (TRY(try_move_to(std::make_shared<PageTransaction>(
          services_, fiber_, options, Visibility::kCommitted))) != MoveOutcome::kMoved) {
    return false;
  }
  PROBE("txn.advanced_snapshot");
  first_pages_.reset();
  tail_point_.reset();
  has_tail_point_ = true;
  follows_lock_ = false;
  return !follows_write_;
}

// Of two concurrent transactions that write one table leaf, at most one commits, even if the second
// has a statement snapshot that includes the first.
Result<void> RowTransaction::compare_with_first_snapshot(KeyRead& read) {
  const PageId page = read.leaves.back().page;
  if (page == unchanged_leaf_) return {};
  ReadView& first_view = first_pages_->get_view();
  ReadView& view = pages_->get_view();
  const PageHandle first = TRY(find_position(first_view, read.tree, read.range.begin)).page;
  const PageRead leaf{first.id, first.version, first.image->get_right_sibling()};
  if ((leaf.page == page && leaf.version == read.leaves.back().version) ||
      TRY(is_only_restructured(first_view, view, read.tree, leaf.page))) {
    unchanged_leaf_ = page;
    return {};
  }
  if (TRY(has_only_compatible_locks(first_view, view, read, leaf))) return {};
  read.follows_leaf_change = true;
  read.leaves = {leaf};
  return {};
}

void RowTransaction::record_changed_leaf() {
  for (const KeyRead& read : get_reads()) {
    if (read.follows_leaf_change && read.on_leaf_conflict == KeyRead::LeafConflict::kFail)
      changed_leaf_ = read.leaves.front().page;
  }
}

}  // namespace quorate
