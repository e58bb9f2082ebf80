#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/result.h"
#include "types/type.h"
#include "types/value.h"

// Type modifiers: the (16, 2) of numeric(16, 2). See cast.h for the public interface.

namespace quorate {

struct NumericTypmod {
  int precision;
  int scale;
};

// Bits of the field mask of an interval typmod, as the parser reports it.
inline constexpr std::uint32_t kIntervalMonthBit = 1U << 1U;
inline constexpr std::uint32_t kIntervalYearBit = 1U << 2U;
inline constexpr std::uint32_t kIntervalDayBit = 1U << 3U;
inline constexpr std::uint32_t kIntervalHourBit = 1U << 10U;
inline constexpr std::uint32_t kIntervalMinuteBit = 1U << 11U;
inline constexpr std::uint32_t kIntervalSecondBit = 1U << 12U;
inline constexpr std::uint32_t kAllIntervalFields = 0x7FFF;

// PostgreSQL adds the size of its length header to the typmods of numeric and character types.
inline constexpr std::int32_t kTypmodOffset = 4;

// Requires typmod != kNoTypmod. The scale is an 11-bit signed field.
[[nodiscard]] constexpr NumericTypmod decode_numeric_typmod(std::int32_t typmod) {
  const std::int32_t fields = typmod - kTypmodOffset;
  return {.precision = fields >> 16, .scale = ((fields & 0x7FF) ^ 0x400) - 0x400};
}

[[nodiscard]] constexpr std::uint32_t get_interval_fields(std::int32_t typmod) {
  return typmod == kNoTypmod ? kAllIntervalFields : static_cast<std::uint32_t>(typmod) >> 16U;
}

Result<std::int32_t> encode_typmod(TypeId type, std::span<const std::int32_t> modifiers);

// Returns a suffix such as "(16,2)". Requires a typmod from encode_typmod.
[[nodiscard]] std::string format_typmod(Type type);

enum class LengthOverflow : std::uint8_t { kFail, kTruncate };

// Rounds, pads or truncates a non-null value to type.typmod.
Result<Value> apply_typmod(Type type, const Value& value, LengthOverflow overflow);

}  // namespace quorate
