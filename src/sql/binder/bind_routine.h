#pragma once

#include <optional>
#include <span>
#include <vector>

#include "sql/binder/bind_expression.h"

namespace quorate::binder {

// Calls of the functions and procedures of the catalog.

// Returns the routines that call can name. A built-in aggregate, window or set-returning function
// hides those with its name.
[[nodiscard]] std::vector<const RoutineSchema*> list_candidate_routines(
    const StatementState& state, const ast::FunctionCall& call);

// Returns whether a candidate of call returns a set.
[[nodiscard]] bool may_call_set_routine(const StatementState& state, const ast::FunctionCall& call);

// Returns a SystemCall. Returns nullopt, and leaves arguments unchanged, if call names no routine
// or a built-in function takes precedence.
Result<std::optional<Expression>> try_bind_routine_call(StatementState& state,
                                                        const ast::FunctionCall& call,
                                                        std::vector<Expression>& arguments);

// Returns the routine that expression calls, or nullptr.
[[nodiscard]] const RoutineSchema* find_called_routine(const StatementState& state,
                                                       const Expression& expression);

// Takes a result of try_bind_routine_call, and allocates the slots of its columns.
plan::SetFunctionCall make_set_routine_call(StatementState& state, Expression call);

// Returns the name of the only output parameter of routine, or the empty string.
[[nodiscard]] std::string_view get_result_column_name(const RoutineSchema& routine);

}  // namespace quorate::binder
