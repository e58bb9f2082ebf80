#pragma once

#include <string>

#include "base/result.h"
#include "sql/parser/ast.h"
#include "types/functions/string_formatting.h"

namespace quorate {

// Returns SQL that parse_expression turns into an equivalent tree, which is how the catalog stores
// DEFAULT and CHECK expressions. Fails for subqueries, aggregate clauses and window functions.
Result<std::string> format_expression(const ast::Expression& expression);

// Like format_expression, but spells the column reference VALUE.
Result<std::string> format_domain_check(const ast::Expression& condition);

// Like format_expression, but keeps the qualifiers of columns, which only a trigger stores.
Result<std::string> format_qualified_expression(const ast::Expression& condition);

}  // namespace quorate
