#pragma once

#include <string>

#include "types/bytes.h"
#include "types/user_type.h"
#include "types/wire_format.h"

// The binary format of an element of an array or a field of a record.

namespace quorate {

// As in PostgreSQL, the OID of a user type is not compared, because it differs between databases.
inline Result<void> check_element_oid(std::uint32_t oid, TypeId expected) {
  constexpr std::uint32_t kFirstUserOid = 10000;
  if (oid == get_oid(expected) || oid >= kFirstUserOid || is_user_type(expected)) return {};
  return make_error(ErrorCode::kDatatypeMismatch,
                    "binary data has element type {} instead of {} ({})", oid, get_oid(expected),
                    format_type({expected}));
}

// Returns NULL if reader fails.
inline Result<Value> read_binary_element(Type type, ByteReader& reader,
                                         const EvaluationContext& context) {
  const auto size = reader.read_big_endian<std::int32_t>();
  if (size == -1) return Value();
  const std::string_view bytes = reader.read_bytes(static_cast<std::size_t>(size));
  return reader.has_failed() ? Value() : parse_binary(type, bytes, context);
}

inline void append_binary_element(TypeId type, const Value& value, std::string& output,
                                  ObjectNameResolver* names) {
  std::string bytes;
  if (!value.is_null()) append_binary(type, value, bytes, names);
  append_big_endian(value.is_null() ? -1 : static_cast<std::int32_t>(bytes.size()), output);
  output += bytes;
}

}  // namespace quorate
