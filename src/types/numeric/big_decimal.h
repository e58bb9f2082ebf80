#pragma once

#include <gmpxx.h>

#include <string_view>

#include "base/result.h"
#include "types/numeric/numeric.h"

// The slow path of numeric arithmetic. As a Value, a numeric that is not a SmallDecimal is a
// string: a NumericClass byte, and for a finite value a sign byte, a 16-bit scale and the
// magnitude, all big-endian. Rows store the same bytes.

namespace quorate {

// The finite number coefficient / 10^scale.
struct BigDecimal {
  mpz_class coefficient;
  int scale = 0;
};

// Requires a finite value.
[[nodiscard]] BigDecimal unpack_decimal(const Value& value);

// Fails if decimal has too many digits on either side of the decimal point.
Result<Value> pack_decimal(BigDecimal decimal);

// Requires a decimal within the limits of numeric, with a non-negative scale.
[[nodiscard]] Value pack_valid_decimal(const BigDecimal& decimal);

// Holds most quotients, and needs no allocation.
struct WideDecimal {
  __int128 coefficient = 0;
  int scale = 0;
};

// Requires that decimal is not a SmallDecimal, and has a valid scale.
[[nodiscard]] Value pack_wide_decimal(WideDecimal decimal);
// Returns nullopt unless value is finite and has at most 120 bits.
[[nodiscard]] std::optional<WideDecimal> unpack_wide_decimal(const Value& value);

[[nodiscard]] bool is_valid_packed_decimal(std::string_view bytes);

[[nodiscard]] mpz_class compute_power_of_ten(int exponent);

[[nodiscard]] BigDecimal rescale_decimal(const BigDecimal& decimal, int scale, RoundingMode mode);

// Exact, and not subject to the limits of numeric.
[[nodiscard]] BigDecimal add_decimals(const BigDecimal& left, const BigDecimal& right);
[[nodiscard]] BigDecimal multiply_decimals(const BigDecimal& left, const BigDecimal& right);

// Divides at the scale that PostgreSQL selects. Requires a non-zero divisor.
[[nodiscard]] BigDecimal compute_quotient(const BigDecimal& dividend, const BigDecimal& divisor);

// Requires a non-negative decimal.
[[nodiscard]] BigDecimal compute_square_root(const BigDecimal& decimal, int scale);

// Requires a non-zero divisor.
[[nodiscard]] BigDecimal divide_decimals(const BigDecimal& dividend, const BigDecimal& divisor,
                                         int scale, RoundingMode mode);

// Returns floor(log10(abs(decimal))). Requires a non-zero decimal.
[[nodiscard]] int get_decimal_exponent(const BigDecimal& decimal);

// The most significant digit in base 10000, on which PostgreSQL bases its result scales, and its
// exponent in that base. Both are 0 for zero.
struct LeadingGroup {
  int weight = 0;
  int digit = 0;
};

[[nodiscard]] LeadingGroup get_leading_group(const BigDecimal& decimal);
[[nodiscard]] LeadingGroup get_leading_group(SmallDecimal decimal);

// Division and transcendental functions return at least this many significant digits, in at most
// kMaxResultScale fraction digits.
inline constexpr int kMinSignificantDigits = 16;
inline constexpr int kMaxResultScale = 1000;

[[nodiscard]] int select_division_scale(const BigDecimal& dividend, const BigDecimal& divisor);
[[nodiscard]] int select_division_scale(SmallDecimal dividend, SmallDecimal divisor);

[[nodiscard]] Failure make_numeric_overflow_error();

}  // namespace quorate
