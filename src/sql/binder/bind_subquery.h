#pragma once

#include <span>
#include <vector>

#include "sql/binder/bind_expression.h"

namespace quorate::binder {

Result<Expression> bind_subquery(const Clause& clause, const ast::Subquery& syntax,
                                 std::span<const ast::Expression> operands);

// Returns a scalar subquery for each column of query, as `SET (a, b) = (query)` needs.
Result<std::vector<Expression>> bind_row_subquery(const Clause& clause, const ast::Query& query);

}  // namespace quorate::binder
