#include "sql/settings/settings.h"

#include <absl/strings/ascii.h>

#include "sql/catalog/database_locale.h"
#include "sql/settings/postgres_settings.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxCustomNameBytes = 1024;
constexpr std::size_t kMaxCustomNameCount = 100'000;

Failure make_unknown_setting_error(std::string_view name) {
  if (is_postgres_setting(name)) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      R"(configuration parameter "{}" is not supported)", name);
  }
  return make_error(ErrorCode::kUndefinedObject, R"(unrecognized configuration parameter "{}")",
                    name);
}

// Applications may keep text of their own under any qualified name.
bool is_custom_name(std::string_view lower_case_name) {
  return lower_case_name.find('.') != std::string_view::npos &&
         !lower_case_name.starts_with("quorate.");
}

constexpr std::size_t kMaxRoutineReadNameCount = 64;
constexpr std::size_t kMaxCopiedBytes = std::size_t{512} << 20U;

constexpr std::string_view kIsolationName = "default_transaction_isolation";
constexpr std::string_view kConsistencyName = "quorate.read_consistency";

// A session that waits for rows expects PostgreSQL's defaults.
void derive_defaults(SettingValues& values) {
  const bool waits = values.waits_on_conflict;
  if (!values.has_chosen_isolation) {
    values.default_isolation =
        waits ? IsolationLevel::kReadCommitted : IsolationLevel::kRepeatableRead;
    values.texts[std::string(kIsolationName)] = waits ? "read committed" : "repeatable read";
  }
  if (!values.has_chosen_consistency) {
    values.is_strong = waits;
    values.texts[std::string(kConsistencyName)] = waits ? "strong" : "session";
  }
}

Result<void> store_value(std::string_view name, std::string_view text, SettingValues& values) {
  const SettingDefinition* definition = find_setting_definition(name);
  if (definition == nullptr) {
    const std::string custom_name = absl::AsciiStrToLower(std::string(name));
    if (!is_custom_name(custom_name)) return make_unknown_setting_error(name);
    values.texts.insert_or_assign(custom_name, text);
    return {};
  }
  if (definition->parse == nullptr) {
    return make_error(ErrorCode::kCannotChangeSetting, R"(parameter "{}" cannot be changed)",
                      definition->name);
  }
  const Result<std::string> canonical_text = definition->parse(text, values);
  if (!canonical_text) {
    constexpr std::size_t kMaxQuotedBytes = 1024;
    if (text.size() > kMaxQuotedBytes) text = "...";
    return make_error(canonical_text.error()->code, R"(invalid value for parameter "{}": "{}": {})",
                      definition->name, text, canonical_text.error()->message);
  }
  values.texts.insert_or_assign(std::string(definition->name), *canonical_text);
  values.has_chosen_isolation |= definition->name == kIsolationName;
  values.has_chosen_consistency |= definition->name == kConsistencyName;
  derive_defaults(values);
  return {};
}

std::string get_canonical_name(std::string_view name) {
  const SettingDefinition* definition = find_setting_definition(name);
  return definition ? std::string(definition->name) : absl::AsciiStrToLower(std::string(name));
}

// transaction_defaults supplies the modes that values does not set.
Result<SettingValue> find_value(const SettingValues& values,
                                const SettingValues& transaction_defaults, std::string_view name) {
  const SettingDefinition* definition = find_setting_definition(name);
  const std::string canonical_name = get_canonical_name(name);
  if (const auto entry = values.texts.find(canonical_name); entry != values.texts.end()) {
    return SettingValue{canonical_name, entry->second};
  }
  if (definition == nullptr) return make_unknown_setting_error(name);
  return SettingValue{canonical_name, transaction_defaults.texts.at("default_" + canonical_name)};
}

bool is_transaction_mode(std::string_view name) {
  const SettingDefinition* definition = find_setting_definition(name);
  return definition != nullptr && definition->kind == SettingKind::kTransactionMode;
}

bool is_role_setting(std::string_view name) {
  return absl::AsciiStrToLower(std::string(name)) == "role";
}

void copy_role(const SettingValues& source, SettingValues& target) {
  target.role_id = source.role_id;
  for (const char* name : {"role", "is_superuser"}) {
    target.texts[name] = source.texts.at(name);
  }
}

// Copies whether the user has chosen the value of a setting, which its text does not show.
void copy_choice(std::string_view canonical_name, const SettingValues& source,
                 SettingValues& target) {
  if (canonical_name == "DateStyle") target.date_order = source.date_order;
  if (canonical_name == kIsolationName) target.has_chosen_isolation = source.has_chosen_isolation;
  if (canonical_name == kConsistencyName)
    target.has_chosen_consistency = source.has_chosen_consistency;
  derive_defaults(target);
}

