#include "types/time_zone.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <vector>

#include "base/checksum.h"
#include "types/datetime/calendar.h"
#include "types/datetime/datetime_format.h"
#include "types/text.h"
#include "types/tzdata.h"

namespace quorate {
namespace {

constexpr std::int32_t kSecondsPerHour = 3600;
constexpr std::int32_t kMaxOffsetHours = 167;

// The two tables have the abbreviations of PostgreSQL's default set, separated by spaces.

// By hours east of UTC. The offset is fixed even where a zone of the same name observes daylight
// saving time.
constexpr auto kFixedAbbreviations = std::to_array<std::pair<double, const char*>>({
    {-10, "hst taht"},
    {-9.5, "mart"},
    {-9, "akst gamt"},
    {-8, "akdt pst"},
    {-7, "mst pdt"},
    {-6, "cst galt mdt"},
    {-5, "act cdt cot est pet"},
    {-4, "amt ast bot edt"},
    {-3.5, "nft nst"},
    {-3, "adt bra brt clst gft pmst pyst uyt wgt"},
    {-2.5, "ndt"},
    {-2, "brst fnt pmdt uyst wgst"},
    {-1, "azot egt fnst"},
    {0, "azost egst gmt uct ut utc wet z zulu"},
    {1, "bst cet met mez wat wetdst"},
    {2, "bdst cest cetdst eet ist mest mesz metdst sast"},
    {3, "eat eest eetdst fet idt"},
    {3.5, "irt"},
    {4, "msd mut ret sct"},
    {4.5, "aft"},
    {5, "must mvt pkt tft tjt uzt"},
    {5.75, "npt"},
    {6, "almt bdt btt kgst pkst uzst xjt yekst"},
    {6.5, "mmt"},
    {7, "almst cxt ict wast"},
    {8, "awst bnt bort cct hkt myt pht wadt"},
    {8.75, "acwst"},
    {9, "awsst jayt jst kst pwt ulast wdt"},
    {9.5, "acst cast"},
    {10, "aest chut ddut kdt ligt mpt pgt trut yapt"},
    {10.5, "acdt acsst cadt lhst sadt"},
    {11, "aedt aesst pont vut"},
    {12, "fjt gilt mht nzst nzt tvt wakt wft"},
    {12.75, "chast"},
    {13, "fjst nzdt tot"},
    {13.75, "chadt"},
});

// The meaning of these has changed over time, so they follow the rules of a zone.
constexpr auto kChangingAbbreviations = std::to_array<std::pair<const char*, const char*>>({
    {"America/Argentina/Buenos_Aires", "arst art"},
    {"America/Asuncion", "pyt"},
    {"America/Caracas", "vet"},
    {"America/Guyana", "gyt"},
    {"America/Santiago", "clt"},
    {"Antarctica/Davis", "davt"},
    {"Antarctica/Mawson", "mawt"},
    {"Asia/Anadyr", "anast anat"},
    {"Asia/Ashgabat", "tmt"},
    {"Asia/Baku", "azst azt"},
    {"Asia/Bishkek", "kgt"},
    {"Asia/Colombo", "lkt"},
    {"Asia/Irkutsk", "irkst irkt"},
    {"Asia/Kamchatka", "petst pett"},
    {"Asia/Krasnoyarsk", "krast krat"},
    {"Asia/Magadan", "magst magt"},
    {"Asia/Novosibirsk", "novst novt"},
    {"Asia/Omsk", "omsst omst"},
    {"Asia/Singapore", "sgt"},
    {"Asia/Tbilisi", "gest get"},
    {"Asia/Ulaanbaatar", "ulat"},
    {"Asia/Vladivostok", "vlast vlat"},
    {"Asia/Yakutsk", "yakst yakt"},
    {"Asia/Yekaterinburg", "yekt"},
    {"Asia/Yerevan", "amst"},
    {"Atlantic/Stanley", "fkst fkt"},
    {"Australia/Lord_Howe", "lhdt"},
    {"Europe/Moscow", "msk"},
    {"Europe/Volgograd", "volt"},
    {"Indian/Chagos", "iot"},
    {"Pacific/Easter", "easst east"},
    {"Pacific/Fakaofo", "tkt"},
    {"Pacific/Kiritimati", "lint"},
    {"Pacific/Kosrae", "kost"},
    {"Pacific/Niue", "nut"},
    {"Pacific/Rarotonga", "ckt"},
});

// MSK is the only one of them that the zone database still uses. While Moscow has another
// abbreviation, such as MSD in summer, MSK has this offset.
constexpr std::int32_t kMoscowStandardOffset = 3 * kSecondsPerHour;

template <typename Meaning, std::size_t kSize>
absl::flat_hash_map<std::string, Meaning> index_abbreviations(
    const std::array<std::pair<Meaning, const char*>, kSize>& table) {
  absl::flat_hash_map<std::string, Meaning> meanings;
  for (const auto& [meaning, names] : table) {
    for (const absl::string_view name : absl::StrSplit(names, ' ')) {
      meanings.emplace(name, meaning);
    }
  }
  return meanings;
}

// Maps lower-case zone names to their spelling. Only these names reach the file system.
absl::flat_hash_map<std::string, std::string> read_zone_names() {
  absl::flat_hash_map<std::string, std::string> names;
  std::ifstream database(kTzdataPath);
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
  // A query passes the same name for each row.
  thread_local std::optional<std::pair<std::string, TimeZone>> latest;
  if (!latest || latest->first != name) latest.emplace(name, TRY(resolve_name(name)));
  return latest->second;
}

Result<TimeZone> TimeZone::resolve_name(std::string_view name) {
  static const auto kHours = index_abbreviations(kFixedAbbreviations);
  static const auto kZoneNames = index_abbreviations(kChangingAbbreviations);
  const std::string lower_name = convert_to_lower(name);
  if (const auto hours = kHours.find(lower_name); hours != kHours.end()) {
    return from_offset(static_cast<std::int32_t>(hours->second * kSecondsPerHour));
  }
  const auto zone_name = kZoneNames.find(lower_name);
  std::optional<TimeZone> zone =
      find_by_name(zone_name != kZoneNames.end() ? zone_name->second : name);
  if (!zone) return make_unknown_zone_error(name);
  if (lower_name == "msk") {
    zone->required_abbreviation_ = "MSK";
    zone->fixed_offset_ = kMoscowStandardOffset;
  }
  return *std::move(zone);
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
  return get_offset_at(convert_to_absl_time(timestamp));
}

std::int32_t TimeZone::get_offset_at_local(std::int64_t timestamp) const {
  if (!rules_) return fixed_offset_;
  const absl::Time local = convert_to_absl_time(timestamp);
  const absl::TimeZone::TimeInfo info = rules_->At(absl::ToCivilSecond(local, absl::UTCTimeZone()));
  const absl::Time utc = info.kind == absl::TimeZone::TimeInfo::REPEATED ? info.post : info.pre;
  if (!required_abbreviation_.empty()) return get_offset_at(utc);
  return static_cast<std::int32_t>(absl::ToInt64Seconds(local - utc));
}

std::int32_t TimeZone::get_offset_at(absl::Time time) const {
  if (!rules_) return fixed_offset_;
  const absl::TimeZone::CivilInfo info = rules_->At(time);
  return required_abbreviation_.empty() || required_abbreviation_ == info.zone_abbr ? info.offset
                                                                                    : fixed_offset_;
}

std::uint32_t TimeZone::compute_rule_checksum() const {
  // Later transitions repeat the last rule.
  constexpr int kLastYear = 2100;
  absl::Time time = absl::FromCivil(absl::CivilYear(1), absl::UTCTimeZone());
  std::int32_t offset = get_offset_at(time);
  std::string changes = std::to_string(offset);
  absl::TimeZone::CivilTransition transition;
  while (rules_ && rules_->NextTransition(time, &transition) && transition.to.year() <= kLastYear) {
    time = absl::FromCivil(transition.from, absl::UTCTimeZone()) -
           absl::Seconds(rules_->At(time).offset);
    if (get_offset_at(time) == offset) continue;
    offset = get_offset_at(time);
    changes += fmt::format(" {}:{}", absl::ToUnixSeconds(time), offset);
  }
  return compute_checksum(changes);
}

std::uint32_t TimeZone::compute_database_checksum() {
  static const std::uint32_t kChecksum = [] {
    std::uint32_t sum = 0;
    for (const auto& entry : read_zone_names()) {
      const TimeZone zone = find_by_name(entry.first).value_or(TimeZone());
      sum += compute_checksum(entry.first + std::to_string(zone.compute_rule_checksum()));
    }
    return sum;
  }();
  return kChecksum;
}

std::string TimeZone::get_abbreviation(std::int64_t timestamp) const {
  if (rules_) return rules_->At(convert_to_absl_time(timestamp)).zone_abbr;
  if (name_.starts_with('<')) return name_.substr(1, name_.find('>') - 1);
  return std::string(TextScanner(name_).take_while(is_letter));
}

}  // namespace quorate
