#include "sql/settings/setting_definitions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <initializer_list>
#include <limits>
#include <vector>

#include "sql/catalog/object_names.h"
#include "types/utf8.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

constexpr std::string_view kDefaultSearchPath = R"("$user", public)";
constexpr int kMaxInteger = std::numeric_limits<int>::max();

template <typename... Arguments>
Failure make_value_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidParameterValue, format,
                    std::forward<Arguments>(arguments)...);
}

Failure make_unsupported_value_error(std::string_view supported) {
  return make_error(ErrorCode::kFeatureNotSupported, "only {} is supported", supported);
}

std::string to_lower(std::string_view text) {
  return absl::AsciiStrToLower(std::string(text));
}

// Returns the lower-case words of a comma-separated list.
std::vector<std::string> split_list(std::string_view text) {
  return absl::StrSplit(to_lower(text), absl::ByAnyChar(", \""), absl::SkipEmpty());
}

Result<std::string> parse_choice(std::string_view text,
                                 std::initializer_list<std::string_view> choices) {
  std::string choice = to_lower(text);
  if (std::ranges::count(choices, choice) > 0) return choice;
  return make_value_error("expected one of: {}", fmt::join(choices, ", "));
}

Result<bool> parse_boolean(std::string_view text) {
  const Result<Value> value = parse_text({TypeId::kBool}, text, {});
  if (!value) return make_value_error("expected a Boolean value");
  return value->get_bool();
}

template <auto Member>
Result<std::string> store_boolean(std::string_view text, SettingValues& values) {
  const bool value = TRY(parse_boolean(text));
  values.*Member = value;
  return value ? "on" : "off";
}

template <auto Member, int Minimum, int Maximum>
Result<std::string> store_integer(std::string_view text, SettingValues& values) {
  int value = 0;
  if (!absl::SimpleAtoi(std::string(text), &value) || value < Minimum || value > Maximum) {
    return make_value_error("expected an integer from {} to {}", Minimum, Maximum);
  }
  values.*Member = value;
  return std::to_string(value);
}

struct Unit {
  std::string_view name;
  // In milliseconds or kilobytes.
  double size;
};

