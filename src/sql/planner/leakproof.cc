#include "sql/planner/leakproof.h"

#include <algorithm>
#include <array>

#include "types/cast.h"
#include "types/representation.h"

namespace quorate::planner {
namespace {

using plan::Expression;

// The routines that indexes commonly use and that succeed for all arguments.
constexpr auto kTotalRoutines = std::to_array<std::string_view>(
    {"lower", "upper", "btrim", "length", "md5", "->", "->>", "#>", "#>>"});

bool is_total_conversion(const Function& function) {
  const TypeId source = function.argument_types[0];
  const TypeId target = function.result_type.id;
  if (is_integer_type(source)) return target == TypeId::kNumeric || is_float_type(target);
  const std::optional<Function> conversion = find_comparison_conversion(source, target);
  return conversion && conversion->implementation == function.implementation;
}

bool is_comparison(const plan::Predicate& predicate) {
  return std::holds_alternative<plan::Comparison>(predicate);
}

// Without regard to the operands.
bool can_node_fail(const Expression& expression) {
  if (const auto* call = expression.get_if<plan::FunctionCall>()) {
    return call->name.empty() ? !is_total_conversion(*call->function)
                              : std::ranges::count(kTotalRoutines, call->name) == 0;
  }
  if (const auto* comparison = expression.get_if<plan::ArrayComparison>()) {
    return !is_comparison(comparison->predicate);
  }
  return expression.get_if<plan::SystemCall>() != nullptr ||
         expression.get_if<plan::SubqueryReference>() != nullptr;
}

// Returns whether expression compares its operands with rows that are the same in every run.
bool is_fixed_membership_test(const Expression& expression) {
  const auto* subquery = expression.get_if<plan::SubqueryReference>();
  return subquery != nullptr && subquery->outer_slots.empty() && !subquery->has_volatile_call &&
         std::ranges::all_of(subquery->predicates, is_comparison);
}

bool always_evaluates_operands(const Expression& expression) {
  using enum plan::Construct;
  return expression.get_if<plan::Construct>() == nullptr || expression.is(kNot) ||
         expression.is(kIsNull) || expression.is(kIsTrue) || expression.is(kIsDistinct);
}

bool reads_slots(const Expression& expression, const plan::SlotSet& slots) {
  return plan::has_intersection(get_read_slots(expression), slots);
}

Expression make_guard(Expression value) {
  const auto test_null = [](Expression operand) {
    return plan::make_expression(plan::Construct::kIsNull, plan::kBooleanType, std::move(operand));
  };
  return make_negation(test_null(test_null(std::move(value))));
}

// An uncorrelated subquery does not count, because it runs at most once.
bool may_call_routine(const Expression& expression) {
  if (const auto* call = expression.get_if<plan::SystemCall>())
    return call->function->routine.has_value();
  const auto* subquery = expression.get_if<plan::SubqueryReference>();
  return subquery != nullptr && !subquery->outer_slots.empty();
}

// Appends the largest parts of expression that may call a routine and read none of view_slots.
void append_routine_operands(Expression& expression, const plan::SlotSet& view_slots,
                             std::vector<Expression*>& operands) {
  if (!reads_slots(expression, view_slots)) {
    if (contains_expression(expression, may_call_routine)) operands.push_back(&expression);
    return;
  }
  for (Expression& operand : expression.operands) {
    append_routine_operands(operand, view_slots, operands);
  }
}

}  // namespace

bool can_fail(const Expression& expression) {
  return contains_expression(expression, can_node_fail);
}

bool is_fallible_function(const plan::Node& node) {
  if (const auto* scan = node.get_if<plan::FunctionScan>()) {
    return std::ranges::any_of(scan->calls, [](const plan::SetFunctionCall& call) {
      return call.name != "unnest" || std::ranges::any_of(call.arguments, can_fail);
    });
  }
  const auto* project = node.get_if<plan::Project>();
  if (project == nullptr) return false;
  return (project->is_table_function &&
          std::ranges::any_of(project->assignments, can_fail, &plan::Assignment::value)) ||
         is_fallible_function(node.inputs[0]);
}

bool is_leakproof(const Expression& condition, const plan::SlotSet& view_slots) {
  if (!reads_slots(condition, view_slots)) return false;
  if (!can_fail(condition)) return true;
  return always_evaluates_operands(condition) &&
         (!can_node_fail(condition) || is_fixed_membership_test(condition)) &&
         std::ranges::all_of(condition.operands, [&](const Expression& operand) {
           return !reads_slots(operand, view_slots) || is_leakproof(operand, view_slots);
         });
}

void extract_routine_calls(Expression& condition, const plan::SlotSet& view_slots, Plan& plan,
                           plan::ValuesScan& arguments) {
  std::vector<Expression*> operands;
  append_routine_operands(condition, view_slots, operands);
  for (Expression* operand : operands) {
    const Type type = operand->type;
    if (get_read_slots(*operand).empty() && !is_volatile(*operand)) {
      *operand = plan::make_expression(plan::CachedValue{.index = plan.cached_value_count++}, type,
                                       std::move(*operand));
      continue;
    }
    arguments.slots.push_back(plan.slot_count++);
    arguments.rows.resize(1);
    arguments.rows.front().push_back(std::move(*operand));
    *operand = plan::make_expression(plan::SlotReference{arguments.slots.back()}, type);
  }
}

void append_guards(const Expression& condition, const plan::SlotSet& view_slots,
                   std::vector<Expression>& guards) {
  if (!can_fail(condition)) return;
  if (!reads_slots(condition, view_slots)) {
    guards.push_back(make_guard(condition));
    return;
  }
  if (is_fixed_membership_test(condition)) {
    Expression test = condition;
    for (Expression& operand : test.operands) {
      operand = plan::make_expression(plan::Constant{}, operand.type);
    }
    guards.push_back(make_guard(std::move(test)));
  }
  for (const Expression& operand : condition.operands) {
    append_guards(operand, view_slots, guards);
  }
}

}  // namespace quorate::planner
