#pragma once

#include "sql/binder/extracted_calls.h"

namespace quorate::binder {

// Returns whether two subqueries that were bound in one scope differ at most in their positions and
// in how they name each column.
[[nodiscard]] bool is_same_subquery(const StatementState& state, const SubquerySource& left,
                                    const SubquerySource& right);

}  // namespace quorate::binder
