#include "sql/table/row_validator.h"

#include <algorithm>

#include "sql/catalog/object_names.h"
#include "sql/table/foreign_key.h"

namespace quorate {

TableSchema remove_row_constraints(TableSchema table) {
  for (ColumnSchema& column : table.columns) {
    column.is_not_null = false;
  }
  table.checks.clear();
  table.foreign_keys.clear();
  return table;
}

Result<RowValidator> RowValidator::create(StatementContext& context, const TableSchema& table) {
  RowValidator validator(table);
  const auto output = std::back_inserter(validator.column_indexes_);
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    if (table.columns[index].is_not_null) validator.column_indexes_.push_back(index);
  }
  for (const CheckConstraint& check : table.checks) {
    validator.checks_.push_back(TRY(RowExpression::create_from_stored_sql(
        check.sql, context, &table, {TypeId::kBool}, "check constraints")));
    std::ranges::copy(validator.checks_.back().get_column_indexes(), output);
  }
  for (const ForeignKey& foreign_key : table.foreign_keys) {
    std::ranges::copy(foreign_key.column_indexes, output);
  }
  return validator;
}

bool RowValidator::is_volatile() const {
  return std::ranges::any_of(checks_, &RowExpression::is_volatile);
}

Result<void> RowValidator::validate_row(StatementContext& context, std::span<const Value> row,
                                        ReadMode parent_mode) const {
  const TableSchema& table = *table_;
  for (const std::uint16_t column_index : column_indexes_) {
    const ColumnSchema& column = table.columns[column_index];
    if (!column.is_not_null || !row[column_index].is_null()) continue;
    return Failure(
        Error({.code = ErrorCode::kNotNullViolation,
               .message = fmt::format(R"(column "{}" of relation "{}" contains null values)",
                                      column.name, table.name),
               .table_name = format_qualified_name(*context.catalog, &table),
               .column_name = column.name}));
  }
  for (std::size_t index = 0; index < checks_.size(); ++index) {
    const Value result = TRY(checks_[index].evaluate(context, row));
    if (result.is_null() || result.get_bool()) continue;
    const std::string& name = table.checks[index].name;
    return Failure(Error(
        {.code = ErrorCode::kCheckViolation,
         .message = fmt::format(R"(check constraint "{}" of relation "{}" is violated by some row)",
                                name, table.name),
         .table_name = format_qualified_name(*context.catalog, &table),
         .constraint_name = name}));
  }
  for (const ForeignKey& foreign_key : table.foreign_keys) {
    if (!TRY(is_orphan(context, foreign_key, row, parent_mode))) continue;
    return make_missing_parent_violation(context, {&table, &foreign_key},
                                         select_values(row, foreign_key.column_indexes));
  }
  return {};
}

}  // namespace quorate
