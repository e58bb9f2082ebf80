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

}  // namespace

BigDecimal unpack_decimal(const Value& value) {
  if (value.is_small_decimal()) {
    const auto [coefficient, scale] = value.get_small_decimal();
    return {.coefficient = coefficient, .scale = scale};
  }
  ByteReader reader(value.get_string().substr(1));
  const bool is_negative = reader.read_big_endian<std::uint8_t>() != 0;
  BigDecimal decimal{.scale = reader.read_big_endian<std::uint16_t>()};
  const std::string_view magnitude = reader.get_remainder();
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
  std::string bytes = {static_cast<char>(NumericClass::kFinite),
                       static_cast<char>(decimal.coefficient < 0)};
  append_big_endian(static_cast<std::uint16_t>(decimal.scale), bytes);
  bytes.resize(kHeaderBytes + ((bit_count + CHAR_BIT - 1) / CHAR_BIT));
  mpz_export(&bytes[kHeaderBytes], nullptr, 1, 1, 1, 0, decimal.coefficient.get_mpz_t());
  return Value::from_string(bytes);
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

int select_division_scale(const BigDecimal& dividend, const BigDecimal& divisor) {
  const LeadingGroup left = get_leading_group(dividend);
  const LeadingGroup right = get_leading_group(divisor);
  const int quotient_weight = left.weight - right.weight - (left.digit <= right.digit ? 1 : 0);
  return std::min(
      std::max({kMinSignificantDigits - (4 * quotient_weight), dividend.scale, divisor.scale}),
      kMaxResultScale);
}

Failure make_numeric_overflow_error() {
  return make_error(ErrorCode::kNumericValueOutOfRange, "value overflows numeric format");
}

}  // namespace quorate