// From the largest to the smallest.
constexpr std::array<Unit, 5> kTimeUnits = {
    {{"d", 86'400'000}, {"h", 3'600'000}, {"min", 60'000}, {"s", 1000}, {"ms", 1}}};
constexpr std::array<Unit, 5> kMemoryUnits = {
    {{"TB", 1U << 30U}, {"GB", 1U << 20U}, {"MB", 1024}, {"kB", 1}, {"B", 1.0 / 1024}}};

// Returns the amount in the unit of size 1, which is also that of a number without a unit.
std::optional<int> parse_amount(std::string_view text, std::span<const Unit> units) {
  const std::string_view number = text.substr(0, text.find_last_of("0123456789.") + 1);
  std::string unit_name(text.substr(number.size()));
  absl::StripAsciiWhitespace(&unit_name);
  const auto unit = unit_name.empty() ? std::ranges::find(units, 1, &Unit::size)
                                      : std::ranges::find(units, unit_name, &Unit::name);
  double amount = 0;
  if (unit == units.end() || !absl::SimpleAtod(std::string(number), &amount) || amount < 0 ||
      amount * unit->size > kMaxInteger) {
    return std::nullopt;
  }
  return static_cast<int>(std::lround(amount * unit->size));
}

std::string format_amount(int amount, std::span<const Unit> units) {
  if (amount == 0) return "0";
  const Unit& unit = *std::ranges::find_if(
      units, [&](const Unit& other) { return std::fmod(amount, other.size) == 0; });
  return fmt::format("{}{}", std::lround(amount / unit.size), unit.name);
}

Result<int> parse_milliseconds(std::string_view text) {
  if (const std::optional<int> milliseconds = parse_amount(text, kTimeUnits)) return *milliseconds;
  return make_value_error("expected 0 to {} ms, with an optional unit: ms, s, min, h or d",
                          kMaxInteger);
}

template <auto Member>
Result<std::string> store_memory_size(std::string_view text, SettingValues& values) {
  const std::optional<int> kilobytes = parse_amount(text, kMemoryUnits);
  if (!kilobytes) {
    return make_value_error("expected 0 to {} kB, with an optional unit: B, kB, MB, GB or TB",
                            kMaxInteger);
  }
  values.*Member = std::size_t{1024} * *kilobytes;
  return format_amount(*kilobytes, kMemoryUnits);
}

Result<std::string> store_temporary_file_limit(std::string_view text, SettingValues& values) {
  if (text != "-1")
    return store_memory_size<&SettingValues::max_temporary_file_bytes>(text, values);
  values.max_temporary_file_bytes = std::numeric_limits<std::uint64_t>::max();
  return "-1";
}

template <auto Member>
Result<std::string> store_timeout(std::string_view text, SettingValues& values) {
  const int milliseconds = TRY(parse_milliseconds(text));
  values.*Member = std::chrono::milliseconds(milliseconds);
  return format_amount(milliseconds, kTimeUnits);
}

Result<std::string> store_min_logged_duration(std::string_view text, SettingValues& values) {
  if (text != "-1") return store_timeout<&SettingValues::min_logged_duration>(text, values);
  values.min_logged_duration = Duration::max();
  return "-1";
}

template <auto Member>
Result<std::string> store_isolation(std::string_view text, SettingValues& values) {
  std::string level(TRY(parse_choice(
      text, {"serializable", "repeatable read", "read committed", "read uncommitted"})));
  values.*Member = IsolationLevel::kReadCommitted;
  if (level == "repeatable read") values.*Member = IsolationLevel::kRepeatableRead;
  if (level == "serializable") values.*Member = IsolationLevel::kSerializable;
  return level;
}

Result<std::string> store_interval_style(std::string_view text, SettingValues& values) {
  std::string style =
      TRY(parse_choice(text, {"postgres", "iso_8601", "postgres_verbose", "sql_standard"}));
  if (style != "postgres" && style != "iso_8601") {
    return make_unsupported_value_error("postgres or iso_8601");
  }
  values.interval_style = style == "postgres" ? IntervalStyle::kPostgres : IntervalStyle::kIso8601;
  return style;
}

// Also accepts an offset east of UTC in the form INTERVAL '05:30'.
Result<TimeZone> parse_time_zone(std::string_view text) {
  static const RE2 kIntervalLiteral(R"((?i)interval\s*'([^']*)')");
  std::string literal;
  if (!RE2::FullMatch(text, kIntervalLiteral, &literal)) return TimeZone::parse(text);
  const Interval interval = TRY(parse_text({TypeId::kInterval}, literal, {})).get_interval();
  const auto offset = std::chrono::duration_cast<std::chrono::seconds>(
      std::chrono::microseconds(interval.microseconds));
  if (interval.months != 0 || interval.days != 0 ||
      std::chrono::abs(offset) >= std::chrono::weeks(1)) {
    return make_value_error("expected less than 168 hours, without months or days");
  }
  return TimeZone::from_offset(static_cast<std::int32_t>(offset.count()));
}

Result<std::string> store_time_zone(std::string_view text, SettingValues& values) {
  values.time_zone = TRY(parse_time_zone(text));
  return values.time_zone.get_name();
}

// A text without an order, which several drivers send, keeps the current one.
Result<std::string> store_date_style(std::string_view text, SettingValues& values) {
  std::optional<DateOrder> order;
  for (const std::string& word : split_list(text)) {
    if (word == "iso") continue;
    const std::optional<DateOrder> previous_order = order;
    if (parse_choice(word, {"mdy", "us", "noneuro", "noneuropean"})) {
      order = DateOrder::kMonthFirst;
    } else if (parse_choice(word, {"dmy", "euro", "european"})) {
      order = DateOrder::kDayFirst;
    } else if (word == "ymd") {
      order = DateOrder::kYearFirst;
    } else {
      return make_unsupported_value_error("ISO with MDY, DMY or YMD");
    }
    if (previous_order && previous_order != order) return make_value_error("expected one order");
  }
  values.date_order = order.value_or(values.date_order);
  if (values.date_order == DateOrder::kDayFirst) return "ISO, DMY";
  return values.date_order == DateOrder::kYearFirst ? "ISO, YMD" : "ISO, MDY";
}

Result<std::string> store_message_level(std::string_view text, SettingValues& values) {
  std::string level = TRY(parse_choice(text, {"debug5", "debug4", "debug3", "debug2", "debug1",
                                              "debug", "log", "notice", "warning", "error"}));
  values.shows_warnings = level != "error";
  values.shows_notices = values.shows_warnings && level != "warning";
  values.shows_log_messages = values.shows_notices && level != "notice";
  values.shows_debug_messages = values.shows_log_messages && level != "log";
  return level;
}

Result<std::string> store_read_consistency(std::string_view text, SettingValues& values) {
  std::string choice = TRY(parse_choice(text, {"session", "strong"}));
  values.is_strong = choice == "strong";
  return choice;
}

Result<std::string> store_conflict_policy(std::string_view text, SettingValues& values) {
  std::string choice = TRY(parse_choice(text, {"error", "replay", "wait"}));
  values.replays_on_conflict = choice == "replay";
  values.waits_on_conflict = choice == "wait";
  return choice;
}

// Every other level asks for no more than each commit does.
Result<std::string> store_commit_level(std::string_view text, SettingValues& values) {
  Result<std::string> level = parse_choice(text, {"local", "remote_write", "remote_apply"});
  if (!level) level = TRY(parse_boolean(text)) ? "on" : "off";
  values.waits_for_remote_apply = *level == "remote_apply";
  return level;
}

Result<std::string> store_search_path(std::string_view text, SettingValues& values) {
  // Each statement resolves all names without yielding.
  constexpr std::size_t kMaxSearchPathBytes = std::size_t{256} << 10U;
  if (text.size() > kMaxSearchPathBytes) {
    return make_error(ErrorCode::kProgramLimitExceeded, "the limit is {} bytes",
                      kMaxSearchPathBytes);
  }
  Result<std::vector<std::string>> names = split_identifiers(text, ',');
  if (!names) return make_value_error("expected a list of schema names");
  values.search_path = std::move(*names);
  values.has_default_search_path = text == kDefaultSearchPath;
  return std::string(text);
}

// The accept_ parsers are for settings whose accepted values cannot change a result.

Result<std::string> accept_name(std::string_view text, SettingValues& /*values*/) {
  return std::string(truncate_to_bytes(text, kMaxNameBytes));
}

Result<std::string> accept_boolean(std::string_view text, SettingValues& /*values*/) {
  return TRY(parse_boolean(text)) ? "on" : "off";
}

Result<std::string> accept_on(std::string_view text, SettingValues& /*values*/) {
  if (TRY(parse_boolean(text))) return "on";
  return make_unsupported_value_error("on");
}

// Accepts only the value that describes what Quorate does.
template <const std::string_view& Supported>
Result<std::string> accept_only(std::string_view text, SettingValues& /*values*/) {
  if (to_lower(text) == Supported) return std::string(Supported);
  return make_unsupported_value_error(fmt::format(R"("{}")", Supported));
}

constexpr std::string_view kContent = "content";
constexpr std::string_view kEmpty;
constexpr std::string_view kHeap = "heap";
constexpr std::string_view kHex = "hex";
constexpr std::string_view kNoTimeout = "0";
constexpr std::string_view kScram = "scram-sha-256";

Result<std::string> accept_encoding(std::string_view text, SettingValues& /*values*/) {
  std::string name = to_lower(text);
  std::erase_if(name, [](char character) { return !absl::ascii_isalnum(character); });
  if (name == "utf8" || name == "unicode") return "UTF8";
  // This one asks for no conversion.
  if (name == "sqlascii") return "SQL_ASCII";
  return make_unsupported_value_error("UTF8");
}

using enum SettingKind;
using Values = SettingValues;

constexpr auto kDefinitions = std::to_array<SettingDefinition>({
    {"application_name", "", accept_name, kReported},
    {"bytea_output", kHex, accept_only<kHex>},
    {"check_function_bodies", "on", accept_boolean},
    {"client_encoding", "UTF8", accept_encoding, kReported},
    {"client_min_messages", "notice", store_message_level},
    // pg_recvlogical reads it.
    {"data_directory_mode", "0700"},
    {"DateStyle", "ISO, MDY", store_date_style, kReported},
    {"deadlock_timeout", "1s", store_timeout<&Values::deadlock_timeout>},
    {"default_table_access_method", kHeap, accept_only<kHeap>},
    {"default_tablespace", kEmpty, accept_only<kEmpty>},
    {"default_transaction_deferrable", "off", store_boolean<&Values::is_deferrable_by_default>},
    {"default_transaction_isolation", "repeatable read",
     store_isolation<&Values::default_isolation>},
    {"default_transaction_read_only", "off", store_boolean<&Values::is_read_only_by_default>,
     kReported},
    {"enable_seqscan", "on", accept_boolean},
    {"extra_float_digits", "1", store_integer<&Values::extra_float_digits, -15, 3>},
    {"idle_in_transaction_session_timeout", "0",
     store_timeout<&Values::idle_in_transaction_timeout>},
    {"idle_session_timeout", "0", store_timeout<&Values::idle_session_timeout>},
    {"in_hot_standby", "off", nullptr, kReported},
    {"integer_datetimes", "on", nullptr, kReported},
    {"IntervalStyle", "postgres", store_interval_style, kReported},
    {"is_superuser", "on", nullptr, kReported},
    {"jit", "off", accept_boolean},
    {"lc_collate", "C"},
    {"lc_ctype", "C"},
    {"lock_timeout", "0", store_timeout<&Values::lock_timeout>},
    {"log_min_duration_statement", "-1", store_min_logged_duration, kPrivileged},
    {"maintenance_work_mem", "256MB", store_memory_size<&Values::maintenance_memory_bytes>},
    {"max_identifier_length", "63"},
    {"max_index_keys", "32"},
    {"max_replication_slots", "256"},
    {"password_encryption", kScram, accept_only<kScram>},
    {"quorate.max_retries", "100", store_integer<&Values::max_retries, 0, kMaxInteger>},
    {"quorate.on_conflict", "error", store_conflict_policy},
    {"quorate.outage_timeout", "10s", store_timeout<&Values::outage_timeout>},
    {"quorate.read_consistency", "session", store_read_consistency},
    {"quorate.restore_mode", "off", store_boolean<&Values::is_restoring>, kPrivileged},
    // Settings::set_value accepts other roles, which a session cannot start with.
    {"role", kNoRole, accept_only<kNoRole>},
    {"row_security", "on", accept_boolean},
    {"search_path", kDefaultSearchPath, store_search_path},
    {"server_encoding", "UTF8", nullptr, kReported},
    {"server_version", kServerVersion, nullptr, kReported},
    {"server_version_num", "150000"},
    {"session_authorization", "", nullptr, kReported},
    {"standard_conforming_strings", "on", accept_on, kReported},
    {"statement_timeout", "0", store_timeout<&Values::statement_timeout>},
    {"synchronize_seqscans", "off", accept_boolean},
    {"synchronous_commit", "on", store_commit_level},
    {"temp_file_limit", "-1", store_temporary_file_limit},
    {"TimeZone", "UTC", store_time_zone, kReported},
    {"transaction_deferrable", "", store_boolean<&Values::is_deferrable>, kTransactionMode},
    {"transaction_isolation", "", store_isolation<&Values::isolation>, kTransactionMode},
    {"transaction_read_only", "", store_boolean<&Values::is_read_only>, kTransactionMode},
    // pg_dump sets it from version 17 on.
    {"transaction_timeout", kNoTimeout, accept_only<kNoTimeout>},
    {"wal_level", "logical"},
    {"wal_sender_timeout", "1min", store_timeout<&Values::wal_sender_timeout>},
    {"work_mem", "64MB", store_memory_size<&Values::work_memory_bytes>},
    {"xmloption", kContent, accept_only<kContent>},
});

}  // namespace

std::span<const SettingDefinition> get_setting_definitions() {
  return kDefinitions;
}

std::string convert_to_unit(std::string_view text, std::string_view unit_name) {
  // The only other text is -1.
  return std::to_string(
      parse_amount(text, unit_name == "ms" ? kTimeUnits : kMemoryUnits).value_or(-1));
}

const SettingDefinition* find_setting_definition(std::string_view name) {
  const auto* definition = std::ranges::find_if(kDefinitions, [&](const SettingDefinition& other) {
    return absl::EqualsIgnoreCase({other.name.data(), other.name.size()},
                                  {name.data(), name.size()});
  });
  return definition == kDefinitions.end() ? nullptr : definition;
}

}  // namespace quorate
