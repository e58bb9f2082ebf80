#pragma once

#include <absl/functional/function_ref.h>

#include "sql/session/transaction_controller.h"

namespace quorate {

// A statement of an interactive transaction that writes or locks rows. Before its result is sent,
// it waits for the open transactions that have written the same ones. If one of them has won, it
// runs again on a newer snapshot where no result already sent forbids that, and otherwise fails.
class ContendedStatement {
 public:
  // Call after TransactionController::begin_statement, and before the statement changes any state.
  ContendedStatement(SessionContext& context, TransactionController& transactions);

  // Call after open_rows, which executes the statement and opens rows.
  Result<void> resolve_conflicts(const CachedPlan& plan, RowStream& rows,
                                 absl::FunctionRef<Result<void>()> open_rows);

 private:
  [[nodiscard]] bool should_wait(const Plan& plan) const;
  [[nodiscard]] bool can_restart() const;
  // Returns to the state before the statement, on a newer snapshot, or fails with conflict.
  Result<void> restart_transaction(StatementKind kind, Error conflict);

  SessionContext& context_;
  TransactionController& transactions_;
  TransactionState& state_ = context_.transaction_state;
  // Set if a restart does not have to repeat the earlier statements.
  bool is_first_;
  Settings::Snapshot settings_;
  std::uint64_t random_counter_;
};

}  // namespace quorate
