#pragma once

#include <vector>

#include "sql/planner/optimizer.h"

namespace quorate::planner {

// Does the work of optimize_tree for a Join: chooses the order of inner joins, and the method of
// each join.
PlannedNode plan_join(Plan& plan, Node node, std::vector<Expression> conjuncts,
                      const OrderRequest& order);

}  // namespace quorate::planner
