#include "sql/executor/early_evaluation.h"

#include <algorithm>

#include "base/overloaded.h"
#include "sql/evaluator/evaluator.h"
#include "sql/table/constraint_violation.h"

namespace quorate::executor {

bool has_stateless_evaluation(const Expression& expression) {
  // There is no default case, so a new kind of node does not compile until it is classified.
  const bool is_stateless = std::visit(
      Overloaded{[](const plan::Constant&) { return true; },
                 [](const plan::SlotReference&) { return true; },
                 [](const plan::ParameterReference&) { return true; },
                 [](const plan::Comparison&) { return true; },
                 [](const plan::ArrayComparison&) { return true; },
                 [](const plan::CachedValue&) { return true; },
                 [](const plan::Construct&) { return true; },
                 [](const plan::FunctionCall& call) {
                   return call.function->volatility != Volatility::kVolatile;
                 },
                 [](const plan::SystemCall& call) {
                   const SystemFunction& function = *call.function;
                   return !function.routine && !function.is_volatile && !function.is_writing;
                 },
                 [](const plan::SubqueryReference&) { return false; }},
      expression.node);
  return is_stateless && std::ranges::all_of(expression.operands, has_stateless_evaluation);
}

Result<std::optional<Value>> evaluate_early(ExpressionFrame& frame, const Expression& expression) {
  Result<Value> value = evaluate_expression(frame, expression);
  if (!value && is_row_error(value.error()) && has_stateless_evaluation(expression))
    return std::nullopt;
  return std::optional(TRY(std::move(value)));
}

}  // namespace quorate::executor
