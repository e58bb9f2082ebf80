#include "sql/table/row_decoder.h"

#include "sql/table/index_key.h"
#include "sql/table/overflow.h"
#include "sql/table/row_format.h"

namespace quorate {
namespace {

[[gnu::noinline]] Result<void> decode_overflow_field(StatementContext& context,
                                                     const TableSchema& table,
                                                     const StoredValueDecoder& decoder,
                                                     std::string_view reference, Value& value) {
  return decoder.decode_value(TRY(read_overflow_value(context, table, reference)), value);
}

}  // namespace

ColumnMask make_column_mask(const TableSchema& table,
                            std::span<const std::uint16_t> column_indexes) {
  ColumnMask columns(table.columns.size());
  for (const std::uint16_t column_index : column_indexes) {
    columns[column_index] = true;
  }
  return columns;
}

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
      const ColumnSchema& column = table.columns[column_index];
      value_columns_.push_back(
          {static_cast<std::uint16_t>(column_index), column.id, StoredValueDecoder(column.type)});
    }
  }
}

Result<void> RowDecoder::decode_key(std::string_view key, std::span<Value> row) const {
  return decode_key_columns(*table_, table_->get_clustered_index(), key_selection_, key, row);
}

Result<void> RowDecoder::decode_fields(StatementContext& context, const StoredRow& stored_row,
                                       std::span<Value> row) const {
  if (stored_row.value.starts_with(kOverflowRowTag)) [[unlikely]] {
    const std::string fields =
        TRY(read_overflow_value(context, *table_, stored_row.value.substr(1)));
    return decode_fields(context, {stored_row.key, fields}, row);
  }
  std::size_t field_count = 0;
  std::size_t overflow_bytes = 0;
  std::string_view fields = stored_row.value;
  for (const auto& [column_index, field_index, decoder] : value_columns_) {
    Field field;
    for (; field_count <= field_index && !fields.empty(); ++field_count) {
      field = TRY(read_field(fields));
    }
    if (field_count <= field_index) [[unlikely]] {
      field = get_initial_field(table_->columns[column_index]);
    }
    Value& value = row[column_index];
    if (field.payload.empty()) {
      value = Value();
    } else if (field.is_overflow) {
      TRY(decode_overflow_field(context, *table_, decoder, field.payload, value));
      overflow_bytes += value.get_heap_size();
      TRY(check_row_size(overflow_bytes));
    } else {
      TRY(decoder.decode_value(field.payload, value));
    }
  }
  return {};
}

Result<std::optional<std::vector<Value>>> fetch_row(StatementContext& context,
                                                    const TableSchema& table,
                                                    std::span<const std::uint16_t> column_indexes,
                                                    std::string_view row_key, ReadMode mode) {
  const std::optional<std::string_view> value =
      TRY(context.transaction->get(table.get_clustered_index().tree, row_key, mode));
  if (!value) return std::nullopt;
  std::vector<Value> row(table.columns.size());
  const RowDecoder decoder(table, make_column_mask(table, column_indexes));
  TRY(decoder.decode_row(context, {row_key, std::string(*value)}, row));
  return row;
}

}  // namespace quorate
