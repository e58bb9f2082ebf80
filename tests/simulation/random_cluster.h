#pragma once

#include "tests/simulation/faults/fault_injector.h"

namespace quorate::simulation {

FaultProfile draw_fault_profile(Random& random);

// The sizes are so small that truncation, eviction, merging and spilling happen within seconds.
ClusterOptions draw_cluster_options(FaultProfile profile, Random& random);

void draw_latencies(SimulatedCluster& cluster, Random& random);

}  // namespace quorate::simulation
