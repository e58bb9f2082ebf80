#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "sql/parser/ast.h"

namespace quorate {

// Returns SQL that parse_expression turns into an equivalent tree, which is how the catalog stores
// DEFAULT and CHECK expressions. Fails for subqueries, aggregate clauses and window functions.
Result<std::string> format_expression(const ast::Expression& expression);

// Returns identifier, in double quotes if it is a keyword or is not a lowercase word.
std::string quote_identifier(std::string_view identifier);

}  // namespace quorate
