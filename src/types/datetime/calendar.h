#pragma once

#include <absl/time/civil_time.h>

#include <array>
#include <cstdint>
#include <limits>
#include <string_view>

#include "base/result.h"
#include "types/time_zone.h"
#include "types/value.h"

// The proleptic Gregorian calendar over PostgreSQL's range. A date counts days, and a timestamp
// microseconds, from 2000-01-01. Year 0 is 1 BC.

namespace quorate {

inline constexpr std::int64_t kMicrosecondsPerSecond = 1'000'000;
inline constexpr std::int64_t kMicrosecondsPerMinute = 60 * kMicrosecondsPerSecond;
inline constexpr std::int64_t kMicrosecondsPerHour = 60 * kMicrosecondsPerMinute;
inline constexpr std::int64_t kMicrosecondsPerDay = 24 * kMicrosecondsPerHour;
inline constexpr int kMonthsPerYear = 12;
// The length of an interval's month, where it must be converted to days.
inline constexpr int kDaysPerMonth = 30;

inline constexpr std::int64_t kMinusInfinityTimestamp = std::numeric_limits<std::int64_t>::min();
inline constexpr std::int64_t kInfinityTimestamp = std::numeric_limits<std::int64_t>::max();
// 294277-01-01, the first timestamp that is out of range.
inline constexpr std::int64_t kEndTimestamp = 106'751'983 * kMicrosecondsPerDay;
inline constexpr std::int64_t kMinusInfinityDate = std::numeric_limits<std::int32_t>::min();
inline constexpr std::int64_t kInfinityDate = std::numeric_limits<std::int32_t>::max();

inline constexpr std::int64_t kUnixEpochDate = -10'957;
inline constexpr std::int64_t kUnixEpochTimestamp = kUnixEpochDate * kMicrosecondsPerDay;
// Julian day 0, which is 4714-11-24 BC, and the first valid date.
inline constexpr std::int64_t kJulianEpochDate = -2'451'545;

inline constexpr auto kMonthNames =
    std::to_array<std::string_view>({"january", "february", "march", "april", "may", "june", "july",
                                     "august", "september", "october", "november", "december"});
inline constexpr auto kWeekdayNames = std::to_array<std::string_view>(
    {"sunday", "monday", "tuesday", "wednesday", "thursday", "friday", "saturday"});

[[nodiscard]] constexpr bool is_finite_timestamp(std::int64_t timestamp) {
  return timestamp != kMinusInfinityTimestamp && timestamp != kInfinityTimestamp;
}

[[nodiscard]] constexpr bool is_finite_date(std::int64_t date) {
  return date != kMinusInfinityDate && date != kInfinityDate;
}

// Both require a positive divisor.
[[nodiscard]] constexpr std::int64_t divide_floor(std::int64_t dividend, std::int64_t divisor) {
  return (dividend / divisor) - (dividend % divisor < 0 ? 1 : 0);
}
[[nodiscard]] constexpr std::int64_t get_floor_remainder(std::int64_t dividend,
                                                         std::int64_t divisor) {
  return (dividend % divisor) + (dividend % divisor < 0 ? divisor : 0);
}

[[nodiscard]] constexpr std::int64_t get_date_of(std::int64_t timestamp) {
  return divide_floor(timestamp, kMicrosecondsPerDay);
}
[[nodiscard]] constexpr std::int64_t get_time_of(std::int64_t timestamp) {
  return get_floor_remainder(timestamp, kMicrosecondsPerDay);
}

[[nodiscard]] absl::CivilDay convert_to_civil(std::int64_t date);
[[nodiscard]] std::int64_t convert_to_date(absl::CivilDay day);

// Fails if the fields do not name a day.
Result<std::int64_t> build_date(std::int64_t year, std::int64_t month, std::int64_t day);

// Sunday is 0.
[[nodiscard]] int get_day_of_week(std::int64_t date);
// Monday is 1.
[[nodiscard]] int get_iso_day_of_week(std::int64_t date);

struct IsoWeek {
  std::int64_t year;
  int week;
};
[[nodiscard]] IsoWeek get_iso_week(std::int64_t date);

// Each fails with kDatetimeFieldOverflow unless its argument is a finite value of the type.
Result<std::int64_t> check_date(std::int64_t date);
Result<std::int64_t> check_timestamp(__int128 timestamp);
Result<Interval> check_interval(__int128 months, __int128 days, __int128 microseconds);

// These conversions preserve the infinities.
Result<std::int64_t> convert_date_to_timestamp(std::int64_t date);
// For a date beyond the last timestamp, the result is finite but after it in every real zone.
[[nodiscard]] std::int64_t saturate_date_to_timestamp(std::int64_t date);
[[nodiscard]] std::int64_t convert_timestamp_to_date(std::int64_t timestamp);
Result<std::int64_t> convert_utc_to_local(std::int64_t timestamp, const TimeZone& zone);
Result<std::int64_t> convert_local_to_utc(std::int64_t timestamp, const TimeZone& zone);

// Returns the length in microseconds by which intervals are compared.
[[nodiscard]] constexpr __int128 get_interval_span(Interval interval) {
  return (((__int128{interval.months} * kDaysPerMonth) + interval.days) * kMicrosecondsPerDay) +
         interval.microseconds;
}

}  // namespace quorate
