#include "sql/plan_cache/output_split.h"

#include <algorithm>
#include <ranges>

namespace quorate {
namespace {

using plan::Assignment;
using plan::Expression;

bool uses_snapshot(const Expression& expression) {
  return plan::has_subquery(expression) ||
         plan::contains_expression(expression, [](const Expression& part) {
           const auto* call = part.get_if<plan::SystemCall>();
           return call != nullptr && call->function->routine && !call->function->is_volatile;
         });
}

// Returns the projections whose rows reach the result unless a lock skips them, topmost first.
std::vector<plan::Project*> list_final_projections(plan::Node& root) {
  std::vector<plan::Project*> projections;
  for (plan::Node* node = &root;; node = &node->inputs.front()) {
    const auto* limit = node->get_if<plan::Limit>();
    if (auto* projection = node->get_if<plan::Project>()) {
      projections.push_back(projection);
    } else if (node->get_if<plan::Lock>() == nullptr && (limit == nullptr || limit->offset)) {
      return projections;
    }
  }
}

// Builds the query of the output plan, and moves the rest of its expressions to the input plan.
class OutputSplitter {
 public:
  explicit OutputSplitter(Plan& input) : input_(input) {}

  // Returns nullopt if a deferred expression uses the snapshot.
  std::optional<plan::Query> split_query() {
    std::vector<Expression> outputs = std::exchange(input_.query.outputs, {});
    input_.columns.clear();
    plan::Node root = plan::make_single_row();
    const std::vector<plan::Project*> projections = list_final_projections(input_.query.root);
    for (plan::Project* projection : std::views::reverse(projections)) {
      for (Assignment& assignment : std::exchange(projection->assignments, {})) {
        if (!is_deferred(assignment.value)) {
          projection->assignments.push_back(std::move(assignment));
          continue;
        }
        replace_inputs(assignment.value);
        deferred_slots_.insert(assignment.slot);
        root = plan::add_projection(std::move(root), {std::move(assignment)});
      }
    }
    for (Expression& output : outputs) {
      if (!is_deferred(output) && uses_snapshot(output)) {
        move_to_input(output);
      } else {
        replace_inputs(output);
      }
    }
    if (has_deferred_snapshot_use_) return std::nullopt;
    return plan::Query{std::move(root), std::move(outputs)};
  }

 private:
  [[nodiscard]] bool is_deferred(const Expression& expression) const {
    return plan::is_volatile(expression) ||
           plan::has_intersection(plan::get_read_slots(expression), deferred_slots_);
  }

  void replace_inputs(Expression& expression) {
    has_deferred_snapshot_use_ |= uses_snapshot(expression);
    replace_slots(expression);
  }

  void replace_slots(Expression& expression) {
    const auto* reference = expression.get_if<plan::SlotReference>();
    if (reference != nullptr && !deferred_slots_.contains(reference->slot))
      return move_to_input(expression);
    for (Expression& operand : expression.operands) {
      replace_slots(operand);
    }
  }

  // Replaces expression by a parameter for a new column of the input.
  void move_to_input(Expression& expression) {
    const auto index =
        static_cast<std::uint32_t>(input_.parameter_types.size() + input_.columns.size());
    Expression parameter = plan::make_expression(plan::ParameterReference{index}, expression.type);
    input_.columns.push_back({.type = expression.type});
    input_.query.outputs.push_back(std::exchange(expression, std::move(parameter)));
  }

  Plan& input_;
  plan::SlotSet deferred_slots_;
  bool has_deferred_snapshot_use_ = false;
};

}  // namespace

std::optional<OutputSplit> split_volatile_outputs(const CachedPlan& query) {
  Plan input = *query.plan;
  std::optional<plan::Query> output_query = OutputSplitter(input).split_query();
  if (!output_query) return std::nullopt;
  Plan output{.parameter_types = input.parameter_types,
              .columns = query.plan->columns,
              .calls_volatile_routine = input.calls_volatile_routine,
              .query = std::move(*output_query),
              .slot_count = input.slot_count,
              .cached_value_count = input.cached_value_count};
  std::ranges::transform(input.columns, std::back_inserter(output.parameter_types),
                         &ResultColumn::type);
  const auto share_plan = [&](Plan plan) {
    return std::make_shared<CachedPlan>(CachedPlan{
        .catalog = query.catalog, .plan = std::make_shared<const Plan>(std::move(plan))});
  };
  return OutputSplit{share_plan(std::move(input)), share_plan(std::move(output))};
}

}  // namespace quorate
