#include "sql/planner/optional_filter.h"

#include <algorithm>

#include "sql/plan/vector_operations.h"
#include "sql/planner/estimate.h"
#include "sql/planner/implied_conditions.h"
#include "types/key_encoding.h"

namespace quorate::planner {
namespace {

using plan::Construct;

// Each optional filter can double the size of the plan.
constexpr std::ptrdiff_t kMaxOptionalFilterCount = 8;

bool reads_no_slot(const Expression& expression) {
  return get_read_slots(expression).empty();
}

bool is_optional_filter(const Expression& conjunct) {
  return conjunct.is(Construct::kOr) && std::ranges::any_of(conjunct.operands, reads_no_slot) &&
         !reads_no_slot(conjunct);
}

Expression make_disjunction(std::vector<Expression> operands) {
  if (operands.size() == 1) return std::move(operands[0]);
  return {.node = Construct::kOr, .type = plan::kBooleanType, .operands = std::move(operands)};
}

// Returns the plan for the case that guard holds, which gives the requested order.
Node plan_case(Plan& plan, const Node& scan, std::vector<Expression> conjuncts,
               const OrderRequest& order, Expression guard) {
  PlannedNode result = optimize_tree(plan, scan, std::move(conjuncts), order);
  if (!order.keys.empty() && !result.is_ordered) {
    result.node = make_node(plan::Sort{.keys = order.keys}, std::move(result.node));
  }
  return add_planned_filter(std::move(result), {std::move(guard)}).node;
}

struct ScanCase {
  const Node& scan;
  std::vector<Expression> conjuncts;
};

// Requires that guard is never NULL.
PlannedNode plan_cases(Plan& plan, const Expression& guard, ScanCase if_true, ScanCase if_false,
                       const OrderRequest& order) {
  const auto estimate_rows = [](const ScanCase& scan_case) {
    return estimate_tree(scan_case.scan, list_conjuncts(scan_case.conjuncts), {}).row_count;
  };
  const double row_count = std::max(estimate_rows(if_true), estimate_rows(if_false));
  const bool is_ordered = order.is_sortable();
  const OrderRequest case_order = is_ordered ? order : OrderRequest();
  Node cases =
      make_node(plan::Append{},
                plan_case(plan, if_true.scan, std::move(if_true.conjuncts), case_order, guard),
                plan_case(plan, if_false.scan, std::move(if_false.conjuncts), case_order,
                          make_negation(guard)));
  return {std::move(cases), row_count, is_ordered};
}

// Returns the value in a conjunct `column = value` that compares as type, or nullptr.
const Expression* find_equal_value(const Expression& column, TypeId type,
                                   const std::vector<Expression>& conjuncts) {
  for (const Expression& conjunct : conjuncts) {
    const auto* comparison = conjunct.get_if<plan::Comparison>();
    if (comparison == nullptr || comparison->comparison != plan::ComparisonOperator::kEqual ||
        (comparison->type != type && !have_same_key_encoding(comparison->type, type))) {
      continue;
    }
    for (const std::size_t side : {0U, 1U}) {
      const Expression& value = conjunct.operands[1 - side];
      if (is_equivalent(conjunct.operands[side], column) && reads_no_slot(value)) return &value;
    }
  }
  return nullptr;
}

// Returns a condition without slots that equals test for each row that satisfies conjuncts. The
// test `a > 5` and the conjunct `a = $1` give `$1 > 5`. Only comparisons are known to treat equal
// values alike: a cast to text tells 1.0 from 1.00.
std::optional<Expression> derive_guard(Expression test, const std::vector<Expression>& conjuncts) {
  if (test.is(Construct::kNot)) {
    std::optional<Expression> operand = derive_guard(std::move(test.operands[0]), conjuncts);
    return operand ? std::optional(make_negation(std::move(*operand))) : std::nullopt;
  }
  const auto* list = test.get_if<plan::ArrayComparison>();
  const auto* comparison = list != nullptr ? std::get_if<plan::Comparison>(&list->predicate)
                                           : test.get_if<plan::Comparison>();
  Expression& column = comparison != nullptr ? test.operands[0] : test;
  const Expression* value =
      find_equal_value(column, comparison != nullptr ? comparison->type : TypeId::kBool, conjuncts);
  if (value == nullptr || reads_no_slot(column)) return std::nullopt;
  column = *value;
  return reads_no_slot(test) ? std::optional(std::move(test)) : std::nullopt;
}

}  // namespace

std::optional<PlannedNode> plan_optional_filter(Plan& plan, const Node& scan,
                                                const std::vector<Expression>& conjuncts,
                                                const OrderRequest& order) {
  if (std::ranges::count_if(conjuncts, is_optional_filter) > kMaxOptionalFilterCount) {
    return std::nullopt;
  }
  for (std::size_t index = 0; index < conjuncts.size(); ++index) {
    if (!is_optional_filter(conjuncts[index])) continue;
    std::vector<Expression> operands = conjuncts[index].operands;
    const Expression is_off =
        plan::make_expression(Construct::kIsTrue, plan::kBooleanType,
                              make_disjunction(plan::take_elements(operands, reads_no_slot)));
    std::vector<Expression> others = conjuncts;
    others.erase(others.begin() + static_cast<std::ptrdiff_t>(index));
    std::vector<Expression> filtered;
    append_conjuncts(make_disjunction(std::move(operands)), filtered);
    add_implied_conditions(filtered);
    plan::append_elements(others, filtered);
    const Estimate estimate = estimate_tree(scan, list_conjuncts(others), {});
    if (estimate_tree(scan, list_conjuncts(filtered), {}).cost >= estimate.cost) continue;
    return plan_cases(plan, is_off, {scan, std::move(others)}, {scan, std::move(filtered)}, order);
  }
  return std::nullopt;
}

std::optional<PlannedNode> plan_guarded_partial_index(Plan& plan, const Node& scan,
                                                      const std::vector<Expression>& conjuncts,
                                                      const OrderRequest& order) {
  const plan::TableScan& table_scan = *scan.get_if<plan::TableScan>();
  const auto index_count = std::min(std::ssize(table_scan.bound_indexes), kMaxOptionalFilterCount);
  for (std::ptrdiff_t position = 0; position < index_count; ++position) {
    const plan::BoundIndex& bound = table_scan.bound_indexes[position];
    std::vector<Expression> extended = conjuncts;
    Expression guards{.node = Construct::kAnd, .type = plan::kBooleanType};
    for (const Expression& required : bound.predicate) {
      if (is_implied(required, list_conjuncts(conjuncts))) continue;
      if (std::optional<Expression> guard = derive_guard(required, conjuncts)) {
        guards.operands.push_back(std::move(*guard));
        extended.push_back(required);
      }
    }
    if (guards.operands.empty() ||
        choose_access_path(table_scan, list_conjuncts(extended), order).index != bound.index) {
      continue;
    }
    // No condition implies this predicate, so the other case does not consider the index again.
    Node other_scan = scan;
    other_scan.get_if<plan::TableScan>()->bound_indexes[position].predicate = {
        plan::make_expression(plan::Constant{Value::from_bool(false)}, plan::kBooleanType)};
    return plan_cases(
        plan, plan::make_expression(Construct::kIsTrue, plan::kBooleanType, std::move(guards)),
        {scan, std::move(extended)}, {other_scan, conjuncts}, order);
  }
  return std::nullopt;
}

}  // namespace quorate::planner
