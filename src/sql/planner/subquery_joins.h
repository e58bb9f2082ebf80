#pragma once

#include <vector>

#include "sql/plan/plan.h"
#include "sql/planner/access_path.h"

namespace quorate::planner {

// Removes EXISTS and IN tests from conjuncts, which filter input, and returns input joined to their
// subqueries instead. A join can search an index of either side, or hash rows that would otherwise
// be scanned for each row of input.
[[nodiscard]] Node join_subqueries(const Plan& plan, Node input, std::vector<Expression>& conjuncts,
                                   const OrderRequest& order);

}  // namespace quorate::planner
