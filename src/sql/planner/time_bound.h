#pragma once

#include "sql/plan/expression.h"

namespace quorate::planner {

// Returns whether expression casts a date to a timestamp, or either of them to a timestamptz.
[[nodiscard]] bool is_time_widening(const plan::Expression& expression);

// Returns an inclusive bound for a column of column_type that admits every value whose cast to the
// type of value is within value. The bound cannot be exact, because local time runs backwards when
// clocks are set back.
[[nodiscard]] plan::Expression make_time_bound(plan::Expression value, TypeId column_type,
                                               bool is_upper);

}  // namespace quorate::planner
