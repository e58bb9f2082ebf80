#pragma once

#include <memory>

#include "sql/executor/operator.h"

namespace quorate::executor {

// If scan is a point lookup that a join or subquery repeats, returns an operator that remembers the
// results of scan_operator. Otherwise returns scan_operator.
//
// The planner does not know which tables are small enough to hash, so it joins through indexes.
// For a small table, this cache then becomes the hash table; for a large one, it turns itself off.
std::unique_ptr<Operator> add_lookup_cache(Frame& frame, const plan::TableScan& scan,
                                           std::unique_ptr<Operator> scan_operator);

}  // namespace quorate::executor
