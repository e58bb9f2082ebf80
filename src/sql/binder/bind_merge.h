#pragma once

#include "sql/binder/bind_query.h"

namespace quorate::binder {

// Returns a Modify on the join of the source with the target.
Result<BoundQuery> bind_merge(StatementState& state, const Scope& outer, const ast::Merge& merge);

}  // namespace quorate::binder
