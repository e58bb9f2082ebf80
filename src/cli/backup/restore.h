#pragma once

#include <string>
#include <vector>

#include "cli/backup/restore_plan.h"

namespace quorate {

// Executes plan on an empty database, with one connection for each element of dsns.
//
// A statement that the server rejects is reported and skipped, so that one broken view does not
// keep the rest from being restored. The result is then an error too.
Result<void> restore_backup(const BackupReader& reader, const RestorePlan& plan,
                            const std::vector<std::string>& dsns, ProgressPrinter& progress);

}  // namespace quorate