std::size_t estimate_memory_size(const SettingValues& values) {
  constexpr std::size_t kEntryBytes = 96;
  std::size_t byte_count = values.search_path.size() * sizeof(std::string);
  for (const auto& [name, text] : values.texts) {
    byte_count += kEntryBytes + name.size() + text.size();
  }
  for (const std::string& name : values.clause_names) {
    byte_count += kEntryBytes + name.size();
  }
  return byte_count;
}

Result<void> store_role(const RoleSwitch& roles, std::string_view name, SettingValues& values) {
  const RoleSwitch::Role role = TRY(roles.resolve_role(name));
  values.role_id = name == kNoRole ? std::nullopt : std::optional(role.id);
  values.texts["role"] = name;
  values.texts["is_superuser"] = role.is_superuser ? "on" : "off";
  return {};
}

Result<void> check_setting_privilege(std::string_view name, bool is_superuser) {
  if (is_superuser || !is_privileged_setting(name) || is_role_setting(name)) return {};
  return make_error(ErrorCode::kInsufficientPrivilege, R"(permission denied to set parameter "{}")",
                    find_setting_definition(name)->name);
}

}  // namespace

bool is_privileged_setting(std::string_view name) {
  const SettingDefinition* definition = find_setting_definition(name);
  return definition != nullptr &&
         (definition->kind == SettingKind::kPrivileged || is_role_setting(name));
}

Result<std::vector<Error>> Settings::initialize(
    const SessionOptions& options, std::span<const SettingValue> stored_settings,
    std::shared_ptr<const SettingValues>& latest_initial_values) {
  auto values = std::make_shared<SettingValues>();
  for (const SettingDefinition& definition : get_setting_definitions()) {
    if (definition.kind == SettingKind::kTransactionMode) continue;
    values->texts.emplace(definition.name, definition.default_value);
    if (definition.parse != nullptr) TRY(definition.parse(definition.default_value, *values));
  }
  values->texts["session_authorization"] = options.user_name;
  values->texts["is_superuser"] = options.is_superuser ? "on" : "off";
  values->date_order = DateOrder::kDefault;
  std::vector<Error> errors;
  for (const auto& [name, text] : stored_settings) {
    if (Result<void> result = store_value(name, text, *values); !result)
      errors.push_back(std::move(result.error()));
  }
  const bool is_month_first_stored = values->date_order == DateOrder::kMonthFirst;
  for (const auto& [name, text] : options.settings) {
    TRY(check_setting_privilege(name, options.is_superuser));
    TRY(store_value(is_transaction_mode(name) ? "default_" + name : name, text, *values));
  }
  // Some drivers send "ISO, MDY" on every connection, so it does not show the user's choice.
  if (values->date_order == DateOrder::kMonthFirst && !is_month_first_stored) {
    values->date_order = DateOrder::kDefault;
  }
  if (!latest_initial_values || latest_initial_values->texts != values->texts ||
      latest_initial_values->date_order != values->date_order ||
      latest_initial_values->has_chosen_isolation != values->has_chosen_isolation ||
      latest_initial_values->has_chosen_consistency != values->has_chosen_consistency) {
    latest_initial_values = std::move(values);
  }
  initial_ = committed_ = latest_initial_values;
  roll_back();
  return errors;
}

Result<std::string> Settings::validate_initial_value(std::string_view name,
                                                     std::optional<std::string_view> text) const {
  if (is_transaction_mode(name)) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "storing {0} is not supported: use default_{0}", name);
  }
  SettingValues values = *initial_;
  const std::string initial_text = find_value(values, values, name).value_or(SettingValue{}).value;
  TRY(store_value(name, text.value_or(initial_text), values));
  return TRY(find_value(values, values, name)).name;
}

Result<SettingValue> Settings::get_setting(std::string_view name) const {
  Result<SettingValue> setting = find_value(*state_.current, *committed_, name);
  if (!setting) {
    const auto entry = custom_name_indexes_.find(absl::AsciiStrToLower(std::string(name)));
    if (entry != custom_name_indexes_.end() && entry->second < state_.custom_name_count) {
      return SettingValue{.name = entry->first};
    }
  } else if (setting->name == kLocaleOptionName) {
    setting->value = get_locale_name(evaluation_.character_type);
  }
  return setting;
}

void Settings::record_routine_read(std::string_view name) {
  if (routine_read_names_.size() < kMaxRoutineReadNameCount && name.size() <= kMaxCustomNameBytes)
    routine_read_names_.insert(absl::AsciiStrToLower(std::string(name)));
}

bool Settings::has_routine_read(std::string_view name) const {
  return routine_read_names_.size() == kMaxRoutineReadNameCount ||
         routine_read_names_.contains(absl::AsciiStrToLower(std::string(name)));
}

