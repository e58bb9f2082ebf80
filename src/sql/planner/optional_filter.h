#pragma once

#include <optional>
#include <vector>

#include "sql/planner/optimizer.h"

namespace quorate::planner {

// Does the work of optimize_tree for a TableScan if a conjunct such as `$1 IS NULL OR a = $1` hides
// a condition that an index serves. The result has a plan for each case, and runs one of them.
[[nodiscard]] std::optional<PlannedNode> plan_optional_filter(
    Plan& plan, const Node& scan, const std::vector<Expression>& conjuncts,
    const OrderRequest& order);

// Does the same if a parameter's value decides whether a partial index serves the scan, as with
// `state = $1` and an index on the rows with `state = 'ready'`.
[[nodiscard]] std::optional<PlannedNode> plan_guarded_partial_index(
    Plan& plan, const Node& scan, const std::vector<Expression>& conjuncts,
    const OrderRequest& order);

}  // namespace quorate::planner
