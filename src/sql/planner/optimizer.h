#pragma once

#include <vector>

#include "sql/plan/plan.h"
#include "sql/planner/access_path.h"

namespace quorate::planner {

struct PlannedNode {
  Node node;
  // See Estimate.
  double row_count = kTableRowCount;
  bool is_ordered = false;
};

// Returns a tree with the rows of node that satisfy conjuncts, which must not be volatile. Moves
// conditions towards the scans, chooses indexes and joins, and removes sorts that an index makes
// unnecessary. Does not enter subqueries, other than those that it turns into joins.
PlannedNode optimize_tree(Plan& plan, Node node, std::vector<Expression> conjuncts = {},
                          const OrderRequest& order = {});

PlannedNode add_planned_filter(PlannedNode input, std::vector<Expression> conjuncts);

// Returns order if slots has all its keys, and otherwise a request without keys.
[[nodiscard]] OrderRequest restrict_order(const OrderRequest& order, const SlotSet& slots);

// Returns whether the scans of table are replaced by its query.
[[nodiscard]] inline bool is_inlined(const plan::CommonTable& table) {
  return table.is_inlinable && table.scan_count <= 1;
}

}  // namespace quorate::planner
