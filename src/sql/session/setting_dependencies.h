#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "sql/plan_cache/plan_properties.h"
#include "sql/settings/settings.h"

namespace quorate {

// The settings with which a cursor has computed values ahead of their fetch. PostgreSQL uses the
// settings of the fetch, so those values are invalid after a change.
class SettingDependencies {
 public:
  void add_reads(const SettingReads& reads, const Settings& settings);

  // Fails with kFeatureNotSupported if a setting differs from its value in add_reads.
  Result<void> check_unchanged(const Settings& settings);

 private:
  // The value is absent for an undefined setting.
  std::vector<std::pair<std::string, std::optional<std::string>>> values_;
  // Those of the reads with a computed name.
  std::vector<std::shared_ptr<const SettingValues>> complete_values_;
  // Those of the reads that call a routine.
  std::vector<std::shared_ptr<const SettingValues>> routine_values_;
  // Those of the last successful check.
  std::shared_ptr<const SettingValues> checked_values_;
};

}  // namespace quorate
