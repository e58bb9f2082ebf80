#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"
#include "types/value.h"

namespace quorate {

// Parses "1 day 02:03:04", "@ 1.5 hours ago", "1-2" or "P1DT2H". typmod gives the unit of a
// trailing number without one, as in INTERVAL '3' DAY, and is otherwise not applied.
Result<Interval> parse_interval(std::string_view text, std::int32_t typmod);

}  // namespace quorate
