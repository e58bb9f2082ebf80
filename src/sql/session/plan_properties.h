#pragma once

#include <absl/functional/function_ref.h>

#include "sql/plan/plan.h"

namespace quorate {

// Such a function can have a side effect, as nextval, set_config and pg_advisory_lock do.
[[nodiscard]] bool calls_volatile_system_function(const Plan& plan);

// Returns whether plan scans a table that satisfies predicate, also through a view.
[[nodiscard]] bool scans_table(const Plan& plan,
                               absl::FunctionRef<bool(const TableSchema&)> predicate);

[[nodiscard]] bool skips_locked_rows(const Plan& plan);

}  // namespace quorate
