#include "sql/session/transaction_controller.h"

#include <absl/cleanup/cleanup.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "runtime/fiber.h"
#include "sql/catalog/relation_uses.h"
#include "sql/catalog/system_trees.h"
#include "sql/context/notification_listener.h"
#include "sql/context/temporary_objects.h"
#include "sql/ddl/post_commit.h"
#include "sql/ddl/schema_proposal.h"
#include "sql/ddl/temporary_definitions.h"
#include "sql/foreign_key/after_triggers.h"
#include "sql/foreign_key/referential_actions.h"
#include "sql/plan/current_privileges.h"
#include "sql/plan_cache/plan_properties.h"
#include "sql/replication/slot_session.h"
#include "sql/session/kept_catalog.h"
#include "sql/session/lock_tables.h"
#include "sql/session/replay.h"
#include "txn/conflict_error.h"
#include "txn/internal_trees.h"
#include "txn/transaction_internals.h"
#include "txn/waiting/waiting_statement.h"

namespace quorate {
namespace {

// Beyond this, a one-shot transaction validates its reads instead, so that many locks do not take
// quadratic time.
constexpr std::uint8_t kMaxLockRestartCount = 4;

TransactionOutcome get_outcome(const Result<void>& commit_result) {
  if (commit_result) return TransactionOutcome::kCommitted;
  return commit_result.error()->code == ErrorCode::kOutcomeUnknown ? TransactionOutcome::kInProgress
                                                                   : TransactionOutcome::kAborted;
}

bool is_loss(const Result<void>& result) {
  return !result && result.error()->code == ErrorCode::kSerializationFailure;
}

// Returns whether another catalog might have prevented an error with code.
bool is_name_error(ErrorCode code) {
  // The label of an enum is a name too.
  return code == ErrorCode::kInvalidSchemaName || code == ErrorCode::kInvalidTextRepresentation ||
         get_sqlstate(code).starts_with("42");
}

bool modifies_shared_table(const Plan& plan) {
  return plan.is_modifying && std::ranges::any_of(plan.accesses, [](const RelationAccess& access) {
           return access.command != QueryCommand::kSelect && !is_temporary_id(access.id);
         });
}

Result<void> ignore_cancellation(Result<void> result) {
  if (!result && result.error()->code == ErrorCode::kQueryCanceled) return {};
  return result;
}

// The turns end last, so that the next holder of a row finds the named locks released too.
void release_locks_and_turns(SessionContext& context) {
  RowWaiter* const waiter = std::exchange(context.row_waiter, nullptr);
  if (waiter != nullptr && context.find_locks() != nullptr) waiter->announce_release(0);
  context.release_transaction_locks();
  if (waiter != nullptr) waiter->end_transaction();
}

constexpr std::size_t kMaxSeenCatalogCount = 64;

void record_seen_catalog(SessionContext& context) {
  TransactionState& state = context.transaction_state;
  if (state.status != TransactionStatus::kInBlock) return;
  std::vector<std::shared_ptr<const Catalog>>& catalogs = state.seen_catalogs;
  if (!catalogs.empty() && catalogs.back() == context.get_catalog()) return;
  if (catalogs.size() < kMaxSeenCatalogCount) {
    catalogs.push_back(context.get_catalog());
  } else {
    state.has_unrecorded_catalog = true;
  }
}

Failure make_no_block_error(std::string_view command) {
  return make_error(ErrorCode::kNoActiveSqlTransaction, "{} can only be used in transaction blocks",
                    command);
}

// B8: a client must not see a forward step of the clock before the other writers have followed it.
std::int64_t read_relayed_clock(const SessionContext& context) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(10);
  ClockStepDelay& delay = context.shared.clock_step_delay;
  for (;; sleep_fiber(kPollInterval)) {
    const std::int64_t time = context.read_clock();
    delay.sample_clock(context.shared.loop);
    if (!delay.is_active()) return time;
  }
}

}  // namespace

TransactionController::~TransactionController() {
  discard_transaction();
  RowWaiter* const waiter = std::exchange(context_.row_waiter, nullptr);
  if (waiter == nullptr) return;
  if (SessionLocks* locks = context_.find_locks(); locks != nullptr && locks->has_locks()) {
    waiter->announce_release(0);
    locks->set_release_callback(waiter->detach_turns());
  } else {
    waiter->end_transaction();
  }
}

void TransactionController::update_statement_timestamp() {
  context_.evaluation.statement_timestamp = read_relayed_clock(context_);
}

void TransactionController::begin_segment() {
  state_.execution.newest_catalog.reset();
  if (std::exchange(state_.has_timestamp, true)) return;
  context_.evaluation.transaction_timestamp = context_.evaluation.statement_timestamp;
}

Result<void> TransactionController::acquire_snapshot() {
  if (std::exchange(has_provisional_snapshot_, false) && is_interactive()) [[unlikely]] {
    return replace_snapshot(/*is_strong=*/false);
  }
  return has_snapshot() ? load_snapshot_catalog() : take_snapshot(/*is_strong=*/false);
}

Result<void> TransactionController::run_with_provisional_snapshot(
    absl::FunctionRef<Result<void>()> execute) {
  const bool is_first_use = std::exchange(has_provisional_snapshot_, false) || !has_snapshot();
  Result<void> result = execute();
  has_provisional_snapshot_ = is_first_use && is_interactive();
  return result;
}

Result<void> TransactionController::check_snapshot_import() const {
  if (state_.status != TransactionStatus::kInBlock || has_fixed_modes()) {
    return make_error(ErrorCode::kActiveSqlTransaction,
                      "a snapshot can be imported only in a transaction block, before any query");
  }
  if (context_.settings.get_isolation() == IsolationLevel::kRepeatableRead) return {};
  return make_error(ErrorCode::kFeatureNotSupported,
                    "a transaction that imports a snapshot must be REPEATABLE READ");
}

Result<void> TransactionController::import_snapshot(std::shared_ptr<const OpenSnapshot> snapshot) {
  TRY(context_.settings.set_value("transaction_read_only", "on", /*is_local=*/true,
                                  has_fixed_modes()));
  TRY(refresh_catalog());
  privilege_catalog_ = context_.get_catalog();
  state_.imported_snapshot = std::move(snapshot);
  return acquire_snapshot();
}

