#include "sql/planner/optimizer.h"

#include <algorithm>

#include "sql/plan/traversal.h"
#include "sql/plan/vector_operations.h"
#include "sql/planner/estimate.h"
#include "sql/planner/implied_conditions.h"
#include "sql/planner/index_choice.h"
#include "sql/planner/index_union.h"
#include "sql/planner/join_planner.h"
#include "sql/planner/leaf_indexes.h"
#include "sql/planner/leakproof.h"
#include "sql/planner/optional_filter.h"
#include "sql/planner/subquery_joins.h"

namespace quorate::planner {
namespace {

using plan::append_elements;
using plan::Construct;
using plan::take_elements;

constexpr std::ptrdiff_t kMaxExpandedNodeCount = 1000;

template <typename Keys>
SlotSet get_key_slots(const Keys& keys) {
  SlotSet slots;
  for (const plan::Column& key : keys) {
    slots.insert(key.slot);
  }
  return slots;
}

// Returns the expression of the assignment to slot, or nullptr.
const Expression* find_assigned_value(const plan::Project& project, Slot slot) {
  const auto assignment = std::ranges::find(project.assignments, slot, &plan::Assignment::slot);
  return assignment == project.assignments.end() ? nullptr : &assignment->value;
}

// Rewrites expression to read the input of project. Fails, leaving it partly rewritten, if that
// would repeat a computation.
bool substitute_slots(const plan::Project& project, Expression& expression) {
  if (const auto* reference = expression.get_if<plan::SlotReference>()) {
    const Expression* value = find_assigned_value(project, reference->slot);
    if (value == nullptr) return true;
    expression.node = value->node;
    return value->get_if<plan::SlotReference>() != nullptr ||
           value->get_if<plan::Constant>() != nullptr;
  }
  if (const auto* subquery = expression.get_if<plan::SubqueryReference>()) {
    for (const Slot slot : subquery->outer_slots) {
      if (find_assigned_value(project, slot) != nullptr) return false;
    }
  }
  return std::ranges::all_of(
      expression.operands, [&](Expression& operand) { return substitute_slots(project, operand); });
}

// Replaces the references to the computed columns of project by their expressions, unless those are
// volatile or have a subquery. Adds at most remaining_node_count nodes, and reduces that count.
void expand_computed_columns(const plan::Project& project, Expression& expression,
                             std::ptrdiff_t& remaining_node_count) {
  for (Expression& operand : expression.operands) {
    expand_computed_columns(project, operand, remaining_node_count);
  }
  const auto* reference = expression.get_if<plan::SlotReference>();
  const Expression* value =
      reference == nullptr ? nullptr : find_assigned_value(project, reference->slot);
  if (value == nullptr || contains_expression(*value, [&](const Expression& part) {
        return --remaining_node_count < 0 || plan::is_volatile_node(part) ||
               part.get_if<plan::SubqueryReference>() != nullptr;
      })) {
    return;
  }
  expression.node = value->node;
  expression.operands = value->operands;
}

OrderRequest substitute_order(const plan::Project& project, OrderRequest order) {
  for (plan::SortKey& key : order.keys) {
    const Expression* value = find_assigned_value(project, key.column.slot);
    if (value == nullptr) continue;
    const auto* reference = value->get_if<plan::SlotReference>();
    if (reference != nullptr) {
      key.column.slot = reference->slot;
    } else {
      order.computed_keys.push_back(
          &*std::ranges::find(project.assignments, key.column.slot, &plan::Assignment::slot));
    }
  }
  return order;
}

bool starts_with_keys(std::span<const plan::SortKey> keys, std::span<const plan::SortKey> prefix) {
  return prefix.size() <= keys.size() &&
         std::ranges::equal(keys.first(prefix.size()), prefix,
                            [](const plan::SortKey& left, const plan::SortKey& right) {
                              return left.column.slot == right.column.slot &&
                                     left.column.type == right.column.type &&
                                     left.order == right.order;
                            });
}

// Requires that no condition can move into node.
void remove_security_barriers(Node& node) {
  while (node.get_if<plan::Project>() != nullptr &&
         node.get_if<plan::Project>()->is_security_barrier) {
    node = Node(std::move(node.inputs[0]));
  }
}

// Returns whether count can be evaluated again.
bool is_repeatable(const std::optional<Expression>& count) {
  return !count || count->is_constant_or_parameter();
}

// Returns a limit on the rows of window that follows from a conjunct such as `row_number <= $1`.
std::optional<plan::Limit> find_row_number_limit(const plan::Window& window,
                                                 std::span<const Expression> conjuncts) {
  if (!window.partition_keys.empty()) return std::nullopt;
  for (const Expression& conjunct : conjuncts) {
    const auto* comparison = conjunct.get_if<plan::Comparison>();
    if (comparison == nullptr || !conjunct.operands[1].is_constant_or_parameter() ||
        satisfies_operator(comparison->comparison, std::weak_ordering::greater)) {
      continue;
    }
    const auto* reference = conjunct.operands[0].get_if<plan::SlotReference>();
    const auto is_compared_row_number = [&](const plan::WindowCall& call) {
      return call.kind == plan::WindowCall::Kind::kRowNumber && call.call.slot == reference->slot;
    };
    if (reference == nullptr || std::ranges::none_of(window.calls, is_compared_row_number))
      continue;
    // A bound that is negative or NULL passes no row.
    return plan::Limit{
        .count = plan::make_expression(
            Construct::kGreatest, {TypeId::kInt8}, conjunct.operands[1],
            plan::make_expression(plan::Constant{Value::from_integer(0)}, {TypeId::kInt8}))};
  }
  return std::nullopt;
}

// If input sorts a UNION ALL, gives each branch the sort and the limit too, so that an index can
// end it early.
void limit_union_branches(const plan::Limit& limit, Node& input) {
  const auto* sort = input.get_if<plan::Sort>();
  if (sort == nullptr) return;
  remove_security_barriers(input.inputs[0]);
  if (input.inputs[0].get_if<plan::Append>() == nullptr || !limit.count ||
      !is_repeatable(limit.count) || !is_repeatable(limit.offset)) {
    return;
  }
  plan::Limit branch_limit = limit;
  branch_limit.keeps_offset_rows = true;
  for (Node& branch : input.inputs[0].inputs) {
    branch = make_node(plan::Limit(branch_limit), make_node(plan::Sort(*sort), std::move(branch)));
  }
}

// Excludes a plain comparison with an uncorrelated scalar subquery, which is a constant after its
// first run and can guard another condition.
bool has_costly_subquery(const Expression& expression) {
  return has_subquery(expression) && contains_expression(expression, [](const Expression& part) {
           const auto* subquery = part.get_if<plan::SubqueryReference>();
           if (subquery != nullptr) return !subquery->outer_slots.empty() || !part.operands.empty();
           return part.get_if<plan::FunctionCall>() != nullptr ||
                  part.get_if<plan::SystemCall>() != nullptr;
         });
}

void share_subqueries(Expression& expression) {
  if (auto* subquery = std::get_if<plan::SubqueryReference>(&expression.node)) {
    subquery->is_shared = true;
  }
  std::ranges::for_each(expression.operands, share_subqueries);
}

// Optimizes one node. Each method moves some of conjuncts_ into the node's inputs.
class NodeOptimizer {
 public:
  NodeOptimizer(Plan& plan, Node& node, std::vector<Expression>& conjuncts,
                const OrderRequest& order)
      : plan_(plan), node_(node), conjuncts_(conjuncts), order_(order) {}

