#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace quorate {

// In order of length.
enum class TimeUnit : std::uint8_t {
  kMicrosecond,
  kMillisecond,
  kSecond,
  kMinute,
  kHour,
  kDay,
  kWeek,
  kMonth,
  kQuarter,
  kYear,
  kDecade,
  kCentury,
  kMillennium,
};

// Accepts PostgreSQL's lower-case singulars, plurals and abbreviations.
[[nodiscard]] std::optional<TimeUnit> find_time_unit(std::string_view name);

// Returns the length in microseconds up to kWeek, and in months from kMonth.
[[nodiscard]] std::int64_t get_unit_length(TimeUnit unit);

}  // namespace quorate