Result<void> TransactionController::check_admission() const {
  // Others may be waiting for the holder of a lock.
  if (!is_overloaded_ || (context_.find_locks() != nullptr && !context_.find_locks()->is_unused()))
    return {};
  Failure failure = make_error(
      ErrorCode::kUnavailable,
      "this writer is overloaded: the request was queued for longer than writer_queue_timeout_ms");
  failure.value()->hint =
      "The transaction has not started. Retry after a delay, or on another writer.";
  return failure;
}

Result<void> TransactionController::take_snapshot(bool is_strong) {
  if (!state_.execution.snapshot_catalog) TRY(check_admission());
  TRY(context_.settings.check_interactive_modes());
  if (SessionLocks* locks = context_.find_locks();
      locks != nullptr && !state_.is_single_query && !state_.execution.snapshot_catalog) {
    const MonotonicTime wait_start_time = context_.shared.loop.get_time();
    TRY(locks->acquire_retry_lock());
    const Duration wait_duration = context_.shared.loop.get_time() - wait_start_time;
    context_.runner->extend_retry_window(wait_duration);
    context_.freezer.extend_retry_window(wait_duration);
  }
  // An earlier transaction or execution of the batch can have acquired a lock.
  if (context_.find_locks() != nullptr) has_synchronized_batch_ = false;
  TRY(context_.freezer.freeze_for_retry());
  TransactionOptions options = get_options();
  options.is_strong |= is_strong;
  options.imported_snapshot = state_.imported_snapshot.get();
  options.continues_transaction = state_.execution.snapshot_catalog != nullptr;
  // The end of a savepoint can restore the read-write mode.
  options.requires_current_data |= state_.execution.has_savepoint;
  // The commit writes those that precede SET TRANSACTION READ ONLY.
  options.requires_current_data |= state_.execution.notifications != nullptr;
  options.requires_current_data &= !state_.is_single_query;
  options.is_read_committed &= !state_.is_single_query;
  options.is_single_query = state_.is_single_query;
  state_.may_be_retry |= !state_.is_single_query;
  // A later confirmation would also count some commits after the first query as missed. Under READ
  // COMMITTED, each statement synchronizes.
  options.is_strong |=
      options.requires_current_data && !state_.has_only_queries && !options.is_read_committed;
  options.includes_pending_commits =
      state_.status == TransactionStatus::kInBlock && !context_.settings.is_read_only();
  if (context_.settings.get_values().replays_on_conflict) {
    options.is_replayed = true;
    if (!options.continues_transaction) state_.replay_log.start_recording();
  }
  choose_conflict_policy(options);
  state_.execution.has_lagging_snapshot =
      !options.is_strong && !options.is_read_committed && options.imported_snapshot == nullptr &&
      (!options.requires_current_data || state_.has_only_queries);
  // Each of its statements is then strong.
  options.is_strong &= !options.waits_for_rows || !options.is_read_committed;
  state_.release_count_at_start = context_.shared.outcomes.get_release_count();
  interactive_transaction_ = TRY(context_.runner->begin(options));
  if (Result<void> result = attach_transaction(*interactive_transaction_); !result) {
    // The old catalog must not be used with the new snapshot, even after a ROLLBACK TO.
    detach_transaction();
    interactive_transaction_.reset();
    return result;
  }
  undo_log_.attach_transaction();
  return {};
}

Result<void> TransactionController::begin_statement(StatementKind kind, bool is_repeatable) {
  TRY(acquire_snapshot());
  if (context_.row_waiter != nullptr)
    WaitingStatement::announce_statement(context_.get_shared_transaction(), is_repeatable);
  // The caller rejects the write, which must not end the renewal of snapshots.
  if (context_.settings.is_read_only()) kind = StatementKind::kRead;
  TRY(renew_snapshot(kind));
  TRY(check_relation_moves(context_));
  has_statement_in_batch_ = true;
  has_only_table_locks_ = false;
  state_.execution.has_writing_statement |= kind != StatementKind::kRead;
  has_locking_statement_ |= kind >= StatementKind::kLocking;
  state_.execution.has_lock_refusal = false;
  return validate_locks();
}

Result<std::shared_ptr<CachedPlan>> TransactionController::begin_query(PreparedStatement& statement,
                                                                       bool may_change_columns,
                                                                       bool has_reading_arguments) {
  TRY(acquire_snapshot());
  std::shared_ptr<CachedPlan> plan = TRY(statement.get_current_plan(context_, may_change_columns));
  const bool follows_write = state_.execution.has_writing_statement;
  const auto uses_snapshot = [&] { return has_reading_arguments || plan->plan->uses_snapshot(); };
  // The confirmation of a repeatable statement would omit these reads.
  if (context_.row_waiter != nullptr && is_interactive() && get_options().is_read_committed &&
      follows_write && uses_snapshot()) {
    TRY(portals_.buffer_running_portals());
  }
  const bool had_write_or_lock = has_write_or_lock_;
  // A new snapshot can have another catalog, in which a view locks rows.
  for (std::optional<StatementKind> kind; kind < plan->kind;) {
    kind = plan->kind;
    if (state_.has_only_queries &&
        (plan->plan->has_writing_call() || (kind != StatementKind::kRead && uses_snapshot()))) {
      TRY(require_current_data());
    }
    // PostgreSQL's lock of the table can make LOCK TABLE wait, also if no row changes.
    const bool locks_table = get_options().is_read_committed && modifies_shared_table(*plan->plan);
    TRY(begin_statement(locks_table ? StatementKind::kLocking : plan->kind,
                        !has_reading_arguments && confirms_after_execution(*plan)));
    if (context_.catalog != plan->catalog.get())
      plan = TRY(statement.get_current_plan(context_, may_change_columns));
  }
  has_write_or_lock_ = had_write_or_lock || plan->plan->is_writing || has_locking_statement_;
  if (state_.execution.has_postponed_turn) TRY(context_.runner->renew_turn());
  if (context_.row_waiter != nullptr && is_interactive() && get_options().is_read_committed) {
    state_.execution.has_postponed_turn = false;
    if (follows_write && uses_snapshot()) TRY(move_snapshot(/*may_share_sync_point=*/true));
  } else if (std::exchange(state_.execution.has_postponed_turn, false) ||
             (plan->kind == StatementKind::kLocking && is_interactive() &&
              skips_locked_rows(*plan->plan))) {
    TRY(context_.runner->reserve_search(context_.get_shared_transaction(), plan->fingerprint));
    context_.used_trees.retain_snapshot(*context_.transaction);
    if (!TRY(context_.transaction->advance_snapshot(may_move_snapshot())))
      context_.get_locks().record_outdated_search();
  } else if (follows_write && is_interactive() && uses_snapshot() &&
             get_options().is_read_committed) {
    // NOWAIT fails on a row that has changed since the snapshot.
    TRY(move_snapshot(plan->kind != StatementKind::kLocking || !has_nowait_lock(*plan->plan)));
  }
  if (follows_write && is_interactive() && get_options().is_read_committed) {
    TRY(check_kept_catalog(context_, plan->plan.get()));
    if (scans_virtual_table(*plan->plan)) TRY(context_.record_catalog_read());
  }
  state_.execution.has_read_tables |= uses_snapshot();
  record_statement(plan->fingerprint);
  if (is_interactive()) {
    const bool takes_named_locks = plan->kind == StatementKind::kLocking &&
                                   (skips_locked_rows(*plan->plan) || has_nowait_lock(*plan->plan));
    TRY(context_.runner->begin_query(context_.get_shared_transaction(), plan->fingerprint,
                                     /*may_wait=*/!takes_named_locks));
  }
  TRY(record_plan(*plan->plan));
  return plan;
}

