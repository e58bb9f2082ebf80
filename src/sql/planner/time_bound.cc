#include "sql/planner/time_bound.h"

#include <algorithm>

#include "types/datetime/calendar.h"

namespace quorate::planner {
namespace {

// No two offsets of a zone differ by more than this, so a transition that is further away cannot
// move a local time across the bound.
constexpr std::int64_t kTransitionSearchDays = 2;

template <bool kIsUpper>
std::int64_t find_extreme_offset(const TimeZone& zone, std::int64_t timestamp) {
  std::int32_t extreme = zone.get_offset_at_utc(timestamp);
  for (std::int64_t days = -kTransitionSearchDays; days <= kTransitionSearchDays; ++days) {
    const std::int32_t offset = zone.get_offset_at_utc(timestamp + days * kMicrosecondsPerDay);
    extreme = kIsUpper ? std::max(extreme, offset) : std::min(extreme, offset);
  }
  return extreme * kMicrosecondsPerSecond;
}

template <bool kIsUpper>
Result<Value> compute_bound(const Call& call) {
  std::int64_t timestamp = call.arguments[0].get_integer();
  const bool is_date = call.signature.result_type.id == TypeId::kDate;
  if (!is_finite_timestamp(timestamp)) {
    if (!is_date) return call.arguments[0];
    return Value::from_integer(timestamp < 0 ? kMinusInfinityDate : kInfinityDate);
  }
  if (call.signature.argument_types[0] == TypeId::kTimestampTz) {
    timestamp += find_extreme_offset<kIsUpper>(call.context.time_zone, timestamp);
  }
  return Value::from_integer(is_date ? get_date_of(timestamp) : timestamp);
}

}  // namespace

bool is_time_widening(const plan::Expression& expression) {
  const auto* call = expression.get_if<plan::FunctionCall>();
  if (call == nullptr || !call->name.empty()) return false;
  const TypeId source = call->function->argument_types[0];
  const TypeId target = call->function->result_type.id;
  return (source == TypeId::kDate && target == TypeId::kTimestamp) ||
         ((source == TypeId::kDate || source == TypeId::kTimestamp) &&
          target == TypeId::kTimestampTz);
}

plan::Expression make_time_bound(plan::Expression value, TypeId column_type, bool is_upper) {
  const Function function{{{value.type.id}, {column_type}},
                          is_upper ? compute_bound<true> : compute_bound<false>,
                          /*is_strict=*/true,
                          Volatility::kStable};
  return plan::make_expression(plan::FunctionCall{std::make_shared<const Function>(function),
                                                  is_upper ? "latest_local" : "earliest_local"},
                               {column_type}, std::move(value));
}

}  // namespace quorate::planner
