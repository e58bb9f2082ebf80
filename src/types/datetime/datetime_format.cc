#include "types/datetime/datetime_format.h"

#include <cstdlib>

#include "types/datetime/calendar.h"
#include "types/text.h"

namespace quorate {
namespace {

void append_date_without_era(absl::CivilDay day, std::string& output) {
  append_integer(day.year() > 0 ? day.year() : 1 - day.year(), output, 4);
  output += '-';
  append_integer(day.month(), output, 2);
  output += '-';
  append_integer(day.day(), output, 2);
}

void append_era(absl::CivilDay day, std::string& output) {
  if (day.year() <= 0) output += " BC";
}

void append_infinity(std::int64_t sign, std::string& output) {
  output += sign < 0 ? "-infinity" : "infinity";
}

}  // namespace

void append_date(std::int64_t date, std::string& output) {
  if (!is_finite_date(date)) {
    append_infinity(date, output);
    return;
  }
  const absl::CivilDay day = convert_to_civil(date);
  append_date_without_era(day, output);
  append_era(day, output);
}

void append_time(std::uint64_t microseconds, std::string& output) {
  const auto seconds = static_cast<std::int64_t>(microseconds / kMicrosecondsPerSecond);
  const auto fraction = static_cast<std::int64_t>(microseconds % kMicrosecondsPerSecond);
  append_integer(seconds / 3600, output, 2);
  output += ':';
  append_integer(seconds / 60 % 60, output, 2);
  output += ':';
  append_integer(seconds % 60, output, 2);
  if (fraction == 0) return;
  output += '.';
  append_integer(fraction, output, 6);
  output.resize(output.find_last_not_of('0') + 1);
}

void append_timestamp(std::int64_t timestamp, const TimeZone* zone, std::string& output,
                      TimestampStyle style) {
  if (!is_finite_timestamp(timestamp)) {
    append_infinity(timestamp, output);
    return;
  }
  const std::int32_t offset = zone != nullptr ? zone->get_offset_at_utc(timestamp) : 0;
  const std::int64_t local = timestamp + (offset * kMicrosecondsPerSecond);
  const absl::CivilDay day = convert_to_civil(get_date_of(local));
  append_date_without_era(day, output);
  output += style == TimestampStyle::kJson ? 'T' : ' ';
  append_time(static_cast<std::uint64_t>(get_time_of(local)), output);
  if (zone != nullptr) append_utc_offset(offset, output, style);
  append_era(day, output);
}

void append_utc_offset(std::int32_t seconds_east, std::string& output, TimestampStyle style) {
  const std::int32_t seconds = std::abs(seconds_east);
  output += seconds_east < 0 ? '-' : '+';
  append_integer(seconds / 3600, output, 2);
  if (seconds % 3600 != 0 || style == TimestampStyle::kJson) {
    output += ':';
    append_integer(seconds / 60 % 60, output, 2);
  }
  if (seconds % 60 != 0) {
    output += ':';
    append_integer(seconds % 60, output, 2);
  }
}

void append_interval(Interval interval, std::string& output) {
  const std::size_t start = output.size();
  bool follows_negative_field = false;
  const auto begin_field = [&](std::int64_t quantity) {
    if (output.size() > start) output += ' ';
    if (follows_negative_field && quantity > 0) output += '+';
    follows_negative_field = quantity < 0;
  };
  const auto append_field = [&](std::int32_t quantity, std::string_view unit) {
    if (quantity == 0) return;
    begin_field(quantity);
    output += fmt::format("{} {}{}", quantity, unit, quantity == 1 ? "" : "s");
  };
  append_field(interval.months / kMonthsPerYear, "year");
  append_field(interval.months % kMonthsPerYear, "mon");
  append_field(interval.days, "day");
  if (interval.microseconds == 0 && output.size() > start) return;

  begin_field(interval.microseconds);
  const auto bits = static_cast<std::uint64_t>(interval.microseconds);
  if (interval.microseconds < 0) output += '-';
  append_time(interval.microseconds < 0 ? -bits : bits, output);
}

void append_iso_interval(Interval interval, std::string& output) {
  const auto append_field = [&](std::int64_t quantity, char unit) {
    if (quantity != 0) output += fmt::format("{}{}", quantity, unit);
  };
  output += 'P';
  append_field(interval.months / kMonthsPerYear, 'Y');
  append_field(interval.months % kMonthsPerYear, 'M');
  append_field(interval.days, 'D');
  if (interval.microseconds == 0) {
    if (output.back() == 'P') output += "T0S";
    return;
  }
  output += 'T';
  const auto [minutes, microseconds] = std::div(interval.microseconds, 60 * kMicrosecondsPerSecond);
  append_field(minutes / 60, 'H');
  append_field(minutes % 60, 'M');
  if (microseconds == 0) return;
  output += fmt::format("{:.6f}", static_cast<double>(microseconds) / kMicrosecondsPerSecond);
  output.resize(output.find_last_not_of('0') + 1);
  if (output.back() == '.') output.pop_back();
  output += 'S';
}

}  // namespace quorate
