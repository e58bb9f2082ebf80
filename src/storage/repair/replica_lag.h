#pragma once

#include "storage/log/log_store.h"

namespace quorate {

// Returns whether a working replica has yet to apply so much of logs that it could soon get a gap.
[[nodiscard]] bool has_lagging_peer(const LogStore& logs, const ClusterProgress& progress,
                                    const StorageOptions& options);

}  // namespace quorate
