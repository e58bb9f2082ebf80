#pragma once

// What `quorate cluster force-restart` does, on a simulated cluster.

#include "tests/simulation/cluster/simulated_cluster.h"

namespace quorate::simulation {

Result<ForcedRestartPlan> plan_restart(SimulatedCluster& cluster,
                                       const std::vector<NodeId>& participants);

// Also replaces the processes that ask for it. Returns the error's message, or an empty string.
// Each participant gets the plan request_interval after the previous one.
std::string force_restart(SimulatedCluster& cluster, const std::vector<NodeId>& participants,
                          Duration request_interval = {});

}  // namespace quorate::simulation
