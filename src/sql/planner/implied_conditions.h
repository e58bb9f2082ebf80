#pragma once

#include <vector>

#include "sql/plan/expression.h"

namespace quorate::planner {

// Appends conditions that follow from conjuncts and that an index can use:
//
//   a = 1 AND b = 2 OR a = 3 AND b = 4    implies    a IN (1, 3) AND b IN (2, 4)
//   a LIKE 'xy%'                          implies    a >= 'xy' AND a < 'xz'
void add_implied_conditions(std::vector<plan::Expression>& conjuncts);

}  // namespace quorate::planner