Result<void> TransactionController::begin_table_lock() {
  const bool follows_write = state_.execution.has_writing_statement;
  const bool has_only_table_locks =
      has_only_table_locks_ || (!follows_write && !state_.execution.has_read_tables);
  TRY(begin_statement(StatementKind::kLocking));
  has_only_table_locks_ = has_only_table_locks;
  state_.execution.has_read_tables = true;
  const std::uint64_t fingerprint = std::hash<std::string_view>()("LOCK TABLE");
  record_statement(fingerprint);
  if (!follows_write || !is_interactive() || !get_options().is_read_committed) return {};
  return move_snapshot(/*may_share_sync_point=*/false);
}

Result<void> TransactionController::begin_weak_table_lock() {
  TRY(acquire_snapshot());
  // The end of an earlier holder must not count as a change under this lock.
  return renews_snapshot() ? begin_statement(StatementKind::kRead) : Result<void>();
}

Result<bool> TransactionController::handle_new_table_lock() {
  // After a failed replacement, a ROLLBACK TO could continue without the reads of those tables.
  const bool starts_over =
      has_only_table_locks_ && is_interactive() && !state_.execution.has_savepoint;
  if (starts_over)
    state_.execution.has_read_tables = state_.execution.has_writing_statement = false;
  TRY(handle_new_lock());
  return starts_over;
}

Result<void> TransactionController::move_snapshot(bool may_share_sync_point, bool may_move) {
  context_.used_trees.retain_snapshot(*context_.transaction);
  const bool had_sync_point = state_.execution.has_sync_point;
  TRY(context_.transaction->begin_query(
      {.may_move = may_move && may_move_snapshot(),
       .shares_sync_point = may_share_sync_point && had_sync_point}));
  state_.execution.has_sync_point = true;
  return {};
}

Result<void> TransactionController::move_command_snapshot() {
  if (!is_interactive() || !get_options().is_read_committed) return {};
  if (context_.row_waiter != nullptr) TRY(portals_.buffer_running_portals());
  TRY(move_snapshot(/*may_share_sync_point=*/true));
  return check_kept_catalog(context_, nullptr);
}

Result<void> TransactionController::begin_embedded_query() {
  if (!state_.execution.has_writing_statement) return {};
  // The caller is then a query without row locks, whose reads are protected.
  if (context_.row_waiter != nullptr && is_interactive() &&
      !context_.row_waiter->is_in_statement() && !context_.is_reading_portal) {
    return {};
  }
  TRY(begin_statement(StatementKind::kRead));
  if (!is_interactive() || !get_options().is_read_committed) return {};
  return move_snapshot(/*may_share_sync_point=*/true, /*may_move=*/false);
}

Result<std::unique_ptr<Transaction>> TransactionController::open_current_snapshot(
    bool may_share_sync_point) {
  const std::unique_ptr<Transaction> transaction = TRY(context_.independent_runner->begin(
      {.is_strong = !may_share_sync_point || !has_synchronized_batch_}));
  has_synchronized_batch_ = true;
  // The next query must not miss a commit of this snapshot.
  state_.execution.has_sync_point = false;
  return transaction->copy_snapshot();
}

Result<void> TransactionController::record_plan(const Plan& plan) {
  if (state_.execution.has_lagging_snapshot && context_.settings.get_values().is_strong &&
      !plan.accesses.empty()) [[unlikely]] {
    return make_error(
        ErrorCode::kActiveSqlTransaction,
        "quorate.read_consistency = strong must be set before the first query of the transaction");
  }
  const auto is_read = [](const RelationAccess& access) {
    return access.command != QueryCommand::kInsert;
  };
  context_.sequences.begin_statement(plan.calls_setval,
                                     std::ranges::any_of(plan.accesses, is_read));
  if (!context_.used_trees.get_implicit_locks().empty() &&
      std::ranges::any_of(plan.accesses, [&](const RelationAccess& access) {
        return context_.catalog->find_object<ViewSchema>(access.id) != nullptr ||
               (!is_temporary_id(access.id) &&
                context_.catalog->find_object<TableSchema>(access.id) != nullptr);
      })) {
    context_.used_trees.record_query_under_locks();
  }
  if (!plan.accesses.empty() && is_interactive() && get_options().is_read_committed) {
    const std::set<ObjectId>& altered_ids = context_.used_trees.get_altered_table_ids();
    has_read_under_table_lock_ =
        has_read_under_table_lock_ || !state_.execution.is_shared_by_locked_table.empty() ||
        std::ranges::any_of(altered_ids, [&](ObjectId id) {
          // Also if ROLLBACK TO has undone it: PostgreSQL has already waited for the readers.
          return !is_temporary_id(id) &&
                 state_.execution.snapshot_catalog->find_object<TableSchema>(id) != nullptr;
        });
  }
  std::optional<ReadMode> guard_mode;
  if (context_.settings.is_serializable()) {
    guard_mode = ReadMode::kValidated;
  } else if (is_interactive() ? !state_.is_single_query
                              : state_.lock_restart_count == kMaxLockRestartCount) {
    // The commit validates it if it validates the rows of this statement.
    guard_mode = ReadMode::kSnapshot;
  }
  for (const RelationAccess& access : plan.accesses) {
    if (is_read(access)) {
      TRY(record_relation_read(context_, access.id, guard_mode));
    } else if (get_options().is_read_committed && !is_temporary_id(access.id)) {
      // An INSERT that adds no row also holds the lock of its table in PostgreSQL.
      context_.used_trees.record_relation(access.id);
    }
  }
  return {};
}

