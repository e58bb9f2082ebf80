#pragma once

#include <cstdint>

#include "sql/plan/node.h"

namespace quorate::planner {

// In each filter, moves the conditions that no row can make fail ahead of the others. PostgreSQL
// orders conditions by cost, so a guard may be written after what it guards.
void move_guards_first(plan::Query& query);

// Decides which columns each scan decodes and each buffer keeps, and drops unread projections.
void prune_columns(plan::Query& query);

// Wraps the computations that read no slot, such as now() - $1, in a CachedValue wherever they
// would be repeated for each row. Numbers them from cached_value_count on.
void cache_invariant_expressions(plan::Query& query, std::uint32_t& cached_value_count);

}  // namespace quorate::planner
