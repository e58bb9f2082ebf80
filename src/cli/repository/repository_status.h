#pragma once

#include "cli/repository/repository.h"
#include "node/control.h"

namespace quorate {

inline constexpr const char* kArchiveLagMetricName = "archive_lag_milliseconds";

// The report is ready if a restore could reach the last few seconds before `now`. Otherwise its
// detail says why not.
[[nodiscard]] NodeReport get_repository_report(const Repository& repository, UnixTime now);

// Fails if a file that a restore to the end of the archive needs is missing.
Result<void> check_newest_backup(const Repository& repository);

// Returns a table of the backups, with the times to which each can be restored.
Result<std::string> format_backup_table(const Repository& repository);

}  // namespace quorate
