// Moves a transaction that has written or locked rows to a later snapshot.

#include "base/probe.h"
#include "btree/range_comparison.h"
#include "btree/search.h"
#include "txn/rows/row_placer.h"

namespace quorate {
namespace {

// A move of the snapshot compares every read. Beyond this many, it happens at most once in this
// time for each of them, so that a long transaction does not take quadratic time.
constexpr std::size_t kCheapMoveReadCount = 256;
constexpr Duration kMoveIntervalPerRead = std::chrono::microseconds(2);

}  // namespace

Result<void> RowTransaction::begin_query(const QueryOptions& query) {
  if (!options_.is_read_committed || statement_count_ == 1 || !is_logging()) return {};
  if (moves_for_each_statement() && TRY(try_begin_waiting_query(query))) return {};
  const std::size_t statement_count = plain_reads_.get_statement_count();
  if (const std::size_t limit = services_.limits.max_unconfirmed_statement_count;
      query.may_move && statement_count >= limit) {
    is_stale_ |= TRY(plain_reads_.remove_statements(
        statement_count < 2 * limit ? PlainReads::Wait::kNo : PlainReads::Wait::kYes));
  }
  bool is_strong = false;
  if (query.may_move && can_advance_snapshot()) {
    is_strong = query.is_strong || (!validates_later_reads_ &&
                                    services_.sync_policy.is_stale_query(query.fingerprint));
    if (is_strong) TRY(fiber_.synchronize());
    if (is_strong || is_move_due()) has_statement_snapshot_ = TRY(try_move_to_newest_snapshot());
  }
  if (validates_later_reads_ || TRY(shared_lock_markers_.has_marked_write(pages_->get_view())))
    return {};
  plain_query_ = {.fingerprint = query.fingerprint,
                  .is_covered = is_strong && has_statement_snapshot_};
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
  if (!TRY(try_move_to_newest_snapshot())) return false;
  follows_lock_ = false;
  waiting_.has_current_snapshot = true;
  waiting_.protects_reads = statement_kind_ == StatementKind::kRead && !waiting_.has_table_lock &&
                            !waiting_.is_in_statement;
  return true;
}

Result<bool> RowTransaction::try_move_to_newest_snapshot() {
  std::optional<OpenSnapshot> snapshot = services_.writer.get_reader().try_open_snapshot();
  if (!snapshot) return false;
  last_move_time_ = snapshot->start_time;
  const ReadView& view = pages_->get_view();
  if (view.get_snapshot().includes(snapshot->state->snapshot)) return true;
  if (!snapshot->state->snapshot.includes(view.get_snapshot())) return false;
  TransactionOptions options = options_;
  // The first snapshot has confirmed the transaction (W10).
  options.is_strong = true;

  auto newer = std::make_shared<PageTransaction>(services_, fiber_, options, Visibility::kCommitted,
                                                 std::move(*snapshot));
  newer->get_view().include_commits_of(view);
  std::shared_ptr<PageTransaction> older = pages_;
  if (!TRY(try_move_to(std::move(newer)))) return false;
  PROBE("txn.statement_snapshot");
  if (!first_pages_ && !options_.waits_for_rows) first_pages_ = std::move(older);
  return true;
}

// The commit compares the new snapshot with the newest pages. The same checks between the old and
// the new snapshot complete that comparison (W11).
Result<bool> RowTransaction::try_move_to(std::shared_ptr<PageTransaction> newer) {
  if (is_stale_ || pages_->has_writer_recovered() ||
      newer->get_schema_version() != get_schema_version()) {
    return false;
  }
  reads_.end_read();
  mark_validated_reads();
  mark_isolated_reads();
  if (!TRY(RowPlacer::try_move_reads(services_, *this, *newer))) return false;
  newer->inherit_statements(*pages_);
  newer->make_interactive(reads_);
  pages_ = std::move(newer);
  unchanged_leaf_ = PageId::kNone;
  has_advanced_snapshot_ = true;
  last_confirmation_time_ = pages_->get_start_time();
  return true;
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
  if (!TRY(try_move_to(std::move(newer)))) return false;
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
  if (!TRY(try_move_to(
          std::make_shared<PageTransaction>(services_, fiber_, options, Visibility::kCommitted)))) {
    return false;
  }
  PROBE("txn.advanced_snapshot");
  first_pages_.reset();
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
