#include "sql/session/contended_statement.h"

#include <algorithm>

#include "base/probe.h"
#include "sql/session/replay.h"

namespace quorate {
namespace {

// Each restart may repeat the whole transaction so far.
constexpr std::uint8_t kMaxRestartCount = 8;

}  // namespace

ContendedStatement::ContendedStatement(SessionContext& context, TransactionController& transactions)
    : context_(context),
      transactions_(transactions),
      is_first_(!state_.execution.has_writing_statement && state_.sequence_log.is_empty() &&
                (!state_.execution.has_read_tables || transactions.renews_snapshot())),
      settings_(context.settings.get_snapshot()),
      random_counter_(context.evaluation.random.counter) {}

Result<void> ContendedStatement::resolve_conflicts(const CachedPlan& plan, RowStream& rows,
                                                   absl::FunctionRef<Result<void>()> open_rows) {
  while (should_wait(*plan.plan)) {
    // A query locks a row only when it returns it.
    TRY(rows.prefetch_row());
    if (!should_wait(*plan.plan)) break;
    Result<void> result = context_.runner->wait_for_rivals(*context_.transaction);
    if (result || result.error()->code != ErrorCode::kSerializationFailure) return result;
    // The replay at the commit may still succeed.
    if (!can_restart()) return state_.replay_log.is_recording() ? Result<void>() : result;
    rows.close();
    TRY(restart_transaction(plan.kind, std::move(result.error())));
    TRY(open_rows());
  }
  return {};
}

// A rollback to a savepoint could undo the write, and an advisory lock already orders the rivals. A
// row count rarely changes in a replay, which is then faster than taking turns.
bool ContendedStatement::should_wait(const Plan& plan) const {
  return state_.execution.savepoints.empty() && context_.find_locks() == nullptr &&
         state_.statement_restart_count < kMaxRestartCount &&
         (plan.returns_rows || !state_.replay_log.is_recording());
}

// The unread rows of an earlier query would still be those of the old snapshot.
bool ContendedStatement::can_restart() const {
  if (state_.id) return false;
  if (is_first_ || !state_.replay_log.is_recording()) return is_first_;
  const auto entries = state_.replay_log.get_entries();
  return std::ranges::all_of(entries.first(entries.size() - 1),
                             [](const auto& entry) { return entry.digest->has_reached_end; });
}

Result<void> ContendedStatement::restart_transaction(StatementKind kind, Error conflict) {
  PROBE("session.restarted_statement");
  ++state_.statement_restart_count;
  const std::uint64_t schema_version = context_.transaction->get_schema_version();
  const auto check_schema = [&]() -> Result<void> {
    if (context_.transaction->get_schema_version() == schema_version) return {};
    return Failure(conflict);
  };
  state_.replay_log.remove_last_query();
  state_.execution.deferred_checks.clear();
  context_.settings.restore_snapshot(settings_);
  context_.sequences.rewind_transaction();
  TRY(transactions_.replace_snapshot());
  TRY(check_schema());
  // An emptied log would replay nothing, and so drop the earlier writes.
  if (!is_first_ && !state_.replay_log.is_recording()) return Failure(std::move(conflict));
  context_.evaluation.random.counter = is_first_ ? random_counter_ : 0;
  if (!is_first_ && !TRY(replay_queries(context_))) {
    conflict->detail = kChangedResultDetail;
    return Failure(std::move(conflict));
  }
  TRY(context_.transaction->begin_statement(kind));
  // Under READ COMMITTED, each statement may have taken another snapshot.
  return check_schema();
}

}  // namespace quorate
