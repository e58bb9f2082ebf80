#pragma once

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "sql/catalog/statement_context.h"
#include "sql/parser/ast.h"
#include "sql/plan/expression.h"

namespace quorate {

// An expression outside a query, such as a DEFAULT, a CHECK or an argument of EXECUTE. It has no
// subquery, aggregate or parameter. Immutable, and valid for as long as the database.
class RowExpression {
 public:
  explicit RowExpression(plan::Expression expression) : expression_(std::move(expression)) {}

  // The expression can name the columns of table, which may be null. Its result is converted to
  // type as by an assignment, unless type is unknown. clause ("check constraints") is for errors.
  static Result<RowExpression> create(const ast::Expression& expression, StatementContext& context,
                                      const TableSchema* table, Type type, std::string_view clause);
  static Result<RowExpression> create_from_stored_sql(std::string_view sql,
                                                      StatementContext& context,
                                                      const TableSchema* table, Type type,
                                                      std::string_view clause);

  // row has one element for each column of the table.
  Result<Value> evaluate(StatementContext& context, std::span<const Value> row = {}) const;

  [[nodiscard]] bool is_volatile() const { return plan::is_volatile(expression_); }

  // Returns the referenced columns, as ascending indexes into TableSchema::columns.
  [[nodiscard]] std::vector<std::uint16_t> get_column_indexes() const;

 private:
  plan::Expression expression_;
};

}  // namespace quorate
