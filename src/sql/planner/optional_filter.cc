#include "sql/planner/optional_filter.h"

#include <algorithm>

#include "sql/plan/vector_operations.h"
#include "sql/planner/estimate.h"
#include "sql/planner/implied_conditions.h"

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
Node plan_case(const Plan& plan, const Node& scan, std::vector<Expression> conjuncts,
               const OrderRequest& order, Expression guard) {
  PlannedNode result = optimize_tree(plan, scan, std::move(conjuncts), order);
  if (!order.keys.empty() && !result.is_ordered) {
    result.node = make_node(plan::Sort{.keys = order.keys}, std::move(result.node));
  }
  return add_planned_filter(std::move(result), {std::move(guard)}).node;
}

}  // namespace

std::optional<PlannedNode> plan_optional_filter(const Plan& plan, const Node& scan,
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

    // A case can sort only by the columns of the table, and need not sort for a grouping.
    const bool is_ordered =
        !order.keys.empty() && !order.is_grouping && order.computed_keys.empty();
    const OrderRequest case_order = is_ordered ? order : OrderRequest();
    Node cases =
        make_node(plan::Append{}, plan_case(plan, scan, std::move(others), case_order, is_off),
                  plan_case(plan, scan, std::move(filtered), case_order, make_negation(is_off)));
    return PlannedNode{std::move(cases), estimate.row_count, is_ordered};
  }
  return std::nullopt;
}

}  // namespace quorate::planner
