#pragma once

#include <cstdint>
#include <string>

#include "types/time_zone.h"
#include "types/value.h"

// Text output in DateStyle ISO.

namespace quorate {

// kJson separates date and time with 'T', and always writes the minutes of an offset.
enum class TimestampStyle : std::uint8_t { kIso, kJson };

void append_date(std::int64_t date, std::string& output);
void append_time(std::uint64_t microseconds, std::string& output);

// zone is null for a timestamp without time zone.
void append_timestamp(std::int64_t timestamp, const TimeZone* zone, std::string& output,
                      TimestampStyle style = TimestampStyle::kIso);

void append_utc_offset(std::int32_t seconds_east, std::string& output,
                       TimestampStyle style = TimestampStyle::kIso);

// IntervalStyle postgres and iso_8601.
void append_interval(Interval interval, std::string& output);
void append_iso_interval(Interval interval, std::string& output);

}  // namespace quorate
