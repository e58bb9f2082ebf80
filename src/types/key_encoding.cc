#include "types/key_encoding.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "types/array.h"
#include "types/bytes.h"
#include "types/datetime/calendar.h"
#include "types/json/json_view.h"
#include "types/numeric/numeric.h"
#include "types/numeric/numeric_format.h"
#include "types/record.h"
#include "types/representation.h"
#include "types/text.h"
#include "types/typmod.h"

// docs/types.md specifies the bytes. A descending column is the ascending one, complemented.

namespace quorate {
namespace {

constexpr std::uint8_t kNullsFirstByte = 0x00;
constexpr std::uint8_t kNullsLastByte = 0xFF;

// The first byte of an integer holds a small value, or else the number of bytes that follow.
constexpr std::uint8_t kMinusOneHeader = 0x09;
constexpr std::uint8_t kZeroHeader = 0x0A;
constexpr std::uint8_t kLastSmallHeader = 0xF5;

// Precedes a string or an array, whose own first byte could be that of NULL.
constexpr std::uint8_t kSequenceHeader = 0x80;
constexpr std::uint8_t kTerminator = 0x00;
// In a string, 0x00 is written as 0x01 0x01 and 0x01 as 0x01 0x02.
constexpr std::uint8_t kEscape = 0x01;

enum class NumericHeader : std::uint8_t {
  kNegativeInfinity = 1,
  kNegative,
  kZero,
  kPositive,
  kPositiveInfinity,
  kNan,
};

template <typename Byte>
void append_byte(Byte byte, std::string& key) {
  key += static_cast<char>(byte);
}

void complement_suffix(std::size_t start, std::string& key) {
  for (char& byte : std::span(key).subspan(start)) {
    byte = static_cast<char>(~static_cast<unsigned char>(byte));
  }
}

void append_integer_key(std::int64_t number, std::string& key) {
  if (number >= 0 && number <= kLastSmallHeader - kZeroHeader) {
    append_byte(kZeroHeader + number, key);
    return;
  }
  const auto bits = static_cast<std::uint64_t>(number);
  const std::size_t byte_count = (std::bit_width(number < 0 ? ~bits : bits) + 7U) / 8U;
  append_byte(number < 0 ? kMinusOneHeader - byte_count : kLastSmallHeader + byte_count, key);
  append_low_bytes(bits, byte_count, key);
}

// Maps floats to integers in the same order, with one zero and one NaN.
std::int64_t get_float_rank(double number) {
  if (std::isnan(number)) return std::numeric_limits<std::int64_t>::max();
  const auto magnitude = std::bit_cast<std::int64_t>(std::abs(number));
  return number < 0 ? -magnitude : magnitude;
}

// The compiler vectorizes this loop, unlike a search that ends early.
bool needs_escapes(std::string_view bytes) {
  std::uint8_t min_byte = UINT8_MAX;
  for (const char byte : bytes) {
    min_byte = std::min(min_byte, static_cast<std::uint8_t>(byte));
  }
  return min_byte <= kEscape;
}

void append_string_key(std::string_view bytes, std::string& key) {
  append_byte(kSequenceHeader, key);
  const bool has_escapes = needs_escapes(bytes);
  while (true) {
    const auto* const escaped =
        has_escapes
            ? std::ranges::find_if(
                  bytes, [](char byte) { return static_cast<std::uint8_t>(byte) <= kEscape; })
            : bytes.end();
    key += std::string_view(bytes.begin(), escaped);
    if (escaped == bytes.end()) break;
    append_byte(kEscape, key);
    append_byte(*escaped + 1, key);
    bytes = {escaped + 1, bytes.end()};
  }
  append_byte(kTerminator, key);
}

NumericHeader get_numeric_header(const Value& value) {
  if (get_numeric_class(value) == NumericClass::kNan) return NumericHeader::kNan;
  const int distance = get_numeric_sign(value) * (is_finite_numeric(value) ? 1 : 2);
  return static_cast<NumericHeader>(static_cast<int>(NumericHeader::kZero) + distance);
}

void append_numeric_key(const Value& value, std::string& key) {
  const NumericHeader header = get_numeric_header(value);
  append_byte(header, key);
  if (header != NumericHeader::kNegative && header != NumericHeader::kPositive) return;
  const std::size_t start = key.size();
  auto [digits, exponent] = normalize_numeric(value);
  append_integer_key(exponent, key);
  if (digits.size() % 2 != 0) digits += '0';
  for (std::size_t index = 0; index < digits.size(); index += 2) {
    append_byte(1 + ((digits[index] - '0') * 10) + (digits[index + 1] - '0'), key);
  }
  append_byte(kTerminator, key);
  if (header == NumericHeader::kNegative) complement_suffix(start, key);
}

// Containers sort by their number of children first.
void append_json_key(JsonView json, std::string& key) {
  append_byte(json.get_kind(), key);
  if (json.get_kind() == JsonKind::kNumber) {
    append_numeric_key(parse_numeric(json.get_text()).value_or(make_numeric(0)), key);
  } else if (json.is_scalar()) {
    append_string_key(json.decode_text(), key);
  } else if (json.get_kind() == JsonKind::kArray) {
    const std::vector<JsonView> elements = json.get_elements();
    append_integer_key(std::ssize(elements), key);
    for (const JsonView element : elements) {
      append_json_key(element, key);
    }
  } else {
    const std::vector<JsonMember> members = json.get_members();
    append_integer_key(std::ssize(members), key);
    for (const JsonMember& member : members) {
      append_string_key(member.key, key);
      append_json_key(member.value, key);
    }
  }
}

void append_jsonb_key(std::string_view text, std::string& key) {
  std::string content;
  // In PostgreSQL, an empty array at the top level sorts before every other value.
  if (text != "[]") append_json_key(JsonView(text), content);
  append_string_key(content, key);
}

// The OIDs give an order even to records whose fields have different types.
void append_record_key(RecordView record, std::string& key) {
  std::string content;
  for (std::size_t index = 0; index < record.get_fields().size(); ++index) {
    append_integer_key(get_oid(record.get_field_type(index)), content);
    append_key(record.get_field_type(index), record.get_fields()[index], {}, content);
  }
  append_string_key(content, key);
}

void append_ascending_key(TypeId type, const Value& value, std::string& key) {
  switch (get_representation(type)) {
    case Representation::kInteger:
      append_integer_key(value.get_integer(), key);
      break;
    case Representation::kUnsignedInteger:
      append_integer_key(value.get_integer() ^ std::numeric_limits<std::int64_t>::min(), key);
      break;
    case Representation::kFloat:
      append_integer_key(get_float_rank(value.get_float()), key);
      break;
    case Representation::kNumeric:
      append_numeric_key(value, key);
      break;
    case Representation::kString:
      append_string_key(value.get_string(), key);
      break;
    case Representation::kPaddedString:
      append_string_key(trim_padding(value.get_string()), key);
      break;
    case Representation::kInterval: {
      const Interval interval = value.get_interval();
      append_integer_key((std::int64_t{interval.months} * kDaysPerMonth) + interval.days +
                             get_date_of(interval.microseconds),
                         key);
      append_integer_key(get_time_of(interval.microseconds), key);
      break;
    }
    case Representation::kRecord:
      append_record_key(RecordView(value), key);
      break;
    case Representation::kJsonb:
      append_jsonb_key(value.get_string(), key);
      break;
    case Representation::kArray:
      append_byte(kSequenceHeader, key);
      for (const Value& element : value.get_array()) {
        append_key(get_element_type(type), element, {}, key);
      }
      append_byte(kTerminator, key);
      break;
  }
}

// Decodes one column. Malformed input marks the reader as failed.
class KeyReader {
 public:
  KeyReader(std::string_view key, KeyOrder order)
      : reader_(key),
        mask_(order.is_descending ? 0xFF : 0x00),
        null_byte_(order.nulls_first ? kNullsFirstByte : kNullsLastByte) {}

