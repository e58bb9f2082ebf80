#include "sql/planner/finalize.h"

#include <algorithm>
#include <array>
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

// Visits each node after every node that can read its slots, so that on arrival needed_ has all
// that is needed from the node.
class ColumnPruner {
 public:
  explicit ColumnPruner(SlotSet needed) : needed_(std::move(needed)) {}

  void prune_tree(Node& node) {
    if (const auto* number = node.get_if<plan::RowNumber>();
        number != nullptr && !needed_.contains(number->slot)) {
      node = Node(std::move(node.inputs[0]));
    }
    while (auto* window = node.get_if<plan::Window>()) {
      std::erase_if(window->calls, [&](const auto& call) { return is_unused(call.call); });
      if (!window->calls.empty()) break;
      node = Node(std::move(node.inputs[0]));
    }
    std::visit([&](auto& operation) { prune_operation(operation, node); }, node.get_operation());
    add_read_slots(node, needed_);
    if (node.get_if<plan::Choice>() != nullptr) {
      prune_alternatives(node.inputs);
      return;
    }
    for (Node& input : std::views::reverse(node.inputs)) {
      prune_tree(input);
    }
    if (const auto* project = node.get_if<plan::Project>();
        project != nullptr && project->assignments.empty()) {
      node = Node(std::move(node.inputs[0]));
    }
  }

 private:
  // A column that only one alternative tests must not keep another from using a covering index.
  void prune_alternatives(std::span<Node> alternatives) {
    const SlotSet needed_by_consumers = needed_;
    for (Node& alternative : alternatives) {
      ColumnPruner pruner(needed_by_consumers);
      pruner.prune_tree(alternative);
      plan::add_slots(pruner.needed_, needed_);
    }
  }

  // Such a call could still fail the query.
  [[nodiscard]] bool is_unused(const plan::AggregateCall& call) const {
    return !needed_.contains(call.slot) &&
           std::ranges::none_of(call.arguments, plan::is_volatile) &&
           std::ranges::none_of(call.sort_values, plan::is_volatile) &&
           !(call.filter && is_volatile(*call.filter));
  }

  [[nodiscard]] std::vector<Slot> list_needed_slots(const Node& input) const {
    std::vector<Slot> slots;
    std::ranges::set_intersection(get_written_slots(input), needed_, std::back_inserter(slots));
    return slots;
  }

  void prune_operation(plan::TableScan& scan, Node& /*node*/) const {
    scan.needed_columns.resize(scan.table->columns.size());
    for (Slot index = 0; index < scan.needed_columns.size(); ++index) {
      scan.needed_columns[index] = needed_.contains(scan.first_slot + index);
    }
    scan.needs_key = needed_.contains(scan.get_key_slot());
    scan.needs_value = needed_.contains(scan.get_value_slot());
  }

  void prune_operation(plan::Project& project, Node& /*node*/) const {
    if (project.is_table_function) return;
    std::erase_if(project.assignments, [&](const plan::Assignment& assignment) {
      return !needed_.contains(assignment.slot) && !is_volatile(assignment.value);
    });
  }

  void prune_operation(plan::Join& join, Node& node) {
    for (const Expression& conjunct : join.conjuncts) {
      add_read_slots(conjunct, needed_);
    }

    join.right_slots = list_needed_slots(node.inputs[1]);
    if (!join.is_hashed) return;
    join.left_slots = list_needed_slots(node.inputs[0]);
    std::vector<Expression> right_keys;
    right_keys.reserve(join.keys.size());
    for (const plan::JoinKey& key : join.keys) {
      right_keys.push_back(key.right);
    }
    join.is_right_invariant = get_outer_slots(node.inputs[1], right_keys).empty();
  }

  void prune_operation(plan::Aggregation& aggregation, Node& node) {
    std::erase_if(aggregation.calls, [&](const auto& call) { return is_unused(call); });
    if (aggregation.keys.empty()) return;
    add_read_slots(node, needed_);
    aggregation.input_slots = list_needed_slots(node.inputs[0]);
  }

  void prune_operation(plan::Distinct& distinct, Node& node) const {
    distinct.buffered_slots = list_needed_slots(node.inputs[0]);
  }

  void prune_operation(plan::Memoize& memoize, Node& node) const {
    memoize.buffered_slots = list_needed_slots(node.inputs[0]);
  }

  void prune_operation(plan::Sort& sort, Node& node) const {
    sort.buffered_slots = list_needed_slots(node.inputs[0]);
  }

  void prune_operation(plan::Window& window, Node& node) {
    add_read_slots(node, needed_);
    window.buffered_slots = list_needed_slots(node.inputs[0]);
  }

