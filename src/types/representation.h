#pragma once

#include <cstdint>
#include <string_view>

#include "types/enum_type.h"
#include "types/type.h"

namespace quorate {

// The classes of types that share their comparison, hash and key encoding.
enum class Representation : std::uint8_t {
  kInteger,
  kUnsignedInteger,
  kFloat,
  kNumeric,
  kString,
  kPaddedString,  // Trailing spaces are insignificant.
  kInterval,
  kJsonb,
  kArray,
  kRecord,
};

[[nodiscard]] constexpr Representation get_representation(TypeId type) {
  using enum TypeId;
  switch (type) {
    case kBool:
    case kInt2:
    case kInt4:
    case kInt8:
    case kOid:
    case kRegclass:
    case kRegtype:
    case kRegnamespace:
    case kDate:
    case kTime:
    case kTimestamp:
    case kTimestampTz:
      return Representation::kInteger;
    case kXid8:
    case kLsn:
      return Representation::kUnsignedInteger;
    case kFloat4:
    case kFloat8:
      return Representation::kFloat;
    case kNumeric:
      return Representation::kNumeric;
    case kText:
    case kVarchar:
    case kName:
    case kRegproc:
    case kRegprocedure:
    case kChar:
    case kUnknown:
    case kBytea:
    case kUuid:
    case kInet:
    case kCidr:
    case kBit:
    case kVarbit:
    case kJson:
    case kVoid:
      return Representation::kString;
    case kBpchar:
      return Representation::kPaddedString;
    case kInterval:
      return Representation::kInterval;
    case kJsonb:
      return Representation::kJsonb;
    default:
      if (is_record_type(type)) return Representation::kRecord;
      return is_enum_type(type) ? Representation::kString : Representation::kArray;
  }
}

[[nodiscard]] constexpr bool is_integer_type(TypeId type) {
  return type == TypeId::kInt2 || type == TypeId::kInt4 || type == TypeId::kInt8;
}

[[nodiscard]] constexpr bool is_float_type(TypeId type) {
  return type == TypeId::kFloat4 || type == TypeId::kFloat8;
}

[[nodiscard]] constexpr bool is_bit_type(TypeId type) {
  return type == TypeId::kBit || type == TypeId::kVarbit;
}

[[nodiscard]] constexpr bool is_oid_type(TypeId type) {
  return type == TypeId::kOid || type == TypeId::kRegclass || type == TypeId::kRegtype ||
         type == TypeId::kRegnamespace;
}

[[nodiscard]] constexpr std::string_view trim_padding(std::string_view text) {
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

}  // namespace quorate
