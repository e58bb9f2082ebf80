#pragma once

#include <map>
#include <string>

#include "sql/parser/ast.h"

namespace quorate::binder {

// The name of the first column of each subquery that has been bound.
using SubqueryNames = std::map<const ast::Query*, std::string>;

// Returns the name that PostgreSQL gives a result column without an alias.
[[nodiscard]] std::string choose_column_name(const ast::Expression& expression,
                                             const SubqueryNames& subquery_names = {});

}  // namespace quorate::binder
