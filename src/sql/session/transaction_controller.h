#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "sql/ddl/ddl.h"
#include "sql/parser/utility_ast.h"
#include "sql/session/outdated_writes.h"
#include "sql/session/portal.h"
#include "sql/session/retry_detector.h"
#include "sql/session/undo_log.h"

namespace quorate {

// The SQL transaction of a session. It begins with the first statement after the previous one, but
// takes a snapshot only when a statement needs one. Until then, it can still run one-shot.
class TransactionController {
 public:
  TransactionController(SessionContext& context, PortalSet& portals, UndoLog& undo_log)
      : context_(context), portals_(portals), undo_log_(undo_log) {}
  TransactionController(const TransactionController&) = delete;
  TransactionController& operator=(const TransactionController&) = delete;
  ~TransactionController();

  [[nodiscard]] TransactionStatus get_status() const { return state_.status; }
  [[nodiscard]] bool has_snapshot() const { return context_.transaction != nullptr; }
  [[nodiscard]] bool is_interactive() const { return interactive_transaction_ != nullptr; }
  // Returns whether it is too late to choose the isolation level, or one-shot execution.
  [[nodiscard]] bool has_fixed_modes() const {
    return has_snapshot() || state_.execution.has_savepoint ||
           (state_.execution.snapshot_catalog &&
            state_.execution.kind == ExecutionKind::kInteractive);
  }

  // Suspends the fiber after a forward step of the clock.
  void update_statement_timestamp();

  // Call when a batch of requests has arrived.
  void begin_batch() {
    state_.execution.has_sync_point = has_synchronized_batch_ = has_statement_in_batch_ = false;
  }
  // Returns whether begin_statement has been called since. A fetch does not call it.
  [[nodiscard]] bool has_statement_in_batch() const { return has_statement_in_batch_; }

  // Call before each Batch::Segment. A new transaction gets the statement timestamp as its own.
  void begin_segment();

  // Makes the transaction interactive, unless it has a snapshot.
  Result<void> acquire_snapshot();

  // Calls execute for a statement that fixes no snapshot in PostgreSQL. If it acquires the first
  // one of the transaction, the next use replaces that.
  Result<void> run_with_provisional_snapshot(absl::FunctionRef<Result<void>()> execute);

  // Fails unless import_snapshot may be called.
  [[nodiscard]] Result<void> check_snapshot_import() const;
  // Makes the transaction read snapshot, and makes it read-only. Its privileges stay current.
  Result<void> import_snapshot(std::shared_ptr<const OpenSnapshot> snapshot);

  // Acquires a snapshot for one statement. Under READ COMMITTED, that may replace the catalog.
  // For is_repeatable, see WaitingStatement::announce_statement.
  Result<void> begin_statement(StatementKind kind, bool is_repeatable = false);
  // Replaces begin_statement for a LOCK TABLE that reads the rows.
  Result<void> begin_table_lock();
  // For the modes below SHARE.
  Result<void> begin_weak_table_lock();
  // Like handle_new_lock. If only such statements precede, takes a new snapshot and returns true.
  // The caller must then read their tables again.
  Result<bool> handle_new_table_lock();

  // Calls begin_statement for the plan of statement, and returns the plan for the resulting
  // catalog. has_reading_arguments says that the caller will compute parameters from tables.
  Result<std::shared_ptr<CachedPlan>> begin_query(PreparedStatement& statement,
                                                  bool may_change_columns = false,
                                                  bool has_reading_arguments = false);
  // Call after begin_statement for a command that follows a write, and reads tables without
  // begin_query. Under READ COMMITTED, moves the snapshot as begin_query does.
  Result<void> move_command_snapshot();
  // Call before a query of a volatile routine that has to share the snapshot of its caller. After
  // a write or lock, its reads are confirmed and validated like those of a further statement.
  Result<void> begin_embedded_query();
  // Returns a read-only snapshot beside that of the transaction, with every commit that has been
  // acknowledged by now or, if may_share_sync_point is set, before the batch arrived.
  Result<std::unique_ptr<Transaction>> open_current_snapshot(bool may_share_sync_point);
  // Returns whether PostgreSQL might make another session wait for this transaction's row locks or
  // table locks.
  [[nodiscard]] bool has_locking_statement() const { return has_locking_statement_; }

  // Ends the reservation for a loser's retry if fingerprint, which identifies the current
  // statement, shows another transaction. begin_query calls this.
  void record_statement(std::uint64_t fingerprint);

  // Call before plan is executed. begin_query calls this.
  Result<void> record_plan(const Plan& plan);

  // Returns whether plan has to be executed by run_waiting_statement.
  [[nodiscard]] bool may_use_rows(const CachedPlan& plan) const;
  // Calls execute, which must leave no scan open. Under quorate.on_conflict = wait, then waits for
  // the rows that it has used, and undoes and repeats it if they have changed. plan may be null.
  Result<void> run_waiting_statement(const CachedPlan* plan,
                                     absl::FunctionRef<Result<void>()> execute);
  // The same, but fails with kSerializationFailure instead of a repetition.
  Result<void> run_unrepeatable_statement(absl::FunctionRef<Result<void>()> execute);

  // Returns whether the next statement gets a snapshot of its own.
  [[nodiscard]] bool renews_snapshot() const;
  // Call between the statements of the client. A query that calls a volatile routine counts as a
  // write while it runs. Under READ COMMITTED, this ends that state unless a routine has written.
  void resume_snapshot_renewal();
  // Like ExecutionState::has_writing_statement, but the mere call of a routine does not count.
  // begin_statement sets it for any kind but kRead, so the caller corrects that for such a query.
  [[nodiscard]] bool has_write_or_lock() const { return has_write_or_lock_; }
  void set_write_or_lock(bool has_write_or_lock) { has_write_or_lock_ = has_write_or_lock; }