void TransactionController::record_statement(std::uint64_t fingerprint) {
  if (is_interactive() && state_.may_be_retry &&
      retry_detector_.record_statement(absl::HashOf(fingerprint, context_.settings.is_read_only()),
                                       state_.execution.has_writing_statement)) {
    context_.runner->discard_retry_state();
    context_.freezer.withdraw_retry_freeze();
    if (SessionLocks* locks = context_.find_locks()) locks->get_retry_lock().release_request();
  }
}

// After a read of a table, the snapshot has to stay, and is confirmed like that of a block.
Result<void> TransactionController::require_current_data() {
  const bool has_read_tables = state_.execution.has_read_tables;
  CHECK(!state_.is_single_query || !has_read_tables);
  state_.has_only_queries = state_.is_single_query = false;
  return has_read_tables ? Result<void>() : replace_snapshot(/*is_strong=*/true);
}

// The only caller of Transaction::begin_statement, so the catalog follows every new snapshot.
Result<void> TransactionController::renew_snapshot(StatementKind kind) {
  has_write_or_lock_ |= kind != StatementKind::kRead;
  if (renews_snapshot()) TRY(portals_.buffer_running_portals());
  if (renews_snapshot()) context_.used_trees.retain_snapshot(*context_.transaction);
  TRY(context_.transaction->begin_statement(kind));
  return load_snapshot_catalog();
}

Result<void> TransactionController::load_snapshot_catalog() {
  Transaction& transaction = context_.get_shared_transaction();
  if (transaction.get_schema_version() == state_.execution.snapshot_schema_version) return {};
  const std::shared_ptr<const Catalog> old_catalog = context_.get_catalog();
  const std::uint64_t old_schema_version = state_.execution.snapshot_schema_version;
  TRY(attach_transaction(transaction));
  state_.replay_log.stop_recording();
  record_catalog_move(context_, *context_.runner, *old_catalog, old_schema_version);
  undo_log_.attach_catalog();
  return {};
}

Result<void> TransactionController::validate_locks() const {
  SessionLocks* const locks = context_.find_locks();
  return locks == nullptr ? Result<void>() : locks->validate_locks();
}

Result<void> TransactionController::handle_new_lock() {
  ExecutionState& execution = state_.execution;
  // A new snapshot would resume the portal of the failed statement, which ROLLBACK TO closes.
  if (state_.status == TransactionStatus::kFailed) return {};
  if (context_.is_one_shot() && has_snapshot() &&
      state_.lock_restart_count < kMaxLockRestartCount) {
    ++state_.lock_restart_count;
    return make_restart_error("the commits of the previous holder of a lock");
  }
  execution.has_new_lock = false;
  // An earlier sync point can precede the commit of the previous holder.
  has_synchronized_batch_ = false;
  if (!has_snapshot()) return {};
  if (is_interactive() && !execution.has_read_tables && !execution.has_writing_statement) {
    // A client that got a cancellation would never unlock. Its next statement takes the snapshot.
    Result<void> result = replace_snapshot(/*is_strong=*/false);
    return has_snapshot() ? std::move(result) : ignore_cancellation(std::move(result));
  }
  if (renews_snapshot() && !state_.is_single_query) {
    return ignore_cancellation(context_.runner->renew_turn());
  }
  return renew_snapshot(StatementKind::kAdvisoryLock);
}

Result<void> TransactionController::prepare_late_retry() {
  const ExecutionState& execution = state_.execution;
  if (!is_interactive() || execution.has_read_tables || execution.has_writing_statement ||
      state_.status == TransactionStatus::kFailed) {
    return {};
  }
  auto& freezes = context_.freezes.published;
  auto earlier_freezes = std::exchange(freezes, {});
  Result<void> result = context_.freezer.freeze_for_retry();
  const bool has_new_freeze = !freezes.empty();
  freezes.merge(earlier_freezes);
  if (!result || !has_new_freeze) return result;
  const auto get_change_count = [&] {
    return execution.snapshot_catalog->get_shared_part().get_change_count();
  };
  const std::uint64_t old_change_count = get_change_count();
  TRY(replace_snapshot(/*is_strong=*/false));
  // A function such as to_regclass can have read the catalog of the old snapshot.
  if (get_change_count() == old_change_count) return {};
  return make_conflict_error("concurrent update of the catalog");
}

Result<void> TransactionController::replace_snapshot(bool is_strong) {
  TRY(portals_.buffer_running_portals());
  const std::shared_ptr<const Catalog> old_catalog = context_.get_catalog();
  // Those of LOCK TABLE in a mode below SHARE.
  const std::vector<ObjectId> locked_ids(context_.used_trees.get_locked_relation_ids().begin(),
                                         context_.used_trees.get_locked_relation_ids().end());
  detach_transaction();
  interactive_transaction_.reset();
  // A statement that has only used a sequence has written nothing in the transaction.
  state_.execution.has_writing_statement = false;
  Result<void> result = take_snapshot(is_strong);
  if (!result || context_.get_catalog() != old_catalog) state_.replay_log.stop_recording();
  if (!result) return result;
  for (const ObjectId id : locked_ids)
    context_.used_trees.record_locked_relation(id);
  return result;
}

