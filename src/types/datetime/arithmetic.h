#pragma once

#include <cstdint>

#include "base/result.h"
#include "types/time_zone.h"
#include "types/value.h"

namespace quorate {

Result<Interval> add_intervals(Interval left, Interval right);
Result<Interval> subtract_intervals(Interval left, Interval right);
Result<Interval> negate_interval(Interval interval);

// Fractions of months are carried to days, and fractions of days to the time.
Result<Interval> multiply_interval(Interval interval, double factor);
Result<Interval> divide_interval(Interval interval, double divisor);

// Each converts whole units of 24 hours, 30 days or both, and makes the signs agree.
Result<Interval> justify_hours(Interval interval);
Result<Interval> justify_days(Interval interval);
Result<Interval> justify_interval(Interval interval);

// Adds months, then days, then time. Months and days are added to the local time in zone, which is
// null for a timestamp without time zone.
Result<std::int64_t> add_interval(std::int64_t timestamp, Interval interval, const TimeZone* zone);

Result<Interval> subtract_timestamps(std::int64_t left, std::int64_t right);

}  // namespace quorate
