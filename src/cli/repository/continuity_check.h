#pragma once

#include "cli/repository/backup_chain.h"

namespace quorate {

// Fails if an earlier release, whose epochs have no ids, has continued chain or the logs through
// `last` with another history of the volume (B6). Two histories can fit together in every header
// and page version, so this also fails wherever that is possible, unless
// accepts_unverified_history.
Result<void> check_continuity(const Repository& repository, const BackupChain& chain,
                              const Snapshot& last, bool accepts_unverified_history);

}  // namespace quorate
