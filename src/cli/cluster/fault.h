#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "node/control.h"

namespace quorate {

struct ClusterFaultOptions {
  std::filesystem::path data_directory;
  // Comma-separated node names, zone-a, zone-b, zone-c, writers and storage.
  std::string nodes = "writers,storage";
  // Likewise. Empty selects every node that nodes does not.
  std::string peers;
  bool is_one_way = false;
  std::uint32_t delay_ms = 0;
};

// Returns the requests that establish a fault. A partition has kind kDropOutgoing. Both ends of a
// link drop its messages, so that the partition survives the restart of one of them.
Result<std::vector<ControlCall>> plan_cluster_fault(const ClusterConfig& config, FaultKind kind,
                                                    const ClusterFaultOptions& options);

// Skips nodes that are not running. Fails if a running node does not confirm.
Result<void> inject_cluster_fault(FaultKind kind, const ClusterFaultOptions& options);

}  // namespace quorate
