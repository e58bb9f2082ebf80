#include "sql/planner/estimate.h"

#include <algorithm>

#include "sql/plan/traversal.h"
#include "sql/planner/index_union.h"
#include "sql/planner/leakproof.h"
#include "sql/planner/single_evaluation.h"

namespace quorate::planner {
namespace {

// The rows of a function, system table or common table.
constexpr double kGeneratedRowCount = 100;
// Above the cost of an index search, because a hash table of unknown size may have to spill.
constexpr double kBuildCostPerRow = 5;
// More left rows than any search for whole index keys is expected to give.
constexpr double kManySearchCount = 1000;

void remove_conjuncts_reading(const SlotSet& slots, ConjunctList& conjuncts) {
  const auto removed = std::ranges::remove_if(conjuncts, [&](const Expression* conjunct) {
    return plan::has_intersection(get_read_slots(*conjunct), slots);
  });
  conjuncts.erase(removed.begin(), removed.end());
}

// Estimates a node that conjuncts cannot speed up.
Estimate estimate_opaque_node(const Node& node) {
  if (const auto* values = node.get_if<plan::ValuesScan>()) {
    const auto row_count = static_cast<double>(values->rows.size());
    return {row_count, row_count};
  }
  if (node.inputs.empty()) return {kGeneratedRowCount, kGeneratedRowCount};
  if (const auto* aggregation = node.get_if<plan::Aggregation>()) {
    return {.row_count = aggregation->keys.empty() ? 1 : kGeneratedRowCount};
  }
  return {.row_count =
              node.get_if<plan::Limit>() != nullptr ? kLimitedRowCount : kGeneratedRowCount};
}

// Turns the estimate for the first input of a join into that for the join.
Estimate add_join_cost(Estimate estimate) {
  estimate.row_count = std::max(estimate.row_count, 2.0);
  estimate.cost += estimate.row_count;
  return estimate;
}

// Lowers best to the estimate for starting the inner joins of root from the table that suits
// conjuncts best.
void estimate_first_tables(const Node& root, const ConjunctList& conjuncts,
                           const SlotSet& join_slots, Estimate& best) {
  const auto* join = root.get_if<plan::Join>();
  if ((join != nullptr && join->kind == plan::JoinKind::kInner) ||
      root.get_if<plan::Filter>() != nullptr || root.get_if<plan::Project>() != nullptr) {
    for (const Node& input : root.inputs) {
      estimate_first_tables(input, conjuncts, join_slots, best);
    }
  } else if (root.get_if<plan::TableScan>() != nullptr) {
    SlotSet other_slots;
    std::ranges::set_difference(join_slots, get_written_slots(root),
                                std::inserter(other_slots, other_slots.end()));
    ConjunctList table_conjuncts = conjuncts;
    remove_conjuncts_reading(other_slots, table_conjuncts);
    const Estimate estimate = add_join_cost(estimate_tree(root, std::move(table_conjuncts), {}));
    if (estimate.cost < best.cost) best = estimate;
  }
}

// The tables of a view are not reordered with those outside it, so its estimate must show whether
// any of them can be searched.
Estimate estimate_view(const Node& root, const ConjunctList& conjuncts, const OrderRequest& order) {
  const SlotSet view_slots = get_written_slots(root);
  ConjunctList pushed;
  std::ranges::copy_if(conjuncts, std::back_inserter(pushed), [&](const Expression* conjunct) {
    return is_leakproof(*conjunct, view_slots);
  });
  Estimate estimate = estimate_tree(root, pushed, order);
  if (!pushed.empty()) estimate_first_tables(root, pushed, view_slots, estimate);
  return estimate;
}

// Only the conditions that read no other input of a join move into root.
Estimate estimate_repeatable_input(const Node& root, const ConjunctList& conjuncts,
                                   const OrderRequest& order) {
  const SlotSet slots = get_used_slots(root);
  ConjunctList pushed;
  std::ranges::copy_if(conjuncts, std::back_inserter(pushed), [&](const Expression* conjunct) {
    return plan::is_subset(get_read_slots(*conjunct), slots);
  });
  return estimate_tree(root, std::move(pushed), order);
}

}  // namespace

Estimate estimate_tree(const Node& root, ConjunctList conjuncts, const OrderRequest& order) {
  if (const auto* scan = root.get_if<plan::TableScan>()) {
    const AccessPath path = choose_access_path(*scan, conjuncts, order);
    const std::optional<IndexUnion> searches = plan_index_union(*scan, conjuncts, order, path);
    return searches ? searches->estimate : path.estimate;
  }
  if (root.get_if<plan::RowNumber>() != nullptr || root.get_if<plan::Memoize>() != nullptr) {
    return estimate_repeatable_input(root.inputs[0], conjuncts, order);
  }
  if (const auto* distinct = root.get_if<plan::Distinct>()) {
    SlotSet other_slots = get_written_slots(root);
    for (const plan::Column& key : distinct->keys) {
      other_slots.erase(key.slot);
    }
    remove_conjuncts_reading(other_slots, conjuncts);
    return estimate_tree(root.inputs[0], std::move(conjuncts), order);
  }
  if (const auto* filter = root.get_if<plan::Filter>()) {
    for (const Expression& conjunct : filter->conjuncts) {
      if (!is_volatile(conjunct)) conjuncts.push_back(&conjunct);
    }
    return estimate_tree(root.inputs[0], std::move(conjuncts), order);
  }
  if (const auto* project = root.get_if<plan::Project>()) {
    if (project->is_security_barrier) return estimate_view(root.inputs[0], conjuncts, order);
    SlotSet computed_slots;
    for (const plan::Assignment& assignment : project->assignments) {
      computed_slots.insert(assignment.slot);
    }
    remove_conjuncts_reading(computed_slots, conjuncts);
    return estimate_tree(root.inputs[0], std::move(conjuncts), order);
  }
  if (const auto* join = root.get_if<plan::Join>();
      join != nullptr && join->kind != plan::JoinKind::kFull) {
    remove_conjuncts_reading(get_written_slots(root.inputs[1]), conjuncts);
    return add_join_cost(estimate_tree(root.inputs[0], std::move(conjuncts), order));
  }
  Estimate estimate = estimate_opaque_node(root);
  estimate.row_count = apply_selectivity(estimate.row_count, conjuncts.size());
  return estimate;
}

JoinInput::JoinInput(Node root)
    : node(std::move(root)),
      written_slots(get_written_slots(node)),
      outer_slots(get_outer_slots(node)),
      is_volatile(has_volatile_expression(node) || has_memoized_claim(node)) {}

std::optional<plan::JoinKey> find_join_key(const Expression& conjunct, const SlotSet& left_slots,
                                           const SlotSet& right_slots) {
  const auto* comparison = conjunct.get_if<plan::Comparison>();
  if (comparison == nullptr || comparison->comparison != plan::ComparisonOperator::kEqual ||
      is_volatile(conjunct)) {
    return std::nullopt;
  }
  for (const std::size_t side : {0U, 1U}) {
    const Expression& left = conjunct.operands[side];
    const Expression& right = conjunct.operands[1 - side];
    const SlotSet left_reads = get_read_slots(left);
    const SlotSet right_reads = get_read_slots(right);
    if (plan::has_intersection(right_reads, right_slots) &&
        !plan::has_intersection(right_reads, left_slots) &&
        plan::has_intersection(left_reads, left_slots) &&
        !plan::has_intersection(left_reads, right_slots)) {
      return plan::JoinKey{left, right, comparison->type};
    }
  }
  return std::nullopt;
}

JoinEstimate estimate_join(double left_row_count, const SlotSet& left_slots, const JoinInput& right,
                           const ConjunctList& conjuncts) {
  const Estimate search = estimate_tree(right.node, conjuncts, {});
  const JoinEstimate nested{.row_count = left_row_count * search.row_count,
                            .cost = left_row_count * search.cost};
  if (left_row_count == 1 || plan::has_intersection(right.outer_slots, left_slots)) return nested;

  ConjunctList local_conjuncts = conjuncts;
  remove_conjuncts_reading(left_slots, local_conjuncts);
  const Estimate build = estimate_tree(right.node, local_conjuncts, {});
  const bool has_key = std::ranges::any_of(conjuncts, [&](const Expression* conjunct) {
    return find_join_key(*conjunct, left_slots, right.written_slots).has_value();
  });
  const double pair_count =
      has_key ? std::max(left_row_count, build.row_count) : left_row_count * build.row_count;
  const JoinEstimate hashed{.is_hashed = true,
                            .row_count = pair_count,
                            .cost = build.cost + kBuildCostPerRow * build.row_count + pair_count};

  // A search for a whole index key is never much slower than hashing, whatever the table sizes.
  const bool uses_index = search.cost < build.cost && !right.is_volatile;
  const bool is_selective = search.cost <= kRowsPerKey * kBuildCostPerRow;
  JoinEstimate best = uses_index && (is_selective || nested.cost < hashed.cost) ? nested : hashed;
  // Searches for a unique key have a cache instead.
  best.is_uncertain = uses_index && has_key && search.row_count > 1 &&
                      (!is_selective || left_row_count > kManySearchCount);
  return best;
}

}  // namespace quorate::planner
