#pragma once

#include <span>
#include <vector>

#include "sql/binder/bind_expression.h"

namespace quorate::binder {

Result<Expression> bind_function_call(const Clause& clause, const ast::FunctionCall& call,
                                      std::span<const ast::Expression> arguments);

// Binds a call with the clauses of an aggregate. Does not allocate its slot.
Result<plan::AggregateCall> bind_aggregate_call(const Clause& clause, const ast::FunctionCall& call,
                                                std::span<const ast::Expression> arguments);

Result<plan::SetFunctionCall> bind_set_function(const Clause& clause, const ast::FunctionCall& call,
                                                std::span<const ast::Expression> arguments);

// Returns the columns of call. One without a name of its own is called default_name.
std::vector<ScopeColumn> list_function_columns(const plan::SetFunctionCall& call,
                                               std::string_view default_name);

// Adds a set-returning call to clause.calls, and returns its columns.
Result<std::vector<ScopeColumn>> extract_set_function(const Clause& clause,
                                                      const ast::FunctionCall& call,
                                                      std::span<const ast::Expression> arguments);

// Binds the expressions of an ORDER BY inside a call.
Result<void> bind_sort_items(const Clause& clause, std::span<const ast::SortItem> items,
                             std::vector<Expression>& values, std::vector<KeyOrder>& orders);

// Binds an expression whose values are sorted or grouped.
Result<Expression> bind_key(const Clause& clause, const ast::Expression& expression);

// Returns whether name is that of a function of types/ or of SystemObjects that returns a set.
[[nodiscard]] bool is_built_in_set_function(const StatementState& state, std::string_view name);

}  // namespace quorate::binder
