#include "sql/table/index_key.h"

#include "types/key_encoding.h"

namespace quorate {
namespace {

KeyOrder get_key_order(const IndexColumn& column) {
  return {.is_descending = column.is_descending, .nulls_first = column.are_nulls_first};
}

Result<void> skip_key_column(const TableSchema& table, const IndexColumn& column,
                             std::string_view& key) {
  return skip_key(table.get_key_column(column).type.id, get_key_order(column), key);
}

}  // namespace

void append_key_column(const TableSchema& table, const IndexColumn& column, const Value& value,
                       std::string& key) {
  append_key(table.get_key_column(column).type.id, value, get_key_order(column), key);
}

bool encode_key_columns(const TableSchema& table, const IndexSchema& index,
                        std::span<const Value> row, std::string& key) {
  key.clear();
  bool has_null = false;
  for (const IndexColumn& column : index.columns) {
    has_null = has_null || row[column.column_index].is_null();
    append_key_column(table, column, row[column.column_index], key);
  }
  return has_null;
}

Result<void> decode_key_columns(const TableSchema& table, const IndexSchema& index,
                                const std::vector<bool>& selection, std::string_view& key,
                                std::span<Value> row) {
  for (std::size_t position = 0; position < selection.size(); ++position) {
    const IndexColumn& column = index.columns[position];
    if (selection[position]) {
      row[column.column_index] =
          TRY(read_key(table.columns[column.column_index].type, get_key_order(column), key));
    } else {
      TRY(skip_key_column(table, column, key));
    }
  }
  return {};
}

Result<std::string_view> get_row_key(const TableSchema& table, const IndexSchema& index,
                                     StoredRow entry) {
  if (!entry.value.empty()) return entry.value;
  for (const IndexColumn& column : index.columns) {
    TRY(skip_key_column(table, column, entry.key));
  }
  return entry.key;
}

std::optional<std::string> get_prefix_end(std::string prefix) {
  const std::size_t last_incrementable = prefix.find_last_not_of('\xFF');
  if (last_incrementable == std::string::npos) return std::nullopt;
  prefix.resize(last_incrementable + 1);
  prefix.back() = static_cast<char>(static_cast<std::uint8_t>(prefix.back()) + 1);
  return prefix;
}

}  // namespace quorate
