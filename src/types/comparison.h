#pragma once

#include <compare>
#include <cstdint>

#include "types/type.h"
#include "types/value.h"

namespace quorate {

// Returns false for types without equality and ordering, such as json. These cannot be sorted,
// grouped, compared, hashed or used in a key.
[[nodiscard]] bool is_comparable(TypeId type);

// Orders values as ORDER BY does under the "C" collation. NULL equals NULL and sorts last.
[[nodiscard]] std::weak_ordering compare_values(TypeId type, const Value& left, const Value& right);

// Values that compare equal have equal hashes. For several columns, pass the hash of the previous
// ones as seed. Deterministic, but not a stored format.
[[nodiscard]] std::uint64_t hash_value(TypeId type, const Value& value, std::uint64_t seed = 0);

}  // namespace quorate
