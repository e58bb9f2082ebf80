#pragma once

#include "sql/planner/access_path.h"

namespace quorate::planner {

// Plans each of scan.leaf_scans whose own index is cheaper than path, the best path of scan.
// Returns whether there is one. The consumer of scan must then apply all conjuncts.
bool plan_leaf_scans(plan::TableScan& scan, const ConjunctList& conjuncts, const AccessPath& path);

}  // namespace quorate::planner
