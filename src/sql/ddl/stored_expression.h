#pragma once

// DEFAULT, CHECK, generation and index expressions, which the catalog stores as SQL.

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "sql/executor/row_expression.h"

namespace quorate {

Result<RowExpression> bind_check(StatementContext& context, const TableSchema& table,
                                 std::string_view sql);

// Requires a default_sql that is not empty.
Result<RowExpression> bind_default(StatementContext& context, const ColumnSchema& column);

// Both fail if expression is not valid in its clause, and return the SQL to store.
Result<std::string> format_check(StatementContext& context, const TableSchema& table,
                                 ast::Expression expression);
Result<std::string> format_default(StatementContext& context, Type type,
                                   ast::Expression expression);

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

Result<std::string> rename_type_references(std::string_view sql, std::string_view old_name,
                                           std::string_view new_name);

Result<std::string> format_nextval_call(std::string_view sequence_name);

Result<std::string> rename_column_references(std::string_view sql, std::string_view old_name,
                                             std::string_view new_name);

// Returns whether the default of column names sequence_id, which must be in catalog.
Result<bool> uses_sequence(const Catalog& catalog, const ColumnSchema& column,
                           ObjectId sequence_id);

Result<std::string> rename_sequence_references(const Catalog& catalog, std::string_view sql,
                                               ObjectId sequence_id, std::string_view new_name);

// Returns the first sequence that the default of column uses, or nullptr. Requires a default.
Result<const SequenceSchema*> find_default_sequence(const Catalog& catalog,
                                                    const ColumnSchema& column);

}  // namespace quorate
