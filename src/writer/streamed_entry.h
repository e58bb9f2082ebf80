#pragma once

#include <span>

#include "protocol/omitted_redo.h"
#include "writer/attempt.h"

namespace quorate {

// A larger entry is streamed only once it is chosen, which bounds what its receivers hold.
inline constexpr std::size_t kMaxEarlyEntryBytes = std::size_t{1} << 20U;

// Returns entry, which logs attempts, as it is sent to other writers: without the redo of spills
// and of loaded pages.
LogEntry make_streamed_entry(const LogEntry& entry, std::span<const MutableAttemptRef> attempts);

}  // namespace quorate
