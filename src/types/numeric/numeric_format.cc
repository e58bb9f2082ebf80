#include "types/numeric/numeric_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "types/numeric/big_decimal.h"
#include "types/text.h"

namespace quorate {
namespace {

// The sign field of the binary format.
constexpr std::uint16_t kPositiveSign = 0x0000;
constexpr std::uint16_t kNegativeSign = 0x4000;
constexpr std::uint16_t kNanSign = 0xC000;
constexpr std::uint16_t kPositiveInfinitySign = 0xD000;
constexpr std::uint16_t kNegativeInfinitySign = 0xF000;

// The binary format has digits in base 10000, called groups here.
constexpr int kGroupDigits = 4;
constexpr int kGroupBase = 10000;

constexpr std::int64_t kMaxInputExponent = 1'000'000'000;

std::optional<Value> parse_special_numeric(std::string_view text) {
  const std::string word = convert_to_lower(trim_whitespace(text));
  if (word == "nan") return make_special_numeric(NumericClass::kNan);
  TextScanner scanner(word);
  const bool is_negative = scanner.consume_sign();
  if (scanner.get_remainder() != "inf" && scanner.get_remainder() != "infinity") return {};
  return make_special_numeric(is_negative ? NumericClass::kNegativeInfinity
                                          : NumericClass::kPositiveInfinity);
}

// Saturates at kMaxInputExponent.
std::optional<std::int64_t> scan_exponent(TextScanner& scanner) {
  if (!scanner.consume_character('e') && !scanner.consume_character('E')) return 0;
  const bool is_negative = scanner.consume_sign();
  const std::string_view digits = scanner.take_while(is_digit);
  if (digits.empty()) return std::nullopt;
  const std::int64_t magnitude =
      std::min(parse_number<std::int64_t>(digits).value_or(kMaxInputExponent), kMaxInputExponent);
  return is_negative ? -magnitude : magnitude;
}

Result<Value> build_magnitude(std::string_view integer_digits, std::string_view fraction_digits,
                              std::int64_t exponent) {
  const std::int64_t scale = std::ssize(fraction_digits) - exponent;
  if (scale > kMaxNumericScale || exponent >= kMaxInputExponent) {
    return make_numeric_overflow_error();
  }
  if (scale >= 0 && integer_digits.size() + fraction_digits.size() <= kMaxSmallDecimalDigits) {
    std::int64_t coefficient = 0;
    for (const std::string_view digits : {integer_digits, fraction_digits}) {
      for (const char digit : digits) {
        coefficient = (coefficient * 10) + (digit - '0');
      }
    }
    return make_numeric(coefficient, static_cast<int>(scale));
  }
  std::string digits = std::string(integer_digits).append(fraction_digits);
  digits.erase(0, std::min(digits.find_first_not_of('0'), digits.size() - 1));
  if (digits != "0" && std::ssize(digits) - scale > kMaxNumericIntegerDigits) {
    return make_numeric_overflow_error();
  }
  return pack_decimal({mpz_class(digits, 10), static_cast<int>(scale)});
}

// Returns the decimal digits of the coefficient's magnitude.
std::string get_coefficient_digits(const Value& value) {
  if (value.is_small_decimal()) {
    return fmt::format_int(std::abs(value.get_small_decimal().coefficient)).str();
  }
  return mpz_class(abs(unpack_decimal(value).coefficient)).get_str();
}

std::uint16_t get_binary_sign(const Value& value) {
  const bool is_negative = get_numeric_sign(value) < 0;
  if (is_finite_numeric(value)) return is_negative ? kNegativeSign : kPositiveSign;
  if (get_numeric_class(value) == NumericClass::kNan) return kNanSign;
  return is_negative ? kNegativeInfinitySign : kPositiveInfinitySign;
}

Failure make_binary_error(std::string_view field, int value) {
  return make_error(ErrorCode::kInvalidBinaryRepresentation,
                    "invalid {} {} in binary numeric value", field, value);
}

}  // namespace

Result<Value> parse_numeric(std::string_view text) {
  TextScanner scanner(trim_whitespace(text));
  const bool is_negative = scanner.consume_sign();
  const std::string_view integer_digits = scanner.take_while(is_digit);
  const std::string_view fraction_digits =
      scanner.consume_character('.') ? scanner.take_while(is_digit) : "";
  const std::optional<std::int64_t> exponent = scan_exponent(scanner);
  if (!exponent || !scanner.is_at_end() || (integer_digits.empty() && fraction_digits.empty())) {
    if (std::optional<Value> special = parse_special_numeric(text)) return *std::move(special);
    return make_syntax_error(TypeId::kNumeric, text);
  }
  Value magnitude = TRY(build_magnitude(integer_digits, fraction_digits, *exponent));
  return is_negative ? negate_numeric(magnitude) : std::move(magnitude);
}

void append_numeric(const Value& value, std::string& output) {
  if (get_numeric_sign(value) < 0) output += '-';
  if (!is_finite_numeric(value)) {
    output += get_numeric_class(value) == NumericClass::kNan ? "NaN" : "Infinity";
    return;
  }
  const std::string digits = get_coefficient_digits(value);
  const auto scale = static_cast<std::size_t>(get_numeric_scale(value));
  if (digits.size() <= scale) output.append(scale + 1 - digits.size(), '0');
  output += digits;
  if (scale > 0) output.insert(output.size() - scale, 1, '.');
}

Result<Value> read_binary_numeric(ByteReader& reader) {
  const int group_count = reader.read_big_endian<std::uint16_t>();
  const int weight = reader.read_big_endian<std::int16_t>();
  const auto sign = reader.read_big_endian<std::uint16_t>();
  const int scale = reader.read_big_endian<std::uint16_t>();
  if (scale > kMaxNumericScale) return make_binary_error("scale", scale);

  std::string digits = "0";
  for (int index = 0; index < group_count && !reader.has_failed(); ++index) {
    const int group = reader.read_big_endian<std::uint16_t>();
    if (group >= kGroupBase) return make_binary_error("digit", group);
    append_integer(group, digits, kGroupDigits);
  }
  if (sign == kNanSign) return make_special_numeric(NumericClass::kNan);
  if (sign == kPositiveInfinitySign) return make_special_numeric(NumericClass::kPositiveInfinity);
  if (sign == kNegativeInfinitySign) return make_special_numeric(NumericClass::kNegativeInfinity);
  if (sign != kPositiveSign && sign != kNegativeSign) return make_binary_error("sign", sign);

  // Pads or truncates the digits to the display scale.
  const int digit_count = 1 + ((weight + 1) * kGroupDigits) + scale;
  digits.resize(static_cast<std::size_t>(std::max(digit_count, 1)), '0');
  Value magnitude = TRY(build_magnitude(digits, "", -scale));
  return sign == kNegativeSign ? negate_numeric(magnitude) : std::move(magnitude);
}

void append_binary_numeric(const Value& value, std::string& output) {
  auto [digits, exponent] =
      is_finite_numeric(value) ? normalize_numeric(value) : NormalizedDigits();
  const int weight = digits.empty() ? 0 : (exponent - 1) >> 2;
  if (!digits.empty()) {
    digits.insert(0, static_cast<std::size_t>(((weight + 1) * kGroupDigits) - exponent), '0');
  }
  const std::size_t group_count = (digits.size() + kGroupDigits - 1) / kGroupDigits;
  digits.resize(group_count * kGroupDigits, '0');

  append_big_endian(static_cast<std::uint16_t>(group_count), output);
  append_big_endian(static_cast<std::int16_t>(weight), output);
  append_big_endian(get_binary_sign(value), output);
  append_big_endian(static_cast<std::uint16_t>(get_numeric_scale(value)), output);
  for (TextScanner scanner(digits); !scanner.is_at_end();) {
    append_big_endian(parse_number<std::uint16_t>(scanner.take_bytes(kGroupDigits)).value_or(0),
                      output);
  }
}

NormalizedDigits normalize_numeric(const Value& value) {
  std::string digits = get_coefficient_digits(value);
  if (digits == "0") return {};
  const int exponent = static_cast<int>(digits.size()) - get_numeric_scale(value);
  digits.resize(digits.find_last_not_of('0') + 1);
  return {.digits = std::move(digits), .exponent = exponent};
}

}  // namespace quorate
