#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "types/type.h"
#include "types/value.h"

// Order-preserving encoding of index keys. A composite key is the concatenation of its columns.
// Encodings of one column are prefix-free, compare under memcmp as the values do under
// compare_values, and are identical exactly when the values are equal.
//
// NULL is the single byte 0x00 (nulls first) or 0xFF (nulls last). Every other value starts with
// a byte from 0x01 to 0xFE, so bounds of kFirstNonNullKey and kNullsLastKey exclude NULL.

namespace quorate {

inline constexpr std::string_view kFirstNonNullKey = "\x01";
inline constexpr std::string_view kNullsLastKey = "\xFF";

struct KeyOrder {
  bool is_descending = false;
  bool nulls_first = false;

  friend bool operator==(KeyOrder, KeyOrder) = default;
};

// Requires is_comparable(type).
void append_key(TypeId type, const Value& value, KeyOrder order, std::string& key);

// Returns whether read_key restores every value of the type exactly. It does not where equal
// values differ: numeric without a declared scale, floats (-0), char(n), interval, jsonb, arrays.
[[nodiscard]] bool is_key_decodable(Type type);

// Both consume one column from the front of key, and fail with kDataCorrupted on malformed bytes.
// read_key requires is_key_decodable(type).
Result<Value> read_key(Type type, KeyOrder order, std::string_view& key);
Result<void> skip_key(TypeId type, KeyOrder order, std::string_view& key);

// Returns whether a value of one type can be a search key for the other without a cast: true among
// the integer types, among the float types, and among text, varchar and name.
[[nodiscard]] bool have_same_key_encoding(TypeId left, TypeId right);

}  // namespace quorate
