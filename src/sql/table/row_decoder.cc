#include "sql/table/row_decoder.h"

#include "sql/table/index_key.h"
#include "sql/table/overflow.h"
#include "sql/table/row_format.h"
#include "types/storage_encoding.h"

namespace quorate {
namespace {

Result<Value> decode_field(StatementContext& context, const TableSchema& table, Type type,
                           Field field) {
  if (field.payload.empty()) return Value();
  if (!field.is_overflow) [[likely]] {
    return read_stored(type, field.payload);
  }
  const std::string bytes = TRY(read_overflow_value(context, table, field.payload));
  std::string_view encoding = bytes;
  return read_stored(type, encoding);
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
  for (const std::uint16_t column_index : value_columns_) {
    const ColumnSchema& column = table_->columns[column_index];
    Field field;
    for (; field_count <= column.id && !stored_row.value.empty(); ++field_count) {
      field = TRY(read_field(stored_row.value));
    }
    if (field_count <= column.id) field = get_initial_field(column);
    row[column_index] = TRY(decode_field(context, *table_, column.type, field));
  }
  return {};
}

}  // namespace quorate
