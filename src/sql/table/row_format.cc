#include "sql/table/row_format.h"

#include <algorithm>

#include "base/codec.h"
#include "types/key_encoding.h"
#include "types/storage_encoding.h"

namespace quorate {

Result<Field> read_long_field(std::string_view& fields) {
  Decoder decoder(fields);
  std::size_t tag = 0;
  if (!decoder.read(tag) || tag / 2 > decoder.get_remainder().size()) [[unlikely]] {
    return make_error(ErrorCode::kDataCorrupted, "malformed field in the last {} bytes of a row",
                      fields.size());
  }
  fields = decoder.get_remainder();
  const Field field{.payload = fields.substr(0, tag / 2), .is_overflow = tag % 2 == 1};
  fields.remove_prefix(field.payload.size());
  return field;
}

void append_field(Field field, std::string& fields) {
  encode_to(fields, 2 * field.payload.size() + (field.is_overflow ? 1 : 0));
  fields.append(field.payload);
}

bool have_same_encoding(Type type, const Value& left, const Value& right) {
  std::string left_field;
  std::string right_field;
  append_value_field(type, left, left_field);
  append_value_field(type, right, right_field);
  return left_field == right_field;
}

void append_value_field(Type type, const Value& value, std::string& fields) {
  const std::size_t tag_offset = fields.size();
  fields.push_back('\0');
  if (value.is_null()) return;
  append_stored(type, value, fields);
  const std::size_t tag = 2 * (fields.size() - tag_offset - 1);
  if (tag < 0x80) {
    fields[tag_offset] = static_cast<char>(tag);
  } else {
    fields.replace(tag_offset, 1, encode(tag));
  }
}

Field get_initial_field(const ColumnSchema& column) {
  if (!column.initial_value) return {};
  return {.payload = *column.initial_value};
}

bool is_stored_in_key(const TableSchema& table, std::size_t column_index) {
  const std::vector<IndexColumn>& key_columns = table.get_clustered_index().columns;
  return std::ranges::find(key_columns, column_index, &IndexColumn::column_index) !=
             key_columns.end() &&
         is_key_decodable(table.columns[column_index].type);
}

}  // namespace quorate
