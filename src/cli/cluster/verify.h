#pragma once

#include "node/cluster_config.h"

namespace quorate {

// Compares the pages of all replicas of each segment at one snapshot, and prints a line for each
// segment. Fails if replicas differ or a storage node does not answer.
Result<void> verify_replicas(const ClusterConfig& config);

}  // namespace quorate
