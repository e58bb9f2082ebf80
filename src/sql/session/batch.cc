#include "sql/session/batch.h"

#include <absl/cleanup/cleanup.h>

#include "base/prefetch.h"
#include "runtime/fiber.h"
#include "runtime/time_slice.h"
#include "types/utf8.h"

namespace quorate {
namespace {

// Steps that read no page would otherwise never let other connections run.
constexpr std::size_t kStepsPerTimeSlice = 1024;
// Planning more steps ahead would cost more than the round trip for a current snapshot.
constexpr std::size_t kMaxPlannedStepCount = 256;

void yield_before_step(std::size_t step_index) {
  if ((step_index + 1) % kStepsPerTimeSlice == 0) yield_fiber();
  yield_if_slice_expired();
}

// A query that cannot be planned yet may depend on an earlier statement of its batch.
StatementEffect resolve_effect(ParsedStatement& statement, SessionState& session) {
  SessionContext& context = session.context;
  Result<StatementEffect> effect = statement.resolve_effect(context, context.get_catalog());
  if (!effect && session.transactions.refresh_catalog()) {
    effect = statement.resolve_effect(context, context.get_catalog());
  }
  return effect.value_or(StatementEffect::kSideEffect);
}

}  // namespace

Result<void> Batch::execute() {
  session_.context.sequences.begin_batch();
  session_.transactions.begin_batch();
  session_.transactions.update_statement_timestamp();
  session_.context.transaction_state.execution.has_earlier_snapshot =
      session_.context.transaction != nullptr;
  for (std::size_t begin = 0; begin < step_count_;) {
    const Segment segment = find_segment(begin);
    is_standalone_ = segment.is_standalone;
    session_.context.transaction_state.has_only_queries = segment.has_only_queries;
    session_.context.transaction_state.is_single_query =
        segment.has_only_queries && segment.is_standalone && !has_further_query_;
    session_.transactions.begin_segment();
    if (segment.is_one_shot) {
      TRY(execute_one_shot(begin, segment.end));
      if (segment.end == step_count_) return {};
    } else {
      TRY(execute_steps(begin, segment.end));
    }
    begin = segment.end;
  }
  return commit_implicit_transaction();
}

StatementEffect Batch::get_effect(ParsedStatement& statement) {
  if (const auto* execute = statement.find_utility<ast::Execute>()) [[unlikely]] {
    const auto* target = session_.statements.find_statement(execute->name);
    if (!may_redefine_statements_ && target != nullptr &&
        (*target)->get_parsed().get_effect() == StatementEffect::kRead) {
      if (!inspects_plans_) return StatementEffect::kRead;
      // The plan of target does not show the side effects of the arguments.
      return std::max(StatementEffect::kSideEffect,
                      resolve_effect(*(*target)->share_parsed(), session_));
    }
  }
  return inspects_plans_ ? resolve_effect(statement, session_) : statement.get_effect();
}

StatementEffect Batch::inspect_plans(std::size_t begin, std::size_t end) {
  using enum StatementEffect;
  if (end - begin > kMaxPlannedStepCount) return kSideEffect;
  start_statement_timer();
  inspects_plans_ = true;
  const absl::Cleanup end_inspection = [&] { inspects_plans_ = false; };
  StatementEffect result = kRead;
  for (std::size_t step_index = begin; step_index < end; ++step_index) {
    yield_before_step(step_index);
    const StatementEffect effect = inspect_step(step_index, step_index == begin);
    if (effect == kWrite) return effect;
    if (effect == kSideEffect) result = effect;
  }
  return result;
}

Result<void> Batch::plan_unprepared_query(Portal& portal) {
  if (session_.context.is_one_shot() || !portal.statement->get_parsed().is_query()) return {};
  return session_.executor.plan_portal(portal);
}

void Batch::start_statement_timer() {
  if (statement_index_ < timed_statement_count_) return;
  timed_statement_count_ = statement_index_ + 1;
  session_.timer.start(session_.context.settings.get_values().statement_timeout);
}

Result<void> Batch::start_portal(Portal& portal) {
  restart_timer_at_next_step();
  TransactionState& state = session_.context.transaction_state;
  state.has_other_statement |=
      std::exchange(state.has_statement, true) || (!portal.commits_at_sync && step_count_ > 1);
  state.may_have_later_statement = !ends_transaction_;
  state.is_only_statement = is_standalone_ && !state.has_other_statement;
  return session_.executor.start_portal(portal, is_standalone_);
}

Batch::Segment Batch::find_segment(std::size_t begin) {
  const TransactionController& transactions = session_.transactions;
  if (transactions.has_fixed_modes() || transactions.get_status() == TransactionStatus::kFailed) {
    return {.end = begin + 1};
  }
  bool is_in_block = transactions.get_status() == TransactionStatus::kInBlock;
  std::size_t query_count = 0;
  may_redefine_statements_ = false;
  // A serializable result may be sent only after its reads are validated.
  bool needs_commit = session_.context.settings.is_serializable();
  for (std::size_t step_index = begin; step_index < step_count_; ++step_index) {
    yield_before_step(step_index);
    const StatementEffect effect = inspect_step(step_index, step_index == begin);
    is_in_block = is_in_block || effect == StatementEffect::kBegin;
    needs_commit = needs_commit || effect == StatementEffect::kWrite;
    switch (effect) {
      case StatementEffect::kNone:
        continue;
      case StatementEffect::kPrepare:
        may_redefine_statements_ = true;
        continue;
      case StatementEffect::kRead:
      case StatementEffect::kSideEffect:
      case StatementEffect::kWrite:
        ++query_count;
        continue;
      case StatementEffect::kBegin:
      case StatementEffect::kSetting:
        // These determine the options of the transaction, so they precede its one-shot part.
        if (query_count > 0) continue;
        break;
      case StatementEffect::kCommit:
        // The step then finds nothing left to commit, and only ends the block.
        if (query_count > 0 &&
            (needs_commit || inspect_plans(begin, step_index) == StatementEffect::kWrite)) {
          return {.end = step_index, .is_one_shot = true};
        }
        break;
      case StatementEffect::kInteractive:
        break;
    }
    const bool is_last = step_index + 1 == step_count_ && ends_transaction_;
    return {.end = step_index + 1, .is_standalone = is_last && !is_in_block && query_count == 0};
  }
  if (!ends_transaction_ || is_in_block || query_count == 0) return {.end = step_count_};
  const StatementEffect effect =
      needs_commit ? StatementEffect::kWrite : inspect_implicit_transaction(begin, query_count);
  return {.end = step_count_,
          .is_one_shot = effect == StatementEffect::kWrite,
          .is_standalone = query_count == 1,
          .has_only_queries = effect == StatementEffect::kRead};
}

// A single query can still get a current snapshot once its plan shows a side effect. A later query
// cannot, so several are inspected with the newest catalog.
StatementEffect Batch::inspect_implicit_transaction(std::size_t begin, std::size_t query_count) {
  using enum StatementEffect;
  if (query_count == 1 && !has_further_query_) {
    return inspect_plans(begin, step_count_) == kWrite ? kWrite : kRead;
  }
  return session_.transactions.refresh_catalog() ? inspect_plans(begin, step_count_) : kSideEffect;
}

Result<void> Batch::execute_steps(std::size_t begin, std::size_t end) {
  for (std::size_t step_index = begin; step_index < end; ++step_index) {
    yield_before_step(step_index);
    start_statement_timer();
    TRY(session_.transactions.prepare_late_retry());
    TRY(execute_step(step_index));
    if (session_.transactions.is_interactive()) {
      session_.context.runner->release_unused_turn(session_.context.get_shared_transaction());
    }
    if (session_.context.transaction_state.execution.has_new_lock) [[unlikely]] {
      TRY(session_.transactions.handle_new_lock());
    }
  }
  return {};
}

Result<void> Batch::execute_one_shot(std::size_t begin, std::size_t end) {
  ResultSink& sink = session_.context.sink;
  session_.statements.start_undo_log();
  bool has_failed_step = false;
  bool has_executed = false;

  // The timeout also covers the wait for a first execution, and is not restarted after a loss.
  start_statement_timer();
  sink.begin_withholding();
  TransactionState& state = session_.context.transaction_state;
  state.may_become_interactive = true;
  // The statements of a discarded execution do not precede those of the next one.
  const std::size_t first_index = statement_index_;
  const auto restore_statement_flags = [&, has_statement = state.has_statement,
                                        has_other_statement = state.has_other_statement] {
    state.has_statement = has_statement;
    state.has_other_statement = has_other_statement;
    statement_index_ = first_index;
  };
  // A restart for a lock, or for the first turns of rows, is no loss. Their number is limited.
  bool may_wait_for_turns = session_.context.settings.get_values().waits_on_conflict;
  auto lock_restart_count = state.lock_restart_count;
  const auto renew_timeouts = [&] {
    const bool is_restart =
        std::exchange(lock_restart_count, state.lock_restart_count) != state.lock_restart_count ||
        std::exchange(may_wait_for_turns, false);
    if (is_restart && timed_statement_count_ > first_index + 1)
      timed_statement_count_ = first_index;
  };
  Result<void> result = session_.transactions.run_one_shot([&] {
    is_reexecuting_ = std::exchange(has_executed, true);
    if (is_reexecuting_) {
      session_.undo_log.discard_requests();
      renew_timeouts();
    }
    restore_statement_flags();
    Result<void> steps_result = execute_steps(begin, end);
    has_failed_step = !steps_result;
    return steps_result;
  });
  // Other sessions have run during the commit.
  prefetch_memory(&session_, sizeof(session_));
  state.may_become_interactive = false;
  if (!result && result.error()->code == ErrorCode::kTransactionRollback &&
      state.execution.needs_statement_snapshots) [[unlikely]] {
    restore_statement_flags();
    return repeat_interactively(begin, end);
  }
  is_reexecuting_ = false;
  if (result && end == step_count_) result = commit_implicit_transaction();
  // The responses before a failed step stand, as in PostgreSQL. Other failures are reported alone.
  if (!result && !(has_failed_step && session_.context.runner->has_confirmed_failure())) {
    if (!has_executed) prepare_first_statement(begin);
    session_.statements.mark_changes_unacknowledged();
    session_.undo_log.discard_requests();
    if (replaces_unnamed_statement(begin, end)) session_.statements.remove_statement("");
  }
  session_.statements.end_undo_log();
  // A failed COMMIT ends its block.
  if (!result && has_executed && !has_failed_step && end < step_count_)
    std::ignore = session_.transactions.roll_back();
  sink.end_withholding();
  return result;
}

Result<void> Batch::repeat_interactively(std::size_t begin, std::size_t end) {
  session_.undo_log.reset_execution(ExecutionKind::kInteractive);
  session_.undo_log.discard_requests();
  session_.statements.end_undo_log();
  session_.context.sink.end_withholding();
  is_reexecuting_ = true;
  const Result<void> result = execute_steps(begin, end);
  is_reexecuting_ = false;
  return result && end == step_count_ ? commit_implicit_transaction() : result;
}

Result<void> Batch::commit_implicit_transaction() {
  if (!ends_transaction_ || session_.transactions.get_status() != TransactionStatus::kIdle) {
    return {};
  }
  return session_.executor.commit_implicit_transaction();
}

Result<void> locate_failure(Result<void> result, std::string_view sql) {
  if (result || result.error()->position == 0) return result;
  int& position = result.error()->position;
  position = static_cast<int>(count_characters(truncate_to_bytes(sql, position - 1))) + 1;
  return result;
}

}  // namespace quorate