bool TransactionController::may_move_snapshot() const {
  return !context_.statement->has_open_scans && !portals_.has_unfinished_query();
}

bool TransactionController::renews_snapshot() const {
  return is_interactive() && context_.settings.get_isolation() == IsolationLevel::kReadCommitted &&
         !state_.execution.has_writing_statement;
}

void TransactionController::resume_snapshot_renewal() {
  ExecutionState& execution = state_.execution;
  if (!execution.has_writing_statement || has_write_or_lock_ || !is_interactive() ||
      portals_.has_open_query() || !try_resume_snapshot_renewal(*interactive_transaction_)) {
    return;
  }
  execution.has_writing_statement = execution.has_sync_point = false;
}

Result<void> TransactionController::confirm_result(const Plan* plan, bool is_row_count) {
  return outdated_writes_.confirm_result(context_, plan, is_row_count);
}

Failure TransactionController::confirm_failure(Error failure) {
  if (is_interactive() && state_.execution.has_writing_statement && is_data_error(failure->code) &&
      failure->code != ErrorCode::kDeadlockDetected) {
    Result<void> confirmation =
        is_name_error(failure->code) ? context_.record_catalog_read() : Result<void>();
    if (confirmation) confirmation = interactive_transaction_->confirm_statement();
    if (!confirmation) failure = std::move(confirmation.error());
  }
  return Failure(std::move(failure));
}

Failure TransactionController::confirm_preparation_failure(Error failure) {
  if (!is_interactive() || renews_snapshot() || !get_options().is_read_committed ||
      !is_name_error(failure->code)) {
    return Failure(std::move(failure));
  }
  if (Result<void> result = begin_statement(StatementKind::kRead); !result)
    return Failure(std::move(result.error()));
  return confirm_failure(std::move(failure));
}

Result<void> TransactionController::refresh_catalog() {
  if (has_provisional_snapshot_) TRY(acquire_snapshot());
  if (has_snapshot() && !renews_snapshot()) return {};
  const std::unique_ptr<Transaction> transaction = TRY(context_.independent_runner->begin({}));
  if (has_snapshot()) {
    if (transaction->get_schema_version() == state_.execution.snapshot_schema_version) return {};
    return begin_statement(StatementKind::kRead);
  }
  TRY(context_.load_catalog(*transaction));
  record_seen_catalog(context_);
  return {};
}

Result<void> TransactionController::run_one_shot(absl::FunctionRef<Result<void>()> body,
                                                 ExecutionKind kind) {
  CHECK(!has_snapshot());
  undo_log_.begin_one_shot();
  const auto execute_body = [&](Transaction& transaction) -> Result<void> {
    undo_log_.reset_execution(kind);
    if (kind != ExecutionKind::kReplay) TRY(check_admission());
    if (state_.id && !context_.shared.outcomes.is_current(*state_.id)) state_.id.reset();
    const absl::Cleanup detach = [&] { detach_transaction(); };
    TRY(attach_transaction(transaction));
    if (context_.row_waiter != nullptr) context_.row_waiter->discard_requests();
    TRY(require_row_turns(body()));
    return require_row_turns(prepare_commit());
  };
  state_.release_count_at_start = context_.shared.outcomes.get_release_count();
  TransactionOptions options = get_options();
  options.continues_transaction = kind == ExecutionKind::kReplay;
  // A replay is not in wait mode, whatever a later SET says.
  if (kind != ExecutionKind::kReplay) choose_conflict_policy(options);
  if (options.waits_for_rows) {
    context_.row_waiter->begin_statement();
    // Its reads are confirmed (W10).
    options.is_strong = false;
  }
  // The runner handles its own restarts, and returns those for a lock or a row turn.
  const auto run_body = [&]() -> Result<void> {
    for (std::uint8_t claim_count = 0;;) {
      Result<void> result = context_.runner->run_one_shot(options, execute_body);
      if (result || result.error()->code != kRestartRequested) return result;
      TRY(acquire_one_shot_turns(claim_count));
    }
  };
  Result<void> result = run_body();
  // The runner does not know of an outdated sequence, or of an id that has ended with its epoch.
  const auto needs_reexecution = [&] {
    return is_loss(result) && (std::exchange(state_.execution.has_outdated_sequence, false) ||
                               (state_.id && !context_.shared.outcomes.is_current(*state_.id)));
  };
  for (std::uint32_t retry_count = 0; retry_count < options.max_retries && needs_reexecution();
       ++retry_count) {
    options.is_strong = true;
    result = run_body();
  }
  // Otherwise the turns end after the named locks, in end_transaction or fail.
  if (options.waits_for_rows && (context_.find_locks() == nullptr ||
                                 (!result && state_.execution.needs_statement_snapshots))) {
    context_.row_waiter->end_transaction();
  }
  return finish_commit(std::move(result));
}

void TransactionController::apply_schema_change(DdlResult result) {
  // A schema change conflicts by page, so turns could not prevent its loss.
  context_.set_catalog(std::move(result.catalog));
  if (context_.row_waiter != nullptr && context_.has_changed_shared_catalog())
    context_.row_waiter->stop_requests();
  std::ranges::copy(result.unlocked_table_ids,
                    std::back_inserter(state_.execution.unlocked_table_ids));
  state_.execution.post_commit_tasks.insert(state_.execution.post_commit_tasks.end(),
                                            result.tasks.begin(), result.tasks.end());
}

Result<void> TransactionController::begin_block(const ast::BeginTransaction& statement) {
  if (state_.status == TransactionStatus::kInBlock) {
    context_.add_warning(ErrorCode::kActiveSqlTransaction,
                         "there is already a transaction in progress");
  }
  for (const auto& [name, value] : statement.modes) {
    TRY(context_.settings.set_value(name, value, /*is_local=*/true, has_fixed_modes()));
  }
  if (!statement.modes.empty()) TRY(context_.settings.check_interactive_modes());
  state_.status = TransactionStatus::kInBlock;
  return {};
}

