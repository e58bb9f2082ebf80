#pragma once

// DEFAULT, CHECK, generation and index expressions, which the catalog stores as SQL.

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "sql/binder/binding_trace.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/evaluator/row_expression.h"

namespace quorate {

// For a regclass[], regtype[] or regnamespace[] literal, returns an ARRAY constructor of literals,
// each of which follows its object.
Result<std::optional<std::string>> expand_name_array(const BindingTrace::Literal& literal);

// Parses stored SQL, and expands those arrays, which earlier releases stored as one literal.
Result<ast::Expression> parse_stored_expression(std::string_view sql);

// Each returns the object that one node of a stored expression names, as a cast or as a literal.
[[nodiscard]] std::optional<ObjectId> find_named_type(const Catalog& catalog,
                                                      ast::Expression& expression);
[[nodiscard]] std::optional<ObjectId> find_named_namespace(const Catalog& catalog,
                                                           ast::Expression& expression);

// Calls visit for expression and each of its descendants.
void visit_expressions(ast::Expression& expression,
                       absl::FunctionRef<void(ast::Expression&)> visit);

Result<RowExpression> bind_check(StatementContext& context, const TableSchema& table,
                                 std::string_view sql);

// Returns whether the result of a CHECK constraint depends only on the row.
Result<bool> is_check_immutable(StatementContext& context, const TableSchema& table,
                                std::string_view sql);

// Requires a Catalog::get_default_sql that is not empty.
Result<RowExpression> bind_default(StatementContext& context, const ColumnSchema& column);

// Both fail if expression is not valid in its clause, and return the SQL to store.
Result<std::string> format_check(StatementContext& context, const TableSchema& table,
                                 ast::Expression expression);
Result<std::string> format_default(StatementContext& context, Type type,
                                   ast::Expression expression);

Result<std::string> format_trigger_condition(StatementContext& context, const TableSchema& table,
                                             ast::Expression condition);

// type is boolean for a predicate, and unknown for a key.
Result<std::string> format_index_expression(StatementContext& context, const TableSchema& table,
                                            Type type, ast::Expression expression);

// Sets the expression_inputs of index and the types of its key expressions from their SQL. Fails
// unless every expression is immutable.
Result<void> analyze_index_expressions(StatementContext& context, const TableSchema& table,
                                       IndexSchema& index);

// Makes a column of table a generated one. Fails unless expression is immutable.
Result<void> define_generation(StatementContext& context, TableSchema& table,
                               std::size_t column_index, ast::Expression expression);

Result<RowExpression> bind_generation(StatementContext& context, const TableSchema& table,
                                      const ColumnSchema& column);

// Returns a generated column that reads the column column_index, or nullptr.
Result<const ColumnSchema*> find_generated_reader(StatementContext& context,
                                                  const TableSchema& table,
                                                  std::uint16_t column_index);

// Returns the stored SQL that can name the columns of table.
[[nodiscard]] std::vector<std::string*> list_row_expressions(TableSchema& table);
// Calls rewrite_node, which returns whether it has changed its argument, for each node of the
// expressions of every table and domain.
Result<void> rewrite_stored_expressions(CatalogEditor& editor,
                                        absl::FunctionRef<bool(ast::Expression&)> rewrite_node);

// Returns default_sql, which must not be empty, in a form that does not depend on the fields of an
// interval type.
Result<std::string> freeze_interval_default(StatementContext& context, const ColumnSchema& column);

// Returns whether expression has named the type of schema. catalog must have its old name.
bool rename_type_reference(const Catalog& catalog, ast::Expression& expression,
                           const TypeSchema& schema, std::string_view new_name);

// needs_qualifier is for the condition of a trigger, in which any other name is a whole row.
Result<std::string> rename_column_references(std::string_view sql, std::string_view old_name,
                                             std::string_view new_name,
                                             bool needs_qualifier = false);

// Makes implicit casts in sql explicit, so that sql keeps its operators when a
// column changes to new_type. table has the old type.
Result<std::string> freeze_column_casts(StatementContext& context, const TableSchema& table,
                                        std::string_view sql, std::uint16_t column_index,
                                        TypeId new_type);

}  // namespace quorate
