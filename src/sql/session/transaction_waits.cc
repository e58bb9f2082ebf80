// The parts of TransactionController for quorate.on_conflict = wait.

#include <absl/cleanup/cleanup.h>

#include "sql/plan_cache/plan_properties.h"
#include "sql/session/transaction_controller.h"
#include "txn/conflict_error.h"
#include "txn/waiting/waiting_statement.h"

namespace quorate {
namespace {

// A one-shot transaction that needs other rows in each execution, as the consumer of a queue does,
// would never keep up with its rivals. After this many claims it continues interactively.
constexpr std::uint8_t kMaxOneShotClaimCount = 2;
// One that cannot do so stops waiting for its new keys after this many, because a volatile key
// differs in every execution. If it still needs other rows, it requests no further turns.
constexpr std::uint8_t kFinalOneShotClaimCount = 8;
// An interactive statement still waits for its new keys after this many executions, but is repeated
// for one only if that key has changed.
constexpr std::uint32_t kMaxNewKeyExecutionCount = 8;
// A routine that sleeps and reads a busy row can miss a commit in every execution.
constexpr std::uint32_t kMaxResumptionCount = 16;

bool uses_named_row_locks(const CachedPlan& plan) {
  return plan.kind == StatementKind::kLocking &&
         (skips_locked_rows(*plan.plan) || has_nowait_lock(*plan.plan));
}

RowWaitOptions get_wait_options(SessionContext& context) {
  const SettingValues& values = context.settings.get_values();
  return {.process_id = context.process_id,
          .lock_timeout = values.lock_timeout,
          .deadlock_timeout = values.deadlock_timeout,
          .is_one_shot = context.is_one_shot(),
          .has_named_locks = context.find_locks() != nullptr && context.find_locks()->has_locks(),
          .list_lock_queues = [&context] {
            return context.shared.writer.locks.list_queues(*context.independent_runner);
          }};
}

// Another execution can give another result only after an error on the data.
bool depends_on_rows(const Result<void>& result) {
  return result || (is_data_error(result.error()->code) &&
                    result.error()->code != ErrorCode::kDeadlockDetected);
}

// Returns result.
Result<void> finish_waiting_statement(SessionContext& context, Result<void> result) {
  if (SessionLocks* locks = context.find_locks()) locks->end_waiting_statement();
  context.transaction_state.sequence_log.end_statement();
  return result;
}

}  // namespace

void TransactionController::choose_conflict_policy(TransactionOptions& options) {
  options.waits_for_rows =
      context_.settings.get_values().waits_on_conflict && options.requires_current_data;
  context_.row_waiter = options.waits_for_rows ? &context_.runner->get_row_waiter() : nullptr;
  if (options.waits_for_rows)
    context_.row_waiter->set_option_source([this] { return get_wait_options(context_); });
}

bool TransactionController::may_use_rows(const CachedPlan& plan) const {
  if (context_.row_waiter == nullptr || !is_interactive() || context_.settings.is_read_only())
    return false;
  const Plan& query = *plan.plan;
  if (plan.kind != StatementKind::kRead) {
    return plan.kind == StatementKind::kLocking || query.is_modifying ||
           (query.calls_volatile_routine && query.uses_snapshot());
  }
  // A lookup needs no round trip if it turns out to read only rows that the transaction holds.
  return state_.execution.has_writing_statement && query.explain_mode == ExplainMode::kNone &&
         context_.settings.get_isolation() == IsolationLevel::kReadCommitted &&
         !query.calls_stable_routine && has_only_point_lookups(query) &&
         !calls_volatile_system_function(query) && !calls_current_setting(query);
}

// A routine or a named lock has side effects that a needless second execution should not repeat.
bool TransactionController::confirms_after_execution(const CachedPlan& plan) const {
  return may_use_rows(plan) && !uses_named_row_locks(plan) &&
         (plan.plan->is_modifying || !plan.plan->calls_volatile_routine);
}

Result<void> TransactionController::run_waiting_statement(
    const CachedPlan* plan, absl::FunctionRef<Result<void>()> execute) {
  RowWaiter* const waiter = context_.row_waiter;
  if (waiter == nullptr || !is_interactive() || waiter->is_in_statement()) return execute();
  const bool may_repeat = may_move_snapshot() && !waiter->has_requests();
  return finish_waiting_statement(
      context_,
      run_until_confirmed(execute, may_repeat, plan != nullptr && uses_named_row_locks(*plan)));
}

Result<void> TransactionController::run_unrepeatable_statement(
    absl::FunctionRef<Result<void>()> execute) {
  RowWaiter* const waiter = context_.row_waiter;
  if (waiter == nullptr || !is_interactive() || waiter->is_in_statement()) return execute();
  return finish_waiting_statement(context_, run_until_confirmed(execute, /*may_repeat=*/false,
                                                                /*repeats_after_conflict=*/false));
}

Result<void> TransactionController::run_until_confirmed(absl::FunctionRef<Result<void>()> execute,
                                                        bool may_repeat,
                                                        bool repeats_after_conflict) {
  WaitingStatement statement(*context_.row_waiter, *interactive_transaction_,
                             {.is_repeatable = may_repeat,
                              .validates_searches = !context_.catalog->get_proposals().empty()});
  const auto has_failed_in_wait = [&](const Result<void>& result) {
    if (result || !context_.row_waiter->has_failed_wait()) return false;
    statement.record_failed_wait();
    return true;
  };
  if (!statement.is_repeatable()) {
    Result<void> result = execute();
    if (!has_failed_in_wait(result) && depends_on_rows(result)) TRY(statement.confirm_execution());
    return result;
  }
  const std::size_t savepoint_index = undo_log_.create_savepoint("");
  // Unlike a rollback to a savepoint, a repetition also restores these.
  const SequenceCache::CurrentValues sequence_values = context_.sequences.get_current_values();
  const auto random_state = context_.evaluation.random;
  PreparedStatementSet& prepared_statements = undo_log_.get_prepared_statements();
  prepared_statements.start_undo_log();
  const auto undo_execution = [&] {
    if (SessionLocks* locks = context_.find_locks()) locks->restart_waiting_statement();
    undo_log_.roll_back_to(savepoint_index);
    prepared_statements.undo_changes();
    state_.sequence_log.rewind_statement();
    context_.sequences.restore_current_values(sequence_values);
    context_.evaluation.random = random_state;
  };
  context_.sink.begin_withholding();
  const absl::Cleanup finish = [&] {
    context_.sink.end_withholding();
    prepared_statements.end_undo_log();
    undo_log_.forget_savepoint(savepoint_index);
  };
  const std::uint32_t max_retries = context_.settings.get_values().max_retries;
  auto try_resume = [&, count = 0U](const Error& error) mutable {
    return error->code == ErrorCode::kSerializationFailure &&
           count++ < std::min(max_retries, kMaxResumptionCount) &&
           statement.try_resume_repetition();
  };
  for (std::uint32_t conflict_count = 0, execution_count = 0;; ++execution_count) {
    if (execution_count == kMaxNewKeyExecutionCount) context_.row_waiter->declare_volatile_keys();
    Result<void> result = execute();
    if (has_failed_in_wait(result)) return result;
    // NOWAIT fails like this on a row that has changed since the snapshot, also in a routine.
    const bool is_conflict = (repeats_after_conflict || statement.has_nested_statement()) &&
                             !result && result.error()->code == ErrorCode::kSerializationFailure &&
                             statement.is_repeatable() &&
                             conflict_count++ < context_.settings.get_values().max_retries;
    if (!result && result.error()->code == kRestartRequested) {
      TRY(statement.confirm_execution());
    } else if (depends_on_rows(result)) {
      Result<bool> is_confirmed = statement.confirm_execution();
      if (is_confirmed == true) return result;
      if (!is_confirmed && !try_resume(is_confirmed.error()))
        return Failure(std::move(is_confirmed.error()));
    } else if (!is_conflict && !try_resume(result.error())) {
      return result;
    }
    context_.sink.discard_withheld_output();
    context_.used_trees.retain_snapshot(*context_.transaction);
    TRY(statement.restart_execution(undo_execution));
  }
}

Result<void> TransactionController::require_row_turns(Result<void> result) const {
  const RowWaiter* const waiter = context_.row_waiter;
  if (waiter == nullptr || !depends_on_rows(result) || (!result && waiter->has_failed_wait()) ||
      !waiter->has_unconfirmed_turns()) {
    return result;
  }
  return make_restart_error("the turns of its rows");
}

Result<void> TransactionController::acquire_one_shot_turns(std::uint8_t& claim_count) {
  RowWaiter* const waiter = context_.row_waiter;
  if (waiter == nullptr || !waiter->has_unconfirmed_turns()) return {};
  // Each restart for an advisory lock can follow a claim of the rows before it.
  if (claim_count >= kMaxOneShotClaimCount + state_.lock_restart_count &&
      state_.may_become_interactive &&
      context_.settings.get_isolation() == IsolationLevel::kReadCommitted) {
    waiter->end_transaction();
    state_.execution.needs_statement_snapshots = true;
    return make_error(ErrorCode::kTransactionRollback, "the rows of the transaction keep changing");
  }
  claim_count = std::min<int>(claim_count + 1, kFinalOneShotClaimCount);
  const bool lacks_only_keys = !waiter->has_volatile_keys() && !waiter->lacks_row_turns();
  const Result<bool> result = waiter->acquire_turns();
  if (result && claim_count == kFinalOneShotClaimCount)
    lacks_only_keys ? waiter->declare_volatile_keys() : waiter->stop_requests();
  // After a recovery of the writer, the next execution claims its rows again.
  if (result || result.error()->code == ErrorCode::kSerializationFailure) return {};
  return Failure(result.error());
}

}  // namespace quorate
