#include "types/formats/fixed_width_format.h"

namespace quorate {

using enum TypeId;

void append_fixed_width(TypeId type, const Value& value, std::string& output) {
  switch (type) {
    case kFloat4:
      append_big_endian(static_cast<float>(value.get_float()), output);
      break;
    case kFloat8:
      append_big_endian(value.get_float(), output);
      break;
    case kInterval:
      append_big_endian(value.get_interval().microseconds, output);
      append_big_endian(value.get_interval().days, output);
      append_big_endian(value.get_interval().months, output);
      break;
    case kChar:
      output += value.get_string().empty() ? '\0' : value.get_string().front();
      break;
    case kUuid:
      output += value.get_string();
      break;
    default:
      append_low_bytes(static_cast<std::uint64_t>(value.get_integer()),
                       get_fixed_width(type).value_or(0), output);
  }
}

Value read_fixed_width(TypeId type, ByteReader& reader) {
  switch (type) {
    case kBool:
      return Value::from_bool(reader.read_big_endian<std::uint8_t>() != 0);
    case kInt2:
      return Value::from_integer(reader.read_big_endian<std::int16_t>());
    case kInt4:
    case kDate:
      return Value::from_integer(reader.read_big_endian<std::int32_t>());
    case kOid:
    case kRegclass:
    case kRegtype:
    case kRegnamespace:
      return Value::from_integer(reader.read_big_endian<std::uint32_t>());
    case kFloat4:
      return Value::from_float(reader.read_big_endian<float>());
    case kFloat8:
      return Value::from_float(reader.read_big_endian<double>());
    case kInterval:
      return Value::from_interval({.microseconds = reader.read_big_endian<std::int64_t>(),
                                   .days = reader.read_big_endian<std::int32_t>(),
                                   .months = reader.read_big_endian<std::int32_t>()});
    case kChar: {
      const std::string_view byte = reader.read_bytes(1);
      return Value::from_string(byte.substr(0, byte.find('\0')));
    }
    case kUuid:
      return Value::from_string(reader.read_bytes(kUuidBytes));
    default:
      return Value::from_integer(reader.read_big_endian<std::int64_t>());
  }
}

}  // namespace quorate
