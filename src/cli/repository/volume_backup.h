#pragma once

#include "cli/repository/repository.h"

namespace quorate {

struct VolumeBackupOptions {
  // Otherwise the backup is incremental, unless it is the first.
  bool is_full = false;
  // How fast each storage node scans its pages.
  std::uint32_t node_mb_per_second = 64;
};

// Adds a backup to the repository, or continues an interrupted one. Meanwhile it archives the logs,
// unless another process does.
Result<void> back_up_volume(const std::filesystem::path& cluster_file, const Repository& repository,
                            const VolumeBackupOptions& options);

}  // namespace quorate
