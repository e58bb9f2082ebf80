#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "sql/evaluator/expression_frame.h"
#include "sql/plan/node.h"
#include "types/size_limits.h"

namespace quorate::executor {

enum class Truth : std::uint8_t { kFalse, kTrue, kNull };

[[nodiscard]] inline Value make_value(Truth truth) {
  return truth == Truth::kNull ? Value() : Value::from_bool(truth == Truth::kTrue);
}

// Computes the AND, or else the OR, of a sequence of truth values.
class TruthFold {
 public:
  explicit TruthFold(bool is_conjunction)
      : result_(is_conjunction ? Truth::kTrue : Truth::kFalse),
        decisive_(is_conjunction ? Truth::kFalse : Truth::kTrue) {}

  // Returns true once later values cannot change the result.
  bool add_value(Truth truth) {
    if (truth == decisive_ || truth == Truth::kNull) result_ = truth;
    return truth == decisive_;
  }

  [[nodiscard]] Truth get_result() const { return result_; }

 private:
  Truth result_;
  Truth decisive_;
};

Result<Value> evaluate_expression(ExpressionFrame& frame, const Expression& expression);
Result<Truth> evaluate_condition(ExpressionFrame& frame, const Expression& condition);

// Returns the value of a slot, constant, parameter or filled cache, or else nullptr.
[[nodiscard]] inline const Value* find_stored_value(const ExpressionFrame& frame,
                                                    const Expression& expression) {
  if (const auto* reference = expression.get_if<plan::SlotReference>()) {
    return &frame.slots[reference->slot];
  }
  if (const auto* constant = expression.get_if<plan::Constant>()) return &constant->value;
  if (const auto* parameter = expression.get_if<plan::ParameterReference>()) {
    return &frame.parameters[parameter->index];
  }
  const auto* cache = expression.get_if<plan::CachedValue>();
  if (cache == nullptr) return nullptr;
  const std::optional<Value>& value = frame.cached_values[cache->index];
  return value ? &*value : nullptr;
}

// Evaluates an expression for which find_stored_value has returned nullptr.
Result<void> compute_into(ExpressionFrame& frame, const Expression& expression, Value& target);

// target is written last, so it can be a slot that expression reads.
[[gnu::always_inline]] inline Result<void> evaluate_into(ExpressionFrame& frame,
                                                         const Expression& expression,
                                                         Value& target) {
  const Value* value = find_stored_value(frame, expression);
  if (value == nullptr) return compute_into(frame, expression, target);
  target = *value;
  return {};
}

// Resizes row to hold the results.
template <typename Values>
Result<void> evaluate_row(ExpressionFrame& frame, std::span<const Expression> expressions,
                          Values& row) {
  row.resize(expressions.size());
  std::size_t byte_count = 0;
  for (std::size_t index = 0; index < expressions.size() && byte_count <= kMaxRowValueBytes;
       ++index) {
    TRY(evaluate_into(frame, expressions[index], row[index]));
    byte_count += row[index].get_string_heap_size();
  }
  return frame.count_row_bytes(byte_count);
}

Result<void> evaluate_assignments(ExpressionFrame& frame,
                                  std::span<const plan::Assignment> assignments);

// Returns whether all of conjuncts are true.
[[gnu::always_inline]] inline Result<bool> evaluate_conjuncts(
    ExpressionFrame& frame, std::span<const Expression> conjuncts) {
  for (const Expression& conjunct : conjuncts) {
    TRY(frame.count_elements(1));
    if (TRY(evaluate_condition(frame, conjunct)) != Truth::kTrue) return false;
  }
  return true;
}

Result<Truth> evaluate_predicate(ExpressionFrame& frame, const plan::Predicate& predicate,
                                 const Value& left, const Value& right);

}  // namespace quorate::executor
