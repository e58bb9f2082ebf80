#pragma once

#include <cstddef>

#include "base/result.h"

namespace quorate {

// Bounds what one function call can allocate, and so how long it can hold the event loop.
inline constexpr std::size_t kMaxValueBytes = std::size_t{64} << 20U;
// Of the values of a row, or of the arguments of a call. Each copy of a shared value counts.
inline constexpr std::size_t kMaxRowValueBytes = std::size_t{256} << 20U;
// Of a row as it is sent. The text of a numeric can be thousands of times as large as its value.
inline constexpr std::size_t kMaxEncodedRowBytes = 3 * kMaxRowValueBytes;
inline constexpr std::size_t kMaxArrayElements = 2'000'000;
inline constexpr std::size_t kMaxJsonDepth = 128;
inline constexpr std::size_t kMaxNameBytes = 63;

inline Result<void> check_value_size(std::size_t byte_count) {
  if (byte_count <= kMaxValueBytes) return {};
  return make_error(ErrorCode::kProgramLimitExceeded, "value of {} bytes exceeds the limit of {}",
                    byte_count, kMaxValueBytes);
}

inline Result<void> check_row_size(std::size_t byte_count) {
  if (byte_count <= kMaxRowValueBytes) return {};
  return make_error(ErrorCode::kProgramLimitExceeded,
                    "row or argument list exceeds the limit of {} bytes", kMaxRowValueBytes);
}

inline Result<void> check_encoded_row_size(std::size_t byte_count) {
  if (byte_count <= kMaxEncodedRowBytes) return {};
  return make_error(ErrorCode::kProgramLimitExceeded,
                    "the text of a row exceeds the limit of {} bytes", kMaxEncodedRowBytes);
}

inline Result<void> check_array_size(std::size_t element_count) {
  if (element_count <= kMaxArrayElements) return {};
  return make_error(ErrorCode::kProgramLimitExceeded,
                    "array of {} elements exceeds the limit of {}", element_count,
                    kMaxArrayElements);
}

}  // namespace quorate
