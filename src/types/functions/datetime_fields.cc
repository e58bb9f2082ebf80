#include <algorithm>
#include <array>
#include <cstdlib>
#include <optional>

#include "types/datetime/calendar.h"
#include "types/datetime/time_unit.h"
#include "types/formats/float_format.h"
#include "types/functions/registry.h"
#include "types/numeric/numeric.h"
#include "types/text.h"
#include "types/wire_format.h"

// extract, date_part and date_trunc.

namespace quorate {
namespace {

using enum TypeId;
using enum TimeUnit;
using std::int64_t;

constexpr int kMicrosecondScale = 6;

// The fields that are not a TimeUnit.
constexpr auto kOtherFields =
    std::to_array<std::string_view>({"dow", "doy", "isodow", "isoyear", "epoch", "julian",
                                     "timezone", "timezone_hour", "timezone_minute"});

// The first argument of extract or date_trunc. Each extract_from function returns nothing for a
// field that its type does not have.
struct Field {
  explicit Field(std::string_view text)
      : name(convert_to_lower(text)), unit(find_time_unit(name)) {}

  [[nodiscard]] Failure make_field_error(TypeId type) const {
    const bool is_known = unit || std::ranges::count(kOtherFields, name) != 0;
    return make_error(
        is_known ? ErrorCode::kFeatureNotSupported : ErrorCode::kInvalidParameterValue,
        "unit \"{}\" not {} for type {}", name, is_known ? "supported" : "recognized",
        format_type({type}));
  }

