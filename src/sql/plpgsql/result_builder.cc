#include "sql/plpgsql/result_builder.h"

#include <algorithm>

#include "types/cast.h"
#include "types/record.h"

namespace quorate::plpgsql {

Result<void> ResultBuilder::add_value(const TypedValue& value) {
  if (!is_record_type(call_.result_type.id) || call_.result_type.is_domain()) {
    return store_value(TRY(variables_.convert_value(value, call_.result_type)));
  }
  if (value.value.is_null()) {
    // As in PostgreSQL, RETURN NEXT of a NULL row adds a row of NULL fields.
    const Columns fields =
        rows_ == nullptr || converts_columns_ ? nullptr : TRY(get_result_columns());
    if (!fields) return store_value(Value());
    return store_value(
        TRY(make_row_value(call_.result_type.id, *fields, std::vector<Value>(fields->size()))));
  }
  if (!is_record_type(value.type.id)) {
    return make_error(ErrorCode::kDatatypeMismatch,
                      "cannot return a scalar from a function that returns a row");
  }
  const Columns columns = TRY(variables_.get_record_columns(value.value));
  TRY(check_fields(*columns));
  return add_fields(*columns, RecordView(value.value).get_fields());
}

Result<void> ResultBuilder::add_row(std::span<const ResultColumn> columns,
                                    std::span<const Value> row) {
  return TRY(is_whole_value(columns)) ? add_value({row[0], columns[0].type})
                                      : add_fields(columns, row);
}

Result<void> ResultBuilder::add_outputs() {
  if (output_variables.empty()) return {};
  if (call_.output_fields.empty())
    return add_value(TRY(variables_.get_value(output_variables.front())));
  std::vector<Value> row;
  row.reserve(output_variables.size());
  for (const VariableIndex index : output_variables) {
    row.push_back(TRY(variables_.get_value(index)).value);
  }
  return add_fields(*TRY(get_result_columns()), row);
}

Result<void> ResultBuilder::check_columns(std::span<const ResultColumn> columns) {
  if (is_record_type(call_.result_type.id) && TRY(is_whole_value(columns))) return {};
  return check_fields(columns);
}

Value ResultBuilder::take_value() {
  return call_.result_type.id == TypeId::kVoid && !converts_columns_ ? Value::from_string("")
                                                                     : std::move(value_);
}

Result<Columns> ResultBuilder::get_result_columns() {
  if (result_columns_) return result_columns_;
  if (call_.result_type.id != TypeId::kRecord)
    return result_columns_ = TRY(variables_.get_columns(call_.result_type));
  if (call_.output_fields.empty()) return nullptr;
  auto columns = std::make_shared<std::vector<ResultColumn>>();
  for (const auto& [name, type] : call_.output_fields) {
    columns->push_back({name, type});
  }
  return result_columns_ = std::move(columns);
}

Result<bool> ResultBuilder::is_whole_value(std::span<const ResultColumn> columns) {
  if (columns.size() != 1) return false;
  if (!is_record_type(call_.result_type.id) || call_.result_type.is_domain()) return true;
  const Columns fields = TRY(get_result_columns());
  return converts_columns_ && is_record_type(columns[0].type.id) &&
         (!fields || fields->size() != 1 || fields->front().type.id != columns[0].type.id);
}

Result<void> ResultBuilder::check_fields(std::span<const ResultColumn> columns) {
  const auto is_compatible = [&](const ResultColumn& column, const ResultColumn& field) {
    return column.type.id == field.type.id ||
           (converts_columns_ && can_cast(column.type.id, field.type.id, CastContext::kAssignment));
  };
  const Columns fields = TRY(get_result_columns());
  if (!fields || std::ranges::equal(columns, *fields, is_compatible)) return {};
  return make_error(
      converts_columns_ ? kInvalidFunctionDefinition : ErrorCode::kDatatypeMismatch,
      "the number or types of the {} returned columns do not match the result type of the function",
      columns.size());
}

Result<void> ResultBuilder::add_fields(std::span<const ResultColumn> columns,
                                       std::span<const Value> row) {
  const Columns fields = TRY(get_result_columns());
  if (!fields) return store_value(TRY(make_row_value(TypeId::kRecord, columns, row)));
  std::vector<Value> values;
  values.reserve(row.size());
  for (std::size_t index = 0; index < row.size(); ++index) {
    values.push_back(
        TRY(variables_.convert_value({row[index], columns[index].type}, (*fields)[index].type)));
  }
  return store_value(TRY(make_row_value(call_.result_type.id, *fields, values)));
}

Result<void> ResultBuilder::store_value(Value value) {
  value_ = std::move(value);
  return rows_ == nullptr ? Result<void>() : rows_->append_row({&value_, 1});
}

}  // namespace quorate::plpgsql
