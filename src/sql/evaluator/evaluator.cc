#include "sql/evaluator/evaluator.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "types/comparison.h"

namespace quorate::executor {
namespace {

using plan::Construct;
using Arguments = absl::InlinedVector<Value, 3>;

Truth make_truth(bool value) {
  return value ? Truth::kTrue : Truth::kFalse;
}

Truth negate_truth(Truth truth) {
  return truth == Truth::kNull ? truth : make_truth(truth == Truth::kFalse);
}

Truth get_truth(const Value& value) {
  return value.is_null() ? Truth::kNull : make_truth(value.get_bool());
}

Truth apply_comparison(plan::Comparison comparison, const Value& left, const Value& right) {
  if (left.is_null() || right.is_null()) return Truth::kNull;
  return make_truth(
      satisfies_operator(comparison.comparison, compare_values(comparison.type, left, right)));
}

// Evaluates the two operands of expression, copying neither if it is already stored.
template <typename Combine>
Result<Truth> combine_operands(ExpressionFrame& frame, const Expression& expression,
                               Combine combine) {
  const Value* left = find_stored_value(frame, expression.operands[0]);
  const Value* right = find_stored_value(frame, expression.operands[1]);
  if (left != nullptr && right != nullptr) [[likely]] {
    return combine(*left, *right);
  }
  std::array<Value, 2> values;
  TRY(evaluate_into(frame, expression.operands[0], values[0]));
  if (right != nullptr) return combine(values[0], *right);
  TRY(evaluate_into(frame, expression.operands[1], values[1]));
  return combine(values[0], values[1]);
}

auto make_less(TypeId type) {
  return [type](const Value& left, const Value& right) {
    return std::is_lt(compare_values(type, left, right));
  };
}

// A merge sort, so that the execution can yield or be cancelled between merges.
Result<void> sort_elements(ExpressionFrame& frame, TypeId type, std::span<Value> elements) {
  constexpr std::size_t kMaxRunLength = 1024;
  if (elements.size() <= kMaxRunLength) {
    std::ranges::sort(elements, make_less(type));
  } else {
    const std::span<Value> first_half = elements.first(elements.size() / 2);
    const std::span<Value> second_half = elements.subspan(first_half.size());
    TRY(sort_elements(frame, type, first_half));
    TRY(sort_elements(frame, type, second_half));
    std::vector<Value> merged;
    merged.reserve(elements.size());
    std::ranges::merge(first_half, second_half, std::back_inserter(merged), make_less(type));
    std::ranges::move(merged, elements.begin());
  }
  return frame.count_elements(elements.size());
}

Result<Value> compute_cached_value(ExpressionFrame& frame, plan::CachedValue cache,
                                   const Expression& operand) {
  Value value = TRY(evaluate_expression(frame, operand));
  if (!cache.sorted_element_type || value.is_null()) return value;
  std::vector<Value> elements(value.get_array().begin(), value.get_array().end());
  TRY(sort_elements(frame, *cache.sorted_element_type, elements));
  return Value::from_array(std::move(elements));
}

// Requires that NULLs are last in elements.
Truth search_sorted_array(TypeId type, const Value& value, Row elements) {
  if (elements.empty()) return Truth::kFalse;
  if (value.is_null()) return Truth::kNull;
  const bool is_found = std::ranges::binary_search(elements, value, make_less(type));
  return !is_found && elements.back().is_null() ? Truth::kNull : make_truth(is_found);
}

Result<Truth> compare_with_array(ExpressionFrame& frame, const plan::ArrayComparison& comparison,
                                 const Value& value, const Value& array) {
  if (array.is_null()) return Truth::kNull;
  if (comparison.is_sorted) {
    const TypeId type = std::get<plan::Comparison>(comparison.predicate).type;
    const Truth is_member = search_sorted_array(type, value, array.get_array());
    return comparison.is_all ? negate_truth(is_member) : is_member;
  }
  TRY(frame.count_elements(array.get_array().size()));
  TruthFold fold(comparison.is_all);
  for (const Value& element : array.get_array()) {
    if (fold.add_value(TRY(evaluate_predicate(frame, comparison.predicate, value, element)))) break;
  }
  return fold.get_result();
}

Result<Truth> evaluate_connective(ExpressionFrame& frame, const Expression& expression,
                                  bool is_conjunction) {
  TRY(frame.count_elements(expression.operands.size()));
  TruthFold fold(is_conjunction);
  for (const Expression& operand : expression.operands) {
    if (fold.add_value(TRY(evaluate_condition(frame, operand)))) break;
  }
  return fold.get_result();
}

Result<Value> evaluate_case(ExpressionFrame& frame, std::span<const Expression> operands) {
  for (; operands.size() > 1; operands = operands.subspan(2)) {
    if (TRY(evaluate_condition(frame, operands[0])) == Truth::kTrue) {
      return evaluate_expression(frame, operands[1]);
    }
  }
  return evaluate_expression(frame, operands[0]);
}

Result<Value> evaluate_coalesce(ExpressionFrame& frame, std::span<const Expression> operands) {
  for (const Expression& operand : operands) {
    Value value = TRY(evaluate_expression(frame, operand));
    if (!value.is_null()) return value;
  }
  return Value();
}

// Returns the non-null operand that has the given order relative to all others.
Result<Value> evaluate_extreme(ExpressionFrame& frame, const Expression& expression,
                               std::weak_ordering order) {
  Value extreme;
  for (const Expression& operand : expression.operands) {
    Value value = TRY(evaluate_expression(frame, operand));
    if (value.is_null()) continue;
    if (extreme.is_null() || compare_values(expression.type.id, value, extreme) == order) {
      extreme = std::move(value);
    }
  }
  return extreme;
}

Result<Value> evaluate_array(ExpressionFrame& frame, std::span<const Expression> operands) {
  std::vector<Value> elements;
  TRY(evaluate_row(frame, operands, elements));
  return Value::from_array(std::move(elements));
}

Result<Value> evaluate_let(ExpressionFrame& frame, std::span<const Expression> operands) {
  const Value subject = TRY(evaluate_expression(frame, operands[0]));
  const Value* outer_subject = std::exchange(frame.subject, &subject);
  Result<Value> result = evaluate_expression(frame, operands[1]);
  frame.subject = outer_subject;
  return result;
}

[[gnu::always_inline]] inline Result<void> call_function(ExpressionFrame& frame,
                                                         const Function& function, Row arguments,
                                                         Value& target) {
  Result<Value> result = function.evaluate(arguments, frame.context->evaluation);
  if (!result) [[unlikely]] {
    return Failure(std::move(result.error()));
  }
  target = std::move(*result);
  return frame.count_new_value(target);
}

// Evaluates each kind of node. Those that are always boolean are left to evaluate_condition.
struct ValueEvaluator {
  ExpressionFrame& frame;
  const Expression& expression;

