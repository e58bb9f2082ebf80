#pragma once

// Rewrites that make the types in a stored expression explicit, and keep its meaning.

#include <absl/functional/function_ref.h>

#include <map>
#include <string_view>

#include "sql/catalog/statement_context.h"
#include "sql/parser/ast.h"

namespace quorate {

void wrap_in_cast(const Catalog& catalog, TypeId type, ast::Expression& expression);

// Returns whether expression reads the column column_name, or any column if that is empty.
[[nodiscard]] bool reads_column(const ast::Expression& expression,
                                std::string_view column_name = {});

// PostgreSQL's dump casts a constant to the domain of its context, which is not immutable. If
// context is_loading_dump, replaces each such cast with one to the base type.
void replace_dumped_domain_casts(const StatementContext& context, ast::Expression& expression);

// It also casts a literal to the row type of a table, which stored SQL cannot name. If context
// is_loading_dump, removes those casts. Returns the type of each literal, by position.
std::map<int, TypeId> remove_dumped_row_casts(const StatementContext& context,
                                              ast::Expression& expression);

// Replaces each BETWEEN and IN for which is_selected is true by its comparisons, as PostgreSQL
// stores it. Each operand is then used in one type, but its copies share one position. table may be
// null if no selected IN tests a column. Returns whether expression has changed.
Result<bool> expand_comparisons(StatementContext& context, const TableSchema* table,
                                absl::FunctionRef<bool(const ast::Expression&)> is_selected,
                                ast::Expression& expression);

}  // namespace quorate
