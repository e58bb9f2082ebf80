#pragma once

#include "protocol/log_entry.h"

namespace quorate {

// Returns microseconds since 1970, or 0 for an entry without attempts. See
// AttemptRecords::priority.
inline std::int64_t get_commit_time(const LogEntry& entry) {
  Decoder decoder(entry.attempts);
  AttemptSequence sequence = 0;
  Priority priority = 0;
  return decoder.read(sequence) && decoder.read(priority) ? static_cast<std::int64_t>(priority) : 0;
}

}  // namespace quorate
