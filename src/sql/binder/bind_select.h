#pragma once

#include <span>
#include <vector>

#include "sql/binder/bind_expression.h"
#include "sql/binder/bind_from.h"

namespace quorate::binder {

// Binds every clause of select other than FROM, and the ORDER BY and LIMIT of query.
Result<BoundQuery> bind_select(StatementState& state, const Scope& outer, const ast::Query& query,
                               const ast::Select& select, BoundFrom from);

// Binds a select list or RETURNING clause.
Result<std::vector<OutputColumn>> bind_select_items(const Clause& clause,
                                                    std::span<const ast::SelectItem> items);

}  // namespace quorate::binder
