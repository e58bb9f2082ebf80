#pragma once

#include <map>

#include "node/cluster_config.h"
#include "storage/pages/page_digest.h"

namespace quorate {

using NamesByDigest = std::map<PageDigest, std::vector<std::string>>;

// Returns the names of the replicas of segment, grouped by their digests at snapshot.
Result<NamesByDigest> digest_replicas(const ClusterConfig& config, const Placement& placement,
                                      const Snapshot& snapshot, SegmentId segment,
                                      bool accepts_partial_pages = false);

// Compares the pages of all replicas of each segment at one snapshot, and prints a line for each
// segment. Fails if replicas differ or a storage node does not answer.
Result<void> verify_replicas(const ClusterConfig& config);

}  // namespace quorate
