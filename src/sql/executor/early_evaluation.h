#pragma once

// Evaluation of a search key for an estimate, a pruning or a filter, before any row needs the
// value.

#include <optional>

#include "sql/evaluator/expression_frame.h"

namespace quorate::executor {

// Returns whether a failed evaluation of expression leaves no write and no partial result, so that
// the next evaluation fails in the same way. That excludes every subquery and routine.
[[nodiscard]] bool has_stateless_evaluation(const Expression& expression);

// Returns nullopt instead of an error in the values of an expression that has a stateless
// evaluation. The first row that needs the value raises that error. Any other error is returned,
// and must end the statement.
Result<std::optional<Value>> evaluate_early(ExpressionFrame& frame, const Expression& expression);

}  // namespace quorate::executor
