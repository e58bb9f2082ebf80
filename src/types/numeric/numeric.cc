#include "types/numeric/numeric.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <utility>

#include "types/numeric/big_decimal.h"

namespace quorate {
namespace {

constexpr std::int64_t kMaxCoefficient = std::numeric_limits<std::int64_t>::max();

// Two coefficients at one scale.
template <typename Integer>
struct AlignedPair {
  Integer left;
  Integer right;
  int scale;
};

// The coefficients have magnitudes below 2^123, so their sum cannot overflow.
[[gnu::always_inline]] inline std::optional<AlignedPair<__int128>> align_small(const Value& left,
                                                                               const Value& right) {
  if (!left.is_small_decimal() || !right.is_small_decimal()) return std::nullopt;
  const SmallDecimal first = left.get_small_decimal();
  const SmallDecimal second = right.get_small_decimal();
  if (std::abs(first.scale - second.scale) > kMaxSmallDecimalDigits) return std::nullopt;
  const int scale = std::max(first.scale, second.scale);
  return AlignedPair<__int128>{
      .left = __int128{first.coefficient} * get_power_of_ten(scale - first.scale),
      .right = __int128{second.coefficient} * get_power_of_ten(scale - second.scale),
      .scale = scale};
}

AlignedPair<mpz_class> align_big(const Value& left, const Value& right) {
  const int scale = std::max(get_numeric_scale(left), get_numeric_scale(right));
  const auto align = [scale](const Value& value) {
    return rescale_decimal(unpack_decimal(value), scale, RoundingMode::kTowardZero).coefficient;
  };
  return {.left = align(left), .right = align(right), .scale = scale};
}

bool are_finite(const Value& left, const Value& right) {
  return is_finite_numeric(left) && is_finite_numeric(right);
}

// An operation with a non-finite operand follows IEEE 754, and depends only on the sign of a
// finite operand. These two functions let the hardware apply those rules.

double reduce_to_sign(const Value& value) {
  if (get_numeric_class(value) == NumericClass::kNan) return std::nan("");
  return get_numeric_sign(value) * (is_finite_numeric(value) ? 1.0 : HUGE_VAL);
}

Value expand_special_result(double result) {
  if (std::isnan(result)) return make_special_numeric(NumericClass::kNan);
  if (result == 0) return make_numeric(0);
  return make_special_numeric(result > 0 ? NumericClass::kPositiveInfinity
                                         : NumericClass::kNegativeInfinity);
}

Result<void> check_divisor(const Value& dividend, const Value& divisor) {
  if (reduce_to_sign(divisor) == 0 && get_numeric_class(dividend) != NumericClass::kNan) {
    return make_division_by_zero_error();
  }
  return {};
}

// Rounds halves away from zero.
__int128 divide_and_round(__int128 dividend, std::int64_t divisor) {
  const std::int64_t half = std::abs(divisor) / 2;
  return (dividend + (dividend < 0 ? -half : half)) / divisor;
}

// Returns nullopt unless the result has at most 126 bits. Requires exponent >= 0.
std::optional<__int128> multiply_by_power_of_ten(__int128 number, int exponent) {
  constexpr __int128 kLimit = __int128{1} << 126;
  for (; exponent > 0; exponent -= kMaxSmallDecimalDigits) {
    const std::int64_t factor = get_power_of_ten(std::min(exponent, kMaxSmallDecimalDigits));
    const __int128 bound = kLimit >> std::bit_width(static_cast<std::uint64_t>(factor));
    if (number >= bound || number <= -bound) return std::nullopt;
    number *= factor;
  }
  return number;
}

std::optional<Value> round_wide(WideDecimal decimal, int scale) {
  const int shift = scale - decimal.scale;
  if (scale < 0 || shift < -kMaxSmallDecimalDigits) return std::nullopt;
  const std::optional<__int128> coefficient =
      shift >= 0 ? multiply_by_power_of_ten(decimal.coefficient, shift)
                 : divide_and_round(decimal.coefficient, get_power_of_ten(-shift));
  return coefficient ? std::optional(make_numeric(*coefficient, scale)) : std::nullopt;
}

std::optional<Value> divide_small(const Value& left, const Value& right) {
  if (!left.is_small_decimal() || !right.is_small_decimal()) return std::nullopt;
  const SmallDecimal dividend = left.get_small_decimal();
  const SmallDecimal divisor = right.get_small_decimal();
  const int scale = select_division_scale(dividend, divisor);
  const int shift = scale - dividend.scale + divisor.scale;
  if (divisor.coefficient == 0 || shift < 0) return std::nullopt;
  const std::optional<__int128> scaled = multiply_by_power_of_ten(dividend.coefficient, shift);
  if (!scaled) return std::nullopt;
  return make_numeric(divide_and_round(*scaled, divisor.coefficient), scale);
}

bool has_precision(const Value& rounded, int precision, int scale) {
  if (rounded.is_small_decimal() && scale >= 0) {
    return precision > kMaxSmallDecimalDigits ||
           std::abs(rounded.get_small_decimal().coefficient) < get_power_of_ten(precision);
  }
  if (!is_finite_numeric(rounded)) return get_numeric_class(rounded) == NumericClass::kNan;
  return get_numeric_sign(rounded) == 0 ||
         get_decimal_exponent(unpack_decimal(rounded)) < precision - scale;
}

}  // namespace

Value make_numeric(__int128 coefficient, int scale) {
  if (coefficient >= -kMaxCoefficient && coefficient <= kMaxCoefficient) [[likely]] {
    return Value::from_small_decimal({static_cast<std::int64_t>(coefficient), scale});
  }
  return pack_wide_decimal({coefficient, scale});
}

Value make_special_numeric(NumericClass numeric_class) {
  return Value::from_string(std::string(1, static_cast<char>(numeric_class)));
}

NumericClass get_numeric_class(const Value& value) {
  if (value.is_small_decimal()) return NumericClass::kFinite;
  return static_cast<NumericClass>(value.get_string().front());
}

int get_numeric_sign(const Value& value) {
  if (value.is_small_decimal()) {
    return static_cast<int>(std::clamp<std::int64_t>(value.get_small_decimal().coefficient, -1, 1));
  }
  switch (get_numeric_class(value)) {
    case NumericClass::kNegativeInfinity:
      return -1;
    case NumericClass::kPositiveInfinity:
      return 1;
    case NumericClass::kFinite:
      return sgn(unpack_decimal(value).coefficient);
    default:
      return 0;
  }
}

int get_numeric_scale(const Value& value) {
  if (value.is_small_decimal()) return value.get_small_decimal().scale;
  return is_finite_numeric(value) ? unpack_decimal(value).scale : 0;
}

std::weak_ordering compare_numerics(const Value& left, const Value& right) {
  if (left.is_small_decimal() && right.is_small_decimal() &&
      left.get_small_decimal().scale == right.get_small_decimal().scale) {
    return left.get_small_decimal().coefficient <=> right.get_small_decimal().coefficient;
  }
  if (const auto pair = align_small(left, right)) return pair->left <=> pair->right;
  if (!are_finite(left, right)) return get_numeric_class(left) <=> get_numeric_class(right);
  const auto pair = align_big(left, right);
  return cmp(pair.left, pair.right) <=> 0;
}

Value negate_numeric(const Value& value) {
  if (value.is_small_decimal()) {
    const auto [coefficient, scale] = value.get_small_decimal();
    return make_numeric(-coefficient, scale);
  }
  if (!is_finite_numeric(value)) return expand_special_result(-reduce_to_sign(value));
  const BigDecimal decimal = unpack_decimal(value);
  return pack_valid_decimal({-decimal.coefficient, decimal.scale});
}

Result<Value> add_numerics(const Value& left, const Value& right) {
  if (const auto pair = align_small(left, right)) {
    return make_numeric(pair->left + pair->right, pair->scale);
  }
  if (!are_finite(left, right)) {
    return expand_special_result(reduce_to_sign(left) + reduce_to_sign(right));
  }
  return pack_decimal(add_decimals(unpack_decimal(left), unpack_decimal(right)));
}

Result<Value> subtract_numerics(const Value& left, const Value& right) {
  if (const auto pair = align_small(left, right)) {
    return make_numeric(pair->left - pair->right, pair->scale);
  }
  return add_numerics(left, negate_numeric(right));
}

Result<Value> multiply_numerics(const Value& left, const Value& right) {
  const int scale = get_numeric_scale(left) + get_numeric_scale(right);
  if (left.is_small_decimal() && right.is_small_decimal() && scale <= kMaxNumericScale) {
    return make_numeric(
        __int128{left.get_small_decimal().coefficient} * right.get_small_decimal().coefficient,
        scale);
  }
  if (!are_finite(left, right)) {
    return expand_special_result(reduce_to_sign(left) * reduce_to_sign(right));
  }
  const BigDecimal product = multiply_decimals(unpack_decimal(left), unpack_decimal(right));
  return pack_decimal(
      rescale_decimal(product, std::min(scale, kMaxNumericScale), RoundingMode::kHalfAwayFromZero));
}

Result<Value> divide_numerics(const Value& left, const Value& right) {
  if (std::optional<Value> quotient = divide_small(left, right)) return *std::move(quotient);
  TRY(check_divisor(left, right));
  if (!are_finite(left, right)) {
    return expand_special_result(reduce_to_sign(left) / reduce_to_sign(right));
  }
  return pack_decimal(compute_quotient(unpack_decimal(left), unpack_decimal(right)));
}

Result<Value> divide_numerics_truncated(const Value& left, const Value& right) {
  if (!are_finite(left, right)) return divide_numerics(left, right);
  TRY(check_divisor(left, right));
  return pack_decimal(
      divide_decimals(unpack_decimal(left), unpack_decimal(right), 0, RoundingMode::kTowardZero));
}

Result<Value> compute_numeric_remainder(const Value& left, const Value& right) {
  TRY(check_divisor(left, right));
  if (const auto pair = align_small(left, right)) {
    return make_numeric(pair->left % pair->right, pair->scale);
  }
  if (!is_finite_numeric(left) || get_numeric_class(right) == NumericClass::kNan) {
    return make_special_numeric(NumericClass::kNan);
  }
  if (!is_finite_numeric(right)) return left;
  const auto pair = align_big(left, right);
  return pack_decimal({pair.left % pair.right, pair.scale});
}

Result<Value> round_numeric(const Value& value, int scale, RoundingMode mode) {
  if (value.is_small_decimal() && value.get_small_decimal().scale == scale) return value;
  scale = std::clamp(scale, -kMaxNumericIntegerDigits - 1, kMaxNumericScale);
  if (const auto wide = unpack_wide_decimal(value);
      wide && mode == RoundingMode::kHalfAwayFromZero) {
    if (auto rounded = round_wide(*wide, scale)) return *std::move(rounded);
  }
  if (!is_finite_numeric(value)) return value;
  return pack_decimal(rescale_decimal(unpack_decimal(value), scale, mode));
}

Result<Value> fit_numeric(const Value& value, int precision, int scale) {
  Result<Value> rounded = round_numeric(value, scale);
  if (!rounded || has_precision(*rounded, precision, scale)) return rounded;
  Failure failure = make_error(ErrorCode::kNumericValueOutOfRange, "numeric field overflow");
  failure.value()->detail =
      fmt::format("A value of type numeric({},{}) must round to a magnitude below 10^{}.",
                  precision, scale, precision - scale);
  return failure;
}

std::optional<std::int64_t> convert_numeric_to_integer(const Value& value) {
  const Result<Value> rounded = round_numeric(value, 0);
  if (!rounded) return std::nullopt;
  if (rounded->is_small_decimal()) return rounded->get_small_decimal().coefficient;
  const mpz_class integer = unpack_decimal(*rounded).coefficient;
  return integer.fits_slong_p() ? std::optional(integer.get_si()) : std::nullopt;
}

Failure make_division_by_zero_error() {
  return make_error(ErrorCode::kDivisionByZero, "division by zero");
}

}  // namespace quorate
