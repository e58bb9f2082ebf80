#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "sql/settings/session_options.h"
#include "sql/settings/setting_definitions.h"
#include "types/evaluation_context.h"

namespace quorate {

// Returns whether the catalog decides if a session may set name.
[[nodiscard]] bool is_privileged_setting(std::string_view name);

// Connects the setting "role" with the session that has it.
class RoleSwitch {
 public:
  struct Role {
    ObjectId id = 0;
    bool is_superuser = false;
  };

  virtual ~RoleSwitch() = default;

  // Fails unless the session may switch to the role. name can be kNoRole.
  [[nodiscard]] virtual Result<Role> resolve_role(std::string_view name) const = 0;
  // Called when the current values have another role_id, also after a rollback.
  virtual void apply_role(const SettingValues& values) = 0;
};

// The settings of one session. Changes are transactional. Values are immutable and shared, so that
// a transaction that changes nothing pays only for pointer comparisons.
class Settings {
 public:
  // What a re-execution restores.
  struct Snapshot {
    std::shared_ptr<const SettingValues> current;
    // Without the effects of SET LOCAL: what a commit keeps.
    std::shared_ptr<const SettingValues> persistent;
    // How many of custom_name_indexes_ the session has defined.
    std::size_t custom_name_count = 0;
  };

  // Keeps the time zone, date order and output formats of evaluation up to date.
  Settings(EvaluationContext& evaluation, RoleSwitch& roles)
      : evaluation_(evaluation), roles_(roles) {}

  // Must be the first call. options.settings take precedence over stored_settings. One of those
  // that has become invalid must not prevent a login, so it is skipped and its error is returned.
  // Shares latest_initial_values if they equal the session's own, and otherwise replaces them.
  Result<std::vector<Error>> initialize(
      const SessionOptions& options, std::span<const SettingValue> stored_settings,
      std::shared_ptr<const SettingValues>& latest_initial_values);

  // Returns the canonical name if sessions can start with text, or without text, with any value.
  [[nodiscard]] Result<std::string> validate_initial_value(
      std::string_view name, std::optional<std::string_view> text) const;

  [[nodiscard]] const SettingValues& get_values() const { return *state_.current; }
  [[nodiscard]] const SettingValues& get_committed_values() const { return *committed_; }
  [[nodiscard]] IsolationLevel get_isolation() const {
    return state_.current->isolation.value_or(committed_->default_isolation);
  }
  [[nodiscard]] bool is_serializable() const {
    return get_isolation() == IsolationLevel::kSerializable;
  }
  [[nodiscard]] bool is_read_only() const {
    return state_.current->is_read_only.value_or(committed_->is_read_only_by_default);
  }

  // Fails with kFeatureNotSupported if the modes promise what an interactive transaction lacks.
  [[nodiscard]] Result<void> check_interactive_modes() const;

  // Returns the canonical name and the value. Fails with kUndefinedObject or kFeatureNotSupported.
  [[nodiscard]] Result<SettingValue> get_setting(std::string_view name) const;

  // Call when a routine reads a setting by its name.
  void record_routine_read(std::string_view name);
  // Returns whether a routine of this session may have made such a read.
  [[nodiscard]] bool has_routine_read(std::string_view name) const;

  // Without text, restores the value that the session started with. has_snapshot says that the
  // transaction has run a query, after which its modes can only be restricted.
  Result<void> set_value(std::string_view name, std::optional<std::string_view> text, bool is_local,
                         bool has_snapshot);
  // Applies a SET clause of a routine. It acts like SET LOCAL until restore_clause_values.
  Result<void> set_clause_value(std::string_view name, std::string_view text);
  // Returns each of names to its value in old_values, unless a SET without LOCAL has followed its
  // clause.
  void restore_clause_values(std::span<const std::string_view> names,
                             const SettingValues& old_values);
  // Keeps the role, as in PostgreSQL.
  void reset_all();

  // An unchosen date order is reported as MDY, so a pooler that restores it seems to choose MDY.
  // If only the initial order is unchosen, resets the current one and returns true. A client can
  // repeat its choice of MDY, so that is reset only if the whole message has a pooler's format.
  Result<bool> try_restore_date_style(bool has_pooler_format);
  void set_superuser(bool is_superuser) { is_superuser_ = is_superuser; }

  [[nodiscard]] const Snapshot& get_snapshot() const { return state_; }
  void restore_snapshot(const Snapshot& snapshot);
  // Restores the values. As in PostgreSQL, a setting of the application stays defined, and is
  // empty.
  void roll_back_to(Snapshot snapshot);
  // Restores only transaction_read_only, as the release of a savepoint does.
  Result<void> restore_access_mode(const Snapshot& snapshot);
  void commit();
  void roll_back();

  // Returns the reported settings that have changed since the last call.
  std::vector<SettingValue> take_changes();

 private:
  enum class AssignmentScope : std::uint8_t { kSession, kTransaction, kRoutine };

  Result<void> assign_value(std::string_view name, std::optional<std::string_view> text,
                            AssignmentScope scope, bool has_snapshot);
  // The result counts in copied_bytes_ for as long as it lives.
  [[nodiscard]] std::shared_ptr<const SettingValues> share_values(SettingValues values) const;
  [[nodiscard]] std::string_view get_reported_text(const SettingValues& values,
                                                   std::string_view name) const;
  void define_custom_name(std::string_view name);
  Result<void> check_mode_change(const SettingValues& values) const;

  EvaluationContext& evaluation_;
  RoleSwitch& roles_;
  // As of the session's catalog, whereas the setting is_superuser is that of the login or SET ROLE.
  bool is_superuser_ = false;
  // The size of all live results of share_values, which routines and savepoints keep.
  std::shared_ptr<std::size_t> copied_bytes_ = std::make_shared<std::size_t>(0);
  Snapshot state_;
  std::shared_ptr<const SettingValues> committed_;
  std::shared_ptr<const SettingValues> initial_;
  std::shared_ptr<const SettingValues> reported_;
  // The names of the application's settings, numbered in the order of their first assignments.
  std::map<std::string, std::size_t> custom_name_indexes_;
  // In lower case. Once it is full, it stands for all names.
  std::set<std::string> routine_read_names_;
};

}  // namespace quorate
