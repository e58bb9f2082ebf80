#include "sql/planner/projection_inlining.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "sql/plan/traversal.h"
#include "sql/plan/vector_operations.h"
#include "sql/planner/leakproof.h"

namespace quorate::planner {
namespace {

using plan::Expression;
using plan::Node;
using plan::Slot;
using plan::SlotSet;

// Each level of subqueries could otherwise double the size of an expression.
constexpr std::size_t kMaxInlinedNodeCount = 64;

// The expressions that still give the values of their slots at some point of the tree.
using Definitions = std::map<Slot, const Expression*>;

bool is_inlinable(const Expression& value) {
  std::size_t node_count = 0;
  return can_fail(value) && !contains_expression(value, [&](const Expression& part) {
           return ++node_count > kMaxInlinedNodeCount || plan::is_volatile_node(part) ||
                  part.get_if<plan::SubqueryReference>() != nullptr;
         });
}

// Returns whether value is NULL, and calls no function on a slot, whenever all of slots are NULL.
bool propagates_null(const Expression& value, const SlotSet& slots) {
  if (const auto* reference = value.get_if<plan::SlotReference>()) {
    return slots.contains(reference->slot);
  }
  const auto* call = value.get_if<plan::FunctionCall>();
  if (call != nullptr ? !call->function->is_strict : value.get_if<plan::Comparison>() == nullptr) {
    return false;
  }
  bool has_null_operand = false;
  for (const Expression& operand : value.operands) {
    if (propagates_null(operand, slots)) {
      has_null_operand = true;
    } else if (can_fail(operand)) {
      return false;
    }
  }
  return has_null_operand;
}

// Returns whether the consumer of node can read any slot of its inputs.
bool passes_input_slots(const Node& node) {
  return node.get_if<plan::Project>() != nullptr || node.get_if<plan::Filter>() != nullptr ||
         node.get_if<plan::Join>() != nullptr || node.get_if<plan::Sort>() != nullptr ||
         node.get_if<plan::Window>() != nullptr || node.get_if<plan::Limit>() != nullptr ||
         node.get_if<plan::With>() != nullptr || node.get_if<plan::Lock>() != nullptr ||
         node.get_if<plan::RowNumber>() != nullptr || node.get_if<plan::Memoize>() != nullptr ||
         node.get_if<plan::Distinct>() != nullptr || node.get_if<plan::Modify>() != nullptr;
}

// Returns whether root has an operation that keeps PostgreSQL from merging a subquery into a join.
// Queries rely on that to compute an expensive column once, and not for each joined row.
bool has_optimization_fence(const Node& root) {
  return root.get_if<plan::Aggregation>() != nullptr || root.get_if<plan::Limit>() != nullptr ||
         root.get_if<plan::Sort>() != nullptr || root.get_if<plan::Distinct>() != nullptr ||
         root.get_if<plan::Window>() != nullptr ||
         std::ranges::any_of(root.inputs, has_optimization_fence);
}

bool is_nullable_input(const Node& node, std::size_t input_index) {
  const auto* join = node.get_if<plan::Join>();
  return join != nullptr && (join->kind == plan::JoinKind::kFull ||
                             (join->kind == plan::JoinKind::kLeft && input_index > 0));
}

void replace_references(const Definitions& definitions, Expression& expression) {
  if (const auto* reference = expression.get_if<plan::SlotReference>()) {
    const auto definition = definitions.find(reference->slot);
    if (definition == definitions.end()) return;
    expression.node = definition->second->node;
    expression.operands = definition->second->operands;
    return;
  }
  for (Expression& operand : expression.operands) {
    replace_references(definitions, operand);
  }
}

// Returns the definitions that hold for the consumer of node.
Definitions inline_definitions(Node& node) {
  Definitions definitions;
  // Above node, these must be read from their slots.
  SlotSet computed_slots;
  for (std::size_t input_index = 0; input_index < node.inputs.size(); ++input_index) {
    Definitions input_definitions = inline_definitions(node.inputs[input_index]);
    if (input_definitions.empty() || (node.get_if<plan::Join>() != nullptr &&
                                      has_optimization_fence(node.inputs[input_index]))) {
      continue;
    }
    if (is_nullable_input(node, input_index)) {
      const SlotSet input_slots = get_written_slots(node.inputs[input_index]);
      for (const auto [slot, value] : input_definitions) {
        if (!propagates_null(*value, input_slots)) computed_slots.insert(slot);
      }
    }
    definitions.merge(input_definitions);
  }
  if (!definitions.empty()) {
    visit_expressions(node, [&](Expression& part) { replace_references(definitions, part); });
    if (!passes_input_slots(node)) return {};
    add_column_slots(node, computed_slots);
    std::erase_if(definitions, [&](const auto& definition) {
      return computed_slots.contains(definition.first);
    });
  }
  if (const auto* project = node.get_if<plan::Project>();
      project != nullptr && !project->is_table_function) {
    for (const auto& [slot, value] : project->assignments) {
      if (is_inlinable(value)) definitions[slot] = &value;
    }
  }
  return definitions;
}

// Moves the assignments directly below a filter above it, unless the filter needs them.
void postpone_assignments(Node& node) {
  std::ranges::for_each(node.inputs, postpone_assignments);
  if (node.get_if<plan::Filter>() == nullptr || node.inputs[0].get_if<plan::Project>() == nullptr) {
    return;
  }
  SlotSet needed_slots;
  add_read_slots(node, needed_slots);
  std::vector<std::vector<plan::Assignment>> postponed_levels;
  for (Node* input = node.inputs.data(); input->get_if<plan::Project>() != nullptr &&
                                         !input->get_if<plan::Project>()->is_table_function;
       input = input->inputs.data()) {
    postponed_levels.push_back(plan::take_elements(
        input->get_if<plan::Project>()->assignments, [&](const plan::Assignment& assignment) {
          return !needed_slots.contains(assignment.slot) && !is_volatile(assignment.value);
        }));
    add_read_slots(*input, needed_slots);
  }
  for (std::vector<plan::Assignment>& assignments : std::views::reverse(postponed_levels)) {
    node = add_projection(std::move(node), std::move(assignments));
  }
}

}  // namespace

void inline_projections(plan::Query& query) {
  const Definitions definitions = inline_definitions(query.root);
  for (Expression& output : query.outputs) {
    replace_references(definitions, output);
  }
  postpone_assignments(query.root);
}

}  // namespace quorate::planner
