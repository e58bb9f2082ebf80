#include "sql/evaluator/expression_frame.h"

#include "sql/plan/yield.h"
#include "types/size_limits.h"

namespace quorate::executor {

Result<Value> ExpressionFrame::evaluate_subquery(const plan::SubqueryReference& /*reference*/,
                                                 std::span<const Value> /*operands*/) {
  return make_error(ErrorCode::kFeatureNotSupported, "cannot use a subquery outside a query");
}

Result<void> ExpressionFrame::count_allocated_value(const Value& value) {
  TRY(large_values_.track_value(value, *context->statement));
  return count_row_bytes(value.get_string_heap_size());
}

Result<void> ExpressionFrame::end_time_slice(std::size_t row_bytes) {
  TRY(check_row_size(row_bytes));
  processed_bytes_ = 0;
  return yield_statement(*context);
}

void ExpressionFrame::clear_values() {
  for (Value& value : slots) {
    value = Value();
  }
  parameters.clear();
  processed_bytes_ = 0;
  large_values_.clear();
  std::ranges::fill(cached_values, std::nullopt);
}

}  // namespace quorate::executor