Result<void> Settings::set_value(std::string_view name, std::optional<std::string_view> text,
                                 bool is_local, bool has_snapshot) {
  return assign_value(name, text,
                      is_local ? AssignmentScope::kTransaction : AssignmentScope::kSession,
                      has_snapshot);
}

Result<void> Settings::set_clause_value(std::string_view name, std::string_view text) {
  return assign_value(name, text, AssignmentScope::kRoutine, /*has_snapshot=*/true);
}

// This must not fail, so it checks neither privileges nor kMaxCopiedBytes.
void Settings::restore_clause_values(std::span<const std::string_view> names,
                                     const SettingValues& old_values) {
  SettingValues values = *state_.current;
  for (const std::string_view name : names) {
    const std::string key = get_canonical_name(name);
    if (!values.clause_names.contains(key)) continue;
    if (!old_values.clause_names.contains(key)) values.clause_names.erase(key);
    if (is_role_setting(key)) {
      copy_role(old_values, values);
      continue;
    }
    // The text has been valid before.
    static_cast<void>(store_value(
        key, find_value(old_values, *committed_, key).value_or(SettingValue{}).value, values));
    copy_choice(key, old_values, values);
  }
  restore_snapshot({share_values(std::move(values)), state_.persistent, state_.custom_name_count});
}

std::shared_ptr<const SettingValues> Settings::share_values(SettingValues values) const {
  const std::size_t byte_count = estimate_memory_size(values);
  *copied_bytes_ += byte_count;
  return {new SettingValues(std::move(values)),
          [total_bytes = copied_bytes_, byte_count](const SettingValues* copy) {
            *total_bytes -= byte_count;
            std::default_delete<const SettingValues>()(copy);
          }};
}

Result<void> Settings::assign_value(std::string_view name, std::optional<std::string_view> text,
                                    AssignmentScope scope, bool has_snapshot) {
  TRY(check_setting_privilege(name, is_superuser_));
  // A name stays defined after a rollback.
  if (name.size() > kMaxCustomNameBytes ||
      (custom_name_indexes_.size() >= kMaxCustomNameCount &&
       find_setting_definition(name) == nullptr &&
       !custom_name_indexes_.contains(absl::AsciiStrToLower(std::string(name))))) {
    return make_error(ErrorCode::kProgramLimitExceeded,
                      "a session can define {} settings, with names of at most {} bytes",
                      kMaxCustomNameCount, kMaxCustomNameBytes);
  }
  const std::string key = get_canonical_name(name);
  const std::string new_text =
      text ? std::string(*text)
           : find_value(*initial_, *committed_, name).value_or(SettingValue{}).value;
  const auto copy_with_value =
      [&](const SettingValues& values) -> Result<std::shared_ptr<const SettingValues>> {
    SettingValues copy = values;
    TRY(is_role_setting(name) ? store_role(roles_, new_text, copy)
                              : store_value(name, new_text, copy));
    if (!text) copy_choice(key, *initial_, copy);
    if (scope == AssignmentScope::kRoutine) copy.clause_names.insert(key);
    if (scope == AssignmentScope::kSession) copy.clause_names.erase(key);
    return share_values(std::move(copy));
  };
  Snapshot snapshot{TRY(copy_with_value(*state_.current)), state_.persistent};
  if (is_transaction_mode(name)) {
    if (has_snapshot) TRY(check_mode_change(*snapshot.current));
  } else if (scope == AssignmentScope::kSession) {
    snapshot.persistent = TRY(copy_with_value(*state_.persistent));
  }
  if (*copied_bytes_ > kMaxCopiedBytes) {
    return make_error(ErrorCode::kOutOfMemory,
                      "the settings of the session, with their copies for running routines and "
                      "savepoints, exceed the limit of {} bytes",
                      kMaxCopiedBytes);
  }
  if (find_setting_definition(name) == nullptr) define_custom_name(name);
  snapshot.custom_name_count = state_.custom_name_count;
  restore_snapshot(snapshot);
  return {};
}

Result<bool> Settings::try_restore_date_style(bool has_pooler_format) {
  const DateOrder order = state_.current->date_order;
  // psql sends the same format. A pooler starts a connection without its client's application_name.
  const bool may_be_pooler = has_pooler_format && initial_->texts.at("application_name") != "psql";
  if (initial_->date_order != DateOrder::kDefault || order == DateOrder::kDefault ||
      (order == DateOrder::kMonthFirst && !may_be_pooler)) {
    return false;
  }
  TRY(set_value("DateStyle", std::nullopt, /*is_local=*/false, /*has_snapshot=*/false));
  return true;
}