  PlannedNode operator()(plan::TableScan& scan) {
    for (const auto plan_cases : {plan_optional_filter, plan_guarded_partial_index}) {
      if (std::optional<PlannedNode> result = plan_cases(plan_, node_, conjuncts_, order_)) {
        conjuncts_.clear();
        return std::move(*result);
      }
    }
    const ConjunctList conjuncts = list_conjuncts(conjuncts_);
    const AccessPaths paths = list_access_paths(scan, conjuncts, order_);
    const AccessPath& path = paths.front();
    if (std::optional<IndexUnion> searches = plan_index_union(scan, conjuncts, order_, path)) {
      conjuncts_.erase(conjuncts_.begin() + (searches->disjunction - conjuncts_.data()));
      return {std::move(searches->node), searches->estimate.row_count, false};
    }
    if (std::optional<PlannedNode> choice = plan_index_choice(scan, conjuncts_, order_, paths)) {
      conjuncts_.clear();
      return std::move(*choice);
    }
    std::vector<Expression> no_conjuncts;
    apply_access_path(path, scan,
                      plan_leaf_scans(scan, conjuncts, path) ? no_conjuncts : conjuncts_);
    PlannedNode result = add_planned_filter({.node = std::move(node_)}, take_conjuncts());
    return {std::move(result.node), path.estimate.row_count, path.estimate.is_ordered};
  }

