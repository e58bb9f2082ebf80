#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "types/bytes.h"
#include "types/formats/bytes_format.h"
#include "types/type.h"
#include "types/value.h"

// The big-endian format of the fixed-width types, which the wire protocol and stored rows share.

namespace quorate {

[[nodiscard]] constexpr std::optional<std::size_t> get_fixed_width(TypeId type) {
  using enum TypeId;
  switch (type) {
    case kBool:
    case kChar:
      return 1;
    case kInt2:
      return 2;
    case kInt4:
    case kFloat4:
    case kDate:
    case kOid:
    case kRegclass:
    case kRegtype:
    case kRegnamespace:
      return 4;
    case kInt8:
    case kXid8:
    case kLsn:
    case kFloat8:
    case kTime:
    case kTimestamp:
    case kTimestampTz:
      return 8;
    case kInterval:
    case kUuid:
      return 16;
    default:
      return std::nullopt;
  }
}

// Both require a type with a fixed width. Reading does not check the range of dates and times.
void append_fixed_width(TypeId type, const Value& value, std::string& output);
[[nodiscard]] Value read_fixed_width(TypeId type, ByteReader& reader);

}  // namespace quorate
