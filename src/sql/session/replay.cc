#include "sql/session/replay.h"

#include <absl/cleanup/cleanup.h>

#include <utility>

#include "sql/context/prepared_statement.h"
#include "sql/session/row_stream.h"
#include "txn/conflict_error.h"

namespace quorate {
namespace {

Result<bool> execute_and_compare(SessionContext& context, TransactionController& transactions) {
  const absl::Cleanup restore_state = [&, settings = context.settings.get_snapshot(),
                                       timestamp = context.evaluation.statement_timestamp] {
    context.settings.restore_snapshot(settings);
    context.evaluation.statement_timestamp = timestamp;
  };
  // Statements that shared a timestamp still do.
  std::int64_t recorded_timestamp = context.evaluation.transaction_timestamp;
  context.evaluation.statement_timestamp = recorded_timestamp;
  for (const ReplayLog::Entry& entry : context.transaction_state.replay_log.get_entries()) {
    context.settings.restore_snapshot(entry.settings);
    // A statement that follows a row lock must be dated after the winner of that lock.
    if (std::exchange(recorded_timestamp, entry.statement_timestamp) != entry.statement_timestamp)
      context.evaluation.statement_timestamp = context.read_clock();
    const auto digest = std::make_shared<ResultDigest>();
    std::shared_ptr<CachedPlan> plan = TRY(transactions.begin_query(*entry.statement));
    RowStream rows;
    // Reads as far as the client did.
    const ResultDigest& expected = *entry.digest;
    const std::uint64_t read_count = expected.read_row_count + (expected.has_reached_end ? 1 : 0);
    if (read_count == 0 && is_computed_by_fetch(*plan->plan)) continue;
    TRY(rows.open(context, std::move(plan), entry.parameters, digest));
    for (std::uint64_t count = 0; count < read_count; ++count) {
      TRY(rows.read_row());
    }
    if (*digest != expected) return false;
    if (context.transaction_state.execution.has_new_lock) TRY(transactions.handle_new_lock());
  }
  return true;
}

}  // namespace

Result<bool> replay_queries(SessionContext& context, TransactionController& transactions) {
  Result<bool> is_unchanged = execute_and_compare(context, transactions);
  if (!is_unchanged && is_data_error(is_unchanged.error()->code)) return false;
  return is_unchanged;
}

}  // namespace quorate