  bool consume_null() { return consume_byte(null_byte_ ^ mask_); }

  Value read_value(Type type) {
    switch (get_representation(type.id)) {
      case Representation::kInteger:
        return Value::from_integer(read_integer());
      case Representation::kNumeric:
        return read_numeric(decode_numeric_typmod(type.typmod).scale);
      default:
        return read_string();
    }
  }

  void skip_value(TypeId type) {
    switch (get_representation(type)) {
      case Representation::kInterval:
        read_integer();
        [[fallthrough]];
      case Representation::kInteger:
      case Representation::kUnsignedInteger:
      case Representation::kFloat:
        read_integer();
        break;
      case Representation::kNumeric:
        read_numeric_text();
        break;
      case Representation::kArray:
        read_byte();
        while (!reader_.has_failed() && !consume_byte(kTerminator)) {
          if (!consume_byte(kNullsLastByte)) skip_value(get_element_type(type));
        }
        break;
      default:
        take_terminated_bytes();
    }
  }

  // Advances key past the column.
  Result<void> finish_column(std::string_view& key) const {
    if (reader_.has_failed()) return make_error(ErrorCode::kDataCorrupted, "malformed index key");
    key = reader_.get_remainder();
    return {};
  }

 private:
  [[nodiscard]] std::uint8_t unmask_byte(char byte) const {
    return static_cast<std::uint8_t>(byte) ^ mask_;
  }

  std::uint8_t read_byte() { return unmask_byte(reader_.read_big_endian<char>()); }

