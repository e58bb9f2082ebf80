#include "sql/builtins/settings_view.h"

#include <algorithm>
#include <array>

#include "sql/context/session_context.h"
#include "sql/system/table_builder.h"

namespace quorate {
namespace {

struct IntegerSetting {
  std::string_view name;
  // Empty for a count.
  std::string_view unit;
  std::string_view description;
};

constexpr auto kIntegerSettings = std::to_array<IntegerSetting>({
    {"deadlock_timeout", "ms", "The interval between searches for a deadlock."},
    {"extra_float_digits", "", "Adjusts the digits of floating-point output."},
    {"idle_in_transaction_session_timeout", "ms",
     "Closes a session that is idle in a transaction."},
    {"idle_session_timeout", "ms", "Closes a session that is idle outside a transaction."},
    {"lock_timeout", "ms", "Limits the wait for a lock."},
    {"log_min_duration_statement", "ms", "Logs the statements that take at least this long."},
    {"maintenance_work_mem", "kB", "The memory of an index build before it spills."},
    {"max_identifier_length", "", "The bytes of the longest name."},
    {"max_index_keys", "", "The most columns of an index."},
    {"max_replication_slots", "", "The most replication slots."},
    {"quorate.max_retries", "", "The most re-executions after a conflict."},
    {"quorate.outage_timeout", "ms", "Closes a connection once an outage has lasted this long."},
    {"server_version_num", "", "The PostgreSQL version that is reported."},
    {"statement_timeout", "ms", "Limits the duration of a statement."},
    {"temp_file_limit", "kB", "Limits the temporary files of a statement."},
    {"transaction_timeout", "ms", "Accepts only 0."},
    {"wal_sender_timeout", "ms", "Closes a replication connection that does not answer."},
    {"work_mem", "kB", "The memory of a statement before it spills."},
});

constexpr auto kEnumSettings = std::to_array<std::string_view>(
    {"bytea_output", "client_min_messages", "default_transaction_isolation", "IntervalStyle",
     "password_encryption", "quorate.on_conflict", "quorate.read_consistency", "synchronous_commit",
     "transaction_isolation", "wal_level", "xmloption"});

struct SettingRow {
  std::string_view name;
  std::string value;
  std::string default_value;
  std::string_view type_name = "string";
  std::optional<std::string_view> unit;
  std::string_view description;
};

SettingRow describe_setting(const SettingDefinition& definition, const std::string& value) {
  // The other settings have no fixed default.
  const bool has_default =
      definition.parse != nullptr && definition.kind != SettingKind::kTransactionMode;
  SettingRow row{.name = definition.name,
                 .value = value,
                 .default_value = has_default ? std::string(definition.default_value) : value};
  if (const auto* integer = std::ranges::find(kIntegerSettings, row.name, &IntegerSetting::name);
      integer != kIntegerSettings.end()) {
    row.type_name = "integer";
    row.description = integer->description;
    if (integer->unit.empty()) return row;
    row.unit = integer->unit;
    row.value = convert_to_unit(row.value, integer->unit);
    row.default_value = convert_to_unit(row.default_value, integer->unit);
  } else if (std::ranges::count(kEnumSettings, row.name) != 0) {
    row.type_name = "enum";
  } else if ((row.default_value == "on" || row.default_value == "off") &&
             (value == "on" || value == "off") && row.name != "session_authorization") {
    row.type_name = "bool";
  }
  return row;
}

Result<std::vector<SettingRow>> list_settings(StatementContext& context) {
  Settings& settings = static_cast<SessionContext&>(context).settings;
  std::vector<SettingRow> rows;
  for (const SettingDefinition& definition : get_setting_definitions()) {
    if (context.statement->caller != nullptr) settings.record_routine_read(definition.name);
    rows.push_back(describe_setting(definition, TRY(settings.get_setting(definition.name)).value));
  }
  return rows;
}

}  // namespace

void add_settings_view(SystemObjects& objects) {
  using enum TypeId;
  using Item = SettingRow;
  add_virtual_table<Item>(
      objects, {12104, "pg_settings"}, list_settings,
      {{"name", kText, &Item::name},
       {"setting", kText, &Item::value},
       {"source", kText,
        [](const Item& item) { return item.value == item.default_value ? "default" : "session"; }},
       {"boot_val", kText, &Item::default_value},
       {"unit", kText, &Item::unit},
       {"short_desc", kText, &Item::description},
       {"vartype", kText, &Item::type_name}});
}

}  // namespace quorate
