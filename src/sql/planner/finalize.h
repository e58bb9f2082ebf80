#pragma once

#include <cstdint>

#include "sql/plan/node.h"

namespace quorate::planner {

// Decides which columns each scan decodes and each buffer keeps, and drops unread projections.
void prune_columns(plan::Query& query);

// Wraps the computations that read no slot, such as now() - $1, in a CachedValue wherever they
// would be repeated for each row. Numbers them from cached_value_count on.
void cache_invariant_expressions(plan::Query& query, std::uint32_t& cached_value_count);

}  // namespace quorate::planner
