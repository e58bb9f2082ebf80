#pragma once

#include "tests/simulation/simulation.h"

namespace quorate::simulation {

// Leaves only write quorums with replicas whose gaps cannot be filled, and checks that commits
// continue, if possible beyond max_log_bytes. May then wipe the complete replicas, and repairs the
// other faults. Requires a healthy cluster without lost replicas or membership changes.
Result<void> check_progress_in_long_outage(Simulation& simulation, Random& random);

}  // namespace quorate::simulation
