#pragma once

#include <span>
#include <string_view>

#include "base/result.h"
#include "sql/binder/binding_trace.h"
#include "sql/catalog/statement_context.h"
#include "sql/parser/ast.h"
#include "sql/plan/plan.h"

namespace quorate {

// The limit on the FROM items, common tables, windows and EXISTS tests of one statement, with
// views expanded. Together with kMaxNestingDepth it bounds the depth of a plan, and so the stack
// that it needs.
inline constexpr int kMaxRelationCount = 1000;

// The limit on the columns of a result, as in PostgreSQL.
inline constexpr std::size_t kMaxResultColumnCount = 1664;

// Resolves the names and types in query. The fields marked "Planned" in plan/node.h stay unset.
// A large query suspends the fiber at intervals.
// query does not see the columns beyond the column_id_limits of new_view.
Result<Plan> bind_statement(const ast::Query& query, StatementContext& context,
                            std::span<const Type> parameter_types, BindingTrace* trace = nullptr,
                            const ViewSchema* new_view = nullptr);

// Resolves a built-in or enumerated type.
Result<Type> resolve_type_name(const StatementContext& context, const ast::TypeName& name);

// Releases up to 0.4.0 stored a literal of a table's row type with a cast to "composite", which is
// no type. Returns whether expression is such a cast.
[[nodiscard]] bool is_legacy_row_literal(const Catalog& catalog, const ast::Expression& expression);

// See RowExpression::create. Column i of table is slot i. new_view supplies the syntax version.
Result<plan::Expression> bind_row_expression(const ast::Expression& expression,
                                             StatementContext& context, const TableSchema* table,
                                             Type type, std::string_view clause_name,
                                             BindingTrace* trace = nullptr,
                                             const ViewSchema* new_view = nullptr);

// Like bind_row_expression, for SQL that the catalog stores.
Result<plan::Expression> bind_stored_expression(std::string_view sql, StatementContext& context,
                                                const TableSchema* table, Type type,
                                                std::string_view clause_name);

// The slots are the columns of OLD, then those of NEW.
Result<plan::Expression> bind_trigger_condition(const ast::Expression& condition,
                                                StatementContext& context, const TableSchema& table,
                                                BindingTrace* trace = nullptr);

}  // namespace quorate
