#include "sql/planner/index_choice.h"

#include <algorithm>

namespace quorate::planner {
namespace {

std::vector<const IndexCondition*> list_conditions(const AccessPath& path) {
  std::vector<const IndexCondition*> conditions;
  for (const IndexCondition& condition : path.prefix) {
    conditions.push_back(&condition);
  }
  if (path.lower) conditions.push_back(&path.lower->condition);
  if (path.upper) conditions.push_back(&path.upper->condition);
  return conditions;
}

// The bound that a row comparison implies has a value, but no conjunct.
bool is_same_search(const IndexCondition& left, const IndexCondition& right) {
  if (left.conjunct != nullptr && right.conjunct != nullptr) return left.conjunct == right.conjunct;
  return left.value != nullptr && right.value != nullptr &&
         is_equivalent(*left.value, *right.value);
}

// Returns whether path searches by a condition, or has a needed order, that other lacks.
bool has_advantage(const AccessPath& path, const AccessPath& other, bool is_limited) {
  if (is_limited && path.estimate.is_ordered && !other.estimate.is_ordered) return true;
  const std::vector<const IndexCondition*> other_conditions = list_conditions(other);
  return std::ranges::any_of(list_conditions(path), [&](const IndexCondition* condition) {
    return std::ranges::none_of(other_conditions, [&](const IndexCondition* other_condition) {
      return is_same_search(*condition, *other_condition);
    });
  });
}

bool searches_unique_keys(const AccessPath& path) {
  return path.index->is_unique() && path.prefix.size() == path.index->columns.size() &&
         std::ranges::count(path.prefix, IndexCondition::Kind::kIsNull, &IndexCondition::kind) == 0;
}

// In two alternatives, its rows would be held twice: as search keys and for a filter.
bool searches_subquery_rows(const AccessPath& path) {
  return std::ranges::any_of(path.prefix, [](const IndexCondition& key) {
    return key.kind == IndexCondition::Kind::kList && key.value == key.conjunct;
  });
}

std::vector<const AccessPath*> select_alternatives(const AccessPaths& paths,
                                                   const OrderRequest& order) {
  std::vector<const AccessPath*> alternatives;
  const bool is_first_ordered = paths.front().estimate.is_ordered;
  for (const AccessPath& path : paths) {
    const bool needs_impossible_sort =
        is_first_ordered && !path.estimate.is_ordered && !order.is_sortable();
    const auto is_inferior = [&](const AccessPath* other) {
      return has_advantage(path, *other, order.is_limited && order.is_sortable());
    };
    if (alternatives.size() < kMaxAlternativeCount && !needs_impossible_sort &&
        !searches_subquery_rows(path) && std::ranges::all_of(alternatives, is_inferior)) {
      alternatives.push_back(&path);
    }
  }
  return alternatives;
}

Node plan_alternative(plan::TableScan scan, const AccessPath& path, const ConjunctList& conjuncts) {
  std::vector<Expression> filters;
  apply_access_path(path, scan, filters);
  for (const Expression* conjunct : conjuncts) {
    if (!is_enforced(path, *conjunct)) filters.push_back(*conjunct);
  }
  return add_planned_filter({.node = make_node(std::move(scan))}, std::move(filters)).node;
}

}  // namespace

std::optional<PlannedNode> plan_index_choice(const plan::TableScan& scan,
                                             const std::vector<Expression>& conjuncts,
                                             const OrderRequest& order, const AccessPaths& paths) {
  const AccessPath& first_path = paths.front();
  if (searches_unique_keys(first_path) || searches_subquery_rows(first_path)) return std::nullopt;
  const std::vector<const AccessPath*> alternatives = select_alternatives(paths, order);
  if (alternatives.size() == 1) return std::nullopt;

  std::vector<Expression> preconditions;
  // With those of the first path first, a filter that can fail sees the same rows on every path.
  ConjunctList filters;
  for (std::size_t enforced_count = 0; const Expression& conjunct : conjuncts) {
    if (!reads_table(scan, get_read_slots(conjunct))) {
      preconditions.push_back(conjunct);
    } else {
      filters.insert(
          is_enforced(first_path, conjunct) ? filters.begin() + enforced_count++ : filters.end(),
          &conjunct);
    }
  }

  const auto has_order = [](const AccessPath* path) { return path->estimate.is_ordered; };
  const bool is_ordered = has_order(&first_path) || (order.is_sortable() && order.is_limited &&
                                                     std::ranges::any_of(alternatives, has_order));
  Node node = make_node(plan::Choice{});
  for (const AccessPath* path : alternatives) {
    Node input = plan_alternative(scan, *path, filters);
    if (is_ordered && !has_order(path)) {
      input = make_node(plan::Sort{.keys = order.keys}, std::move(input));
    } else if (is_ordered && order.is_limited && input.get_if<plan::Filter>() != nullptr) {
      node.get_if<plan::Choice>()->ordered_input_indexes.push_back(node.inputs.size());
    }
    node.inputs.push_back(std::move(input));
  }
  return PlannedNode{add_planned_filter({.node = std::move(node)}, std::move(preconditions)).node,
                     first_path.estimate.row_count, is_ordered};
}

}  // namespace quorate::planner
