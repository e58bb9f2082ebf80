#pragma once

#include "cli/repository/repository.h"

namespace quorate {

struct PruneResult {
  std::uint64_t backup_count = 0;
  std::uint64_t log_file_count = 0;
};

// Removes the files that no restore to oldest_time or a later time reads, and counts them. An
// interrupted call leaves a valid repository, and the next one completes it.
Result<PruneResult> prune_repository(const Repository& repository, UnixTime oldest_time);

}  // namespace quorate
