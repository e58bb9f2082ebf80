#include <array>

#include "types/datetime/arithmetic.h"
#include "types/datetime/calendar.h"
#include "types/functions/registry.h"

namespace quorate {
namespace {

using enum TypeId;
using std::int64_t;

template <int kSign>
Result<int64_t> shift_date(int64_t date, int64_t days) {
  return is_finite_date(date) ? check_date(date + (kSign * days)) : date;
}

Result<int64_t> subtract_dates(int64_t left, int64_t right) {
  if (!is_finite_date(left) || !is_finite_date(right)) {
    return make_error(ErrorCode::kDatetimeFieldOverflow, "cannot subtract infinite dates");
  }
  return left - right;
}

template <TypeId kType, int kSign>
Result<int64_t> shift_timestamp(int64_t start, Interval interval, const Call& call) {
  return add_interval(kType == kDate ? TRY(convert_date_to_timestamp(start)) : start,
                      kSign < 0 ? TRY(negate_interval(interval)) : interval,
                      kType == kTimestampTz ? &call.context.time_zone : nullptr);
}

template <int kSign>
int64_t shift_time(int64_t time, Interval interval) {
  return get_time_of(time + (kSign * (interval.microseconds % kMicrosecondsPerDay)));
}

Result<int64_t> combine_date_and_time(int64_t date, int64_t time) {
  return add_interval(TRY(convert_date_to_timestamp(date)), {.microseconds = time}, nullptr);
}

// Registers the operator for both orders of its operands.
template <FunctionPointer kImplementation>
void add_commutative(Registry& registry, std::string_view name, TypeId left, TypeId right,
                     TypeId result, FunctionOptions options = {}) {
  registry.add_operator(name, {left, right}, result, kImplementation, options);
  registry.add_operator(
      name, {right, left}, result,
      [](const Call& call) {
        const std::array swapped = {call.arguments[1], call.arguments[0]};
        return kImplementation({swapped, call.signature, call.context});
      },
      options);
}

template <TypeId kType>
void add_interval_shifts(Registry& registry, TypeId result, FunctionOptions options = {}) {
  add_commutative<adapt<shift_timestamp<kType, 1>>()>(registry, "+", kType, kInterval, result,
                                                      options);
  registry.add_operator("-", {kType, kInterval}, result, adapt<shift_timestamp<kType, -1>>(),
                        options);
}

using Instant = std::optional<std::int64_t>;

// A period includes its start, and its end only if that is the start. A NULL bound is unknown, so
// the result is NULL unless the known ones decide it.
std::optional<bool> test_overlap(Instant start, Instant end, Instant other_start,
                                 Instant other_end) {
  if (!start || (end && *end < *start)) std::swap(start, end);
  if (!other_start || (other_end && *other_end < *other_start)) std::swap(other_start, other_end);
  if (!start || !other_start) return std::nullopt;
  const Instant earlier_end = *start < *other_start ? end : other_end;
  if (*start != *other_start && earlier_end && std::max(*start, *other_start) < *earlier_end) {
    return true;
  }
  if (!end || !other_end) return std::nullopt;
  return *start == *other_start;
}

}  // namespace

void register_datetime_arithmetic(Registry& registry) {
  for (const TypeId type : {kTime, kTimestamp, kTimestampTz}) {
    registry.add_function("overlaps", {type, type, type, type}, kBool, adapt<test_overlap>(),
                          kNonStrict);
  }
  add_commutative<adapt<shift_date<1>>()>(registry, "+", kDate, kInt4, kDate);
  add_commutative<adapt<combine_date_and_time>()>(registry, "+", kDate, kTime, kTimestamp);
  registry.add_operator("-", {kDate, kInt4}, kDate, adapt<shift_date<-1>>());
  registry.add_operator("-", {kDate, kDate}, kInt4, adapt<subtract_dates>());

  add_interval_shifts<kDate>(registry, kTimestamp);
  add_interval_shifts<kTimestamp>(registry, kTimestamp);
  add_interval_shifts<kTimestampTz>(registry, kTimestampTz, kStableFunction);
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    registry.add_operator("-", {type, type}, kInterval, adapt<subtract_timestamps>());
  }

  add_commutative<adapt<shift_time<1>>()>(registry, "+", kTime, kInterval, kTime);
  registry.add_operator("-", {kTime, kInterval}, kTime, adapt<shift_time<-1>>());
  registry.add_operator("-", {kTime, kTime}, kInterval, adapt([](int64_t left, int64_t right) {
                          return Interval{.microseconds = left - right};
                        }));

  registry.add_operator("+", {kInterval, kInterval}, kInterval, adapt<add_intervals>());
  registry.add_operator("-", {kInterval, kInterval}, kInterval, adapt<subtract_intervals>());
  registry.add_operator("-", {kInterval}, kInterval, adapt<negate_interval>());
  add_commutative<adapt<multiply_interval>()>(registry, "*", kInterval, kFloat8, kInterval);
  registry.add_operator("/", {kInterval, kFloat8}, kInterval, adapt<divide_interval>());
  registry.add_function("justify_hours", {kInterval}, kInterval, adapt<justify_hours>());
  registry.add_function("justify_days", {kInterval}, kInterval, adapt<justify_days>());
  registry.add_function("justify_interval", {kInterval}, kInterval, adapt<justify_interval>());
}

}  // namespace quorate
