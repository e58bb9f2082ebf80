#pragma once

#include <compare>
#include <cstdint>

#include "types/type.h"
#include "types/value.h"

namespace quorate {

// Returns false for types without equality and ordering, such as json. These cannot be sorted,
// grouped, compared, hashed or used in a key.
[[nodiscard]] bool is_comparable(TypeId type);

// The part of compare_values that is not inline.
[[nodiscard]] std::weak_ordering compare_any_values(TypeId type, const Value& left,
                                                    const Value& right);

// Orders values as ORDER BY does under the "C" collation. NULL equals NULL and sorts last.
[[nodiscard]] inline std::weak_ordering compare_values(TypeId type, const Value& left,
                                                       const Value& right) {
  if (left.is_integer() && right.is_integer() && type != TypeId::kXid8 && type != TypeId::kLsn) {
    return left.get_integer() <=> right.get_integer();
  }
  return compare_any_values(type, left, right);
}

// Values that compare equal have equal hashes. For several columns, pass the hash of the previous
// ones as seed. Deterministic, but not a stored format.
[[nodiscard]] std::uint64_t hash_value(TypeId type, const Value& value, std::uint64_t seed = 0);

}  // namespace quorate