  std::string name;
  std::optional<TimeUnit> unit;
};

int64_t get_unit_years(TimeUnit unit) {
  return get_unit_length(unit) / kMonthsPerYear;
}

// Numbers years, centuries or millennia from 1 and -1, with no zero between.
int64_t get_ordinal_period(int64_t year, int64_t period_years) {
  const int64_t index = divide_floor(year - 1, period_years);
  return index < 0 ? index : index + 1;
}

std::optional<Value> extract_from_clock(const Field& field, int64_t time) {
  const int64_t microseconds = time % kMicrosecondsPerMinute;
  if (field.unit == kMicrosecond) return make_numeric(microseconds);
  if (field.unit == kMillisecond) return make_numeric(microseconds, 3);
  if (field.unit == kSecond) return make_numeric(microseconds, kMicrosecondScale);
  if (field.unit == kMinute) return make_numeric(time / kMicrosecondsPerMinute % 60);
  if (field.unit == kHour) return make_numeric(time / kMicrosecondsPerHour);
  return std::nullopt;
}

std::optional<int64_t> extract_from_date(const Field& field, int64_t date) {
  const absl::CivilDay day = convert_to_civil(date);
  if (field.unit == kDay) return day.day();
  if (field.unit == kWeek) return get_iso_week(date).week;
  if (field.unit == kMonth) return day.month();
  if (field.unit == kQuarter) return (day.month() + 2) / 3;
  if (field.unit == kDecade) return divide_floor(day.year(), 10);
  if (field.unit >= kYear) return get_ordinal_period(day.year(), get_unit_years(*field.unit));
  if (field.name == "dow") return get_day_of_week(date);
  if (field.name == "isodow") return get_iso_day_of_week(date);
  if (field.name == "doy") return absl::GetYearDay(day);
  if (field.name == "isoyear") return get_ordinal_period(get_iso_week(date).year, 1);
  if (field.name == "julian") return date - kJulianEpochDate;
  if (field.name == "epoch") return (date - kUnixEpochDate) * 86400;
  return std::nullopt;
}

std::optional<Value> extract_from_timestamp(const Field& field, int64_t timestamp,
                                            const TimeZone* zone) {
  if (field.name == "epoch") {
    return make_numeric(__int128{timestamp} - kUnixEpochTimestamp, kMicrosecondScale);
  }
  const int64_t offset = zone != nullptr ? zone->get_offset_at_utc(timestamp) : 0;
  if (zone != nullptr && field.name == "timezone") return make_numeric(offset);
  if (zone != nullptr && field.name == "timezone_hour") return make_numeric(offset / 3600);
  if (zone != nullptr && field.name == "timezone_minute") return make_numeric(offset / 60 % 60);

  const int64_t local = timestamp + (offset * kMicrosecondsPerSecond);
  const std::optional<int64_t> date_field = extract_from_date(field, get_date_of(local));
  if (!date_field) return extract_from_clock(field, get_time_of(local));
  if (field.name != "julian") return make_numeric(*date_field);
  const auto fraction =
      divide_numerics(make_numeric(get_time_of(local)), make_numeric(kMicrosecondsPerDay));
  return *add_numerics(make_numeric(*date_field), *fraction);
}

std::optional<Value> extract_from_interval(const Field& field, Interval interval) {
  const int64_t month = interval.months % kMonthsPerYear;
  if (field.unit == kDay) return make_numeric(interval.days);
  if (field.unit == kMonth) return make_numeric(month);
  if (field.unit == kQuarter) return make_numeric((month / 3) + 1);
  if (field.unit >= kYear) return make_numeric(interval.months / get_unit_length(*field.unit));
  if (field.name != "epoch") return extract_from_clock(field, interval.microseconds);
  // A year has 365.25 days here, which is 5.25 days more than twelve months.
  const __int128 correction =
      __int128{interval.months / kMonthsPerYear} * (kMicrosecondsPerDay * 21 / 4);
  return make_numeric(get_interval_span(interval) + correction, kMicrosecondScale);
}

// Of an infinite value, a field that only grows is infinite, and a cyclic one is NULL.
Value extract_from_infinity(const Field& field, bool is_negative) {
  const bool is_monotonic = field.unit >= kYear || field.name == "epoch" ||
                            field.name == "julian" || field.name == "isoyear";
  if (!is_monotonic) return {};
  return make_special_numeric(is_negative ? NumericClass::kNegativeInfinity
                                          : NumericClass::kPositiveInfinity);
}

std::optional<Value> extract_from_value(const Field& field, TypeId type, const Value& value,
                                        const TimeZone& zone) {
  if (type == kInterval) return extract_from_interval(field, value.get_interval());
  const int64_t integer = value.get_integer();
  if (type == kTime) {
    return field.name == "epoch" ? make_numeric(integer, kMicrosecondScale)
                                 : extract_from_clock(field, integer);
  }
  if (type == kDate) {
    const std::optional<int64_t> number = extract_from_date(field, integer);
    if (!number) return std::nullopt;
    return is_finite_date(integer) ? make_numeric(*number)
                                   : extract_from_infinity(field, integer < 0);
  }
  if (is_finite_timestamp(integer)) {
    return extract_from_timestamp(field, integer, type == kTimestampTz ? &zone : nullptr);
  }
  if (!extract_from_timestamp(field, 0, &zone)) return std::nullopt;
  return extract_from_infinity(field, integer < 0);
}

Result<Value> extract_field(std::string_view name, TypeId type, const Value& value,
                            const TimeZone& zone) {
  const Field field(name);
  std::optional<Value> result = extract_from_value(field, type, value, zone);
  if (!result) return field.make_field_error(type);
  return *std::move(result);
}

Result<Value> extract_as_numeric(std::string_view name, const Value& value, const Call& call) {
  return extract_field(name, call.signature.argument_types[1], value, call.context.time_zone);
}

// PostgreSQL adds these terms in floating point, which decides the last digit.
double convert_to_float_seconds(Interval interval) {
  const int years = interval.months / kMonthsPerYear;
  return (static_cast<double>(interval.microseconds) / kMicrosecondsPerSecond) +
         (365.25 * 86400 * years) + (86400.0 * kDaysPerMonth * (interval.months % kMonthsPerYear)) +
         (86400.0 * interval.days);
}

Result<std::optional<double>> extract_as_float(std::string_view name, const Value& value,
                                               const Call& call) {
  const Field field(name);
  if (call.signature.argument_types[1] == kInterval && field.name == "epoch") {
    return convert_to_float_seconds(value.get_interval());
  }
  const Value number = TRY(
      call.signature.argument_types[1] != kDate
          ? extract_as_numeric(name, value, call)
          : extract_field(name, kTimestamp,
                          Value::from_integer(TRY(convert_date_to_timestamp(value.get_integer()))),
                          call.context.time_zone));
  if (number.is_null()) return std::nullopt;
  if (field.unit == kSecond || field.unit == kMillisecond) {
    // Likewise for the whole seconds and their fraction.
    const auto [seconds, fraction] =
        std::div(number.get_small_decimal().coefficient, kMicrosecondsPerSecond);
    const auto unit = static_cast<double>(get_unit_length(*field.unit));
    return (static_cast<double>(seconds * kMicrosecondsPerSecond) / unit) +
           (static_cast<double>(fraction) / unit);
  }
  return TRY(parse_float(kFloat8, format_value(kNumeric, number, call.context)));
}

int64_t truncate_date(TimeUnit unit, int64_t date) {
  if (unit == kDay) return date;
  if (unit == kWeek) return date - (get_iso_day_of_week(date) - 1);
  const absl::CivilDay day = convert_to_civil(date);
  // Centuries and millennia start in a year that ends in 1.
  const absl::CivilMonth origin(unit >= kCentury ? 1 : 0);
  const absl::CivilMonth month(day);
  return convert_to_date(month - get_floor_remainder(month - origin, get_unit_length(unit)));
}

Result<int64_t> truncate_timestamp(std::string_view name, int64_t timestamp,
                                   std::optional<std::string_view> zone_name, const Call& call) {
  if (!is_finite_timestamp(timestamp)) return timestamp;
  const TypeId type = call.signature.result_type.id;
  const Field field(name);
  if (!field.unit) {
    return make_error(ErrorCode::kInvalidParameterValue, "unit \"{}\" not recognized for type {}",
                      name, format_type({type}));
  }
  TimeZone zone = type == kTimestampTz ? call.context.time_zone : TimeZone();
  if (zone_name) zone = TRY(TimeZone::parse_with_abbreviations(*zone_name));
  const int64_t local = TRY(convert_utc_to_local(timestamp, zone));
  if (field.unit < kDay) {
    return check_timestamp(timestamp - get_floor_remainder(local, get_unit_length(*field.unit)));
  }
  return convert_local_to_utc(
      TRY(convert_date_to_timestamp(truncate_date(*field.unit, get_date_of(local)))), zone);
}

Result<Interval> truncate_interval(std::string_view name, Interval interval) {
  const Field field(name);
  if (field.unit == kWeek) return field.make_field_error(kInterval);
  if (!field.unit) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "unit \"{}\" not recognized for type interval", name);
  }
  const int64_t length = get_unit_length(*field.unit);
  if (field.unit >= kMonth) return check_interval(interval.months / length * length, 0, 0);
  interval.microseconds = field.unit == kDay ? 0 : interval.microseconds / length * length;
  return interval;
}

}  // namespace

void register_datetime_fields(Registry& registry) {
  for (const TypeId type : {kDate, kTime, kTimestamp, kTimestampTz, kInterval}) {
    const FunctionOptions options = type == kTimestampTz ? kStableFunction : FunctionOptions();
    registry.add_function("extract", {kText, type}, kNumeric, adapt<extract_as_numeric>(), options);
    registry.add_function("date_part", {kText, type}, kFloat8, adapt<extract_as_float>(), options);
  }
  registry.add_function("date_trunc", {kText, kTimestamp}, kTimestamp, adapt<truncate_timestamp>());
  registry.add_function("date_trunc", {kText, kTimestampTz}, kTimestampTz,
                        adapt<truncate_timestamp>(), kStableFunction);
  registry.add_function("date_trunc", {kText, kTimestampTz, kText}, kTimestampTz,
                        adapt<truncate_timestamp>(), kStableFunction);
  registry.add_function("date_trunc", {kText, kInterval}, kInterval, adapt<truncate_interval>());
}

}  // namespace quorate
