#pragma once

#include <vector>

#include "sql/plan/plan.h"
#include "sql/planner/access_path.h"

namespace quorate::planner {

// Returns whether conjunct is an EXISTS test that join_subqueries would join, and whose volatile
// calls are all in an input that reads no outer row. The join evaluates that input once.
[[nodiscard]] bool has_independent_input(const Plan& plan, const Expression& conjunct);

// Removes EXISTS and IN tests from conjuncts, which filter input, and returns input joined to their
// subqueries instead. A join can search an index of either side, or hash rows that would otherwise
// be scanned for each row of input.
[[nodiscard]] Node join_subqueries(Plan& plan, Node input, std::vector<Expression>& conjuncts,
                                   const OrderRequest& order);

}  // namespace quorate::planner
