#include "types/datetime/arithmetic.h"

#include <algorithm>
#include <cmath>

#include "types/datetime/calendar.h"
#include "types/numeric/numeric.h"

namespace quorate {
namespace {

constexpr double kSecondsPerDay = 86400;

double round_to_millionths(double number) {
  return std::rint(number * 1e6) / 1e6;
}

// Maps NaN and huge numbers to a value that every range check rejects.
__int128 truncate_to_integer(double number) {
  return static_cast<__int128>(std::abs(number) < 0x1p100 ? number : 0x1p100);
}

template <typename Scale>
Result<Interval> scale_interval(Interval interval, Scale scale) {
  const double months = scale(interval.months);
  const double days = scale(interval.days);
  TRY(check_interval(truncate_to_integer(months), truncate_to_integer(days), 0));

  const double month_days = round_to_millionths((months - std::trunc(months)) * kDaysPerMonth);
  double seconds = round_to_millionths(
      (days - std::trunc(days) + month_days - std::trunc(month_days)) * kSecondsPerDay);
  const double carried_days = std::trunc(seconds / kSecondsPerDay);
  seconds -= carried_days * kSecondsPerDay;
  const double microseconds =
      scale(static_cast<double>(interval.microseconds)) + (seconds * kMicrosecondsPerSecond);
  return check_interval(
      truncate_to_integer(months),
      truncate_to_integer(std::trunc(days) + carried_days + std::trunc(month_days)),
      truncate_to_integer(std::rint(microseconds)));
}

Result<std::int64_t> add_months(std::int64_t timestamp, std::int32_t months) {
  const absl::CivilDay start = convert_to_civil(get_date_of(timestamp));
  const absl::CivilMonth month = absl::CivilMonth(start) + months;
  const absl::CivilDay day =
      std::min(absl::CivilDay(month) + (start.day() - 1), absl::CivilDay(month + 1) - 1);
  return check_timestamp((__int128{convert_to_date(day)} * kMicrosecondsPerDay) +
                         get_time_of(timestamp));
}

Result<std::int64_t> add_days(std::int64_t timestamp, std::int32_t days) {
  return check_timestamp(timestamp + (__int128{days} * kMicrosecondsPerDay));
}

Result<std::int64_t> add_in_local_time(std::int64_t timestamp, std::int32_t count,
                                       decltype(add_days) add_units, const TimeZone* zone) {
  if (count == 0) return timestamp;
  if (zone == nullptr) return add_units(timestamp, count);
  const std::int64_t local = TRY(convert_utc_to_local(timestamp, *zone));
  return convert_local_to_utc(TRY(add_units(local, count)), *zone);
}

}  // namespace

Result<Interval> add_intervals(Interval left, Interval right) {
  return check_interval(__int128{left.months} + right.months, __int128{left.days} + right.days,
                        __int128{left.microseconds} + right.microseconds);
}

Result<Interval> subtract_intervals(Interval left, Interval right) {
  return check_interval(__int128{left.months} - right.months, __int128{left.days} - right.days,
                        __int128{left.microseconds} - right.microseconds);
}

Result<Interval> negate_interval(Interval interval) {
  return subtract_intervals({}, interval);
}

Result<Interval> multiply_interval(Interval interval, double factor) {
  return scale_interval(interval, [factor](double field) { return field * factor; });
}

Result<Interval> divide_interval(Interval interval, double divisor) {
  if (divisor == 0) return make_division_by_zero_error();
  return scale_interval(interval, [divisor](double field) { return field / divisor; });
}

Result<Interval> justify_hours(Interval interval) {
  const __int128 span = get_interval_span({interval.microseconds, interval.days});
  return check_interval(interval.months, span / kMicrosecondsPerDay, span % kMicrosecondsPerDay);
}

Result<Interval> justify_days(Interval interval) {
  const std::int64_t days = (std::int64_t{interval.months} * kDaysPerMonth) + interval.days;
  return check_interval(days / kDaysPerMonth, days % kDaysPerMonth, interval.microseconds);
}

Result<Interval> justify_interval(Interval interval) {
  const __int128 span = get_interval_span(interval);
  const __int128 days = span / kMicrosecondsPerDay;
  return check_interval(days / kDaysPerMonth, days % kDaysPerMonth, span % kMicrosecondsPerDay);
}

Result<std::int64_t> add_interval(std::int64_t timestamp, Interval interval, const TimeZone* zone) {
  if (!is_finite_timestamp(timestamp)) return timestamp;
  timestamp = TRY(add_in_local_time(timestamp, interval.months, add_months, zone));
  timestamp = TRY(add_in_local_time(timestamp, interval.days, add_days, zone));
  return check_timestamp(__int128{timestamp} + interval.microseconds);
}

Result<Interval> subtract_timestamps(std::int64_t left, std::int64_t right) {
  if (!is_finite_timestamp(left) || !is_finite_timestamp(right)) {
    return make_error(ErrorCode::kDatetimeFieldOverflow, "cannot subtract infinite timestamps");
  }
  return justify_hours(TRY(check_interval(0, 0, __int128{left} - right)));
}

}  // namespace quorate
