#include "types/numeric/big_decimal.h"

#include <algorithm>
#include <climits>
#include <string>

#include "types/bytes.h"

namespace quorate {
namespace {

constexpr std::size_t kHeaderBytes = 4;

mpz_class divide_rounded(const mpz_class& dividend, const mpz_class& divisor, RoundingMode mode) {
  mpz_class quotient;
  mpz_class remainder;
  mpz_tdiv_qr(quotient.get_mpz_t(), remainder.get_mpz_t(), dividend.get_mpz_t(),
              divisor.get_mpz_t());
  const int direction = sgn(remainder) * sgn(divisor);
  const bool rounds_away =
      (mode == RoundingMode::kHalfAwayFromZero && 2 * abs(remainder) >= abs(divisor)) ||
      (mode == RoundingMode::kFloor && direction < 0) ||
      (mode == RoundingMode::kCeiling && direction > 0);
  if (rounds_away) quotient += direction;
  return quotient;
}

// Exact, or one too large.
int estimate_digit_count(const mpz_class& number) {
  return static_cast<int>(mpz_sizeinbase(number.get_mpz_t(), 10));
}

using Magnitude = unsigned __int128;

Magnitude get_magnitude(__int128 number) {
  return number < 0 ? -static_cast<Magnitude>(number) : number;
}

std::string make_header(bool is_negative, int scale) {
  return {static_cast<char>(NumericClass::kFinite), static_cast<char>(is_negative),
          static_cast<char>(scale / 256), static_cast<char>(scale % 256)};
}

struct PackedDecimal {
  bool is_negative;
  int scale;
  // Big-endian.
  std::string_view magnitude;
};

PackedDecimal split_packed_decimal(const Value& value) {
  ByteReader reader(value.get_string().substr(1));
  return {reader.read_big_endian<std::uint8_t>() != 0, reader.read_big_endian<std::uint16_t>(),
          reader.get_remainder()};
}

template <typename Decimal>
int select_scale_of_quotient(const Decimal& dividend, const Decimal& divisor) {
  const LeadingGroup left = get_leading_group(dividend);
  const LeadingGroup right = get_leading_group(divisor);
  const int quotient_weight = left.weight - right.weight - (left.digit <= right.digit ? 1 : 0);
  return std::min(
      std::max({kMinSignificantDigits - (4 * quotient_weight), dividend.scale, divisor.scale}),
      kMaxResultScale);
}

}  // namespace

BigDecimal unpack_decimal(const Value& value) {
  if (value.is_small_decimal()) {
    const auto [coefficient, scale] = value.get_small_decimal();
    return {.coefficient = coefficient, .scale = scale};
  }
  const auto [is_negative, scale, magnitude] = split_packed_decimal(value);
  BigDecimal decimal{.scale = scale};
  mpz_import(decimal.coefficient.get_mpz_t(), magnitude.size(), 1, 1, 1, 0, magnitude.data());
  if (is_negative) decimal.coefficient = -decimal.coefficient;
  return decimal;
}

Result<Value> pack_decimal(BigDecimal decimal) {
  const bool is_near_limit =
      decimal.coefficient != 0 &&
      estimate_digit_count(decimal.coefficient) - decimal.scale > kMaxNumericIntegerDigits;
  if (decimal.scale > kMaxNumericScale ||
      (is_near_limit && get_decimal_exponent(decimal) >= kMaxNumericIntegerDigits)) {
    return make_numeric_overflow_error();
  }
  if (decimal.scale < 0) decimal = rescale_decimal(decimal, 0, RoundingMode::kTowardZero);
  return pack_valid_decimal(decimal);
}

Value pack_valid_decimal(const BigDecimal& decimal) {
  const std::size_t bit_count = mpz_sizeinbase(decimal.coefficient.get_mpz_t(), 2);
  if (bit_count < 64) {
    return Value::from_small_decimal({decimal.coefficient.get_si(), decimal.scale});
  }
  std::string bytes = make_header(decimal.coefficient < 0, decimal.scale);
  bytes.resize(kHeaderBytes + ((bit_count + CHAR_BIT - 1) / CHAR_BIT));
  mpz_export(&bytes[kHeaderBytes], nullptr, 1, 1, 1, 0, decimal.coefficient.get_mpz_t());
  return Value::from_string(bytes);
}

Value pack_wide_decimal(WideDecimal decimal) {
  std::array<char, kHeaderBytes + sizeof(__int128)> bytes{};
  auto* start = bytes.end();
  for (Magnitude rest = get_magnitude(decimal.coefficient); rest != 0; rest >>= CHAR_BIT) {
    *--start = static_cast<char>(rest);
  }
  start -= kHeaderBytes;
  std::ranges::copy(make_header(decimal.coefficient < 0, decimal.scale), start);
  return Value::from_string({start, bytes.end()});
}

std::optional<WideDecimal> unpack_wide_decimal(const Value& value) {
  if (value.is_small_decimal()) {
    return WideDecimal{value.get_small_decimal().coefficient, value.get_small_decimal().scale};
  }
  if (!is_finite_numeric(value)) return std::nullopt;
  const auto [is_negative, scale, magnitude] = split_packed_decimal(value);
  if (magnitude.size() >= sizeof(__int128)) return std::nullopt;
  __int128 coefficient = 0;
  for (const char byte : magnitude) {
    coefficient = (coefficient * 256) + static_cast<std::uint8_t>(byte);
  }
  return WideDecimal{is_negative ? -coefficient : coefficient, scale};
}

bool is_valid_packed_decimal(std::string_view bytes) {
  if (bytes.empty()) return false;
  const auto numeric_class = static_cast<NumericClass>(bytes.front());
  if (numeric_class == NumericClass::kFinite) return bytes.size() > kHeaderBytes;
  return numeric_class <= NumericClass::kNan && bytes.size() == 1;
}

mpz_class compute_power_of_ten(int exponent) {
  mpz_class power;
  mpz_ui_pow_ui(power.get_mpz_t(), 10, static_cast<unsigned>(exponent));
  return power;
}

BigDecimal rescale_decimal(const BigDecimal& decimal, int scale, RoundingMode mode) {
  if (decimal.coefficient == 0) return {.scale = scale};
  if (scale >= decimal.scale) {
    return {decimal.coefficient * compute_power_of_ten(scale - decimal.scale), scale};
  }
  return {divide_rounded(decimal.coefficient, compute_power_of_ten(decimal.scale - scale), mode),
          scale};
}

BigDecimal add_decimals(const BigDecimal& left, const BigDecimal& right) {
  const int scale = std::max(left.scale, right.scale);
  return {rescale_decimal(left, scale, RoundingMode::kTowardZero).coefficient +
              rescale_decimal(right, scale, RoundingMode::kTowardZero).coefficient,
          scale};
}

BigDecimal multiply_decimals(const BigDecimal& left, const BigDecimal& right) {
  return {left.coefficient * right.coefficient, left.scale + right.scale};
}

BigDecimal compute_quotient(const BigDecimal& dividend, const BigDecimal& divisor) {
  return divide_decimals(dividend, divisor, select_division_scale(dividend, divisor),
                         RoundingMode::kHalfAwayFromZero);
}

BigDecimal compute_square_root(const BigDecimal& decimal, int scale) {
  const BigDecimal square = rescale_decimal(decimal, 2 * (scale + 1), RoundingMode::kTowardZero);
  return rescale_decimal({sqrt(square.coefficient), scale + 1}, scale,
                         RoundingMode::kHalfAwayFromZero);
}

BigDecimal divide_decimals(const BigDecimal& dividend, const BigDecimal& divisor, int scale,
                           RoundingMode mode) {
  const int shift = scale - dividend.scale + divisor.scale;
  return {divide_rounded(dividend.coefficient * compute_power_of_ten(std::max(shift, 0)),
                         divisor.coefficient * compute_power_of_ten(std::max(-shift, 0)), mode),
          scale};
}

int get_decimal_exponent(const BigDecimal& decimal) {
  int exponent = estimate_digit_count(decimal.coefficient) - 1;
  if (abs(decimal.coefficient) < compute_power_of_ten(exponent)) --exponent;
  return exponent - decimal.scale;
}

LeadingGroup get_leading_group(const BigDecimal& decimal) {
  if (decimal.coefficient == 0) return {};
  const int weight = get_decimal_exponent(decimal) >> 2;
  const BigDecimal group = rescale_decimal(decimal, -4 * weight, RoundingMode::kTowardZero);
  return {.weight = weight, .digit = std::abs(static_cast<int>(group.coefficient.get_si()))};
}

LeadingGroup get_leading_group(SmallDecimal decimal) {
  if (decimal.coefficient == 0) return {};
  const std::int64_t magnitude = std::abs(decimal.coefficient);
  int exponent = 0;
  while (exponent < kMaxSmallDecimalDigits && magnitude >= get_power_of_ten(exponent + 1)) {
    ++exponent;
  }
  const int weight = (exponent - decimal.scale) >> 2;
  const int shift = decimal.scale + (4 * weight);
  return {.weight = weight,
          .digit = static_cast<int>(shift >= 0 ? magnitude / get_power_of_ten(shift)
                                               : magnitude * get_power_of_ten(-shift))};
}

int select_division_scale(const BigDecimal& dividend, const BigDecimal& divisor) {
  return select_scale_of_quotient(dividend, divisor);
}

int select_division_scale(SmallDecimal dividend, SmallDecimal divisor) {
  return select_scale_of_quotient(dividend, divisor);
}

Failure make_numeric_overflow_error() {
  return make_error(ErrorCode::kNumericValueOutOfRange, "value overflows numeric format");
}

}  // namespace quorate
