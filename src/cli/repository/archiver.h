#pragma once

#include <stop_token>

#include "cli/repository/repository.h"

namespace quorate {

// Copies the chosen entries of every log to the repository until a stop is requested, and waits
// while another process does so. It outlasts any failure of the cluster. Fails if the repository
// cannot be written, or belongs to another volume or history.
Result<void> archive_logs(const std::filesystem::path& cluster_file, const Repository& repository,
                          const std::stop_token& stop);

}  // namespace quorate
