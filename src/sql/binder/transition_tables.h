#pragma once

#include <optional>
#include <string_view>

#include "sql/binder/statement_state.h"

namespace quorate::binder {

// Returns whether the statement belongs to the body of a trigger function that has such a table.
[[nodiscard]] bool is_transition_table(const StatementState& state, const ast::QualifiedName& name);

// Returns a call that generates its rows, or nullopt unless is_transition_table.
[[nodiscard]] std::optional<plan::SetFunctionCall> bind_transition_table(
    StatementState& state, const ast::QualifiedName& name);

}  // namespace quorate::binder
