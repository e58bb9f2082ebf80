#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

// The text form of pg_lsn: the two halves in hexadecimal, separated by a slash.

namespace quorate {

Result<std::uint64_t> parse_lsn(std::string_view text);
[[nodiscard]] std::string format_lsn(std::uint64_t lsn);

}  // namespace quorate
