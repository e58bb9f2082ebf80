#pragma once

#include <optional>

#include "sql/binder/bind_expression.h"

namespace quorate::binder {

// Returns nullopt unless reference names a variable of StatementFrame::named_parameters.
Result<std::optional<Expression>> bind_variable(const Clause& clause,
                                                const ast::ColumnReference& reference);

}  // namespace quorate::binder