Result<bool> TransactionController::end_block(const ast::EndTransaction& statement) {
  if (state_.status == TransactionStatus::kIdle) {
    if (statement.chains) return make_no_block_error("AND CHAIN");
    context_.add_warning(ErrorCode::kNoActiveSqlTransaction, "there is no transaction in progress");
  }
  ast::BeginTransaction chained = inherited_modes_;
  // As in PostgreSQL, a failure outside any savepoint has already undone the modes that it set.
  if (statement.chains &&
      (state_.status != TransactionStatus::kFailed || state_.execution.has_savepoint)) {
    chained.modes.clear();
    for (const char* name :
         {"transaction_isolation", "transaction_read_only", "transaction_deferrable"}) {
      chained.modes.push_back({name, TRY(context_.settings.get_setting(name)).value});
    }
  }
  const bool commits = statement.commits && state_.status != TransactionStatus::kFailed;
  if (commits) {
    TRY(commit());
  } else {
    TRY(roll_back());
  }
  if (statement.chains) {
    TRY(begin_block(chained));
    inherited_modes_ = std::move(chained);
  }
  return commits;
}

Result<void> TransactionController::execute_savepoint_command(
    const ast::SavepointCommand& statement) {
  using Kind = ast::SavepointCommand::Kind;
  if (state_.status == TransactionStatus::kIdle) return make_no_block_error("a savepoint");
  if (statement.kind == Kind::kCreate) return create_savepoint(statement.name).map([](auto) {});
  const std::optional<std::size_t> index = undo_log_.find_savepoint(statement.name);
  if (!index) {
    return make_error(ErrorCode::kInvalidSavepoint, R"(savepoint "{}" does not exist)",
                      statement.name);
  }
  if (statement.kind == Kind::kRelease) return undo_log_.release_savepoint(*index);
  undo_log_.roll_back_to(*index);
  return {};
}

Result<std::size_t> TransactionController::create_savepoint(std::string name) {
  // A rollback invalidates tree cursors that running portals could open from now on.
  TRY(portals_.buffer_running_portals());
  state_.execution.has_used_savepoint = true;
  return undo_log_.create_savepoint(std::move(name));
}

Result<void> TransactionController::commit() {
  // A failed replace_snapshot can leave an id, whose outcome has to be recorded, without a
  // snapshot.
  Result<void> result =
      state_.id || (state_.execution.notifications && !has_snapshot() && !context_.is_one_shot())
          ? acquire_snapshot()
          : Result<void>();
  if (result && interactive_transaction_) result = commit_interactive();
  const std::vector<PostCommitTask> tasks = std::exchange(state_.execution.post_commit_tasks, {});
  const bool has_notified = result && state_.execution.notifications;
  // The tasks belong to the last statement: they run with its settings, and decide whether those
  // stay.
  const bool runs_tasks = result && !tasks.empty();
  const Settings::Snapshot settings =
      runs_tasks ? context_.settings.get_snapshot() : Settings::Snapshot();
  if (runs_tasks) context_.settings.roll_back();
  end_transaction(result.has_value());
  if (runs_tasks) context_.settings.restore_snapshot(settings);
  close_slot_cursors(context_, /*stores_positions=*/result.has_value());
  if (has_notified && context_.listener) context_.listener->receive_own_notifications();
  for (const PostCommitTask& task : tasks) {
    if (!result) break;
    result = run_post_commit_task(task, context_.shared.transaction_manager, *context_.runner,
                                  context_.shared.catalogs, context_);
  }
  // The expressions that a task evaluates can change the state, as those of a statement do.
  if (!tasks.empty()) end_transaction(result.has_value());
  return result;
}

Result<void> TransactionController::roll_back() {
  Result<void> result = publish_rollback();
  // As in PostgreSQL, a client that never commits still consumes its slots. The retry of a
  // conflict needs the same changes, also after a ROLLBACK TO.
  const bool stores_positions =
      result && state_.status != TransactionStatus::kFailed && !state_.has_lost;
  end_transaction(/*is_committed=*/false);
  close_slot_cursors(context_, stores_positions);
  return result;
}

// A rollback must succeed without a quorum.
Result<void> TransactionController::publish_rollback() {
  if (!is_interactive() || !state_.execution.has_writing_statement || state_.has_lost ||
      !context_.shared.transaction_manager.is_available()) {
    return {};
  }
  Result<void> result = fence_rolled_back_locks();
  state_.has_lost = !result && result.error()->code == ErrorCode::kSerializationFailure;
  return state_.has_lost ? std::move(result) : Result<void>();
}

// A transaction that has used a table before its lock counts as the earlier one in PostgreSQL. So
// the reads under that lock must not precede its commit, as for a holder that commits.
Result<void> TransactionController::fence_rolled_back_locks() {
  const bool has_implicit_lock = context_.used_trees.has_query_under_lock();
  if (!has_read_under_table_lock_ && !has_implicit_lock) return fence_locked_tables(context_);
  TRY(context_.transaction->validate_tail_reads());
  if (!context_.used_trees.get_altered_table_ids().empty() || has_implicit_lock) {
    TRY(context_.independent_runner->run_one_shot({}, [&](Transaction& transaction) {
      fence_altered_tables(context_, transaction, /*is_rollback=*/true);
      return fence_implicit_locks(context_, transaction, /*is_rollback=*/true);
    }));
  }
  return fence_locked_tables(context_);
}

Result<void> TransactionController::fail(bool has_lost) {
  state_.has_lost |= has_lost;
  Result<void> result;
  if (!state_.execution.has_savepoint || state_.status == TransactionStatus::kIdle)
    result = publish_rollback();
  context_.freezer.record_statement_failure();
  if (!state_.execution.has_savepoint || state_.status == TransactionStatus::kIdle)
    close_slot_cursors(context_, /*stores_positions=*/false);
  if (state_.status == TransactionStatus::kIdle) {
    end_transaction(/*is_committed=*/false);
    return result;
  }
  state_.status = TransactionStatus::kFailed;
  if (state_.execution.has_savepoint) {
    undo_log_.release_recent_locks();
    return result;
  }
  // Without a savepoint to return to, nothing needs the snapshot any more.
  discard_transaction();
  release_locks_and_turns(context_);
  context_.freezer.end_transaction();
  return result;
}

TransactionOptions TransactionController::get_options() const {
  const SettingValues& values = context_.settings.get_values();
  return {.is_serializable = context_.settings.is_serializable(),
          .is_read_committed = context_.settings.get_isolation() == IsolationLevel::kReadCommitted,
          .requires_current_data = !context_.settings.is_read_only(),
          .is_strong = values.is_strong,
          .max_retries = values.max_retries};
}

