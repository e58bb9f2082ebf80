#pragma once

#include "tests/simulation/workload/history.h"

namespace quorate::simulation {

// Returns a description of the first promise that history violates. final_read must have read
// every register after every other transaction was decided.
Result<void> check_history(const Dataset& dataset, const History& history, ExecutionId final_read);

}  // namespace quorate::simulation
