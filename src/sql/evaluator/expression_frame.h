#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "sql/catalog/statement_context.h"
#include "sql/evaluator/large_values.h"
#include "sql/plan/expression.h"

namespace quorate::executor {

using plan::Expression;
using plan::Slot;
using Row = std::span<const Value>;

[[nodiscard]] inline bool has_null(Row row) {
  return std::ranges::any_of(row, &Value::is_null);
}

// The state that expressions read and update while they are evaluated.
class ExpressionFrame {
 public:
  ExpressionFrame() = default;
  ExpressionFrame(const ExpressionFrame&) = delete;
  ExpressionFrame& operator=(const ExpressionFrame&) = delete;
  virtual ~ExpressionFrame() = default;

  // Fails unless the frame belongs to a query.
  virtual Result<Value> evaluate_subquery(const plan::SubqueryReference& reference,
                                          std::span<const Value> operands);

  [[nodiscard]] Result<void> check_for_interrupt() const {
    return context->transaction->check_for_interrupt();
  }

  // Takes the size of a row or argument list that is being evaluated. Fails if it is too large.
  // Also lets other fibers run after enough bytes, since check_for_interrupt assumes small steps.
  Result<void> count_row_bytes(std::size_t byte_count) {
    processed_bytes_ += byte_count;
    return processed_bytes_ < kBytesPerTimeSlice ? Result<void>() : end_time_slice(byte_count);
  }

  // Like count_row_bytes, for the elements of a list that is evaluated for each row.
  Result<void> count_elements(std::size_t element_count) {
    return count_row_bytes(std::min(element_count * kBytesPerElement, kBytesPerTimeSlice));
  }

  // Takes a value that was just computed or read.
  Result<void> count_new_value(const Value& value) {
    return value.is_shared() ? count_allocated_value(value) : Result<void>();
  }

  // For a frame that stays between evaluations. The caller must count what it keeps of the result.
  void release_large_values() { large_values_.clear(); }

  StatementContext* context = nullptr;
  MemoryLimits memory_limits;
  std::vector<Value> slots;
  std::vector<Value> parameters;
  // See plan::Construct::kLet.
  const Value* subject = nullptr;
  std::vector<std::optional<Value>> cached_values;

 protected:
  void clear_values();

 private:
  static constexpr std::size_t kBytesPerTimeSlice = std::size_t{1} << 20U;
  static constexpr std::size_t kBytesPerElement = 16;

  Result<void> count_allocated_value(const Value& value);
  Result<void> end_time_slice(std::size_t row_bytes);

  std::size_t processed_bytes_ = 0;
  LargeValues large_values_{memory_limits};
};

}  // namespace quorate::executor
