#pragma once

#include <span>

#include "protocol/omitted_redo.h"
#include "writer/attempt.h"

namespace quorate {

// Returns entry, which logs attempts, as it is sent to other writers: without the redo of spills
// and of loaded pages.
LogEntry make_streamed_entry(const LogEntry& entry, std::span<const MutableAttemptRef> attempts);

}  // namespace quorate