void Settings::reset_all() {
  auto values = std::make_shared<SettingValues>(*initial_);
  values->isolation = state_.current->isolation;
  values->is_read_only = state_.current->is_read_only;
  values->is_deferrable = state_.current->is_deferrable;
  for (const auto& [name, text] : state_.current->texts) {
    if (is_transaction_mode(name)) values->texts.emplace(name, text);
  }
  copy_role(*state_.current, *values);
  for (const std::string& name : state_.current->clause_names) {
    if (is_role_setting(name) || is_transaction_mode(name)) values->clause_names.insert(name);
  }
  std::shared_ptr<const SettingValues> persistent = initial_;
  if (state_.persistent->role_id) {
    const auto copy = std::make_shared<SettingValues>(*initial_);
    copy_role(*state_.persistent, *copy);
    persistent = copy;
  }
  restore_snapshot({.current = std::move(values),
                    .persistent = std::move(persistent),
                    .custom_name_count = state_.custom_name_count});
}

void Settings::restore_snapshot(const Snapshot& snapshot) {
  state_.custom_name_count = snapshot.custom_name_count;
  if (state_.current == snapshot.current && state_.persistent == snapshot.persistent) return;
  const bool changes_role = state_.current && state_.current->role_id != snapshot.current->role_id;
  state_ = snapshot;
  if (changes_role) roles_.apply_role(*state_.current);
  evaluation_.time_zone = state_.current->time_zone;
  evaluation_.date_order = state_.current->date_order;
  evaluation_.interval_style = state_.current->interval_style;
  evaluation_.extra_float_digits = state_.current->extra_float_digits;
}

void Settings::roll_back_to(Snapshot snapshot) {
  snapshot.custom_name_count = state_.custom_name_count;
  restore_snapshot(snapshot);
}

void Settings::define_custom_name(std::string_view name) {
  const auto entry =
      custom_name_indexes_
          .try_emplace(absl::AsciiStrToLower(std::string(name)), custom_name_indexes_.size())
          .first;
  state_.custom_name_count = std::max(state_.custom_name_count, entry->second + 1);
}

Result<void> Settings::restore_access_mode(const Snapshot& snapshot) {
  const bool was_read_only =
      snapshot.current->is_read_only.value_or(committed_->is_read_only_by_default);
  if (was_read_only == is_read_only()) return {};
  return set_value("transaction_read_only", was_read_only ? "on" : "off", /*is_local=*/true,
                   /*has_snapshot=*/false);
}

// PostgreSQL waits for a snapshot with which the transaction cannot fail. Here, only the validation
// at its commit shows that a snapshot is serializable.
Result<void> Settings::check_interactive_modes() const {
  if (!state_.current->is_deferrable.value_or(committed_->is_deferrable_by_default) ||
      !is_serializable() || !is_read_only()) {
    return {};
  }
  Failure failure =
      make_error(ErrorCode::kFeatureNotSupported,
                 "a SERIALIZABLE READ ONLY DEFERRABLE transaction block is not supported");
  failure.value()->hint = "Omit DEFERRABLE and retry after 40001, or use REPEATABLE READ.";
  return failure;
}

void Settings::commit() {
  committed_ = state_.persistent;
  roll_back();
}

void Settings::roll_back() {
  if (state_.current != committed_) roll_back_to({committed_, committed_});
}

// A pooler keeps a setting per client by its reported text, so a chosen MDY has to differ from the
// unchosen order. pgbouncer ignores case.
std::string_view Settings::get_reported_text(const SettingValues& values,
                                             std::string_view name) const {
  if (name == "DateStyle" && values.date_order == DateOrder::kMonthFirst &&
      initial_->date_order == DateOrder::kDefault) {
    return "ISO,MDY";
  }
  return values.texts.find(name)->second;
}

std::vector<SettingValue> Settings::take_changes() {
  std::vector<SettingValue> changes;
  if (reported_ == state_.current) return changes;
  for (const SettingDefinition& definition : get_setting_definitions()) {
    if (definition.kind != SettingKind::kReported) continue;
    const std::string_view text = get_reported_text(*state_.current, definition.name);
    if (!reported_ || get_reported_text(*reported_, definition.name) != text) {
      changes.push_back({std::string(definition.name), std::string(text)});
    }
  }
  reported_ = state_.current;
  return changes;
}

Result<void> Settings::check_mode_change(const SettingValues& values) const {
  if (values.isolation.value_or(get_isolation()) != get_isolation()) {
    return make_error(ErrorCode::kActiveSqlTransaction,
                      "SET TRANSACTION ISOLATION LEVEL must be called before any query");
  }
  if (is_read_only() && !values.is_read_only.value_or(true)) {
    return make_error(ErrorCode::kActiveSqlTransaction,
                      "transaction read-write mode must be set before any query");
  }
  return {};
}

}  // namespace quorate
