#pragma once

#include <span>
#include <string_view>

#include "sql/binder/bind_expression.h"

namespace quorate::binder {

// Returns whether name is a function that exists only with OVER.
[[nodiscard]] bool is_window_function_name(std::string_view name);

// Adds a call with OVER to clause.calls, and returns a reference to its result.
Result<Expression> extract_window_call(const Clause& clause, const ast::FunctionCall& call,
                                       std::span<const ast::Expression> arguments);

}  // namespace quorate::binder