  bool consume_byte(std::uint8_t expected) {
    const std::string_view remainder = reader_.get_remainder();
    if (remainder.empty() || unmask_byte(remainder.front()) != expected) return false;
    reader_.read_bytes(1);
    return true;
  }

  // Returns the masked bytes before the next terminator.
  std::string_view take_terminated_bytes() {
    const std::string_view bytes =
        reader_.read_bytes(reader_.get_remainder().find(static_cast<char>(kTerminator ^ mask_)));
    read_byte();
    return bytes;
  }

  std::int64_t read_integer() {
    const std::uint8_t header = read_byte();
    if (header >= kZeroHeader && header <= kLastSmallHeader) return header - kZeroHeader;
    const bool is_negative = header < kZeroHeader;
    const int byte_count = is_negative ? kMinusOneHeader - header : header - kLastSmallHeader;
    if (byte_count > 8) reader_.mark_failed();
    std::uint64_t bits = is_negative ? ~std::uint64_t{0} : 0;
    for (const char byte : reader_.read_bytes(static_cast<std::size_t>(byte_count))) {
      bits = bits << 8U | unmask_byte(byte);
    }
    return static_cast<std::int64_t>(bits);
  }

  Value read_string() {
    if (read_byte() != kSequenceHeader) reader_.mark_failed();
    const std::string_view masked = take_terminated_bytes();
    if (mask_ == 0 && masked.find(kEscape) == std::string_view::npos) {
      return Value::from_string(masked);
    }
    std::string bytes;
    bool is_escaped = false;
    for (const char masked_byte : masked) {
      const std::uint8_t byte = unmask_byte(masked_byte);
      if (is_escaped || byte != kEscape) append_byte(is_escaped ? byte - 1 : byte, bytes);
      is_escaped = !is_escaped && byte == kEscape;
    }
    return Value::from_string(bytes);
  }

  // Returns the number in the syntax of parse_numeric.
  std::string read_numeric_text() {
    const auto header = static_cast<NumericHeader>(read_byte());
    if (header == NumericHeader::kNegativeInfinity) return "-inf";
    if (header == NumericHeader::kPositiveInfinity) return "inf";
    if (header == NumericHeader::kNan) return "nan";
    if (header == NumericHeader::kZero) return "0";
    const bool is_negative = header == NumericHeader::kNegative;
    if (!is_negative && header != NumericHeader::kPositive) reader_.mark_failed();

    const std::uint8_t column_mask = std::exchange(mask_, is_negative ? ~mask_ : mask_);
    const std::int64_t exponent = read_integer();
    std::string text = is_negative ? "-." : ".";
    for (const char digit_pair : take_terminated_bytes()) {
      append_integer(unmask_byte(digit_pair) - 1, text, 2);
    }
    mask_ = column_mask;
    append_integer(exponent, text += 'e');
    return text;
  }

  Value read_numeric(int scale) {
    Result<Value> value = parse_numeric(read_numeric_text());
    if (value) value = round_numeric(*value, scale);
    if (!value) reader_.mark_failed();
    return std::move(value).value_or(Value());
  }

  ByteReader reader_;
  std::uint8_t mask_;
  std::uint8_t null_byte_;
};

}  // namespace

void append_key(TypeId type, const Value& value, KeyOrder order, std::string& key) {
  if (value.is_null()) {
    append_byte(order.nulls_first ? kNullsFirstByte : kNullsLastByte, key);
    return;
  }
  const std::size_t start = key.size();
  append_ascending_key(type, value, key);
  if (order.is_descending) complement_suffix(start, key);
}

bool is_key_decodable(Type type) {
  const Representation representation = get_representation(type.id);
  return representation == Representation::kInteger || representation == Representation::kString ||
         (representation == Representation::kNumeric && type.typmod != kNoTypmod);
}

Result<Value> read_key(Type type, KeyOrder order, std::string_view& key) {
  KeyReader reader(key, order);
  Value value = reader.consume_null() ? Value() : reader.read_value(type);
  TRY(reader.finish_column(key));
  return value;
}

Result<void> skip_key(TypeId type, KeyOrder order, std::string_view& key) {
  KeyReader reader(key, order);
  if (!reader.consume_null()) reader.skip_value(type);
  return reader.finish_column(key);
}

bool have_same_key_encoding(TypeId left, TypeId right) {
  const auto is_text_type = [](TypeId type) {
    return type == TypeId::kText || type == TypeId::kVarchar || type == TypeId::kName;
  };
  const auto is_network_type = [](TypeId type) {
    return type == TypeId::kInet || type == TypeId::kCidr;
  };
  return left == right || (is_bit_type(left) && is_bit_type(right)) ||
         (is_network_type(left) && is_network_type(right)) ||
         (is_integer_type(left) && is_integer_type(right)) ||
         (is_float_type(left) && is_float_type(right)) ||
         (is_text_type(left) && is_text_type(right));
}

}  // namespace quorate