Result<void> TransactionController::attach_transaction(Transaction& transaction) {
  context_.set_transaction(&transaction);
  TRY(context_.load_catalog(transaction));
  if (privilege_catalog_) [[unlikely]] {
    context_.set_catalog(apply_current_privileges(context_.get_catalog(), *privilege_catalog_));
  }
  record_seen_catalog(context_);
  state_.execution.snapshot_catalog = context_.get_catalog();
  state_.execution.snapshot_schema_version = transaction.get_schema_version();
  state_.execution.newest_catalog = {context_.get_catalog(), transaction.get_schema_version()};
  return {};
}

void TransactionController::detach_transaction() {
  portals_.close_running_portals();
  context_.foreign_key_events.clear();
  context_.written_rows.clear();
  context_.changes.state = {};
  context_.used_trees.clear();
  context_.listed_publication_names.clear();
  context_.set_transaction(nullptr);
}

Result<void> TransactionController::check_deferred_constraints(bool is_commit) {
  if (state_.execution.deferred_checks.get_added_count() == 0) return {};
  // An unfinished query would keep the check from being repeated after a wait.
  if (context_.row_waiter != nullptr && is_commit) portals_.close_running_portals();
  // In PostgreSQL, these checks have a snapshot of their own, as a further statement would.
  if (is_interactive() && get_options().is_read_committed && !renews_snapshot())
    TRY(renew_snapshot(StatementKind::kRead));
  return run_waiting_statement(nullptr, [&] { return run_deferred_checks(context_, is_commit); });
}

Result<void> TransactionController::prepare_commit() {
  TRY(fire_deferred_triggers(context_, /*is_commit=*/true));
  if (renews_snapshot()) TRY(load_snapshot_catalog());
  CHECK(context_.transaction->get_schema_version() == state_.execution.snapshot_schema_version,
        "the snapshot has changed without its catalog");
  // A replacement of the snapshot resets this.
  state_.execution.has_writing_statement |= state_.execution.notifications != nullptr;
  if (state_.execution.has_writing_statement && !state_.commit_start) {
    state_.commit_start = context_.shared.loop.get_time();
  }
  TRY(state_.sequence_log.check_assignments_are_repeated(*context_.catalog));
  TRY(check_deferred_constraints(/*is_commit=*/true));
  if (context_.get_catalog() != state_.execution.snapshot_catalog) {
    context_.set_catalog(
        TRY(drop_temporary_objects(context_, context_.get_catalog(), /*is_commit=*/true)));
  }
  if (state_.execution.has_writing_statement) TRY(validate_described_relations(context_));
  TRY(context_.sequences.get_replaced_counters().prepare_commit());
  TRY(exclude_open_writes(context_));
  if (!context_.used_trees.get_implicit_locks().empty()) {
    TRY(fence_implicit_locks(context_, *context_.transaction, /*is_rollback=*/false));
    if (!context_.has_changed_shared_catalog()) context_.freezer.record_implicit_locks();
  }
  if (get_options().is_read_committed && state_.execution.has_used_savepoint)
    fence_altered_tables(context_, *context_.transaction, /*is_rollback=*/false);
  const ExecutionState& execution = state_.execution;
  const bool is_replay = execution.kind == ExecutionKind::kReplay;
  if (execution.has_writing_statement || is_replay || context_.settings.is_serializable())
    TRY(validate_drop_guard(context_, *execution.snapshot_catalog));
  if (execution.has_writing_statement && get_options().is_read_committed)
    TRY(validate_relation_reads(context_, /*keeps_all_writes=*/!execution.has_used_savepoint));
  if (!is_replay) {
    TRY(cover_concurrent_writes(context_,
                                {execution.snapshot_catalog->get_shared_part(),
                                 Catalog::get_shared_part(context_.get_catalog()),
                                 execution.unlocked_table_ids, is_interactive()},
                                context_.shared.transaction_manager, *context_.independent_runner,
                                state_.proposal_ids));
    TRY(context_.freezer.freeze_for_reexecution());
  }
  if (context_.settings.get_values().waits_for_remote_apply &&
      state_.execution.has_writing_statement) {
    context_.transaction->mark_schema_change(kBarrierTree);
  }
  TRY(validate_locks());
  TRY(prepare_slot_commit(context_));
  if (!context_.changes.is_empty())
    context_.changes.finish_record(*context_.transaction, context_.read_clock());
  if (state_.execution.notifications) TRY(write_notifications());
  if (!state_.id) return {};
  context_.runner->exclude_from_reservation(get_lane_tree(*state_.id));
  return context_.shared.outcomes.record_commit(*context_.transaction, *state_.id);
}

Result<void> TransactionController::write_notifications() {
  const std::span<const Notification> notifications = state_.execution.notifications->get_all();
  if (notifications.empty()) return {};
  NotificationLog& log = context_.shared.writer.notifications;
  if (!state_.notification_lane) {
    const Duration age(context_.read_clock() - context_.evaluation.transaction_timestamp);
    std::size_t byte_count = 0;
    for (const Notification& notification : notifications) {
      byte_count += notification.channel.size() + notification.payload.size();
    }
    const bool has_old_leaves =
        is_interactive() ? !try_extend_write_buffer(context_.get_shared_transaction(), byte_count)
                         : age >= kSlowSenderAge;
    state_.notification_lane = log.lease_lane(/*is_separate=*/has_old_leaves);
  }
  context_.runner->exclude_from_reservation(
      get_notification_tree(context_.writer_slot, /*is_separate=*/false));
  return log.write_batch(*context_.transaction, *state_.notification_lane, context_.process_id,
                         notifications);
}

void TransactionController::release_leases(TransactionOutcome outcome) {
  // A lane whose commit may still happen has no defined order, and is not used again.
  if (const auto lane = std::exchange(state_.notification_lane, {});
      lane && outcome != TransactionOutcome::kInProgress) {
    context_.shared.writer.notifications.release_lane(*lane);
  }
  if (const std::optional<TransactionId> id = std::exchange(state_.id, {})) {
    context_.shared.outcomes.release_id(*id, outcome);
  }
}

