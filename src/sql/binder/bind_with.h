#pragma once

#include <absl/functional/function_ref.h>

#include "sql/binder/bind_query.h"

namespace quorate::binder {

// Binds the common tables of query, then calls bind_body with a scope that has them.
Result<BoundQuery> bind_with_clause(StatementState& state, const Scope& outer,
                                    const ast::Query& query, bool allows_modification,
                                    absl::FunctionRef<Result<BoundQuery>(const Scope&)> bind_body);

}  // namespace quorate::binder
