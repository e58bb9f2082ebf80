#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <span>

#include "base/result.h"
#include "sql/catalog/statement_context.h"
#include "sql/plan/plan.h"

namespace quorate {

// Runs one plan, any number of times. Keep it between runs: it reuses its buffers. Used by one
// fiber at a time, and it can stay open while the transaction runs other statements.
class Execution {
 public:
  explicit Execution(std::shared_ptr<const Plan> plan);
  Execution(const Execution&) = delete;
  Execution& operator=(const Execution&) = delete;
  ~Execution();

  // Starts a run with a copy of parameters, which have the plan's parameter_types. A plan that
  // is_modifying makes all its writes here. context must stay valid until close.
  Result<void> open(StatementContext& context, std::span<const Value> parameters);

  // Makes the runs that body starts parts of one statement, so that the stable routines of each see
  // the tables as they were before the first. Requires a closed execution of an INSERT ... VALUES.
  Result<void> run_as_one_statement(StatementContext& context,
                                    absl::FunctionRef<Result<void>()> body);

  // Moves to the first or next result row. Returns false at the end, and on every later call.
  Result<bool> advance();

  // Valid until the next call of advance or close.
  [[nodiscard]] std::span<const Value> get_row() const;

  // Returns the count for the command tag: the rows changed by INSERT, UPDATE or DELETE, or the
  // rows that a SELECT has returned so far.
  [[nodiscard]] std::uint64_t get_row_count() const;

  // Must be called before the next open and before the transaction ends, also after a failure.
  // Harmless on a closed execution. Does not suspend.
  void close();

 private:
  class State;

  std::unique_ptr<State> state_;
};

}  // namespace quorate
