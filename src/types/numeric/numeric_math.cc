#include "types/numeric/numeric_math.h"

#include <algorithm>
#include <boost/multiprecision/mpfr.hpp>
#include <cmath>
#include <limits>
#include <numbers>

#include "types/numeric/big_decimal.h"
#include "types/numeric/numeric_format.h"

namespace quorate {
namespace {

using Real = boost::multiprecision::mpfr_float;

constexpr int kGuardDigits = 40;
// PostgreSQL's bound on the argument of exp, and so on the natural logarithm of a power.
constexpr double kMaxExpArgument = 6000;

// Converts value with enough precision to hold it, and a result of result_digits digits.
Real convert_to_real(const Value& value, int result_digits = 0) {
  std::string text;
  append_numeric(value, text);
  if (text.ends_with("Infinity")) text.resize(text.size() - std::string_view("inity").size());
  return Real(text, static_cast<unsigned>(kGuardDigits + std::max(result_digits, 0)) +
                        static_cast<unsigned>(text.size()));
}

// Evaluates function, whose result has about magnitude digits before the decimal point.
template <typename RealFunction, typename... Values>
Result<Value> evaluate_at_scale(int scale, double magnitude, RealFunction function,
                                const Values&... arguments) {
  const int result_digits = scale + static_cast<int>(std::max(magnitude, 0.0));
  const Real result = function(convert_to_real(arguments, result_digits)...);
  Real scaled = result;
  mpfr_ptr number = scaled.backend().data();
  mpfr_mul_z(number, number, compute_power_of_ten(scale).get_mpz_t(), MPFR_RNDN);
  // Rounding off half of the guard digits first turns a near tie, which comes from the binary
  // approximation of an exact decimal result, back into a tie.
  mpfr_mul_z(number, number, compute_power_of_ten(kGuardDigits / 2).get_mpz_t(), MPFR_RNDN);
  BigDecimal decimal{.scale = scale + (kGuardDigits / 2)};
  mpfr_get_z(decimal.coefficient.get_mpz_t(), number, MPFR_RNDN);
  return pack_decimal(rescale_decimal(decimal, scale, RoundingMode::kHalfAwayFromZero));
}

// Converts the result for a non-finite argument, which is 0, 1 or not finite itself.
Result<Value> convert_limit(const Real& limit) {
  return parse_numeric(fmt::format("{}", isnan(limit) ? std::nan("") : limit.convert_to<double>()));
}

int select_scale(int result_exponent, int minimum_scale) {
  return std::min(std::max(kMinSignificantDigits - result_exponent, minimum_scale),
                  kMaxResultScale);
}

// Returns the estimate of the decimal exponent of ln(value) that decides the result scale.
Result<int> estimate_ln_exponent(const Value& value) {
  if (compare_numerics(value, make_numeric(9, 1)) < 0 ||
      compare_numerics(value, make_numeric(11, 1)) > 0) {
    return static_cast<int>(std::log10(abs(log(convert_to_real(value))).convert_to<double>()));
  }
  const BigDecimal distance = unpack_decimal(TRY(subtract_numerics(value, make_numeric(1))));
  return distance.coefficient == 0 ? 0 : get_decimal_exponent(distance);
}

Result<void> check_numeric_logarithm_argument(const Value& value) {
  if (get_numeric_class(value) == NumericClass::kNan) return {};
  return check_logarithm_argument(get_numeric_sign(value));
}

bool is_integer(const Value& value) {
  if (!is_finite_numeric(value)) return true;
  const NormalizedDigits normalized = normalize_numeric(value);
  return std::ssize(normalized.digits) <= normalized.exponent;
}

bool fits_int4(const Value& value) {
  const std::optional<std::int64_t> integer = convert_numeric_to_integer(value);
  return is_integer(value) && integer && std::in_range<std::int32_t>(*integer);
}

Real compute_real_power(const Real& base, const Real& exponent) {
  Real result = base.precision() > exponent.precision() ? base : exponent;
  mpfr_pow(result.backend().data(), base.backend().data(), exponent.backend().data(), MPFR_RNDN);
  return result;
}

}  // namespace

Result<void> check_sqrt_argument(double value) {
  if (!(value < 0)) return {};
  return make_error(ErrorCode::kInvalidArgumentForPower,
                    "cannot take square root of a negative number");
}

Result<void> check_logarithm_argument(double value) {
  if (!(value <= 0)) return {};
  return make_error(ErrorCode::kInvalidArgumentForLogarithm, "cannot take logarithm of {}",
                    value == 0 ? "zero" : "a negative number");
}

Result<void> check_power_arguments(double base, double exponent, bool is_exponent_integer) {
  if (base == 0 && exponent < 0) {
    return make_error(ErrorCode::kInvalidArgumentForPower,
                      "zero raised to a negative power is undefined");
  }
  if (base < 0 && !is_exponent_integer) {
    return make_error(ErrorCode::kInvalidArgumentForPower,
                      "a negative number raised to a non-integer power is not a real number");
  }
  return {};
}

Result<Value> compute_numeric_sqrt(const Value& value) {
  TRY(check_sqrt_argument(get_numeric_sign(value)));
  if (!is_finite_numeric(value)) return value;
  const BigDecimal decimal = unpack_decimal(value);
  return pack_decimal(compute_square_root(
      decimal, select_scale((2 * get_leading_group(decimal).weight) + 1, decimal.scale)));
}

Result<Value> compute_numeric_exp(const Value& value) {
  if (!is_finite_numeric(value)) return convert_limit(exp(convert_to_real(value)));
  const auto argument = convert_to_real(value).convert_to<double>();
  if (argument >= kMaxExpArgument) return make_numeric_overflow_error();
  if (argument <= -kMaxExpArgument) return make_numeric(0, kMaxResultScale);
  const double magnitude = argument * std::numbers::log10e;
  return evaluate_at_scale(
      select_scale(static_cast<int>(magnitude), get_numeric_scale(value)), magnitude,
      [](const Real& real) -> Real { return exp(real); }, value);
}

Result<Value> compute_numeric_ln(const Value& value) {
  TRY(check_numeric_logarithm_argument(value));
  if (!is_finite_numeric(value)) return value;
  return evaluate_at_scale(
      select_scale(TRY(estimate_ln_exponent(value)), get_numeric_scale(value)), 0,
      [](const Real& real) -> Real { return log(real); }, value);
}

Result<Value> compute_numeric_log(const Value& base, const Value& value) {
  if (get_numeric_class(base) == NumericClass::kNan) return base;
  if (get_numeric_class(value) == NumericClass::kNan) return value;
  TRY(check_numeric_logarithm_argument(base));
  TRY(check_numeric_logarithm_argument(value));
  if (!is_finite_numeric(base)) return divide_numerics(value, base);
  if (!is_finite_numeric(value)) return value;
  if (compare_numerics(base, make_numeric(1)) == 0) return make_division_by_zero_error();

  const int magnitude = TRY(estimate_ln_exponent(value)) - TRY(estimate_ln_exponent(base));
  return evaluate_at_scale(
      select_scale(magnitude, std::max(get_numeric_scale(base), get_numeric_scale(value))),
      magnitude, [](const Real& left, const Real& right) -> Real { return log(right) / log(left); },
      base, value);
}

Result<Value> compute_numeric_power(const Value& base, const Value& exponent) {
  if (get_numeric_class(base) != NumericClass::kNan) {
    TRY(check_power_arguments(get_numeric_sign(base), get_numeric_sign(exponent),
                              is_integer(exponent)));
  }
  if (!is_finite_numeric(base) || !is_finite_numeric(exponent)) {
    return convert_limit(compute_real_power(convert_to_real(base), convert_to_real(exponent)));
  }
  const bool is_zero = get_numeric_sign(base) == 0;
  const double magnitude =
      is_zero
          ? 0
          : (log10(abs(convert_to_real(base))) * convert_to_real(exponent)).convert_to<double>();
  if (fits_int4(exponent)) {
    if (magnitude > kMaxNumericIntegerDigits) return make_numeric_overflow_error();
    return evaluate_at_scale(select_scale(0, get_numeric_scale(base)), magnitude,
                             compute_real_power, base, exponent);
  }
  if (is_zero) return make_numeric(0, kMinSignificantDigits);
  if (std::abs(magnitude) >= kMaxExpArgument * std::numbers::log10e) {
    if (magnitude > 0) return make_numeric_overflow_error();
    return make_numeric(0, kMaxResultScale);
  }
  const int minimum_scale = std::max(get_numeric_scale(base), get_numeric_scale(exponent));
  return evaluate_at_scale(select_scale(static_cast<int>(magnitude), minimum_scale), magnitude,
                           compute_real_power, base, exponent);
}

}  // namespace quorate
