#include <algorithm>
#include <cmath>

#include "types/datetime/arithmetic.h"
#include "types/datetime/calendar.h"
#include "types/functions/registry.h"

namespace quorate {
namespace {

using enum TypeId;
using std::int64_t;

int64_t read_clock(const Call& call) {
  return call.context.read_clock ? call.context.read_clock() : call.context.statement_timestamp;
}

// AT TIME ZONE converts a timestamp to a timestamptz, and back.
Result<int64_t> convert_at_zone(const Value& zone_value, int64_t timestamp, const Call& call) {
  if (!is_finite_timestamp(timestamp)) return timestamp;
  TimeZone zone;
  if (call.signature.argument_types[0] == kText) {
    zone = TRY(TimeZone::parse_with_abbreviations(zone_value.get_string()));
  } else {
    const Interval offset = zone_value.get_interval();
    const int64_t seconds = offset.microseconds / kMicrosecondsPerSecond;
    if (offset.months != 0 || offset.days != 0 || !std::in_range<std::int32_t>(std::abs(seconds))) {
      return make_error(ErrorCode::kInvalidParameterValue,
                        "an interval time zone must not include months or days");
    }
    zone = TimeZone::from_offset(static_cast<std::int32_t>(seconds));
  }
  return call.signature.result_type.id == kTimestamp ? convert_utc_to_local(timestamp, zone)
                                                     : convert_local_to_utc(timestamp, zone);
}

// A negative year is BC.
Result<int64_t> make_date(int64_t year, int64_t month, int64_t day) {
  if (year == 0) return make_error(ErrorCode::kDatetimeFieldOverflow, "there is no year 0");
  return build_date(year < 0 ? year + 1 : year, month, day);
}

Result<int64_t> make_time(int64_t hour, int64_t minute, double second) {
  const double microseconds = std::rint(second * kMicrosecondsPerSecond);
  if (hour >= 0 && hour <= 24 && minute >= 0 && minute < 60 && microseconds >= 0 &&
      microseconds <= kMicrosecondsPerMinute) {
    const int64_t time = (hour * kMicrosecondsPerHour) + (minute * kMicrosecondsPerMinute) +
                         static_cast<int64_t>(microseconds);
    if (time <= kMicrosecondsPerDay) return time;
  }
  return make_error(ErrorCode::kDatetimeFieldOverflow, "time field value out of range: {}:{}:{}",
                    hour, minute, second);
}

Result<int64_t> make_timestamp(int64_t year, int64_t month, int64_t day, int64_t hour,
                               int64_t minute, double second, const Call& call) {
  const int64_t date = TRY(make_date(year, month, day));
  const int64_t local = TRY(check_timestamp((__int128{date} * kMicrosecondsPerDay) +
                                            TRY(make_time(hour, minute, second))));
  if (call.signature.result_type.id == kTimestamp) return local;
  return convert_local_to_utc(local, call.context.time_zone);
}

Result<int64_t> convert_from_unix_seconds(double seconds) {
  if (std::isinf(seconds)) return seconds < 0 ? kMinusInfinityTimestamp : kInfinityTimestamp;
  constexpr int64_t kEpochSeconds = kUnixEpochTimestamp / kMicrosecondsPerSecond;
  const double microseconds = std::rint((seconds + kEpochSeconds) * kMicrosecondsPerSecond);
  return check_timestamp(std::abs(microseconds) < 0x1p63 ? static_cast<int64_t>(microseconds)
                                                         : kInfinityTimestamp);
}

// Subtracts field by field. A borrowed month has the length of the earlier timestamp's month.
Result<Interval> compute_age(int64_t left, int64_t right, const TimeZone* zone) {
  if (!is_finite_timestamp(left) || !is_finite_timestamp(right)) {
    return make_error(ErrorCode::kDatetimeFieldOverflow, "timestamp out of range");
  }
  if (left < right) return negate_interval(TRY(compute_age(right, left, zone)));
  const int64_t later = zone != nullptr ? TRY(convert_utc_to_local(left, *zone)) : left;
  const int64_t earlier = zone != nullptr ? TRY(convert_utc_to_local(right, *zone)) : right;
  const absl::CivilDay later_day = convert_to_civil(get_date_of(later));
  const absl::CivilDay earlier_day = convert_to_civil(get_date_of(earlier));
  const absl::CivilMonth earlier_month(earlier_day);

  const int64_t time = get_time_of(later) - get_time_of(earlier);
  int64_t days = later_day.day() - earlier_day.day() + get_date_of(time);
  int64_t months = absl::CivilMonth(later_day) - earlier_month;
  if (days < 0) {
    days += absl::CivilDay(earlier_month + 1) - absl::CivilDay(earlier_month);
    --months;
  }
  return check_interval(months, days, get_time_of(time));
}

// With one argument, the age is measured from the last midnight.
Result<Interval> compute_age_of_call(int64_t first, std::optional<int64_t> second,
                                     const Call& call) {
  const TimeZone& session_zone = call.context.time_zone;
  const TimeZone* zone = call.signature.argument_types[0] == kTimestampTz ? &session_zone : nullptr;
  if (second) return compute_age(first, *second, zone);
  const int64_t now = TRY(convert_utc_to_local(call.context.transaction_timestamp, session_zone));
  const int64_t midnight = now - get_time_of(now);
  return compute_age(zone != nullptr ? TRY(convert_local_to_utc(midnight, *zone)) : midnight, first,
                     zone);
}

Result<int64_t> compute_date_bin(Interval stride, int64_t timestamp, int64_t origin) {
  if (!is_finite_timestamp(timestamp)) return timestamp;
  TRY(check_timestamp(origin));
  if (stride.months != 0) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "a stride with months or years is not supported");
  }
  const int64_t length = TRY(check_interval(0, 0, get_interval_span(stride))).microseconds;
  if (length <= 0) {
    return make_error(ErrorCode::kDatetimeFieldOverflow, "stride must be greater than zero");
  }
  const int64_t distance = TRY(check_interval(0, 0, __int128{timestamp} - origin)).microseconds;
  return check_timestamp(__int128{timestamp} - get_floor_remainder(distance, length));
}

