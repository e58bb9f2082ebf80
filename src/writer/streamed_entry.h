#pragma once

#include <span>

#include "writer/attempt.h"

namespace quorate {

// Replaces the redo of spilled pages in the stream to other writers. It applies to no page, so a
// writer that has such a page cached after all drops it.
inline constexpr std::string_view kOmittedRedo = "\xFF";

// Returns entry, which logs attempts, as it is sent to other writers.
LogEntry make_streamed_entry(const LogEntry& entry, std::span<const MutableAttemptRef> attempts);

}  // namespace quorate
