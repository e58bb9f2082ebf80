#pragma once

#include <vector>

#include "tests/simulation/workload/version_order.h"

namespace quorate::simulation {

// Sorts the executions so that each observable one follows those whose writes it read, and each
// committed one precedes those that overwrote what it validated. Fails with a cycle if there is no
// such order. Under SERIALIZABLE every read is validated, so the order is a serial one.
//
// Requires that every observable read is of a committed version.
Result<std::vector<ExecutionId>> sort_by_dependencies(const History& history,
                                                      const VersionOrder& order);

}  // namespace quorate::simulation
