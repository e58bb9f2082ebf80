#include "types/storage_encoding.h"

#include <cstdint>
#include <vector>

#include "base/check.h"
#include "types/array.h"
#include "types/bytes.h"
#include "types/formats/bit_format.h"
#include "types/formats/fixed_width_format.h"
#include "types/numeric/big_decimal.h"
#include "types/record.h"
#include "types/representation.h"
#include "types/typmod.h"

// docs/types.md specifies the bytes.

namespace quorate {
namespace {

// Differs from every NumericClass, with which the other numerics start.
constexpr char kSmallDecimalTag = 0x7F;

void append_coefficient(const Value& value, int scale, std::string& row) {
  const bool is_nan = get_numeric_class(value) == NumericClass::kNan;
  CHECK(is_nan || (value.is_small_decimal() && value.get_small_decimal().scale == scale),
        "numeric value was not cast to the scale {} of its column", scale);
  append_big_endian(is_nan ? kNanCoefficient : value.get_small_decimal().coefficient, row);
}

Value read_coefficient(ByteReader& reader, int scale) {
  const auto coefficient = reader.read_big_endian<std::int64_t>();
  if (coefficient == kNanCoefficient) return make_special_numeric(NumericClass::kNan);
  return Value::from_small_decimal({.coefficient = coefficient, .scale = scale});
}

std::string encode_small_decimal(SmallDecimal decimal) {
  std::string bytes(1, kSmallDecimalTag);
  append_big_endian(static_cast<std::uint16_t>(decimal.scale), bytes);
  append_big_endian(decimal.coefficient, bytes);
  return bytes;
}

std::string encode_array(Type type, const Value& array) {
  std::string bytes;
  for (const Value& element : array.get_array()) {
    bytes += static_cast<char>(element.is_null());
    if (!element.is_null()) append_stored({get_element_type(type.id), type.typmod}, element, bytes);
  }
  return bytes;
}

// An OID takes two bytes, or six if it needs more.
std::string encode_record(RecordView record) {
  std::string bytes;
  for (std::size_t index = 0; index < record.get_fields().size(); ++index) {
    const TypeId type = record.get_field_type(index);
    const Value& field = record.get_fields()[index];
    append_big_endian<std::uint16_t>(is_user_type(type) ? 0 : get_oid(type), bytes);
    if (is_user_type(type)) append_big_endian(get_oid(type), bytes);
    bytes += static_cast<char>(field.is_null());
    if (!field.is_null()) append_stored({type}, field, bytes);
  }
  return bytes;
}

Value read_value(Type type, ByteReader& reader);

Value read_record(TypeId type, ByteReader& content) {
  std::vector<TypeId> field_types;
  std::vector<Value> fields;
  while (!content.get_remainder().empty()) {
    const auto short_oid = content.read_big_endian<std::uint16_t>();
    const std::optional<TypeId> field_type =
        find_type_by_oid(short_oid != 0 ? short_oid : content.read_big_endian<std::uint32_t>());
    if (!field_type || is_polymorphic_type(*field_type)) {
      content.mark_failed();
      return {};
    }
    field_types.push_back(*field_type);
    const bool is_null = content.read_big_endian<std::uint8_t>() != 0;
    fields.push_back(is_null ? Value() : read_value({*field_type}, content));
  }
  Result<Value> record = make_record(type, field_types, fields);
  if (!record) content.mark_failed();
  return std::move(record).value_or(Value());
}

// Requires a type without a fixed width.
bool is_stored_as_string(TypeId type) {
  return type != TypeId::kNumeric && !is_bit_type(type) && !is_record_type(type) &&
         get_representation(type) != Representation::kArray;
}

Value read_numeric(ByteReader& content) {
  if (content.get_remainder().starts_with(kSmallDecimalTag)) {
    content.read_bytes(1);
    return read_coefficient(content, content.read_big_endian<std::uint16_t>());
  }
  if (!is_valid_packed_decimal(content.get_remainder())) content.mark_failed();
  return Value::from_string(content.get_remainder());
}

Value read_array(Type type, ByteReader& content) {
  std::vector<Value> elements;
  while (!content.get_remainder().empty()) {
    const bool is_null = content.read_big_endian<std::uint8_t>() != 0;
    elements.push_back(is_null ? Value()
                               : read_value({get_element_type(type.id), type.typmod}, content));
  }
  return Value::from_array(std::move(elements));
}

Value read_value(Type type, ByteReader& reader) {
  if (get_fixed_width(type.id)) return read_fixed_width(type.id, reader);
  if (const auto scale = get_fixed_scale(type)) return read_coefficient(reader, *scale);
  ByteReader content(read_sized(reader));
  if (is_stored_as_string(type.id)) return Value::from_string(content.get_remainder());
  Value value;
  if (type.id == TypeId::kNumeric) {
    value = read_numeric(content);
  } else if (is_bit_type(type.id)) {
    const Result<std::string> bits = read_packed_bits(content);
    if (!bits) content.mark_failed();
    value = Value::from_string(bits.value_or(""));
  } else {
    value = is_record_type(type.id) ? read_record(type.id, content) : read_array(type, content);
  }
  if (content.has_failed()) reader.mark_failed();
  return value;
}

[[gnu::noinline]] Failure make_malformed_error(Type type) {
  return make_error(ErrorCode::kDataCorrupted, "malformed stored value of type {}",
                    format_type(type));
}

Result<void> finish_value(Type type, const ByteReader& reader, std::string_view& row) {
  if (reader.has_failed()) [[unlikely]] {
    return make_malformed_error(type);
  }
  // Copying the view whole would stall on the two stores that have just written it.
  row.remove_prefix(row.size() - reader.get_remainder().size());
  return {};
}

}  // namespace

std::optional<int> get_fixed_scale(Type type) {
  if (type.id != TypeId::kNumeric || type.typmod == kNoTypmod) return std::nullopt;
  const auto [precision, scale] = decode_numeric_typmod(type.typmod);
  return precision <= kMaxSmallDecimalDigits && scale >= 0 ? std::optional(scale) : std::nullopt;
}

void append_stored(Type type, const Value& value, std::string& row) {
  if (get_fixed_width(type.id)) {
    append_fixed_width(type.id, value, row);
  } else if (const auto scale = get_fixed_scale(type)) {
    append_coefficient(value, *scale, row);
  } else if (value.is_small_decimal()) {
    append_sized(encode_small_decimal(value.get_small_decimal()), row);
  } else if (is_bit_type(type.id)) {
    std::string bytes;
    append_packed_bits(value.get_string(), bytes);
    append_sized(bytes, row);
  } else if (is_record_type(type.id)) {
    append_sized(encode_record(RecordView(value)), row);
  } else if (get_representation(type.id) == Representation::kArray) {
    append_sized(encode_array(type, value), row);
  } else {
    append_sized(value.get_string(), row);
  }
}

Result<Value> read_stored(Type type, std::string_view& row) {
  ByteReader reader(row);
  Value value = read_value(type, reader);
  TRY(finish_value(type, reader, row));
  return value;
}

StoredValueDecoder::StoredValueDecoder(Type type) : type_(type) {
  using enum TypeId;
  if (type.id == kInt4 || type.id == kDate) {
    format_ = Format::kInt32;
  } else if (type.id == kInt8 || type.id == kTimestamp || type.id == kTimestampTz) {
    format_ = Format::kInt64;
  } else if (const std::optional<int> scale = get_fixed_scale(type)) {
    format_ = Format::kCoefficient;
    scale_ = *scale;
  } else if (!get_fixed_width(type.id) && is_stored_as_string(type.id)) {
    format_ = Format::kString;
  }
}

Result<void> StoredValueDecoder::decode_any_value(std::string_view encoding, Value& value) const {
  value = TRY(read_stored(type_, encoding));
  return {};
}

}  // namespace quorate
