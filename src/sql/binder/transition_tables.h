#pragma once

#include <optional>
#include <string_view>

#include "sql/binder/statement_state.h"

namespace quorate::binder {

// Returns a call that generates the rows of the transition table called name, if the statement
// belongs to the body of a trigger function that has one.
[[nodiscard]] std::optional<plan::SetFunctionCall> bind_transition_table(
    StatementState& state, const ast::QualifiedName& name);

}  // namespace quorate::binder
