#pragma once

// The definitions of two indexes do not show which one narrows a query more: `status = $1` can
// match ten rows or ten million. So the plan has both, and each execution measures their ranges.

#include "sql/planner/optimizer.h"

namespace quorate::planner {

// The inputs of one plan::Choice.
inline constexpr std::size_t kMaxAlternativeCount = 4;

// Returns a Choice if one of the later paths could be much cheaper than the first. paths are the
// result of list_access_paths for the other arguments.
std::optional<PlannedNode> plan_index_choice(const plan::TableScan& scan,
                                             const std::vector<Expression>& conjuncts,
                                             const OrderRequest& order, const AccessPaths& paths);

}  // namespace quorate::planner
