#pragma once

#include <cstdint>

#include "base/result.h"
#include "types/type.h"

namespace quorate {

// type is an integer type, an OID type or kXid8.
[[nodiscard]] constexpr bool is_in_type_range(TypeId type, __int128 number) {
  switch (type) {
    case TypeId::kInt2:
      return number == static_cast<std::int16_t>(number);
    case TypeId::kInt4:
      return number == static_cast<std::int32_t>(number);
    case TypeId::kInt8:
      return number == static_cast<std::int64_t>(number);
    case TypeId::kXid8:
      return number == static_cast<std::uint64_t>(number);
    default:
      return number == static_cast<std::uint32_t>(number);
  }
}

[[nodiscard]] inline Failure make_out_of_range_error(TypeId type) {
  return make_error(ErrorCode::kNumericValueOutOfRange, "{} out of range",
                    get_type_info(type).sql_name);
}

inline Result<std::int64_t> check_integer_range(TypeId type, __int128 number) {
  if (!is_in_type_range(type, number)) [[unlikely]]
    return make_out_of_range_error(type);
  return static_cast<std::int64_t>(number);
}

}  // namespace quorate