  Result<Value> operator()(const plan::Constant& constant) const { return constant.value; }
  Result<Value> operator()(plan::SlotReference reference) const {
    return frame.slots[reference.slot];
  }
  Result<Value> operator()(plan::ParameterReference parameter) const {
    return frame.parameters[parameter.index];
  }

  Result<Value> operator()(const plan::FunctionCall& /*call*/) const {
    Value result;
    TRY(compute_into(frame, expression, result));
    return result;
  }

  Result<Value> operator()(const plan::SystemCall& call) const {
    Arguments arguments;
    TRY(evaluate_row(frame, expression.operands, arguments));
    if (call.function->is_strict && has_null(arguments)) return Value();
    if (call.function->is_volatile && frame.context->statement->is_reading_ahead &&
        !(call.function->routine && frame.context->statement->probes_routines)) [[unlikely]] {
      return make_error(ErrorCode::kFeatureNotSupported,
                        "fetching a row that calls {} is not supported after a write or savepoint "
                        "has buffered its cursor",
                        call.function->name);
    }
    if (const std::optional<RoutineCall>& routine = call.function->routine) {
      return frame.context->call_routine(*routine, arguments, /*rows=*/nullptr);
    }
    return call.function->evaluate(*frame.context, arguments);
  }

  Result<Value> operator()(const plan::SubqueryReference& reference) const {
    Arguments operands;
    TRY(evaluate_row(frame, expression.operands, operands));
    return frame.evaluate_subquery(reference, operands);
  }

  Result<Value> operator()(plan::CachedValue cache) const {
    std::optional<Value>& value = frame.cached_values[cache.index];
    if (!value) value = TRY(compute_cached_value(frame, cache, expression.operands[0]));
    return *value;
  }

  Result<Value> operator()(plan::Comparison /*comparison*/) const { return evaluate_boolean(); }
  Result<Value> operator()(const plan::ArrayComparison& /*comparison*/) const {
    return evaluate_boolean();
  }

