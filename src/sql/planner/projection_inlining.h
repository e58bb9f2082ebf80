#pragma once

#include "sql/plan/node.h"

namespace quorate::planner {

// Replaces the references to each computed column that can fail by its expression, so that it is
// evaluated only for the rows and CASE branches that use it. Requires an optimized query whose
// columns are not yet pruned. No condition moves, so no expression gets new operands.
void inline_projections(plan::Query& query);

}  // namespace quorate::planner
