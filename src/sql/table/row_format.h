#pragma once

// The value of a stored row is one field for each ColumnSchema::id, in order. A field is a LEB128
// tag, 2 * size + is_overflow, followed by size bytes. Tag 0 stands for NULL, for a dropped column
// and for a column that is read from the key. Columns beyond the last field have their
// initial_value. Fields carry no type, so those of dropped columns can be skipped.
//
// If the fields exceed an entry although none of them is large, they are one overflow value. The
// value of the row is then kOverflowRowTag and the reference.

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "sql/catalog/schema.h"
#include "types/value.h"

namespace quorate {

// No field has this tag, because an overflow reference is never empty.
inline constexpr char kOverflowRowTag = 1;

struct Field {
  // The stored encoding of the value, or an overflow reference. Empty for NULL.
  std::string_view payload;
  bool is_overflow = false;
};

// Like read_field, for a tag of any length.
Result<Field> read_long_field(std::string_view& fields);

// Consumes one field from the front of fields, which must not be empty. Scans spend most of their
// time here, so the case of a one-byte tag is inline.
[[gnu::always_inline]] inline Result<Field> read_field(std::string_view& fields) {
  const std::size_t tag = static_cast<std::uint8_t>(fields.front());
  const std::size_t size = tag / 2;
  if (tag >= 0x80 || size >= fields.size()) [[unlikely]] {
    std::string_view remainder = fields;
    const Field field = TRY(read_long_field(remainder));
    fields = remainder;
    return field;
  }
  const Field field{.payload = {fields.data() + 1, size}, .is_overflow = tag % 2 == 1};
  fields.remove_prefix(1 + size);
  return field;
}

void append_field(Field field, std::string& fields);

void append_value_field(Type type, const Value& value, std::string& fields);

// Equal values can differ, as 1.0 and 1.00 do.
[[nodiscard]] bool have_same_encoding(Type type, const Value& left, const Value& right);

// Returns the field of column in a row that was written before the column was added.
[[nodiscard]] Field get_initial_field(const ColumnSchema& column);

// Returns whether the column is read from the key, and so has an empty field.
[[nodiscard]] bool is_stored_in_key(const TableSchema& table, std::size_t column_index);

}  // namespace quorate