  PlannedNode operator()(plan::CommonTableScan& scan) {
    const plan::CommonTable& table = plan_.common_tables[scan.index];
    if (!is_inlined(table)) return optimize_opaque_node();
    plan::Project project;
    for (std::size_t index = 0; index < scan.slots.size(); ++index) {
      project.assignments.push_back({scan.slots[index], table.query.outputs[index]});
    }
    return optimize_tree(plan_, make_node(std::move(project), table.query.root), take_conjuncts(),
                         order_);
  }

  PlannedNode operator()(plan::Filter& filter) {
    std::vector<Expression> pushed = std::move(filter.conjuncts);
    std::vector<Expression> kept = take_elements(pushed, [&](const Expression& conjunct) {
      return is_volatile(conjunct) && !has_independent_input(plan_, conjunct);
    });
    add_implied_conditions(pushed);
    append_elements(take_conjuncts(), pushed);
    conjuncts_ = std::move(kept);
    Node input = join_subqueries(plan_, std::move(node_.inputs[0]), pushed, order_);
    return optimize_tree(plan_, std::move(input), std::move(pushed), order_);
  }

  PlannedNode operator()(plan::Project& project) {
    if (project.is_security_barrier) return optimize_security_barrier();
    std::vector<Expression> pushed;
    std::erase_if(conjuncts_, [&](const Expression& conjunct) {
      Expression rewritten = conjunct;
      // Otherwise the rows that fail the condition would be locked too.
      if (node_.inputs[0].get_if<plan::Lock>() != nullptr) {
        std::ptrdiff_t remaining_node_count = kMaxExpandedNodeCount;
        expand_computed_columns(project, rewritten, remaining_node_count);
      }
      if (!substitute_slots(project, rewritten)) return false;
      pushed.push_back(std::move(rewritten));
      return true;
    });
    return optimize_input(std::move(pushed), substitute_order(project, order_));
  }

  PlannedNode operator()(plan::Join& /*join*/) {
    return plan_join(plan_, std::move(node_), take_conjuncts(), order_);
  }

  PlannedNode operator()(plan::Aggregation& aggregation) {
    if (aggregation.keys.empty()) {
      if (!use_index_for_extremes(aggregation)) return {optimize_input({}, {}).node, 1, false};
      return {std::move(node_), 1, false};
    }
    const SlotSet key_slots = get_key_slots(aggregation.keys);
    // An order of the groups that the consumer requests also makes their rows adjacent.
    OrderRequest order = restrict_order(order_, key_slots);
    const bool is_grouping = order.keys.empty();
    if (is_grouping) order = {.is_grouping = true};
    for (const plan::Column& key : aggregation.keys) {
      order.keys.push_back({key, order.keys.empty() ? KeyOrder() : order.keys.back().order});
    }
    PlannedNode result = optimize_input(take_key_conjuncts(key_slots), order);
    result.node.get_if<plan::Aggregation>()->is_streaming = result.is_ordered;
    result.is_ordered = result.is_ordered && !is_grouping && !order_.is_grouping;
    result.row_count = apply_selectivity(result.row_count, 1);
    return result;
  }

  PlannedNode operator()(plan::Distinct& distinct) {
    return optimize_input(take_key_conjuncts(get_key_slots(distinct.keys)), order_);
  }

  PlannedNode operator()(plan::Window& window) {
    const auto* sort = node_.inputs[0].get_if<plan::Sort>();
    const bool keeps_order =
        order_.keys.empty() || (sort != nullptr && starts_with_keys(sort->keys, order_.keys));
    std::optional<plan::Limit> limit = find_row_number_limit(window, conjuncts_);
    const bool stops_early = (limit || (keeps_order && order_.is_limited)) &&
                             std::ranges::none_of(window.calls, [](const plan::WindowCall& call) {
                               return call.end.kind == plan::FrameBound::Kind::kUnbounded;
                             });
    PlannedNode result = optimize_input(take_key_conjuncts(get_key_slots(window.partition_keys)),
                                        {.is_limited = stops_early});
    result.is_ordered = keeps_order && !order_.keys.empty();
    if (limit) result.node = make_node(std::move(*limit), std::move(result.node));
    return result;
  }

  PlannedNode operator()(plan::Sort& sort) {
    OrderRequest order{.keys = sort.keys, .is_limited = order_.is_limited && order_.keys.empty()};
    const bool is_partial = has_partial_order(order);
    if (is_partial) order.keys.resize(1);
    PlannedNode result = optimize_input(take_conjuncts(), order);
    if (is_partial) {
      result.node.get_if<plan::Sort>()->is_first_key_ordered = result.is_ordered;
    } else if (result.is_ordered) {
      result.node = Node(std::move(result.node.inputs[0]));
    }
    result.is_ordered = false;
    return result;
  }

