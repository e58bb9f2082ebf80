#pragma once

// Enumerated types. The catalog defines them, and this layer knows them only by a range of type
// ids. A value is a string of its rank and its label, so it is compared, stored and printed like
// text, without the catalog.

#include <cstdint>
#include <string>
#include <string_view>

#include "types/bytes.h"
#include "types/type.h"

namespace quorate {

// Each enumerated type has an even id, and its array type the next one.
inline constexpr std::uint32_t kFirstEnumOid = 49152;
inline constexpr std::uint32_t kMaxEnumTypeCount = 4096;

// Orders the values of one type.
using EnumRank = std::uint32_t;

[[nodiscard]] constexpr TypeId get_enum_type(std::uint32_t enum_index) {
  return static_cast<TypeId>(kFirstEnumOid + (2 * enum_index));
}

[[nodiscard]] constexpr bool is_enum_or_enum_array(TypeId type) {
  return get_oid(type) >= kFirstEnumOid;
}

[[nodiscard]] constexpr bool is_enum_type(TypeId type) {
  return is_enum_or_enum_array(type) && get_oid(type) % 2 == 0;
}

[[nodiscard]] inline std::string make_enum_value(EnumRank rank, std::string_view label) {
  std::string value;
  append_big_endian(rank, value);
  return value.append(label);
}

[[nodiscard]] inline EnumRank get_enum_rank(std::string_view value) {
  return ByteReader(value).read_big_endian<EnumRank>();
}

[[nodiscard]] inline std::string_view get_enum_label(std::string_view value) {
  return value.substr(sizeof(EnumRank));
}

}  // namespace quorate
