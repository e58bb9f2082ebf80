#pragma once

#include "cli/repository/restore_source.h"
#include "node/cluster_config.h"

namespace quorate {

// Fails unless a cluster with this many segments can hold the pages of source.
Result<void> check_segment_count(const RestoreSource& source, std::uint32_t segment_count);

// Sends source to the storage nodes of a new cluster, which all await a restore. They start once
// the six replicas of every segment have built the same pages. Then fails if the data has a role
// named config.sql_user. Any part but the first returns once it has sent its pages.
// Returns the number of restored pages that cannot be read, because their redo does not apply.
Result<std::uint64_t> restore_volume(const RestoreSource& source, const ClusterConfig& config,
                                     ProgressPrinter& progress, RestorePart part = {});

}  // namespace quorate
