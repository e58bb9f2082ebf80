#include "txn/waiting/waiting_statement.h"

#include "base/check.h"
#include "base/probe.h"
#include "btree/search.h"
#include "txn/conflict_error.h"
#include "txn/rows/row_transaction.h"

namespace quorate {
namespace {

using enum KeyRead::LeafConflict;

bool is_point_read(const KeyRead& read) {
  return read.kind != KeyRead::Kind::kRange;
}

// Such a read stands for the definition of a relation.
bool is_guard_read(const KeyRead& read) {
  return is_point_read(read) && read.range.begin.empty();
}

}  // namespace

void WaitingStatement::announce_statement(Transaction& transaction, bool is_repeatable) {
  // A portal can run in the copy of a snapshot.
  if (auto* const rows = dynamic_cast<RowTransaction*>(&transaction))
    rows->waiting_.is_repeatable = is_repeatable;
}

void WaitingStatement::declare_table_lock(Transaction& transaction) {
  if (auto* const rows = dynamic_cast<RowTransaction*>(&transaction)) {
    rows->waiting_.has_table_lock = true;
    rows->waiting_.protects_reads = false;
  }
}

bool WaitingStatement::has_protected_snapshot(Transaction& transaction) {
  const auto* const rows = dynamic_cast<RowTransaction*>(&transaction);
  return rows != nullptr && rows->waiting_.protects_reads;
}

bool WaitingStatement::has_current_snapshot(Transaction& transaction) {
  const auto* const rows = dynamic_cast<RowTransaction*>(&transaction);
  return rows != nullptr && rows->waiting_.has_current_snapshot && rows->moves_for_each_statement();
}

Result<bool> WaitingStatement::resume_protected_query(Transaction& transaction,
                                                      absl::FunctionRef<Result<bool>()> read) {
  auto* const rows = dynamic_cast<RowTransaction*>(&transaction);
  if (rows == nullptr || rows->waiting_.has_table_lock) return read();
  RowTransaction::WaitingState& state = rows->waiting_;
  const bool protected_reads = std::exchange(state.protects_reads, true);
  const bool had_current_snapshot = std::exchange(state.has_current_snapshot, true);
  Result<bool> result = read();
  state.protects_reads = protected_reads;
  state.has_current_snapshot = had_current_snapshot;
  return result;
}

WaitingStatement::WaitingStatement(RowWaiter& waiter, Transaction& transaction, Options options)
    : waiter_(waiter),
      rows_(dynamic_cast<RowTransaction&>(transaction)),
      options_(options),
      first_read_number_(rows_.reads_.get_next_number()),
      has_current_snapshot_(rows_.waiting_.has_current_snapshot),
      is_protectable_(std::exchange(rows_.waiting_.protects_reads, false) ||
                      (has_current_snapshot_ && rows_.statement_count_ == 1)) {
  waiter.begin_statement(this);
  rows_.waiting_.is_in_statement = true;
  rows_.waiting_.is_in_repeatable_statement = is_repeatable();
  begin_execution();
}

WaitingStatement::~WaitingStatement() {
  rows_.waiting_.is_in_statement = rows_.waiting_.is_in_repeatable_statement = false;
  waiter_.end_statement();
}

bool WaitingStatement::is_repeatable() const {
  return options_.is_repeatable && rows_.moves_for_each_statement();
}

void WaitingStatement::begin_execution() {
  statement_count_ = rows_.statement_count_;
  rows_.waiting_.has_new_lock = false;
  is_suspended_ = false;
  nested_read_bounds_.clear();
}

bool WaitingStatement::has_nested_statement() const {
  return rows_.statement_count_ != statement_count_;
}

Result<void> WaitingStatement::run_nested_statement(absl::FunctionRef<Result<void>()> execute) {
  // Equal bounds cancel each other, so statements without reads take no memory.
  const auto add_bound = [&] {
    const std::uint64_t number = rows_.reads_.get_next_number();
    if (!nested_read_bounds_.empty() && nested_read_bounds_.back() == number) {
      nested_read_bounds_.pop_back();
    } else if (rows_.is_buffering_) {
      nested_read_bounds_.push_back(number);
    }
  };
  if (nesting_depth_++ == 0) add_bound();
  Result<void> result = execute();
  if (--nesting_depth_ == 0) add_bound();
  return result;
}

// In PostgreSQL, that statement would have taken a snapshot after the wait.
bool WaitingStatement::may_precede_holder() const {
  return has_nested_statement() && (rows_.waiting_.has_new_lock || waiter_.has_unconfirmed_turns());
}

std::span<KeyRead> WaitingStatement::get_reads() const {
  return rows_.reads_.get_reads_from(first_read_number_);
}

// Returns whether a turn keeps other waiting transactions from changing the result of read.
bool WaitingStatement::has_turn(const KeyRead& read) const {
  return is_point_read(read) &&
         waiter_.find_mode(read.tree, read.range.begin) >=
             (read.kind == KeyRead::Kind::kPresence ? RowMode::kKeyShare : RowMode::kShare);
}

// Returns whether read is a foreign key check with a turn, and has found no parent. The insert of
// that parent passes the turn.
Result<bool> WaitingStatement::is_missing_parent(const KeyRead& read) const {
  return read.is_key_check() && has_turn(read) &&
         !TRY(find_position(rows_.pages_->get_view(), read.tree, read.range.begin))
              .has_key(read.range.begin);
}

// The commit validates the other reads, so they can only be outdated by an optimistic write.
Result<bool> WaitingStatement::needs_current_snapshot() const {
  for (const KeyRead& read : get_reads()) {
    if (read.is_written || is_guard_read(read)) continue;
    if (!has_turn(read) || TRY(is_missing_parent(read))) return true;
  }
  return false;
}

Result<bool> WaitingStatement::confirm_execution() {
  rows_.reads_.end_read();
  // A failure after the statement could not repeat it.
  if (is_suspended_) TRY(rows_.confirm_result(/*is_row_count=*/false));
  const bool has_new_turns = waiter_.has_unconfirmed_turns() || waiter_.has_volatile_keys();
  // As in PostgreSQL, the outermost statement itself keeps the snapshot of its start.
  const bool compares_nested_reads = may_precede_holder();
  ReadScope scope = ReadScope::kNone;
  if (is_repeatable() && !has_current_snapshot_) {
    scope = ReadScope::kAll;
  } else if (is_repeatable() && compares_nested_reads) {
    scope = ReadScope::kNested;
  }
  std::optional<std::uint64_t> round;
  if (scope == ReadScope::kAll && (has_new_turns || TRY(needs_current_snapshot()))) {
    // The round overlaps the claims.
    round = rows_.services_.writer.get_sync_points().request_round();
  }
  Result<bool> acquisition = waiter_.acquire_turns();
  if (!acquisition) record_failed_wait();
  const bool has_turns = TRY(std::move(acquisition));
  CHECK(has_turns, "an interactive statement has deferred a conditional request");
  if (round) TRY(rows_.fiber_.wait_for_round(*round));
  has_current_snapshot_ |= round.has_value();
  // On private pages, the commit finds the conflicts.
  if (!rows_.is_buffering_) return true;
  compare_locks_by_row();
  if ((has_new_turns || scope != ReadScope::kNone) && TRY(has_changed_read(scope))) {
    if (is_repeatable()) return false;
    return make_conflict_error("a concurrent update");
  }
  is_protectable_ &= !is_repeatable() && rows_.moves_for_each_statement();
  if (is_protectable_ && compares_nested_reads)
    is_protectable_ = !TRY(has_changed_read(ReadScope::kNested));
  if ((is_repeatable() || is_protectable_) && waiter_.has_all_turns() &&
      !rows_.waiting_.has_table_lock) {
    TRY(protect_reads());
  }
  if (is_repeatable()) {
    rows_.pages_->get_freshness().set_fresh();
    rows_.waiting_.has_current_snapshot = true;
  }
  rows_.waiting_.lacks_turn |= !waiter_.has_all_turns();
  return true;
}

void WaitingStatement::record_failed_wait() {
  rows_.waiting_.has_current_snapshot = true;
}

Result<void> WaitingStatement::prepare_side_effect() {
  TRY(disable_repetition());
  is_suspended_ = false;
  return {};
}

Result<void> WaitingStatement::require_current_snapshot() const {
  if (!is_repeatable() || has_current_snapshot_) return {};
  return make_restart_error("a current snapshot");
}

Result<void> WaitingStatement::suspend_repetition() {
  // A later failure is then due to the reads of this execution, which a repetition discards.
  const bool has_confirmed_reads = !rows_.is_stale_ && !rows_.first_unconfirmed_read_ &&
                                   !rows_.statement_point_ &&
                                   !rows_.pages_->get_freshness().is_unconfirmed();
  const bool was_repeatable = is_repeatable();
  Result<void> result = disable_repetition();
  is_suspended_ |= was_repeatable && !is_repeatable() && has_confirmed_reads;
  return result;
}

bool WaitingStatement::try_resume_repetition() {
  if (!is_suspended_ || !rows_.moves_for_each_statement() || rows_.waiting_.has_table_lock)
    return false;
  PROBE("row_turns.resumed_repetition");
  options_.is_repeatable = rows_.waiting_.is_in_repeatable_statement = true;
  has_current_snapshot_ = rows_.is_stale_ = rows_.has_stale_search_ = false;
  rows_.first_unconfirmed_read_.reset();
  rows_.statement_point_.reset();
  return true;
}

Result<void> WaitingStatement::disable_repetition() {
  if (is_repeatable()) {
    if (!has_current_snapshot_ || waiter_.has_unconfirmed_turns() || may_precede_holder())
      return make_restart_error("the turns of its rows, or a current snapshot");
    is_protectable_ = true;
  }
  options_.is_repeatable = rows_.waiting_.is_in_repeatable_statement = false;
  if (!waiter_.has_unconfirmed_turns() && !waiter_.has_volatile_keys()) return {};
  // The rest of a nested statement can precede the commit of a holder too.
  is_protectable_ = false;
  TRY(confirm_execution());
  return {};
}

void WaitingStatement::compare_locks_by_row() const {
  for (KeyRead& read : get_reads()) {
    if (read.on_leaf_conflict == kIgnore || !is_point_read(read) || is_guard_read(read)) continue;
    if (read.kind == KeyRead::Kind::kValue) {
      read.on_leaf_conflict = kCompareStamp;
    } else if (read.is_written) {
      read.on_leaf_conflict = kIgnore;
    }
  }
}

Result<bool> WaitingStatement::has_changed_read(ReadScope scope) const {
  Writer& writer = rows_.services_.writer;
  ReadView& view = rows_.pages_->get_view();
  OpenSnapshot newest = TRY(rows_.fiber_.open_snapshot());
  if (view.get_snapshot().includes(newest.state->snapshot)) return false;
  if (newest.state->start.schema_version != rows_.get_schema_version()) {
    const MonitorScope lock = writer.acquire_lock();
    const SchemaTracker& schema = writer.get_pipeline().get_schema();
    // The leaves of a dropped tree do not show later writes, and may have been freed.
    if (std::ranges::any_of(get_reads(), [&](const KeyRead& read) {
          return std::ranges::count(kDefinitionNeutralTrees, read.tree) == 0 &&
                 schema.has_changed_since(read.tree, rows_.get_schema_version());
        })) {
      return make_conflict_error("a concurrent schema change");
    }
  }
  ReadView newest_view(writer.get_reader(), rows_.fiber_, Visibility::kCommitted,
                       std::move(newest));
  newest_view.include_commits_of(view);
  std::uint64_t number = rows_.reads_.get_next_number() - get_reads().size();
  for (const KeyRead& read : get_reads()) {
    const auto bound_count =
        std::ranges::upper_bound(nested_read_bounds_, number++) - nested_read_bounds_.begin();
    const bool is_in_scope =
        scope == ReadScope::kAll || (scope == ReadScope::kNested && bound_count % 2 == 1);
    // The commit of another isolation level reports the changes of its other reads.
    const bool is_compared = has_turn(read) ||
                             (is_repeatable() && read.mode > ReadMode::kSnapshot) ||
                             (is_in_scope && read.mode >= ReadMode::kSkipping);
    if (!is_compared || read.has_same_leaves(newest_view)) continue;
    if (TRY(read.find_changed_key(view, newest_view, rows_))) return true;
  }
  return false;
}

// As in the default mode, the unlocked reads of the first writing statement are not validated.
Result<void> WaitingStatement::protect_reads() const {
  for (KeyRead& read : get_reads()) {
    if (is_guard_read(read)) continue;
    const bool is_search = read.mode == ReadMode::kValidated && !read.is_key_check() &&
                           !has_turn(read) && !options_.validates_searches;
    // The check of a deferred foreign key is repeated if it has found no parent.
    if (is_search || TRY(is_missing_parent(read)) || read.is_validated_search ||
        (read.mode == ReadMode::kSnapshot && rows_.statement_count_ > 1)) {
      read.protect();
    }
  }
  return {};
}

Result<void> WaitingStatement::restart_execution(absl::FunctionRef<void()> undo_writes) {
  PROBE("row_turns.repeated_statement");
  waiter_.discard_requests();
  rows_.reads_.truncate_reads(first_read_number_);
  for (std::uint64_t* const number :
       {&rows_.first_read_of_statement_, &rows_.first_read_of_second_statement_}) {
    *number = std::min(*number, first_read_number_);
  }
  undo_writes();
  begin_execution();
  if (!std::exchange(has_current_snapshot_, true)) TRY(rows_.fiber_.synchronize());
  TRY(rows_.fiber_.wait_until_available());
  if (TRY(rows_.try_move_to_newest_snapshot()) != RowTransaction::MoveOutcome::kMoved)
    return make_conflict_error("a concurrent schema change, or an update that did not wait");
  rows_.pages_->get_freshness().set_fresh();
  return {};
}

}  // namespace quorate
