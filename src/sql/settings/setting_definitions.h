#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "runtime/event_loop.h"
#include "types/evaluation_context.h"

namespace quorate {

enum class IsolationLevel : std::uint8_t { kReadCommitted, kRepeatableRead, kSerializable };

// The values of all settings: as text, and parsed for those that have an effect.
struct SettingValues {
  // By canonical name.
  std::map<std::string, std::string, std::less<>> texts;
  // The settings that have the SET clause of a running routine, and no later SET without LOCAL.
  std::set<std::string> clause_names;

  // The names need not exist.
  std::vector<std::string> search_path;
  // The ObjectId of the setting "role". Absent for the role that has logged in.
  std::optional<std::uint32_t> role_id;
  TimeZone time_zone;
  DateOrder date_order = DateOrder::kDefault;
  IntervalStyle interval_style = IntervalStyle::kPostgres;
  int extra_float_digits = 0;
  bool shows_debug_messages = false;
  bool shows_log_messages = false;
  bool shows_notices = false;
  bool shows_warnings = false;
  // Zero disables a timeout.
  Duration statement_timeout{};
  Duration lock_timeout{};
  Duration idle_in_transaction_timeout{};
  Duration idle_session_timeout{};
  Duration wal_sender_timeout{};
  Duration deadlock_timeout{};
  Duration outage_timeout{};
  Duration min_logged_duration = Duration::max();
  std::size_t work_memory_bytes = 0;
  std::size_t maintenance_memory_bytes = 0;
  std::uint64_t max_temporary_file_bytes = 0;
  bool has_default_search_path = false;
  bool is_strong = false;
  bool replays_on_conflict = false;
  bool waits_on_conflict = false;
  // Otherwise default_isolation and is_strong follow waits_on_conflict.
  bool has_chosen_isolation = false;
  bool has_chosen_consistency = false;
  bool waits_for_remote_apply = false;
  std::uint32_t max_retries = 0;
  IsolationLevel default_isolation = IsolationLevel::kRepeatableRead;
  bool is_read_only_by_default = false;
  bool is_deferrable_by_default = false;
  bool is_restoring = false;
  // Absent unless the current transaction has set them.
  std::optional<IsolationLevel> isolation;
  std::optional<bool> is_read_only;
  std::optional<bool> is_deferrable;
};

enum class SettingKind : std::uint8_t {
  kPlain,
  // Changes are sent to the client as ParameterStatus.
  kReported,
  // Lasts for one transaction, and starts as the setting "default_" + name.
  kTransactionMode,
  // Only a superuser can change it.
  kPrivileged,
};

struct SettingDefinition {
  // Validates text, stores its parsed form in values, and returns its canonical spelling.
  using Parser = Result<std::string> (*)(std::string_view text, SettingValues& values);

  std::string_view name;
  std::string_view default_value;
  // Null for a setting that cannot be changed.
  Parser parse = nullptr;
  SettingKind kind = SettingKind::kPlain;
};

inline constexpr std::string_view kNoRole = "none";
inline constexpr std::string_view kServerVersion = "15.0 (Quorate 0.4)";

// Sorted by name, ignoring case.
[[nodiscard]] std::span<const SettingDefinition> get_setting_definitions();

// Converts the canonical text of a setting to a number of unit_name, which is "ms" or "kB".
[[nodiscard]] std::string convert_to_unit(std::string_view text, std::string_view unit_name);

// Ignores the case of name. Returns nullptr if there is no such setting.
[[nodiscard]] const SettingDefinition* find_setting_definition(std::string_view name);

}  // namespace quorate
