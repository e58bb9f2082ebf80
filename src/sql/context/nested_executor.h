#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "sql/plan_cache/statement_cache.h"

namespace quorate {

// Deeper nesting fails with kStatementTooComplex, as does nesting that uses too much stack.
inline constexpr int kMaxStatementDepth = 1000;

class PreparedStatement;

struct NestedStatement {
  // Keeps its plan between executions.
  std::shared_ptr<ParsedStatement> parsed;
  std::span<const Value> parameters;
  // May be null. Must be equal in every execution of parsed.
  const NamedParameters* names = nullptr;
  // Unless null, receives NestedResult::columns before the first row.
  std::shared_ptr<const std::vector<ResultColumn>>* columns = nullptr;
  // If set, the consumer discards the rows after this many.
  std::optional<std::uint64_t> row_limit = std::nullopt;
};

struct NestedResult {
  // Null if the statement returns no rows.
  std::shared_ptr<const std::vector<ResultColumn>> columns;
  // The number of changed rows, or else of consumed ones.
  std::uint64_t row_count = 0;
  // See ParsedStatement::is_query.
  bool is_query = false;
  // Keeping it spares the next execution its preparation.
  std::shared_ptr<PreparedStatement> prepared;
  // Null unless is_query.
  std::shared_ptr<CachedPlan> plan;
};

// Runs statements in the middle of another one, such as those of a function.
class NestedExecutor {
 public:
  // Returns false to discard the remaining rows. Must not run a statement.
  using RowConsumer = absl::FunctionRef<Result<bool>(std::span<const Value> row)>;

  virtual ~NestedExecutor() = default;

  // Runs statement in a StatementFrame of its own, including its end-of-statement events. Fails
  // with kFeatureNotSupported beyond the TableAccess that the enclosing statements permit, and for
  // transaction control, cursors, COPY and DISCARD.
  virtual Result<NestedResult> execute_statement(const NestedStatement& statement,
                                                 RowConsumer consume_row) = 0;

  // If body fails with an error that SQL may handle, undoes its effects and returns that error as
  // the value. Its reads still count at the commit. Conflicts, restarts, cancellations and
  // failures of the cluster are returned as failures.
  virtual Result<std::optional<Error>> run_subtransaction(
      absl::FunctionRef<Result<void>()> body) = 0;

  // Runs the body of a routine in a StatementFrame of its own. Unless is_volatile, its statements
  // only read, at the snapshot of the caller.
  virtual Result<Value> run_routine_body(bool is_volatile,
                                         absl::FunctionRef<Result<Value>()> body) = 0;

  // See StatementContext.
  virtual Result<Value> call_routine(const RoutineCall& call, std::span<const Value> arguments,
                                     RowStore* rows) = 0;
  virtual Result<Value> call_trigger(const TriggerCall& call) = 0;

  // Returns false where PostgreSQL permits COMMIT: in DO or a procedure that is a whole
  // transaction, or that such a program calls outside an exception block.
  [[nodiscard]] virtual bool is_atomic() const = 0;

  // Lets other connections run, and fails after a cancellation. Call in each iteration of a loop.
  virtual Result<void> check_for_interrupt() = 0;
  // Declares that the program is not polling. Call at the start of DO, and in each iteration of a
  // loop that ends without the commit of another transaction.
  virtual void record_progress() = 0;
};

}  // namespace quorate
