#pragma once

// A routine can raise any SQLSTATE, such as 40001 or 57P01. The code of its error has a flag, so it
// equals no enumerator of ErrorCode, and the engine never mistakes it for an error of its own.

#include <cstdint>

#include "base/error_code.h"

namespace quorate {

// Outside the range of pack_sqlstate.
inline constexpr std::uint64_t kRaisedErrorFlag = std::uint64_t{1} << 62U;

constexpr ErrorCode mark_as_raised(ErrorCode code) {
  return ErrorCode{static_cast<std::uint64_t>(code) | kRaisedErrorFlag};
}

constexpr bool is_raised(ErrorCode code) {
  return (static_cast<std::uint64_t>(code) & kRaisedErrorFlag) != 0;
}

// Returns the code that clients, exception handlers and metrics see.
constexpr ErrorCode get_reported_code(ErrorCode code) {
  return ErrorCode{static_cast<std::uint64_t>(code) & ~kRaisedErrorFlag};
}

}  // namespace quorate
