#pragma once

#include <cstdint>

#include "sql/context/nested_executor.h"
#include "sql/session/polling_detector.h"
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
  Result<Value> run_routine_body(bool is_volatile,
                                 absl::FunctionRef<Result<Value>()> body) override;
  Result<Value> call_routine(const RoutineCall& call, std::span<const Value> arguments,
                             RowStore* rows) override;
  Result<Value> call_trigger(const TriggerCall& call) override;
  [[nodiscard]] bool is_atomic() const override;
  Result<void> check_for_interrupt() override;
  void record_progress() override { polling_detector_.clear_reads(); }

 private:
  Result<void> check_depth();
  Result<void> check_snapshot_age();
  // Makes frame that of the innermost statement until the result is destroyed.
  auto push_frame(StatementFrame& frame);
  [[nodiscard]] TableAccess get_nested_access() const;
  // Counts towards is_atomic until the result is destroyed.
  auto enter_atomic_scope(bool is_atomic = true);
  // Returns whether the current statement has TableAccess::kRead, although it belongs to a
  // volatile routine.
  [[nodiscard]] bool lacks_own_snapshot() const;
  // Returns a current snapshot for a query of a volatile routine whose caller keeps an older one,
  // or null if that of the transaction serves.
  Result<std::unique_ptr<Transaction>> open_own_snapshot(const CachedPlan* plan);
  // Returns whether the outermost embedded call has been reading tables for kMaxSnapshotAge.
  bool record_embedded_read();
  // Returns the plan of a query, and otherwise null.
  Result<std::shared_ptr<CachedPlan>> prepare_portal(const NestedStatement& statement,
                                                     Portal& portal);
  Result<void> start_portal(const std::shared_ptr<CachedPlan>& plan, Portal& portal);
  // Starts plan at the current snapshot, as a part of the enclosing statement.
  Result<void> start_inline_query(const std::shared_ptr<CachedPlan>& plan, Portal& portal);

  SessionContext& context_;
  UndoLog& undo_log_;
  TransactionController& transactions_;
  StatementExecutor& executor_;
  int depth_ = 0;
  int atomic_depth_ = 0;
  // The number of enclosing statements that use a result of open_own_snapshot.
  int snapshot_depth_ = 0;
  // A routine is running whose caller keeps its snapshot.
  bool is_in_embedded_call_ = false;
  // The time of the first table read of the outermost such call.
  std::optional<MonotonicTime> embedded_read_time_;
  PollingDetector polling_detector_;
  // The innermost statement is a nested one, and has not called a routine yet.
  bool precedes_first_call_ = false;
  // That of the outermost nested statement.
  std::uintptr_t stack_address_ = 0;
};

}  // namespace quorate
