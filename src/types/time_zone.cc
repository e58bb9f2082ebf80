#include "types/time_zone.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <vector>

#include "types/datetime/calendar.h"
#include "types/datetime/datetime_format.h"
#include "types/text.h"

namespace quorate {
namespace {

constexpr std::int32_t kSecondsPerHour = 3600;
constexpr std::int32_t kMaxOffsetHours = 167;

struct Abbreviation {
  std::string_view name;
  double hours_east;
};

// The common entries of PostgreSQL's default set. An abbreviation is a fixed offset, even where a
// zone of the same name observes daylight saving time.
constexpr auto kAbbreviations = std::to_array<Abbreviation>(
    {{"z", 0},     {"zulu", 0},  {"utc", 0},    {"uct", 0},   {"ut", 0},     {"gmt", 0},
     {"wet", 0},   {"bst", 1},   {"cet", 1},    {"met", 1},   {"wat", 1},    {"cest", 2},
     {"mest", 2},  {"eet", 2},   {"ist", 2},    {"sast", 2},  {"eest", 3},   {"eat", 3},
     {"pkt", 5},   {"hkt", 8},   {"awst", 8},   {"jst", 9},   {"kst", 9},    {"acst", 9.5},
     {"aest", 10}, {"aedt", 11}, {"nzst", 12},  {"nzdt", 13}, {"ndt", -2.5}, {"nst", -3.5},
     {"adt", -3},  {"brt", -3},  {"ast", -4},   {"edt", -4},  {"est", -5},   {"cdt", -5},
     {"cst", -6},  {"mdt", -6},  {"mst", -7},   {"pdt", -7},  {"pst", -8},   {"akdt", -8},
     {"akst", -9}, {"hst", -10}, {"acdt", 10.5}});

// Maps lower-case zone names to their spelling. Only these names reach the file system.
absl::flat_hash_map<std::string, std::string> read_zone_names() {
  absl::flat_hash_map<std::string, std::string> names;
  std::ifstream database("/usr/share/zoneinfo/tzdata.zi");
  for (std::string line; std::getline(database, line);) {
    // A zone is "Z name ...", and a link "L target name".
    if (!line.starts_with("Z ") && !line.starts_with("L ")) continue;
    const std::vector<std::string> words = absl::StrSplit(line, ' ');
    const std::string& name = line.starts_with('Z') ? words[1] : words.back();
    names.emplace(convert_to_lower(name), name);
  }
  return names;
}

// Parses [abbreviation][sign]hh[:mm[:ss]], and returns the seconds east of UTC.
std::optional<std::int32_t> parse_posix_offset(std::string_view name) {
  TextScanner scanner(name);
  if (scanner.consume_character('<')) {
    scanner.take_while([](char character) { return character != '>'; });
    scanner.consume_character('>');
  } else {
    scanner.take_while(is_letter);
  }
  const bool is_east = scanner.consume_sign();
  std::int32_t seconds = 0;
  for (const std::int32_t unit : {kSecondsPerHour, 60, 1}) {
    const auto field = parse_number<std::int32_t>(scanner.take_while(is_digit));
    if (!field || *field > (unit == kSecondsPerHour ? kMaxOffsetHours : 59)) break;
    seconds += *field * unit;
    if (scanner.is_at_end()) return is_east ? seconds : -seconds;
    if (!scanner.consume_character(':')) break;
  }
  return std::nullopt;
}

absl::Time convert_to_absl_time(std::int64_t timestamp) {
  return absl::FromUnixSeconds(divide_floor(timestamp, kMicrosecondsPerSecond) -
                               (kUnixEpochTimestamp / kMicrosecondsPerSecond));
}

Failure make_unknown_zone_error(std::string_view name) {
  return make_error(ErrorCode::kInvalidParameterValue, "time zone \"{}\" not recognized", name);
}

}  // namespace

std::optional<TimeZone> TimeZone::find_by_name(std::string_view name) {
  const std::string lower_name = convert_to_lower(name);
  TimeZone zone;
  if (lower_name == "utc") return zone;

  static const auto kZoneNames = read_zone_names();
  if (const auto entry = kZoneNames.find(lower_name); entry != kZoneNames.end()) {
    zone.name_ = entry->second;
    if (!absl::LoadTimeZone(zone.name_, &zone.rules_.emplace())) return std::nullopt;
    return zone;
  }
  const std::optional<std::int32_t> offset = parse_posix_offset(name);
  if (!offset) return std::nullopt;
  zone.name_ = convert_to_upper(name);
  zone.fixed_offset_ = *offset;
  return zone;
}

Result<TimeZone> TimeZone::parse(std::string_view name) {
  const auto hours = parse_number<double>(name.substr(name.starts_with('+') ? 1 : 0));
  if (hours && std::abs(*hours) <= kMaxOffsetHours) {
    return from_offset(static_cast<std::int32_t>(*hours * kSecondsPerHour));
  }
  if (std::optional<TimeZone> zone = find_by_name(name)) return *std::move(zone);
  return make_unknown_zone_error(name);
}

Result<TimeZone> TimeZone::parse_with_abbreviations(std::string_view name) {
  const auto* abbreviation =
      std::ranges::find(kAbbreviations, convert_to_lower(name), &Abbreviation::name);
  if (abbreviation != kAbbreviations.end()) {
    return from_offset(static_cast<std::int32_t>(abbreviation->hours_east * kSecondsPerHour));
  }
  if (std::optional<TimeZone> zone = find_by_name(name)) return *std::move(zone);
  return make_unknown_zone_error(name);
}

TimeZone TimeZone::from_offset(std::int32_t seconds_east) {
  std::string offset;
  append_utc_offset(seconds_east, offset);
  TimeZone zone;
  zone.name_ = fmt::format("<{}>{}{}", offset, seconds_east < 0 ? '+' : '-', offset.substr(1));
  zone.fixed_offset_ = seconds_east;
  return zone;
}

std::int32_t TimeZone::get_offset_at_utc(std::int64_t timestamp) const {
  return rules_ ? rules_->At(convert_to_absl_time(timestamp)).offset : fixed_offset_;
}

std::int32_t TimeZone::get_offset_at_local(std::int64_t timestamp) const {
  if (!rules_) return fixed_offset_;
  const absl::Time local = convert_to_absl_time(timestamp);
  const absl::TimeZone::TimeInfo info = rules_->At(absl::ToCivilSecond(local, absl::UTCTimeZone()));
  const absl::Time utc = info.kind == absl::TimeZone::TimeInfo::REPEATED ? info.post : info.pre;
  return static_cast<std::int32_t>(absl::ToInt64Seconds(local - utc));
}

std::string TimeZone::get_abbreviation(std::int64_t timestamp) const {
  if (rules_) return rules_->At(convert_to_absl_time(timestamp)).zone_abbr;
  if (name_.starts_with('<')) return name_.substr(1, name_.find('>') - 1);
  return std::string(TextScanner(name_).take_while(is_letter));
}

}  // namespace quorate
