#pragma once

#include "cli/repository/repository.h"
#include "platform/socket_address.h"

namespace quorate {

// Archives the logs until the process is interrupted, and retries after errors of the disk. It
// reports the repository's condition in its log and at metrics_address.
Result<void> run_archive_service(const std::filesystem::path& cluster_file,
                                 const Repository& repository,
                                 const std::optional<SocketAddress>& metrics_address);

}  // namespace quorate
