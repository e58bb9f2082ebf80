#include "sql/table/row_decoder.h"

#include "sql/table/index_key.h"
#include "sql/table/overflow.h"
#include "sql/table/row_format.h"
#include "types/storage_encoding.h"

namespace quorate {
namespace {

[[gnu::noinline]] Result<void> decode_overflow_field(StatementContext& context,
                                                     const TableSchema& table, Type type,
                                                     std::string_view reference, Value& value) {
  return decode_stored(type, TRY(read_overflow_value(context, table, reference)), value);
}

Result<void> decode_field(StatementContext& context, const TableSchema& table, Type type,
                          std::string_view payload, bool is_overflow, Value& value) {
  if (payload.empty()) {
    value = Value();
    return {};
  }
  return is_overflow ? decode_overflow_field(context, table, type, payload, value)
                     : decode_stored(type, payload, value);
}

}  // namespace

RowDecoder::RowDecoder(const TableSchema& table, const ColumnMask& columns) : table_(&table) {
  for (const IndexColumn& column : table.get_clustered_index().columns) {
    key_selection_.push_back(columns[column.column_index] &&
                             is_stored_in_key(table, column.column_index));
  }
  while (!key_selection_.empty() && !key_selection_.back()) {
    key_selection_.pop_back();
  }
  for (std::size_t column_index = 0; column_index < columns.size(); ++column_index) {
    if (columns[column_index] && !is_stored_in_key(table, column_index)) {
      value_columns_.push_back(column_index);
    }
  }
}

Result<void> RowDecoder::decode_row(StatementContext& context, StoredRow stored_row,
                                    std::span<Value> row) const {
  if (!key_selection_.empty()) {
    TRY(decode_key_columns(*table_, table_->get_clustered_index(), key_selection_, stored_row.key,
                           row));
  }
  std::size_t field_count = 0;
  std::string_view fields = stored_row.value;
  for (const std::uint16_t column_index : value_columns_) {
    const ColumnSchema& column = table_->columns[column_index];
    Field field;
    for (; field_count <= column.id && !fields.empty(); ++field_count) {
      field = TRY(read_field(fields));
    }
    if (field_count <= column.id) field = get_initial_field(column);
    TRY(decode_field(context, *table_, column.type, field.payload, field.is_overflow,
                     row[column_index]));
  }
  return {};
}

}  // namespace quorate
