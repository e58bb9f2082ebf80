#include "sql/planner/leaf_indexes.h"

#include <algorithm>

namespace quorate::planner {
namespace {

// Returns whether a filter can evaluate the search keys of path a second time.
bool has_repeatable_keys(const AccessPath& path) {
  return std::ranges::none_of(path.prefix, [](const IndexCondition& key) {
    return key.kind == IndexCondition::Kind::kList && key.value == key.conjunct;
  });
}

}  // namespace

bool plan_leaf_scans(plan::TableScan& scan, const ConjunctList& conjuncts, const AccessPath& path) {
  if (scan.leaf_scans.empty() || path.estimate.is_ordered || !has_repeatable_keys(path) ||
      std::ranges::any_of(conjuncts, [](const Expression* test) { return is_volatile(*test); })) {
    return false;
  }
  bool is_planned = false;
  for (plan::TableScan& leaf_scan : scan.leaf_scans) {
    const AccessPath leaf_path = choose_access_path(leaf_scan, conjuncts, {});
    if (leaf_path.estimate.cost >= path.estimate.cost || !has_repeatable_keys(leaf_path)) continue;
    std::vector<Expression> no_conjuncts;
    apply_access_path(leaf_path, leaf_scan, no_conjuncts);
    leaf_scan.partition_conditions.clear();
    is_planned = true;
  }
  return is_planned;
}

}  // namespace quorate::planner
