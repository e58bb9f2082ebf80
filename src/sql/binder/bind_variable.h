#pragma once

#include <optional>

#include "sql/binder/bind_expression.h"

namespace quorate::binder {

// Returns nullopt unless reference names a variable of StatementFrame::named_parameters.
Result<std::optional<Expression>> bind_variable(const Clause& clause,
                                                const ast::ColumnReference& reference);

// Returns whether expression is the variable TG_ARGV.
[[nodiscard]] bool is_trigger_argument_array(const StatementState& state,
                                             const Expression& expression);

}  // namespace quorate::binder
