#include "sql/planner/index_union.h"

#include <algorithm>

#include "sql/planner/implied_conditions.h"
#include "sql/planner/optimizer.h"

namespace quorate::planner {
namespace {

// Returns nullopt unless the union costs less than max_cost. Each search can also use
// shared_conjuncts, but need not enforce them.
std::optional<IndexUnion> build_union(const plan::TableScan& scan, const Expression& disjunction,
                                      const ConjunctList& shared_conjuncts, double max_cost) {
  Node searches = make_node(plan::Append{});
  Estimate estimate{.row_count = 0, .cost = 0};
  // Compared with a scan of the whole table, the length is capped as that of a list is: the more
  // ranges a statement has, the narrower they are.
  const auto search_count = static_cast<double>(disjunction.operands.size());
  const double weight = max_cost < kTableRowCount ? 1 : std::min(1.0, kListLength / search_count);
  for (const Expression& alternative : disjunction.operands) {
    std::vector<Expression> conjuncts;
    append_conjuncts(alternative, conjuncts);
    add_implied_conditions(conjuncts);
    ConjunctList usable_conjuncts = list_conjuncts(conjuncts);
    usable_conjuncts.insert(usable_conjuncts.end(), shared_conjuncts.begin(),
                            shared_conjuncts.end());
    const AccessPath path = choose_access_path(scan, usable_conjuncts, {});
    estimate.row_count += weight * path.estimate.row_count;
    estimate.cost += weight * path.estimate.cost;
    if (std::max(estimate.cost, path.estimate.cost) >= max_cost) return std::nullopt;
    plan::TableScan search = scan;
    apply_access_path(path, search, conjuncts);
    searches.inputs.push_back(
        add_planned_filter({.node = make_node(std::move(search))}, std::move(conjuncts)).node);
  }
  plan::Distinct distinct{.keys = {{scan.get_key_slot(), TypeId::kBytea}}};
  return IndexUnion{&disjunction, make_node(std::move(distinct), std::move(searches)), estimate};
}

}  // namespace

std::optional<IndexUnion> plan_index_union(const plan::TableScan& scan,
                                           const ConjunctList& conjuncts, const OrderRequest& order,
                                           const AccessPath& single_path) {
  const auto is_disjunction = [](const Expression* conjunct) {
    return conjunct->is(plan::Construct::kOr);
  };
  if (std::ranges::none_of(conjuncts, is_disjunction)) return std::nullopt;
  // Lists are left out, because they can be as long as a disjunction.
  ConjunctList comparisons;
  std::ranges::copy_if(conjuncts, std::back_inserter(comparisons), [](const Expression* conjunct) {
    return conjunct->get_if<plan::Comparison>() != nullptr;
  });
  double max_cost = order.keys.empty() ? single_path.estimate.cost
                                       : choose_access_path(scan, conjuncts, {}).estimate.cost;
  std::optional<IndexUnion> best;
  for (const Expression* conjunct : conjuncts) {
    if (!is_disjunction(conjunct)) continue;
    if (std::optional<IndexUnion> candidate = build_union(scan, *conjunct, comparisons, max_cost)) {
      max_cost = candidate->estimate.cost;
      best = std::move(candidate);
    }
  }
  if (!best || order.keys.empty()) return best;
  // The fewer rows match, the further an ordered scan runs before it reaches a limit.
  const double row_count = best->estimate.row_count;
  const Estimate ordered = choose_access_path(scan, conjuncts, order, row_count).estimate;
  const bool is_ordered_scan_cheaper =
      ordered.is_ordered && ordered.cost <= max_cost + kSortCostPerRow * row_count;
  return is_ordered_scan_cheaper ? std::nullopt : std::move(best);
}

}  // namespace quorate::planner
