#pragma once

#include <set>
#include <string>
#include <vector>

#include "sql/plan/plan.h"

namespace quorate {

// Such a function can have a side effect, as nextval, set_config and pg_advisory_lock do.
[[nodiscard]] bool calls_volatile_system_function(const Plan& plan);

// Returns whether plan calls such a function other than for a default with a constant sequence.
[[nodiscard]] bool can_resolve_sequence_name(const Plan& plan);

[[nodiscard]] bool calls_current_setting(const Plan& plan);

// Returns whether the rows or effects of plan can depend on the role that computes them.
[[nodiscard]] bool depends_on_role(const Plan& plan);

// The settings on which the values of expressions can depend.
struct SettingReads {
  std::set<std::string> names;
  // Any other setting can be read too.
  bool has_computed_name = false;
  // So can those for which Settings::has_routine_read holds afterwards.
  bool calls_routine = false;
};

[[nodiscard]] SettingReads list_setting_reads(const Plan& plan);
// Covers only the expressions that an execution evaluates once for all its rows.
[[nodiscard]] SettingReads list_cached_setting_reads(const Plan& plan);
// Covers those that Execution::open can evaluate, such as index bounds.
[[nodiscard]] SettingReads list_opening_setting_reads(const Plan& plan);

[[nodiscard]] bool scans_virtual_table(const Plan& plan);

[[nodiscard]] bool assigns_transaction_id(const Plan& plan);

// Includes the tables of views. A table can appear several times.
[[nodiscard]] std::vector<const TableSchema*> list_scanned_tables(const Plan& plan);

// Returns whether the plan reads tables, and each only by whole unique keys.
[[nodiscard]] bool has_only_point_lookups(const Plan& plan);

// Returns the number of tables that the last operation of a query locks, ignoring projections.
[[nodiscard]] std::size_t count_final_locks(const Plan& plan);

[[nodiscard]] bool skips_locked_rows(const Plan& plan);
[[nodiscard]] bool has_nowait_lock(const Plan& plan);

}  // namespace quorate