  Result<Value> operator()(Construct construct) const {
    TRY(frame.count_elements(expression.operands.size()));
    switch (construct) {
      case Construct::kCase:
        return evaluate_case(frame, expression.operands);
      case Construct::kCoalesce:
        return evaluate_coalesce(frame, expression.operands);
      case Construct::kGreatest:
        return evaluate_extreme(frame, expression, std::weak_ordering::greater);
      case Construct::kLeast:
        return evaluate_extreme(frame, expression, std::weak_ordering::less);
      case Construct::kArray:
        return evaluate_array(frame, expression.operands);
      case Construct::kLet:
        return evaluate_let(frame, expression.operands);
      case Construct::kSubject:
        return *frame.subject;
      default:
        return evaluate_boolean();
    }
  }

  [[nodiscard]] Result<Value> evaluate_boolean() const {
    return make_value(TRY(evaluate_condition(frame, expression)));
  }
};

Result<Truth> evaluate_construct(ExpressionFrame& frame, const Expression& condition,
                                 Construct construct) {
  switch (construct) {
    case Construct::kAnd:
    case Construct::kOr:
      return evaluate_connective(frame, condition, construct == Construct::kAnd);
    case Construct::kNot:
      return negate_truth(TRY(evaluate_condition(frame, condition.operands[0])));
    case Construct::kIsNull:
      return make_truth(TRY(evaluate_expression(frame, condition.operands[0])).is_null());
    case Construct::kIsTrue:
      return make_truth(TRY(evaluate_condition(frame, condition.operands[0])) == Truth::kTrue);
    case Construct::kIsDistinct:
      return combine_operands(frame, condition, [&](const Value& left, const Value& right) {
        return make_truth(std::is_neq(compare_values(condition.operands[0].type.id, left, right)));
      });
    default:
      return get_truth(TRY(evaluate_expression(frame, condition)));
  }
}

}  // namespace

Result<void> compute_into(ExpressionFrame& frame, const Expression& expression, Value& target) {
  const auto* call = expression.get_if<plan::FunctionCall>();
  if (call == nullptr) {
    target = TRY(evaluate_expression(frame, expression));
    return {};
  }
  const std::span<const Expression> operands = expression.operands;
  // Operators and casts are most of the calls.
  std::array<Value, 2> pair;
  if (operands.empty() || operands.size() > pair.size()) {
    Arguments arguments;
    TRY(evaluate_row(frame, operands, arguments));
    return call_function(frame, *call->function, arguments, target);
  }
  TRY(evaluate_into(frame, operands[0], pair[0]));
  if (operands.size() == 2) TRY(evaluate_into(frame, operands[1], pair[1]));
  TRY(frame.count_row_bytes(pair[0].get_string_heap_size() + pair[1].get_string_heap_size()));
  return call_function(frame, *call->function, Row(pair).first(operands.size()), target);
}

Result<Value> evaluate_expression(ExpressionFrame& frame, const Expression& expression) {
  return std::visit(ValueEvaluator{frame, expression}, expression.node);
}

Result<Truth> evaluate_condition(ExpressionFrame& frame, const Expression& condition) {
  if (const auto* comparison = condition.get_if<plan::Comparison>()) {
    return combine_operands(frame, condition, [&](const Value& left, const Value& right) {
      return apply_comparison(*comparison, left, right);
    });
  }
  if (const auto* construct = condition.get_if<Construct>()) {
    return evaluate_construct(frame, condition, *construct);
  }
  if (const auto* comparison = condition.get_if<plan::ArrayComparison>()) {
    return combine_operands(frame, condition, [&](const Value& value, const Value& array) {
      return compare_with_array(frame, *comparison, value, array);
    });
  }
  return get_truth(TRY(evaluate_expression(frame, condition)));
}

Result<void> evaluate_assignments(ExpressionFrame& frame,
                                  std::span<const plan::Assignment> assignments) {
  std::size_t byte_count = 0;
  for (const plan::Assignment& assignment : assignments) {
    TRY(evaluate_into(frame, assignment.value, frame.slots[assignment.slot]));
    byte_count += frame.slots[assignment.slot].get_string_heap_size();
  }
  return frame.count_row_bytes(byte_count);
}

Result<Truth> evaluate_predicate(ExpressionFrame& frame, const plan::Predicate& predicate,
                                 const Value& left, const Value& right) {
  if (const auto* comparison = std::get_if<plan::Comparison>(&predicate)) {
    return apply_comparison(*comparison, left, right);
  }
  const Function& function = *std::get<plan::FunctionCall>(predicate).function;
  return get_truth(TRY(function.evaluate(std::array{left, right}, frame.context->evaluation)));
}

}  // namespace quorate::executor