  template <typename OtherOperation>
  void prune_operation(OtherOperation& /*operation*/, Node& /*node*/) const {}

  SlotSet needed_;
};

// Returns whether the node of expression gives the same result for the same operands throughout
// an execution.
bool is_invariant_node(const Expression& expression) {
  if (const auto* subquery = expression.get_if<plan::SubqueryReference>()) {
    return subquery->outer_slots.empty();
  }
  return expression.get_if<plan::SlotReference>() == nullptr &&
         !expression.is(plan::Construct::kSubject) && !plan::is_volatile_node(expression);
}

void add_cache(Expression& expression, std::uint32_t& cached_value_count) {
  if (expression.is_constant_or_parameter()) return;
  const Type type = expression.type;
  expression = plan::make_expression(plan::CachedValue{.index = cached_value_count++}, type,
                                     std::move(expression));
}

// Makes a membership test sort its array once per execution, and search it for each row. Requires
// that the array is invariant. Returns false if that would gain nothing.
bool add_sorted_cache(Expression& test, std::uint32_t& cached_value_count) {
  constexpr std::size_t kMinSortedListLength = 16;
  auto* comparison = std::get_if<plan::ArrayComparison>(&test.node);
  if (comparison == nullptr || comparison->is_sorted) return false;
  const std::optional<TypeId> element_type = comparison->get_membership_type();
  Expression& array = test.operands[1];
  if (!element_type ||
      (array.is(plan::Construct::kArray) && array.operands.size() < kMinSortedListLength)) {
    return false;
  }
  comparison->is_sorted = true;
  const Type type = array.type;
  array = plan::make_expression(plan::CachedValue{cached_value_count++, element_type}, type,
                                std::move(array));
  return true;
}

// Returns true if expression is invariant. Otherwise caches its largest invariant parts.
bool cache_parts(Expression& expression, std::uint32_t& cached_value_count) {
  std::vector<Expression*> invariant_operands;
  for (Expression& operand : expression.operands) {
    if (cache_parts(operand, cached_value_count)) invariant_operands.push_back(&operand);
  }
  if (invariant_operands.size() == expression.operands.size() && is_invariant_node(expression)) {
    return true;
  }
  for (Expression* operand : invariant_operands) {
    if (operand == &expression.operands.back() &&
        add_sorted_cache(expression, cached_value_count)) {
      continue;
    }
    add_cache(*operand, cached_value_count);
  }
  return false;
}

// Returns whether the values of a row cannot make conjunct fail.
bool is_safe_for_every_row(const Expression& conjunct) {
  constexpr auto kPatternOperators =
      std::to_array<std::string_view>({"~", "~*", "!~", "!~*", "~~", "~~*", "!~~", "!~~*"});
  const auto* call = conjunct.get_if<plan::FunctionCall>();
  const bool has_fixed_pattern = call != nullptr && conjunct.operands.size() == 2 &&
                                 std::ranges::count(kPatternOperators, call->name) != 0 &&
                                 get_read_slots(conjunct.operands[1]).empty();
  return has_fixed_pattern ? std::ranges::none_of(conjunct.operands, can_fail)
                           : !can_fail(conjunct);
}

}  // namespace

void move_guards_first(plan::Query& query) {
  visit_nodes(query.root, [](Node& node) {
    auto* filter = node.get_if<plan::Filter>();
    if (filter == nullptr || filter->conjuncts.size() < 2) return;
    std::vector<Expression> guarded_conjuncts;
    // The number of evaluations of a volatile condition is visible.
    bool follows_volatile = false;
    for (Expression& conjunct : std::exchange(filter->conjuncts, {})) {
      follows_volatile = follows_volatile || is_volatile(conjunct);
      const bool is_guard = !follows_volatile && is_safe_for_every_row(conjunct);
      (is_guard ? filter->conjuncts : guarded_conjuncts).push_back(std::move(conjunct));
    }
    plan::append_elements(std::move(guarded_conjuncts), filter->conjuncts);
  });
}

void prune_columns(plan::Query& query) {
  SlotSet needed;
  for (const Expression& output : query.outputs) {
    add_read_slots(output, needed);
  }
  ColumnPruner(std::move(needed)).prune_tree(query.root);
}

void cache_invariant_expressions(plan::Query& query, std::uint32_t& cached_value_count) {
  visit_nodes(query.root, [&](Node& node) {
    // These usually evaluate each expression once.
    if (node.inputs.empty() || node.get_if<plan::Modify>() != nullptr ||
        node.get_if<plan::Limit>() != nullptr) {
      return;
    }
    visit_expressions(node, [&](Expression& expression) {
      if (cache_parts(expression, cached_value_count)) add_cache(expression, cached_value_count);
    });
  });
}

}  // namespace quorate::planner
