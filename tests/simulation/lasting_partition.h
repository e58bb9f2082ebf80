#pragma once

#include "tests/simulation/simulation.h"

namespace quorate::simulation {

// Blocks some links of a healthy cluster, restarts storage nodes and kills writers in the middle of
// a commit. Checks that every surviving writer with direct links to a quorum commits, and only then
// repairs the links. See Simulation::check_recovery for is_executing.
Result<void> check_progress_in_lasting_partition(Simulation& simulation,
                                                 absl::FunctionRef<bool()> is_executing,
                                                 Random& random);

}  // namespace quorate::simulation
