#pragma once

// A locking clause skips the rows that its statement has changed. A *claim* has such a clause on a
// changed table, and a LIMIT or another step that selects among its rows. So each restart of a
// claim returns further rows, and the planner must not add restarts.

#include "sql/plan/plan.h"
#include "sql/planner/estimate.h"

namespace quorate::planner {

// The result is also volatile if root has a claim.
[[nodiscard]] JoinInput make_join_input(const Plan& plan, Node root);

// Returns whether root joins a lateral input that has a claim or a volatile expression, and
// conjuncts read a slot of root that is not written before that input.
[[nodiscard]] bool follows_volatile_lateral(const Plan& plan, const Node& root,
                                            std::span<const Expression> conjuncts);

// Returns whether a condition of input, the planned input of modify, has a correlated claim that
// does not depend on the target row, but may run for each.
[[nodiscard]] bool has_repeated_claim(const Plan& plan, const plan::Modify& modify,
                                      const Node& input);

}  // namespace quorate::planner
