#include "types/wire_format.h"

#include <re2/re2.h>

#include "types/datetime/calendar.h"
#include "types/datetime/datetime_format.h"
#include "types/datetime/datetime_parser.h"
#include "types/datetime/interval_parser.h"
#include "types/formats/array_format.h"
#include "types/formats/bit_format.h"
#include "types/formats/bytes_format.h"
#include "types/formats/fixed_width_format.h"
#include "types/formats/float_format.h"
#include "types/formats/integer_format.h"
#include "types/formats/lsn_format.h"
#include "types/formats/network_format.h"
#include "types/formats/record_format.h"
#include "types/json/json_format.h"
#include "types/numeric/numeric_format.h"
#include "types/representation.h"
#include "types/routine_signature.h"
#include "types/size_limits.h"
#include "types/text.h"
#include "types/typmod.h"
#include "types/utf8.h"

namespace quorate {
namespace {

using enum TypeId;

// There is no catalog of functions, and array_in is the only one that pg_type names.
Result<Value> parse_function_signature(std::string_view text, const EvaluationContext& context) {
  static const RE2 kArrayInput(
      R"((?i)\s*(pg_catalog\.)?array_in\s*\(\s*cstring\s*,\s*oid\s*,\s*int(4|eger)?\s*\)\s*)");
  if (RE2::FullMatch(text, kArrayInput)) return Value::from_string("array_in(cstring,oid,integer)");
  if (context.object_names == nullptr) {
    return make_error(ErrorCode::kFeatureNotSupported, R"(regprocedure "{}" needs a catalog)",
                      text);
  }
  const std::uint32_t oid = TRY(context.object_names->resolve_oid(kRegprocedure, text));
  return Value::from_string(
      context.object_names->find_stored_signature(oid).value_or(std::string(text)));
}

// A name that is no user-defined routine, such as array_in, stays as it is.
Value parse_function_name(std::string_view text, ObjectNameResolver* names) {
  if (text.starts_with("pg_catalog.")) return Value::from_string(text.substr(text.find('.') + 1));
  const std::optional<std::string> signature =
      names == nullptr
          ? std::nullopt
          : names->find_stored_signature(names->resolve_oid(kRegproc, text).value_or(0));
  return Value::from_string(signature ? get_signature_name(*signature) : text);
}

std::string format_signature(std::string_view signature, ObjectNameResolver* names) {
  return names == nullptr ? std::string(signature) : names->format_stored_signature(signature);
}

constexpr char kJsonbWireVersion = 1;

Result<Value> parse_enum(TypeId type, std::string_view label, const EvaluationContext& context) {
  const std::span<const std::string> values = context.object_names->list_enum_values(type);
  const auto value = std::ranges::find(values, label, get_enum_label);
  if (value != values.end()) return Value::from_string(*value);
  return make_error(ErrorCode::kInvalidTextRepresentation,
                    R"(invalid input value for enum {}: "{}")",
                    format_value(kRegtype, Value::from_integer(get_oid(type)), context), label);
}

std::string_view get_text(TypeId type, const Value& value) {
  return is_enum_type(type) ? get_enum_label(value.get_string()) : value.get_string();
}

Result<Value> parse_valid_text(Type type, std::string_view text, const EvaluationContext& context) {
  switch (type.id) {
    case kBool:
      return Value::from_bool(TRY(parse_bool(text)));
    case kInt2:
    case kInt4:
    case kInt8:
    case kOid:
    case kXid8:
      return Value::from_integer(TRY(parse_integer(type.id, text)));
    case kRegclass:
    case kRegtype:
    case kRegnamespace:
      return Value::from_integer(TRY(parse_object_name(type.id, text, context)));
    case kFloat4:
    case kFloat8:
      return Value::from_float(TRY(parse_float(type.id, text)));
    case kNumeric:
      return parse_numeric(text);
    case kText:
    case kVarchar:
    case kBpchar:
    case kUnknown:
      return Value::from_string(text);
    case kName:
      return Value::from_string(truncate_to_bytes(text, kMaxNameBytes));
    case kRegproc:
      return parse_function_name(text, context.object_names);
    case kRegprocedure:
      return parse_function_signature(text, context);
    case kChar:
      return Value::from_string(TRY(parse_char(text)));
    case kBytea: {
      const std::string bytes = TRY(parse_bytea(text));
      TRY(check_value_size(bytes.size()));
      return Value::from_string(bytes);
    }
    case kInet:
    case kCidr:
      return Value::from_string(TRY(parse_network(type.id, text)));
    case kBit:
    case kVarbit:
      return Value::from_string(TRY(parse_bits(text)));
    case kLsn:
      return Value::from_integer(static_cast<std::int64_t>(TRY(parse_lsn(text))));
    case kUuid:
      return Value::from_string(TRY(parse_uuid(text)));
    case kDate:
    case kTime:
    case kTimestamp:
    case kTimestampTz:
      return Value::from_integer(TRY(parse_datetime(type.id, text, context)));
    case kInterval:
      return Value::from_interval(TRY(parse_interval(text, type.typmod)));
    case kJson:
      TRY(validate_json(text, context.limits_json_depth));
      return Value::from_string(text);
    case kJsonb:
      TRY(validate_json(text));
      return make_jsonb(text);
    case kVoid:
      return Value::from_string("");
    default:

      if (is_record_type(type.id)) return parse_record(type.id, text, context);
      if (is_enum_type(type.id)) return parse_enum(type.id, text, context);
      return make_error(ErrorCode::kFeatureNotSupported, "cannot accept a value of type {}",
                        format_type(type));
  }
}

Result<void> check_datetime_range(TypeId type, const Value& value) {
  const std::int64_t integer = value.get_integer();
  if (type == kDate && is_finite_date(integer)) TRY(check_date(integer));
  if ((type == kTimestamp || type == kTimestampTz) && is_finite_timestamp(integer)) {
    TRY(check_timestamp(integer));
  }
  if (type == kTime && (integer < 0 || integer > kMicrosecondsPerDay)) {
    return make_error(ErrorCode::kDatetimeFieldOverflow, "time out of range");
  }
  return {};
}

Result<Value> read_binary(TypeId type, ByteReader& reader, const EvaluationContext& context) {
  if (get_fixed_width(type)) {
    Value value = read_fixed_width(type, reader);
    TRY(check_datetime_range(type, value));
    return value;
  }
  if (type == kNumeric) return read_binary_numeric(reader);
  if (type == kInet || type == kCidr)
    return Value::from_string(TRY(read_binary_network(type, reader)));
  if (is_bit_type(type)) return Value::from_string(TRY(read_packed_bits(reader)));
  if (is_record_type(type)) return read_binary_record(type, reader, context);
  if (is_array_type(type)) return read_binary_array(type, reader, context);
  if (type == kJsonb && reader.read_big_endian<char>() != kJsonbWireVersion) {
    return make_error(ErrorCode::kInvalidBinaryRepresentation, "unsupported jsonb version number");
  }
  const std::string_view bytes = reader.read_bytes(reader.get_remainder().size());
  if (type == kBytea) return Value::from_string(bytes);
  return parse_text({type}, bytes, context);
}

Result<Value> apply_input_typmod(Type type, Result<Value> value) {
  if (!value || type.typmod == kNoTypmod) return value;
  return apply_typmod(type, *value, LengthOverflow::kFail);
}

}  // namespace

Result<Value> parse_text(Type type, std::string_view text, const EvaluationContext& context) {
  // These types check the size of the value, which is smaller than its text.
  const bool is_encoded = type.id == kBytea || is_array_type(type.id) || is_record_type(type.id);
  TRY(is_encoded ? check_row_size(text.size()) : check_value_size(text.size()));
  TRY(validate_utf8(text));
  if (is_array_type(type.id)) return parse_array(type, text, context);
  return apply_input_typmod(type, parse_valid_text(type, text, context));
}

Result<Value> parse_binary(Type type, std::string_view bytes, const EvaluationContext& context) {
  TRY(check_value_size(bytes.size()));
  ByteReader reader(bytes);
  Result<Value> value = read_binary(type.id, reader, context);
  if (value && (reader.has_failed() || !reader.get_remainder().empty())) {
    return make_error(reader.has_failed() ? ErrorCode::kProtocolViolation
                                          : ErrorCode::kInvalidBinaryRepresentation,
                      "incorrect binary data format: {} bytes for type {}", bytes.size(),
                      format_type(type));
  }
  return apply_input_typmod(type, std::move(value));
}

Result<void> append_text(TypeId type, const Value& value, const EvaluationContext& context,
                         std::string& output) {
  switch (type) {
    case kBool:
      output += value.get_bool() ? 't' : 'f';
      break;
    case kInt2:
    case kInt4:
    case kInt8:
    case kOid:
      append_integer(value.get_integer(), output);
      break;
    case kXid8:
      output += std::to_string(static_cast<std::uint64_t>(value.get_integer()));
      break;
    case kRegclass:
    case kRegtype:
    case kRegnamespace:
      append_object_name(type, static_cast<std::uint32_t>(value.get_integer()), context, output);
      break;
    case kRegproc:
    case kRegprocedure:
      output += format_signature(value.get_string(), context.object_names);
      break;
    case kFloat4:
    case kFloat8:
      append_float(type, value.get_float(), context.extra_float_digits, output);
      break;
    case kNumeric:
      append_numeric(value, output);
      break;
    case kChar:
      append_char(value.get_string(), output);
      break;
    case kBytea:
      append_hex(value.get_string(), output += "\\x");
      break;
    case kInet:
    case kCidr:
      output += format_network(type, value.get_string());
      break;
    case kLsn:
      output += format_lsn(static_cast<std::uint64_t>(value.get_integer()));
      break;
    case kUuid:
      append_uuid(value.get_string(), output);
      break;
    case kDate:
      append_date(value.get_integer(), output);
      break;
    case kTime:
      append_time(static_cast<std::uint64_t>(value.get_integer()), output);
      break;
    case kTimestamp:
      append_timestamp(value.get_integer(), nullptr, output);
      break;
    case kTimestampTz:
      append_timestamp(value.get_integer(), &context.time_zone, output);
      break;
    case kInterval:
      if (context.interval_style == IntervalStyle::kIso8601) {
        append_iso_interval(value.get_interval(), output);
      } else {
        append_interval(value.get_interval(), output);
      }
      break;
    default:
      if (is_record_type(type)) return append_record(RecordView(value), context, output);
      if (get_representation(type) == Representation::kArray) {
        return append_array(type, value, context, output);
      }
      output += get_text(type, value);
  }
  return {};
}

void append_binary(TypeId type, const Value& value, std::string& output,
                   ObjectNameResolver* names) {
  if (get_fixed_width(type)) {
    append_fixed_width(type, value, output);
  } else if (type == kNumeric) {
    append_binary_numeric(value, output);
  } else if (type == kInet || type == kCidr) {
    append_binary_network(type, value.get_string(), output);
  } else if (is_bit_type(type)) {
    append_packed_bits(value.get_string(), output);
  } else if (is_record_type(type)) {
    append_binary_record(RecordView(value), output, names);
  } else if (is_array_type(type)) {
    append_binary_array(type, value, output, names);
  } else if (type == kRegproc || type == kRegprocedure) {
    output += format_signature(value.get_string(), names);
  } else {
    if (type == kJsonb) output += kJsonbWireVersion;
    output += get_text(type, value);
  }
}

std::string format_value(TypeId type, const Value& value, const EvaluationContext& context) {
  if (value.is_null()) return "null";
  std::string text;
  static_assert(kMaxRowValueBytes > kMaxValueBytes);
  std::ignore = append_text(type, value, context, text);
  return text;
}

}  // namespace quorate
