#include "sql/table/index_encoder.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "sql/binder/index_time_zones.h"
#include "sql/catalog/default_format_scope.h"
#include "sql/evaluator/row_expression.h"
#include "sql/table/index_key.h"
#include "types/wire_format.h"

namespace quorate {

struct IndexEncoder::Expressions {
  std::optional<RowExpression> predicate;
  // One for each key expression.
  std::vector<RowExpression> keys;
};

Result<void> IndexEncoder::bind_expressions(StatementContext& context) {
  if (!TRY(has_current_time_zones(*context.catalog, *table_, *index_))) {
    return Failure(
        Error({.code = ErrorCode::kObjectNotInPrerequisiteState,
               .message = fmt::format(
                   R"(index "{}" was built with other time zone rules than this writer has)",
                   index_->name),
               .hint = "Restart all writers with the same tzdata, and run REINDEX INDEX."}));
  }
  const auto bind_sql = [&](std::string_view sql, Type type) -> Result<RowExpression> {
    return RowExpression::create_from_stored_sql(sql, context, table_, type, "an index");
  };
  Expressions expressions;
  if (!index_->predicate_sql.empty()) {
    expressions.predicate = TRY(bind_sql(index_->predicate_sql, {TypeId::kBool}));
  }
  for (const IndexColumn& column : index_->columns) {
    if (!column.expression) continue;
    expressions.keys.push_back(
        TRY(bind_sql(column.expression->sql, column.expression->result.type)));
  }
  expressions_ = std::make_shared<const Expressions>(std::move(expressions));
  return {};
}

Result<bool> IndexEncoder::compute_values(StatementContext& context, std::span<const Value> row,
                                          std::vector<Value>& values) {
  const DefaultFormatScope default_formats(context);
  if (has_expressions_ && !expressions_) TRY(bind_expressions(context));
  if (expressions_ && expressions_->predicate) {
    const Value is_included = TRY(expressions_->predicate->evaluate(context, row));
    if (is_included.is_null() || !is_included.get_bool()) return false;
  }
  values.clear();
  std::size_t expression_index = 0;
  for (const IndexColumn& column : index_->columns) {
    if (column.expression) {
      values.push_back(TRY(expressions_->keys[expression_index++].evaluate(context, row)));
    } else {
      values.push_back(row[column.column_index]);
    }
  }
  return true;
}

Result<IndexEncoder::KeyKind> IndexEncoder::encode_key(StatementContext& context,
                                                       std::span<const Value> row,
                                                       std::string& key) {
  if (!has_expressions_) [[likely]] {
    return encode_key_columns(*table_, *index_, row, key) && !index_->are_nulls_equal
               ? KeyKind::kHasNull
               : KeyKind::kNotNull;
  }
  key.clear();
  if (!TRY(compute_values(context, row, values_))) return KeyKind::kExcluded;
  for (std::size_t position = 0; position < values_.size(); ++position) {
    append_key_column(*table_, index_->columns[position], values_[position], key);
  }
  return std::ranges::any_of(values_, &Value::is_null) && !index_->are_nulls_equal
             ? KeyKind::kHasNull
             : KeyKind::kNotNull;
}

Result<std::optional<std::string_view>> IndexEncoder::encode_entry(StatementContext& context,
                                                                   std::span<const Value> row,
                                                                   std::string_view row_key,
                                                                   std::string& key) {
  const KeyKind kind = TRY(encode_key(context, row, key));
  if (kind == KeyKind::kExcluded) return std::nullopt;
  if (index_->is_unique() && kind == KeyKind::kNotNull) return row_key;
  key.append(row_key);
  return std::string_view();
}

Result<std::string> IndexEncoder::describe_key(StatementContext& context,
                                               std::span<const Value> row) {
  TRY(compute_values(context, row, values_));
  std::vector<std::string_view> names;
  std::vector<std::string> texts;
  for (const IndexColumn& column : index_->columns) {
    const ColumnSchema& schema = table_->get_key_column(column);
    names.emplace_back(column.expression ? column.expression->sql : schema.name);
    texts.push_back(format_value(schema.type.id, values_[texts.size()], context.evaluation));
  }
  return fmt::format("({})=({})", fmt::join(names, ", "), fmt::join(texts, ", "));
}

}  // namespace quorate