  PlannedNode operator()(plan::Limit& limit) {
    const bool is_limited = limit.count.has_value();
    limit_union_branches(limit, node_.inputs[0]);
    PlannedNode result = optimize_input({}, {.is_limited = is_limited});
    if (is_limited) result.row_count = std::min(result.row_count, kLimitedRowCount);
    return result;
  }

  PlannedNode operator()(plan::Append& /*append*/) {
    std::vector<Expression> conjuncts = take_conjuncts();
    std::ranges::for_each(conjuncts, share_subqueries);
    double row_count = 0;
    for (Node& input : node_.inputs) {
      PlannedNode planned = optimize_tree(plan_, std::move(input), conjuncts);
      input = std::move(planned.node);
      row_count += planned.row_count;
    }
    return {std::move(node_), row_count, false};
  }

  PlannedNode operator()(plan::With& with) {
    std::erase_if(with.common_table_indexes,
                  [&](std::uint32_t index) { return is_inlined(plan_.common_tables[index]); });
    if (!with.common_table_indexes.empty()) return optimize_input(take_conjuncts(), order_);
    return optimize_tree(plan_, std::move(node_.inputs[0]), take_conjuncts(), order_);
  }

  // An enclosing query that sorts the rows locks them all, even if it returns only the first.
  PlannedNode operator()(plan::Lock& lock) {
    const bool passes_order = lock.is_inherited || order_.keys.empty();
    return optimize_input(take_conjuncts(), passes_order ? order_ : OrderRequest());
  }

  PlannedNode operator()(plan::RowNumber& /*number*/) { return optimize_repeatable_input(); }
  PlannedNode operator()(plan::Memoize& /*memoize*/) { return optimize_repeatable_input(); }

  template <typename OtherOperation>
  PlannedNode operator()(OtherOperation& /*operation*/) {
    return optimize_opaque_node();
  }

 private:
  std::vector<Expression> take_conjuncts() { return std::exchange(conjuncts_, {}); }

  // Moves the leakproof conjuncts into the view, and leaves their guards in their place.
  PlannedNode optimize_security_barrier() {
    const SlotSet view_slots = get_written_slots(node_);
    const bool calls_routine = plan_.calls_stable_routine || plan_.calls_volatile_routine;
    std::vector<Expression> taken = take_elements(
        conjuncts_, [&](const Expression& conjunct) { return is_leakproof(conjunct, view_slots); });
    plan::ValuesScan arguments;
    for (Expression& conjunct : taken) {
      if (calls_routine) extract_routine_calls(conjunct, view_slots, plan_, arguments);
      append_guards(conjunct, view_slots, conjuncts_);
    }
    PlannedNode result = optimize_input(std::move(taken), order_);
    if (arguments.slots.empty()) return result;
    result.node = make_node(plan::Join{.is_order_fixed = true, .is_ordered = result.is_ordered},
                            make_node(std::move(arguments)), std::move(result.node));
    return result;
  }

  // Takes the conjuncts that read nothing from the node other than key_slots.
  std::vector<Expression> take_key_conjuncts(const SlotSet& key_slots) {
    if (conjuncts_.empty()) return {};
    const SlotSet written_slots = get_written_slots(node_);
    return take_elements(conjuncts_, [&](const Expression& conjunct) {
      return std::ranges::all_of(get_read_slots(conjunct), [&](Slot slot) {
        return key_slots.contains(slot) || !written_slots.contains(slot);
      });
    });
  }

  // For a node that keeps the order and about the row count of its one input.
  PlannedNode optimize_input(std::vector<Expression> conjuncts, const OrderRequest& order) {
    PlannedNode result =
        optimize_tree(plan_, std::move(node_.inputs[0]), std::move(conjuncts), order);
    node_.inputs[0] = std::move(result.node);
    result.node = std::move(node_);
    return result;
  }

  // A condition on another input of a join would give each restart different rows.
  PlannedNode optimize_repeatable_input() {
    const SlotSet input_slots = get_used_slots(node_.inputs[0]);
    const auto is_local = [&](const Expression& conjunct) {
      return plan::is_subset(get_read_slots(conjunct), input_slots);
    };
    return optimize_input(take_elements(conjuncts_, is_local), order_);
  }

