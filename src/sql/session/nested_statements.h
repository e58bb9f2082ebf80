#pragma once

#include <cstdint>

#include "sql/context/nested_executor.h"
#include "sql/session/statement_executor.h"

namespace quorate {

class NestedStatementExecutor final : public NestedExecutor {
 public:
  NestedStatementExecutor(SessionContext& context, UndoLog& undo_log,
                          TransactionController& transactions, StatementExecutor& executor)
      : context_(context), undo_log_(undo_log), transactions_(transactions), executor_(executor) {}

  Result<NestedResult> execute_statement(const NestedStatement& statement,
                                         RowConsumer consume_row) override;
  Result<std::optional<Error>> run_subtransaction(absl::FunctionRef<Result<void>()> body) override;
  Result<void> check_for_interrupt() override;

 private:
  Result<void> check_depth();
  Result<void> start_portal(const NestedStatement& statement, Portal& portal);
  // Starts plan at the current snapshot, as a part of the enclosing statement.
  Result<void> start_inline_query(const std::shared_ptr<CachedPlan>& plan, Portal& portal);

  SessionContext& context_;
  UndoLog& undo_log_;
  TransactionController& transactions_;
  StatementExecutor& executor_;
  int depth_ = 0;
  // That of the outermost nested statement.
  std::uintptr_t stack_address_ = 0;
};

}  // namespace quorate
