#pragma once

#include "sql/binder/scope.h"
#include "sql/binder/statement_state.h"

namespace quorate::binder {

// Adds the name or wildcard at position, which stands for columns, to the column_references of the
// trace.
void trace_column_reference(const StatementState& state, const Scope& scope, int position,
                            std::span<const ScopeColumn> columns);

}  // namespace quorate::binder