Result<void> TransactionController::finish_commit(Result<void> result) {
  if (const auto start = std::exchange(state_.commit_start, {}); start && result) {
    context_.shared.metrics.record_commit(context_.shared.loop.get_time() - *start);
  }
  release_leases(get_outcome(result));
  if (state_.execution.has_writing_statement) {
    append_abandoned_proposals(context_.shared.transaction_manager,
                               *state_.execution.snapshot_catalog, state_.proposal_ids);
  }
  if (!state_.proposal_ids.empty()) {
    // The erasure has another runner, which would wait for this one's reservation.
    context_.runner->release_turn();
    erase_proposals(context_.shared.transaction_manager, std::exchange(state_.proposal_ids, {}));
  }
  return result;
}

Result<void> TransactionController::commit_interactive() {
  // A replay fires the deferred triggers again, so it must not see the settings that they leave.
  const Settings::Snapshot settings = context_.settings.get_snapshot();
  Result<void> result = prepare_commit();
  if (!result) result = confirm_failure(std::move(result.error()));
  detach_transaction();
  std::unique_ptr<Transaction> transaction = std::move(interactive_transaction_);
  if (result) {
    result = context_.runner->commit(std::move(transaction));
  } else if (is_loss(result)) {
    context_.runner->record_loss(*transaction);
  }
  transaction.reset();
  if (is_loss(result) && state_.replay_log.is_recording()) {
    context_.settings.restore_snapshot(settings);
    result = replay_transaction(std::move(result.error()));
  } else {
    result = finish_commit(std::move(result));
  }
  state_.has_lost = is_loss(result);
  return result;
}

Result<void> TransactionController::replay_transaction(Error conflict) {
  const std::shared_ptr<const Catalog> catalog = state_.execution.snapshot_catalog;
  const bool has_id = state_.id.has_value();
  state_.replay_log.begin_replay();
  TemporaryObjects* const temporary_objects = context_.temporary_objects.get();
  TemporaryObjects::Counters counters;
  if (temporary_objects != nullptr) counters = temporary_objects->get_used_counters();
  const SequenceCache::CurrentValues sequence_values = context_.sequences.get_current_values();
  // A refusal must end the one-shot transaction, which kSerializationFailure would not.
  constexpr ErrorCode kRefused = ErrorCode::kTransactionRollback;
  Result<void> result = run_one_shot(
      [&]() -> Result<void> {
        // The statements have already succeeded with the old names, columns and privileges.
        if (!state_.replay_log.is_applicable(context_, *catalog)) {
          return make_error(
              kRefused,
              "The transaction was not replayed, because the schema or a privilege has changed.");
        }
        if (has_id && !state_.id) {
          return make_error(kRefused,
                            "The transaction was not replayed, because its id has been aborted.");
        }
        // Planning again could give a literal such as 'today' another value.
        context_.set_catalog(catalog);
        if (TRY(replay_queries(context_, *this))) return {};
        return make_error(kRefused,
                          "The transaction was replayed, but a result already sent has changed.");
      },
      ExecutionKind::kReplay);
  // The client has received values that a failed replay may not have reached.
  if (!result) {
    if (temporary_objects != nullptr) temporary_objects->restore_used_counters(std::move(counters));
    context_.sequences.restore_current_values(sequence_values);
  }
  // The client does not know of the session locks that a failed replay has acquired.
  if (SessionLocks* locks = context_.find_locks(); locks != nullptr && !result)
    locks->discard_execution();
  if (result || result.error()->code != kRefused) return result;
  conflict->detail = result.error()->message;
  return Failure(std::move(conflict));
}

void TransactionController::discard_transaction() {
  detach_transaction();
  if (is_interactive() && state_.has_lost) context_.runner->record_loss(*interactive_transaction_);
  interactive_transaction_.reset();
  context_.runner->release_turn();
  release_leases(TransactionOutcome::kAborted);
}

void TransactionController::end_transaction(bool is_committed) {
  discard_transaction();
  if (SessionLocks* locks = context_.find_locks(); locks != nullptr && state_.may_be_retry) {
    locks->get_retry_lock().record_outcome(state_.has_lost);
  }
  release_locks_and_turns(context_);
  context_.freezer.end_transaction();
  portals_.end_transaction(is_committed);
  if (state_.has_statement) context_.shared.metrics.count_transaction(is_committed);
  if (context_.listener) context_.listener->end_transaction(is_committed);
  if (is_committed) {
    context_.settings.commit();
  } else {
    context_.settings.roll_back();
    if (state_.execution.snapshot_catalog)
      context_.restore_catalog(state_.execution.snapshot_catalog);
  }
  if (context_.temporary_objects) [[unlikely]] {
    end_temporary_changes(is_committed);
  }
  context_.sequences.end_transaction();
  // Each transaction has its own seed, so that a re-execution only has to reset the counter.
  ++context_.evaluation.random.seed_low;
  context_.evaluation.random.counter = 0;
  if (state_.may_be_retry) retry_detector_.end_transaction(state_.has_lost);
  privilege_catalog_.reset();
  has_locking_statement_ = has_provisional_snapshot_ = has_read_under_table_lock_ = false;
  has_only_table_locks_ = has_write_or_lock_ = false;
  outdated_writes_ = {};
  inherited_modes_.modes.clear();
  undo_log_.clear_savepoints();
  state_ = {};
}

void TransactionController::end_temporary_changes(bool is_committed) {
  TemporaryObjects& objects = *context_.temporary_objects;
  const std::shared_ptr<const Catalog>& old_catalog = state_.execution.snapshot_catalog;
  if (is_committed && old_catalog && old_catalog != context_.get_catalog())
    objects.commit_catalog(context_.get_catalog());
  objects.end_transaction(is_committed);
  if (!objects.has_committed_objects()) discard_temporary_objects();
}

void TransactionController::discard_temporary_objects() {
  CHECK(!has_snapshot());
  context_.release_temporary_objects();
  context_.set_catalog(Catalog::get_shared_part(context_.get_catalog()));
  // Their ids are used again.
  context_.sequences.forget_missing_sequences();
}

}  // namespace quorate
