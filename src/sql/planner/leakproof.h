#pragma once

// Which conditions may be evaluated on the rows that a view omits. Such a row can show in the
// message of an error, or in whether an error is raised at all.

#include <vector>

#include "sql/plan/plan.h"

namespace quorate::planner {

// Returns false only if expression raises no error for any row.
[[nodiscard]] bool can_fail(const plan::Expression& expression);

// Returns whether node is a function in FROM that some values of its arguments can make fail.
[[nodiscard]] bool is_fallible_function(const plan::Node& node);

// Returns whether condition reads view_slots, and cannot fail once its guards have succeeded.
[[nodiscard]] bool is_leakproof(const plan::Expression& condition, const plan::SlotSet& view_slots);

// A routine can report each of its calls, so it must not run for the rows of a view. Makes a
// leakproof condition reuse the values that routines compute: from a cache, or if they depend on a
// slot, from a new column of the only row of arguments, which must be read before the view.
void extract_routine_calls(plan::Expression& condition, const plan::SlotSet& view_slots, Plan& plan,
                           plan::ValuesScan& arguments);

// Appends conditions that are always true, but evaluate each part of a leakproof condition that can
// fail. Without them, `secret > 'm' AND id = 1 / 0` would fail only if some row has such a secret.
void append_guards(const plan::Expression& condition, const plan::SlotSet& view_slots,
                   std::vector<plan::Expression>& guards);

}  // namespace quorate::planner
