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
inline constexpr int kMaxStatementDepth = 200;

struct NestedStatement {
  // Keeps its plan between executions.
  std::shared_ptr<ParsedStatement> parsed;
  std::span<const Value> parameters;
  // May be null. Must be equal in every execution of parsed.
  const NamedParameters* names = nullptr;
};

struct NestedResult {
  // Null if the statement returns no rows.
  std::shared_ptr<const std::vector<ResultColumn>> columns;
  // The number of changed rows, or else of consumed ones.
  std::uint64_t row_count = 0;
  // See ParsedStatement::is_query.
  bool is_query = false;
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

  // Lets other connections run, and fails after a cancellation. Call in each iteration of a loop.
  virtual Result<void> check_for_interrupt() = 0;
};

}  // namespace quorate
