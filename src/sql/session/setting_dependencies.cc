#include "sql/session/setting_dependencies.h"

#include <algorithm>
#include <iterator>

namespace quorate {
namespace {

std::optional<std::string> find_value(const Settings& settings, std::string_view name) {
  Result<SettingValue> setting = settings.get_setting(name);
  return setting ? std::optional(std::move(setting->value)) : std::nullopt;
}

Failure make_changed_setting_error(std::string_view description) {
  Failure failure = make_error(
      ErrorCode::kFeatureNotSupported,
      "fetching a row that the cursor has computed before a change of {} is not supported",
      description);
  failure.value()->hint = "Change the setting before opening the cursor, or restore its value.";
  return failure;
}

}  // namespace

void SettingDependencies::add_reads(const SettingReads& reads, const Settings& settings) {
  for (const std::string& name : reads.names) {
    values_.emplace_back(name, find_value(settings, name));
  }
  if (reads.has_computed_name) complete_values_.push_back(settings.get_snapshot().current);
  if (reads.calls_routine) routine_values_.push_back(settings.get_snapshot().current);
  checked_values_.reset();
}

Result<void> SettingDependencies::check_unchanged(const Settings& settings) {
  const std::shared_ptr<const SettingValues>& current = settings.get_snapshot().current;
  if (current == checked_values_) return {};
  for (const auto& [name, value] : values_) {
    if (find_value(settings, name) != value) {
      return make_changed_setting_error(fmt::format(R"(setting "{}")", name));
    }
  }
  for (const std::shared_ptr<const SettingValues>& values : complete_values_) {
    if (values->texts != current->texts) return make_changed_setting_error("a setting");
  }
  for (const std::shared_ptr<const SettingValues>& values : routine_values_) {
    std::vector<std::pair<std::string, std::string>> changes;
    std::ranges::set_symmetric_difference(values->texts, current->texts,
                                          std::back_inserter(changes));
    for (const auto& [name, text] : changes) {
      if (settings.has_routine_read(name))
        return make_changed_setting_error(fmt::format(R"(setting "{}")", name));
    }
  }
  checked_values_ = current;
  return {};
}

}  // namespace quorate
