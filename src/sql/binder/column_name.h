#pragma once

#include <string>

#include "sql/parser/ast.h"

namespace quorate::binder {

// Returns the name that PostgreSQL gives a result column without an alias.
[[nodiscard]] std::string choose_column_name(const ast::Expression& expression);

}  // namespace quorate::binder
