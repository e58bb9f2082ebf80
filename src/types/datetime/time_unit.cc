#include "types/datetime/time_unit.h"

#include <algorithm>
#include <array>

#include "types/datetime/calendar.h"

namespace quorate {
namespace {

struct UnitDefinition {
  std::int64_t length;
  std::array<std::string_view, 7> names;
};

// Indexed by TimeUnit.
constexpr auto kUnits = std::to_array<UnitDefinition>({
    {1, {"microsecond", "microseconds", "us", "usec", "usecs", "usecond", "useconds"}},
    {1000, {"millisecond", "milliseconds", "ms", "msec", "msecs", "msecond", "mseconds"}},
    {kMicrosecondsPerSecond, {"second", "seconds", "s", "sec", "secs"}},
    {kMicrosecondsPerMinute, {"minute", "minutes", "m", "min", "mins"}},
    {kMicrosecondsPerHour, {"hour", "hours", "h", "hr", "hrs"}},
    {kMicrosecondsPerDay, {"day", "days", "d"}},
    {7 * kMicrosecondsPerDay, {"week", "weeks", "w"}},
    {1, {"month", "months", "mon", "mons"}},
    {3, {"quarter", "qtr"}},
    {12, {"year", "years", "y", "yr", "yrs"}},
    {120, {"decade", "decades", "dec", "decs"}},
    {1200, {"century", "centuries", "c", "cent"}},
    {12000, {"millennium", "millenniums", "millennia", "mil", "mils"}},
});

}  // namespace

std::optional<TimeUnit> find_time_unit(std::string_view name) {
  const auto* unit = std::ranges::find_if(kUnits, [name](const UnitDefinition& definition) {
    return std::ranges::count(definition.names, name) != 0;
  });
  if (name.empty() || unit == kUnits.end()) return std::nullopt;
  return static_cast<TimeUnit>(unit - kUnits.begin());
}

std::int64_t get_unit_length(TimeUnit unit) {
  return kUnits.at(static_cast<std::size_t>(unit)).length;
}

}  // namespace quorate
