#pragma once

#include "sql/binder/bind_from.h"

namespace quorate::binder {

// Joins the bound inputs of syntax by its ON, USING or NATURAL clause.
Result<BoundFrom> bind_join(StatementState& state, const Scope& outer, const ast::Join& syntax,
                            BoundFrom left, BoundFrom right);

}  // namespace quorate::binder
