#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

namespace quorate {

// Each value is the type's PostgreSQL OID. Array types without an enumerator come from
// find_array_type, and the types that a catalog defines from types/user_type.h.
enum class TypeId : std::uint32_t {  // NOLINT(performance-enum-size): user types need 32 bits.
  kNone = 0,
  kBool = 16,
  kBytea = 17,
  kChar = 18,  // The one-byte "char". char(n) is kBpchar.
  kName = 19,
  kInt8 = 20,
  kInt2 = 21,
  kInt2Vector = 22,
  kInt4 = 23,
  kRegproc = 24,  // Held as the name: there is no catalog of functions.
  kText = 25,
  kOid = 26,
  kOidVector = 30,
  kJson = 114,
  kCidr = 650,
  kFloat4 = 700,
  kFloat8 = 701,
  kUnknown = 705,  // A string literal, NULL or parameter whose type is not yet inferred.
  kInet = 869,
  kInt2Array = 1005,
  kInt4Array = 1007,
  kTextArray = 1009,
  kBpchar = 1042,
  kVarchar = 1043,
  kDate = 1082,
  kTime = 1083,
  kTimestamp = 1114,
  kTimestampTz = 1184,
  kInterval = 1186,
  kBit = 1560,
  kVarbit = 1562,
  kNumeric = 1700,
  kRegprocedure = 2202,  // Held as the signature.
  kRegclass = 2205,
  kRegtype = 2206,
  kRecord = 2249,  // A row without a named type.
  kVoid = 2278,
  kUuid = 2950,
  kLsn = 3220,
  kJsonb = 3802,
  kRegnamespace = 4089,
  kXid8 = 5069,

  // Pseudo-types, which appear only in declared signatures.
  kAny = 2276,
  kAnyArray = 2277,
  kAnyElement = 2283,
  kAnyNonArray = 2776,
  kAnyEnum = 3500,
  kAnyCompatible = 5077,
  kAnyCompatibleArray = 5078,
};

inline constexpr std::int32_t kNoTypmod = -1;

struct Type {
  TypeId id = TypeId::kUnknown;
  // Encoded as in PostgreSQL's RowDescription. An array's typmod applies to its elements.
  std::int32_t typmod = kNoTypmod;
  // A domain, or an array of one, whose values are those of id and typmod that satisfy its
  // constraints. Only binding and the catalog depend on it.
  TypeId domain = TypeId::kNone;

  [[nodiscard]] bool is_domain() const { return domain != TypeId::kNone; }
  [[nodiscard]] Type get_base_type() const { return {id, typmod}; }
  // Returns the type as SQL names it.
  [[nodiscard]] TypeId get_declared_id() const { return is_domain() ? domain : id; }

  friend bool operator==(Type, Type) = default;
};

struct RecordField {
  std::string name;
  Type type;

  bool operator==(const RecordField&) const = default;
};

// Each value is the pg_type.typcategory code.
enum class TypeCategory : char {
  kArray = 'A',
  kBoolean = 'B',
  kComposite = 'C',
  kDatetime = 'D',
  kEnum = 'E',
  kNetwork = 'I',
  kNumeric = 'N',
  kPseudo = 'P',
  kString = 'S',
  kTimespan = 'T',
  kUser = 'U',
  kBitString = 'V',
  kUnknown = 'X',
  kInternal = 'Z',
};

struct TypeInfo {
  TypeId id;
  std::string_view name;      // As in pg_type: "int4", "_int4".
  std::string_view sql_name;  // As in error messages: "integer", "integer[]".
  TypeCategory category;
  bool is_preferred;
  std::int16_t length;  // pg_type.typlen, as sent in RowDescription.
  std::optional<TypeId> element_type;
  std::optional<TypeId> array_type;
};

[[nodiscard]] TypeInfo get_type_info(TypeId id);

// Returns every built-in type, including array types and pseudo-types.
[[nodiscard]] std::span<const TypeInfo> get_all_types();

[[nodiscard]] constexpr std::uint32_t get_oid(TypeId id) {
  return static_cast<std::uint32_t>(id);
}

// Accepts every id of an enumerated or composite type, but none of a domain.
[[nodiscard]] std::optional<TypeId> find_type_by_oid(std::uint32_t oid);

[[nodiscard]] bool is_polymorphic_type(TypeId id);

[[nodiscard]] inline bool is_array_type(TypeId id) {
  return get_type_info(id).element_type.has_value();
}

// Returns the element type of an array type, and any other type itself.
[[nodiscard]] inline TypeId get_scalar_type(TypeId id) {
  return get_type_info(id).element_type.value_or(id);
}

// Fails with kFeatureNotSupported if element_type is an array type, and with kUndefinedObject if
// it has no array type.
[[nodiscard]] Result<TypeId> find_array_type(TypeId element_type);

// Resolves a type name as the parser reports it ("int4", "bpchar", "timestamptz"; no schema) and
// its modifiers, such as {16, 2} for numeric(16, 2). Fails with kFeatureNotSupported for a
// PostgreSQL type that is not implemented, and with kUndefinedObject for any other unknown name.
[[nodiscard]] Result<Type> resolve_type(std::string_view name,
                                        std::span<const std::int32_t> modifiers = {},
                                        bool is_array = false);

// Includes the PostgreSQL types that are not implemented.
[[nodiscard]] bool is_built_in_type_name(std::string_view name);

// Returns the SQL spelling, such as "character varying(40)". A user type has only the name of
// its kind, such as "enum".
[[nodiscard]] std::string format_type(Type type);

// Like format_type, but always reads back as type: "character" alone would mean character(1).
[[nodiscard]] std::string format_declared_type(Type type);

}  // namespace quorate
