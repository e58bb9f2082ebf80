#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "types/bytes.h"
#include "types/user_type.h"

// A value of an enumerated type is a string of its rank and its label, so it is compared, stored
// and printed like text, without the catalog.

namespace quorate {

// Orders the values of one type.
using EnumRank = std::uint32_t;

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