Result<Interval> make_interval(int64_t years, int64_t months, int64_t weeks, int64_t days,
                               int64_t hours, int64_t minutes, double seconds) {
  // The negated comparison also holds for NaN.
  if (!(std::abs(seconds) < 0x1p63)) {
    return make_error(ErrorCode::kDatetimeFieldOverflow, "interval out of range");
  }
  return check_interval(12 * years + months, 7 * weeks + days,
                        __int128{60 * hours + minutes} * 60'000'000 +
                            static_cast<__int128>(std::rint(seconds * 1e6)));
}

void add_clock_functions(Registry& registry) {
  for (const std::string_view name : {"now", "transaction_timestamp"}) {
    registry.add_function(name, {}, kTimestampTz, adapt([](const Call& call) {
                            return call.context.transaction_timestamp;
                          }),
                          kStableFunction);
  }
  registry.add_function("statement_timestamp", {}, kTimestampTz, adapt([](const Call& call) {
                          // This declares that the transaction depends on the order of the commits.
                          if (call.context.read_clock) call.context.read_clock();
                          return call.context.statement_timestamp;
                        }),
                        kStableFunction);
  registry.add_function("clock_timestamp", {}, kTimestampTz, adapt<read_clock>(),
                        kVolatileFunction);
}

}  // namespace

void register_datetime_functions(Registry& registry) {
  add_clock_functions(registry);
  for (const TypeId zone_type : {kText, kInterval}) {
    registry.add_function("timezone", {zone_type, kTimestampTz}, kTimestamp,
                          adapt<convert_at_zone>());
    registry.add_function("timezone", {zone_type, kTimestamp}, kTimestampTz,
                          adapt<convert_at_zone>());
  }

  const TypeIds fields = {kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8};
  registry.add_function("make_date", {kInt4, kInt4, kInt4}, kDate, adapt<make_date>());
  registry.add_function("make_time", {kInt4, kInt4, kFloat8}, kTime, adapt<make_time>());
  // The parser supplies omitted arguments.
  registry.add_function("make_interval", {kInt4, kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8},
                        kInterval, adapt<make_interval>());
  registry.add_function("make_timestamp", fields, kTimestamp, adapt<make_timestamp>());
  registry.add_function("make_timestamptz", fields, kTimestampTz, adapt<make_timestamp>(),
                        kStableFunction);
  registry.add_function("to_timestamp", {kFloat8}, kTimestampTz,
                        adapt<convert_from_unix_seconds>());

  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    registry.add_function("age", {type}, kInterval, adapt<compute_age_of_call>(), kStableFunction);
    registry.add_function("age", {type, type}, kInterval, adapt<compute_age_of_call>(),
                          kStableFunction);
    registry.add_function("date_bin", {kInterval, type, type}, type, adapt<compute_date_bin>());
    registry.add_function("isfinite", {type}, kBool, adapt<is_finite_timestamp>());
  }
  registry.add_function("isfinite", {kDate}, kBool, adapt<is_finite_date>());
  registry.add_function("isfinite", {kInterval}, kBool, adapt([] { return true; }));
}

}  // namespace quorate
