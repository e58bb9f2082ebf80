#include "sql/evaluator/row_expression.h"

#include "sql/binder/binder.h"
#include "sql/evaluator/evaluator.h"

namespace quorate {

Result<RowExpression> RowExpression::create(const ast::Expression& expression,
                                            StatementContext& context, const TableSchema* table,
                                            Type type, std::string_view clause) {
  return RowExpression(TRY(bind_row_expression(expression, context, table, type, clause)));
}

Result<RowExpression> RowExpression::create_from_stored_sql(std::string_view sql,
                                                            StatementContext& context,
                                                            const TableSchema* table, Type type,
                                                            std::string_view clause) {
  return RowExpression(TRY(bind_stored_expression(sql, context, table, type, clause)));
}

Result<Value> RowExpression::evaluate(StatementContext& context, std::span<const Value> row) const {
  executor::ExpressionFrame frame;
  frame.context = &context;
  frame.slots.assign(row.begin(), row.end());
  return evaluate_expression(frame, expression_);
}

std::vector<std::uint16_t> RowExpression::get_column_indexes() const {
  const plan::SlotSet slots = get_read_slots(expression_);
  return {slots.begin(), slots.end()};
}

}  // namespace quorate
