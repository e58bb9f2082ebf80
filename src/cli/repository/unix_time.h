#pragma once

#include <string>

#include "base/result.h"
#include "runtime/event_loop.h"

namespace quorate {

// Microseconds since 1970.
using UnixTime = std::int64_t;

[[nodiscard]] UnixTime get_unix_time();

// Returns text in UTC that parse_unix_time accepts.
[[nodiscard]] std::string format_unix_time(UnixTime time);

// Accepts RFC 3339 and PostgreSQL's output of a timestamptz. The UTC offset is required.
Result<UnixTime> parse_unix_time(const std::string& text);

}  // namespace quorate
