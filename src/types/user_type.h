#pragma once

#include <cstdint>

#include "types/type.h"

// The types that a catalog defines. This layer knows them only by their ids. From the highest bit,
// an id has a zero, the kind, the id of the defining catalog object, and a one for the array type.

namespace quorate {

// The row type of a table or view is kComposite too.
enum class UserTypeKind : std::uint8_t { kNone, kEnum, kComposite, kDomain };

inline constexpr unsigned kUserTypeKindShift = 29;
inline constexpr std::uint32_t kMaxTypeObjectId = (1U << (kUserTypeKindShift - 1)) - 1;

[[nodiscard]] constexpr TypeId make_user_type(UserTypeKind kind, std::uint32_t object_id) {
  return static_cast<TypeId>(static_cast<std::uint32_t>(kind) << kUserTypeKindShift | object_id
                                                                                          << 1U);
}

// Requires a result of make_user_type, or its array type.
[[nodiscard]] constexpr std::uint32_t get_type_object_id(TypeId type) {
  return get_oid(type) >> 1U & kMaxTypeObjectId;
}

// An array type has the kind of its element.
[[nodiscard]] constexpr UserTypeKind get_user_type_kind(TypeId type) {
  // Catalog version 4 gave enumerated types the ids in this range.
  constexpr std::uint32_t kFirstShortEnumOid = 49152;
  constexpr std::uint32_t kShortEnumOidCount = 8192;
  if (get_oid(type) - kFirstShortEnumOid < kShortEnumOidCount) return UserTypeKind::kEnum;
  const auto kind = static_cast<UserTypeKind>(get_oid(type) >> kUserTypeKindShift);
  return kind <= UserTypeKind::kDomain ? kind : UserTypeKind::kNone;
}

// Includes the array types.
[[nodiscard]] constexpr bool is_user_type(TypeId type) {
  return get_user_type_kind(type) != UserTypeKind::kNone;
}

[[nodiscard]] constexpr bool is_enum_type(TypeId type) {
  return get_user_type_kind(type) == UserTypeKind::kEnum && get_oid(type) % 2 == 0;
}

[[nodiscard]] constexpr bool is_composite_type(TypeId type) {
  return get_user_type_kind(type) == UserTypeKind::kComposite && get_oid(type) % 2 == 0;
}

[[nodiscard]] constexpr bool is_record_type(TypeId type) {
  return type == TypeId::kRecord || is_composite_type(type);
}

}  // namespace quorate
