#pragma once

#include <string>
#include <vector>

#include "node/cluster_config.h"

namespace quorate {

struct ForceRestartOptions {
  // The storage nodes that the restart does not wait for.
  std::vector<std::string> excluded_names;
  // Without this, the command only prints what it would do, and fails.
  bool accepts_data_loss = false;
};

// Makes a cluster whose logs cannot restart continue from the disks of the other storage nodes
// (R5). Returns once their logs are active.
Result<void> force_restart(const ClusterConfig& config, const ForceRestartOptions& options);

}  // namespace quorate
