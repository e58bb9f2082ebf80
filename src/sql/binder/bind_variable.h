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

// Returns a parameter of the variable or field that expression is, if it is one.
[[nodiscard]] std::optional<std::uint32_t> find_variable_parameter(const StatementState& state,
                                                                   const Expression& expression);

// Adds offset to the integer subscript. The value of TG_ARGV starts at 1, like every array.
Result<Expression> shift_trigger_subscript(StatementState& state, Expression subscript, int offset);

// Returns the collation of the scalar variables and the arguments of the running routine.
[[nodiscard]] plan::Collation get_variable_collation(const StatementState& state);

}  // namespace quorate::binder