  // Call between statements if ExecutionState::has_new_lock is set. The later ones then see the
  // commits of the previous holder, or else the transaction fails with kSerializationFailure.
  Result<void> handle_new_lock();

  // Call between statements. If no earlier one has used a table, and the next one identifies the
  // retry of a lost migration, freezes its tables and replaces the snapshot.
  Result<void> prepare_late_retry();

  // See run_deferred_checks.
  Result<void> check_deferred_constraints(bool is_commit);

  // Calls Transaction::confirm_result. plan is null unless the statement is a query.
  Result<void> confirm_result(const Plan* plan, bool is_row_count);

  // Returns failure, or the conflict that replaces it if the current statement read stale data.
  Failure confirm_failure(Error failure);

  // Likewise for a statement that could not be prepared, and so has not begun.
  Failure confirm_preparation_failure(Error failure);

  // Brings the catalog of the context up to date without acquiring a snapshot.
  Result<void> refresh_catalog();

  // Executes body with a snapshot, as often as conflicts require, and commits its writes. Requires
  // no snapshot. Each execution starts from the same settings, sequence values and random state.
  // The next call must be commit, end_block or fail.
  Result<void> run_one_shot(absl::FunctionRef<Result<void>()> body,
                            ExecutionKind kind = ExecutionKind::kOneShot);

  void apply_schema_change(DdlResult result);
  // Drops them outside any transaction, so no rollback restores them. Requires no snapshot.
  void discard_temporary_objects();

  Result<void> begin_block(const ast::BeginTransaction& statement);
  // Returns whether the transaction committed.
  Result<bool> end_block(const ast::EndTransaction& statement);
  Result<void> execute_savepoint_command(const ast::SavepointCommand& statement);
  // See UndoLog::create_savepoint.
  Result<std::size_t> create_savepoint(std::string name);

  // Ends the transaction, also on failure.
  Result<void> commit();

  // Always ends the transaction. Fails if a table has changed under its LOCK TABLE.
  Result<void> roll_back();

  // Reacts to a failed statement: leaves a block in the failed state, or rolls back. The error of
  // the result, which is that of roll_back, replaces the statement's.
  Result<void> fail(bool has_lost);

  // See Session.
  void set_overloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }

 private:
  [[nodiscard]] Result<void> check_admission() const;
  [[nodiscard]] TransactionOptions get_options() const;
  // Returns whether no earlier or enclosing statement will read again.
  [[nodiscard]] bool may_move_snapshot() const;
  // Requires a READ COMMITTED transaction that has written. See Transaction::begin_query.
  Result<void> move_snapshot(bool may_share_sync_point, bool may_move = true);
  void choose_conflict_policy(TransactionOptions& options);
  [[nodiscard]] bool confirms_after_execution(const CachedPlan& plan) const;
  Result<void> run_until_confirmed(absl::FunctionRef<Result<void>()> execute, bool may_repeat,
                                   bool repeats_after_conflict);
  // Returns result, which is that of a one-shot execution, or a restart if it lacks a row turn.
  Result<void> require_row_turns(Result<void> result) const;
  // Call after such a restart. claim_count starts at zero.
  Result<void> acquire_one_shot_turns(std::uint8_t& claim_count);
  Result<void> take_snapshot(bool is_strong);
  Result<void> renew_snapshot(StatementKind kind);
  // Loads the catalog of a renewed snapshot. ROLLBACK TO can continue the transaction after a
  // failure of this, so it is repeated before the snapshot is used.
  Result<void> load_snapshot_catalog();
  // Requires an interactive transaction that has neither read nor written a table.
  Result<void> replace_snapshot(bool is_strong);
  // Call when a plan writes although TransactionState::has_only_queries is set.
  Result<void> require_current_data();
  [[nodiscard]] Result<void> validate_locks() const;
  Result<void> attach_transaction(Transaction& transaction);
  void detach_transaction();
  // Checks deferred constraints, and records the outcome if the transaction has an id.
  Result<void> prepare_commit();
  Result<void> write_notifications();
  // Releases the transaction id and the notification lane.
  void release_leases(TransactionOutcome outcome);
  // Releases what prepare_commit has acquired, and returns result.
  Result<void> finish_commit(Result<void> result);
  Result<void> commit_interactive();
  Result<void> replay_transaction(Error conflict);
  Result<void> publish_rollback();
  Result<void> fence_rolled_back_locks();
  // Discards the writes of an interactive transaction.
  void discard_transaction();
  void end_transaction(bool is_committed);
  void end_temporary_changes(bool is_committed);

  SessionContext& context_;
  PortalSet& portals_;
  UndoLog& undo_log_;
  TransactionState& state_ = context_.transaction_state;
  // Null in a one-shot transaction, whose runner owns context_.transaction.
  std::unique_ptr<Transaction> interactive_transaction_;
  // Null unless the transaction has imported a snapshot: the current catalog at that time.
  std::shared_ptr<const Catalog> privilege_catalog_;
  RetryDetector retry_detector_;
  // What AND CHAIN has passed on to the current transaction.
  ast::BeginTransaction inherited_modes_;
  bool is_overloaded_ = false;
  bool has_locking_statement_ = false;
  bool has_write_or_lock_ = false;
  bool has_synchronized_batch_ = false;
  bool has_statement_in_batch_ = false;
  bool has_provisional_snapshot_ = false;
  // Under READ COMMITTED, a query has followed LOCK TABLE or a change of a committed table.
  bool has_read_under_table_lock_ = false;
  // Each statement so far was a LOCK TABLE that reads the rows.
  bool has_only_table_locks_ = false;
  OutdatedWrites outdated_writes_;
};

}  // namespace quorate
