#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace quorate {

// A named zone of the system's time zone database, or a fixed offset. Defaults to UTC.
class TimeZone {
 public:
  TimeZone() = default;

  // Interprets name as SET TIME ZONE does: "Europe/Berlin" in any case, "UTC", a number of hours
  // east of UTC, or a POSIX offset such as "GMT-05:30", which counts west of UTC.
  static Result<TimeZone> parse(std::string_view name);

  // Interprets name as timestamp input and AT TIME ZONE do, which also accept abbreviations.
  static Result<TimeZone> parse_with_abbreviations(std::string_view name);

  static TimeZone from_offset(std::int32_t seconds_east);

  // Returns the spelling that SHOW reports.
  [[nodiscard]] const std::string& get_name() const { return name_; }

  // Both return seconds east of UTC. Arguments are finite microseconds since 2000-01-01. A skipped
  // local time takes the offset before the transition, and a repeated one the offset after it.
  [[nodiscard]] std::int32_t get_offset_at_utc(std::int64_t timestamp) const;
  [[nodiscard]] std::int32_t get_offset_at_local(std::int64_t timestamp) const;

  [[nodiscard]] std::string get_abbreviation(std::int64_t timestamp) const;

  // Both change if an update of the time zone database changes an offset. The rules are those that
  // this process uses until it ends.
  [[nodiscard]] std::uint32_t compute_rule_checksum() const;
  static std::uint32_t compute_database_checksum();

 private:
  static Result<TimeZone> resolve_name(std::string_view name);

  static std::optional<TimeZone> find_by_name(std::string_view name);
  [[nodiscard]] std::int32_t get_offset_at(absl::Time time) const;

  std::string name_ = "UTC";
  // Empty for a fixed offset.
  std::optional<absl::TimeZone> rules_;
  // If set, rules_ apply only while they have this abbreviation, and otherwise fixed_offset_.
  std::string_view required_abbreviation_;
  std::int32_t fixed_offset_ = 0;
};

}  // namespace quorate
