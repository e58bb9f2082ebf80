#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "types/time_zone.h"
#include "types/value.h"

// The templates of to_char, to_date and to_timestamp, such as "YYYY-MM-DD HH24:MI". A pattern that
// PostgreSQL has and these functions lack fails with kFeatureNotSupported.

namespace quorate {

// Requires a finite timestamp. zone is null for a timestamp without time zone.
Result<std::string> format_with_template(std::int64_t timestamp, const TimeZone* zone,
                                         std::string_view format);

Result<std::string> format_with_template(Interval interval, std::string_view format);

// Returns a local timestamp. Unlike in PostgreSQL, text must match all of format.
Result<std::int64_t> parse_with_template(std::string_view text, std::string_view format);

}  // namespace quorate
