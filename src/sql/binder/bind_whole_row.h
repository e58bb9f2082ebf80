#pragma once

#include <optional>
#include <string_view>

#include "sql/binder/bind_expression.h"

namespace quorate::binder {

// There are no record values, so a whole-row reference is supported only as the argument of a
// function that would convert it to JSON. If argument is such a reference in a call of
// function_name, returns the row as json.
Result<std::optional<Expression>> bind_whole_row(const Clause& clause,
                                                 std::string_view function_name,
                                                 const ast::Expression& argument);

}  // namespace quorate::binder
