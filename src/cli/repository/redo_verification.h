#pragma once

#include "cli/repository/restore_source.h"

namespace quorate {

// Applies the archived redo of source to the backup's pages, and fails if a restore would leave one
// of them unreadable. It reads the logs once for each set of pages that fits in memory_bytes.
Result<void> verify_archived_redo(const RestoreSource& source, std::size_t memory_bytes,
                                  ProgressPrinter& progress);

}  // namespace quorate