  PlannedNode optimize_opaque_node() {
    const double row_count = estimate_tree(node_, {}, {}).row_count;
    for (Node& input : node_.inputs) {
      input = optimize_tree(plan_, std::move(input)).node;
    }
    return {std::move(node_), row_count, false};
  }

  // Returns whether an index gives the first key of order, but not the others.
  [[nodiscard]] bool has_partial_order(const OrderRequest& order) const {
    if (order.keys.size() == 1 || !order.is_limited) return false;
    const auto is_available = [&](const OrderRequest& request) {
      return estimate_tree(node_.inputs[0], list_conjuncts(conjuncts_), request).is_ordered;
    };
    return !is_available(order) && is_available({.keys = {order.keys[0]}, .is_limited = true});
  }

  // Returns a tree that reads only the row with the result of call, if an index can find it.
  static std::optional<Node> plan_extreme(const plan::AggregateCall& call, plan::TableScan scan,
                                          std::vector<Expression> conjuncts) {
    if ((call.name != "min" && call.name != "max") || call.filter) return std::nullopt;
    const Expression& argument = call.arguments[0];
    const auto* reference = argument.get_if<plan::SlotReference>();
    if (reference == nullptr) return std::nullopt;
    conjuncts.push_back(
        make_negation(plan::make_expression(Construct::kIsNull, plan::kBooleanType, argument)));
    const plan::SortKey key{{reference->slot, argument.type.id},
                            {.is_descending = call.name == "max"}};
    const AccessPath path =
        choose_access_path(scan, list_conjuncts(conjuncts),
                           {.keys = {key}, .is_limited = true, .ignores_nulls = true});
    if (!path.estimate.is_ordered) return std::nullopt;
    apply_access_path(path, scan, conjuncts);
    return make_node(
        plan::Limit{.count = plan::make_expression(plan::Constant{Value::from_integer(1)},
                                                   {TypeId::kInt8})},
        add_planned_filter({.node = make_node(std::move(scan))}, std::move(conjuncts)).node);
  }

  // Replaces the input of min and max by the rows at the ends of indexes.
  bool use_index_for_extremes(const plan::Aggregation& aggregation) {
    remove_security_barriers(node_.inputs[0]);
    const Node& input = node_.inputs[0];
    const auto* filter = input.get_if<plan::Filter>();
    const auto* scan = (filter != nullptr ? input.inputs[0] : input).get_if<plan::TableScan>();
    if (scan == nullptr || aggregation.calls.empty() || has_volatile_expression(input)) {
      return false;
    }
    Node rows = make_node(plan::Append{});
    for (const plan::AggregateCall& call : aggregation.calls) {
      std::optional<Node> row = plan_extreme(
          call, *scan, filter != nullptr ? filter->conjuncts : std::vector<Expression>());
      if (!row) return false;
      rows.inputs.push_back(std::move(*row));
    }
    node_.inputs[0] = rows.inputs.size() == 1 ? std::move(rows.inputs[0]) : std::move(rows);
    return true;
  }

  Plan& plan_;
  Node& node_;
  std::vector<Expression>& conjuncts_;
  const OrderRequest& order_;
};

}  // namespace

PlannedNode optimize_tree(Plan& plan, Node node, std::vector<Expression> conjuncts,
                          const OrderRequest& order) {
  PlannedNode result =
      std::visit(NodeOptimizer(plan, node, conjuncts, order), node.get_operation());
  return add_planned_filter(std::move(result), std::move(conjuncts));
}

PlannedNode add_planned_filter(PlannedNode input, std::vector<Expression> conjuncts) {
  if (conjuncts.empty()) return input;
  input.row_count = apply_selectivity(input.row_count, conjuncts.size());
  const SlotSet input_slots = get_written_slots(input.node);
  plan::Filter filter;
  filter.preconditions = take_elements(conjuncts, [&](const Expression& conjunct) {
    return !plan::has_intersection(get_read_slots(conjunct), input_slots) && !is_volatile(conjunct);
  });
  // The cheap conditions come first.
  std::vector<Expression> subquery_conjuncts = take_elements(conjuncts, has_costly_subquery);
  filter.conjuncts = std::move(conjuncts);
  append_elements(std::move(subquery_conjuncts), filter.conjuncts);
  input.node = make_node(std::move(filter), std::move(input.node));
  return input;
}

OrderRequest restrict_order(const OrderRequest& order, const SlotSet& slots) {
  const bool has_all_keys = std::ranges::all_of(
      order.keys, [&](const plan::SortKey& key) { return slots.contains(key.column.slot); });
  return has_all_keys ? order : OrderRequest();
}

}  // namespace quorate::planner
