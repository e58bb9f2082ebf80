#include "types/datetime/calendar.h"

#include <utility>

namespace quorate {
namespace {

constexpr absl::CivilDay kEpoch(2000, 1, 1);
constexpr std::int64_t kEndDate = 2'145'031'949;  // 5874898-01-01

Failure make_range_error(std::string_view type_name) {
  return make_error(ErrorCode::kDatetimeFieldOverflow, "{} out of range", type_name);
}

template <typename Integer>
bool is_in_range(__int128 number) {
  return number >= std::numeric_limits<Integer>::min() &&
         number <= std::numeric_limits<Integer>::max();
}

}  // namespace

absl::CivilDay convert_to_civil(std::int64_t date) {
  return kEpoch + date;
}

std::int64_t convert_to_date(absl::CivilDay day) {
  return day - kEpoch;
}

Result<std::int64_t> build_date(std::int64_t year, std::int64_t month, std::int64_t day) {
  if (is_in_range<std::int32_t>(year) && month >= 1 && month <= kMonthsPerYear && day <= 31) {
    const absl::CivilDay civil(year, month, std::max<std::int64_t>(day, 1));
    if (civil.day() == day) return check_date(convert_to_date(civil));
  }
  return make_error(ErrorCode::kDatetimeFieldOverflow,
                    "date field value out of range: year {}, month {}, day {}", year, month, day);
}

int get_day_of_week(std::int64_t date) {
  constexpr int kEpochDayOfWeek = 6;
  return static_cast<int>(get_floor_remainder(date + kEpochDayOfWeek, 7));
}

int get_iso_day_of_week(std::int64_t date) {
  return get_day_of_week(date - 1) + 1;
}

IsoWeek get_iso_week(std::int64_t date) {
  // A week belongs to the year of its Thursday.
  const absl::CivilDay thursday = convert_to_civil(date + 4 - get_iso_day_of_week(date));
  return {.year = thursday.year(), .week = ((absl::GetYearDay(thursday) - 1) / 7) + 1};
}

Result<std::int64_t> check_date(std::int64_t date) {
  if (date < kJulianEpochDate || date >= kEndDate) return make_range_error("date");
  return date;
}

Result<std::int64_t> check_timestamp(__int128 timestamp) {
  if (timestamp < __int128{kJulianEpochDate} * kMicrosecondsPerDay || timestamp >= kEndTimestamp) {
    return make_range_error("timestamp");
  }
  return static_cast<std::int64_t>(timestamp);
}

Result<Interval> check_interval(__int128 months, __int128 days, __int128 microseconds) {
  if (!is_in_range<std::int32_t>(months) || !is_in_range<std::int32_t>(days) ||
      !is_in_range<std::int64_t>(microseconds)) {
    return make_range_error("interval");
  }
  return Interval{.microseconds = static_cast<std::int64_t>(microseconds),
                  .days = static_cast<std::int32_t>(days),
                  .months = static_cast<std::int32_t>(months)};
}

Result<std::int64_t> convert_date_to_timestamp(std::int64_t date) {
  const std::int64_t timestamp = saturate_date_to_timestamp(date);
  return is_finite_date(date) ? check_timestamp(timestamp) : timestamp;
}

std::int64_t saturate_date_to_timestamp(std::int64_t date) {
  if (!is_finite_date(date)) return date > 0 ? kInfinityTimestamp : kMinusInfinityTimestamp;
  // One day after the last timestamp. That leaves seven days of 64 bits for the offset of a zone.
  constexpr std::int64_t kSaturationDate = get_date_of(kInfinityTimestamp) - 7;
  return (date + 1 < kSaturationDate ? date : kSaturationDate) * kMicrosecondsPerDay;
}

std::int64_t convert_timestamp_to_date(std::int64_t timestamp) {
  if (!is_finite_timestamp(timestamp)) return timestamp > 0 ? kInfinityDate : kMinusInfinityDate;
  return get_date_of(timestamp);
}

Result<std::int64_t> convert_utc_to_local(std::int64_t timestamp, const TimeZone& zone) {
  if (!is_finite_timestamp(timestamp)) return timestamp;
  return check_timestamp(timestamp +
                         (__int128{zone.get_offset_at_utc(timestamp)} * kMicrosecondsPerSecond));
}

Result<std::int64_t> convert_local_to_utc(std::int64_t timestamp, const TimeZone& zone) {
  if (!is_finite_timestamp(timestamp)) return timestamp;
  return check_timestamp(timestamp -
                         (__int128{zone.get_offset_at_local(timestamp)} * kMicrosecondsPerSecond));
}

}  // namespace quorate
