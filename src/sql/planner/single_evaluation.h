#pragma once

// A *claim* selects among rows that it locks in a table which its statement changes, as a LIMIT
// does. A claim or a volatile LATERAL item can return other rows at each restart, so the order of
// joins would decide the result. Each is therefore evaluated once for each row of its driving items
// (see row_identity.h). If a locking clause still meets a row that its statement is changing, the
// executor fails the statement.

#include "sql/plan/plan.h"

namespace quorate::planner {

// Adds the Memoize nodes to a bound plan, and sets Lock::ignores_later_changes.
void enforce_single_evaluation(Plan& plan);

[[nodiscard]] bool has_memoized_claim(const plan::Node& root);

}  // namespace quorate::planner
