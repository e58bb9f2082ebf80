#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "types/value.h"

// Exact decimal arithmetic with PostgreSQL's result scales. A numeric Value is a SmallDecimal
// whenever its coefficient has a magnitude below 2^63, and otherwise a string (big_decimal.h).

namespace quorate {

inline constexpr int kMaxNumericScale = 16383;
inline constexpr int kMaxNumericIntegerDigits = 131072;
inline constexpr int kMaxSmallDecimalDigits = 18;

// In sort order.
enum class NumericClass : std::uint8_t { kNegativeInfinity, kFinite, kPositiveInfinity, kNan };

enum class RoundingMode : std::uint8_t { kHalfAwayFromZero, kTowardZero, kFloor, kCeiling };

// Requires 0 <= exponent <= kMaxSmallDecimalDigits.
[[nodiscard]] inline std::int64_t get_power_of_ten(int exponent) {
  static constexpr auto kPowers = [] {
    std::array<std::int64_t, kMaxSmallDecimalDigits + 1> powers{1};
    for (std::size_t index = 1; index < powers.size(); ++index) {
      powers.at(index) = powers.at(index - 1) * 10;
    }
    return powers;
  }();
  return kPowers.at(static_cast<std::size_t>(exponent));
}

// Returns coefficient / 10^scale. Requires 0 <= scale <= kMaxNumericScale.
[[nodiscard]] Value make_numeric(__int128 coefficient, int scale = 0);
// Requires numeric_class != kFinite.
[[nodiscard]] Value make_special_numeric(NumericClass numeric_class);

[[nodiscard]] NumericClass get_numeric_class(const Value& value);
[[nodiscard]] inline bool is_finite_numeric(const Value& value) {
  return get_numeric_class(value) == NumericClass::kFinite;
}
// Returns -1, 0 or 1, and 0 for NaN.
[[nodiscard]] int get_numeric_sign(const Value& value);
// Returns the number of displayed fraction digits, or 0 if value is not finite.
[[nodiscard]] int get_numeric_scale(const Value& value);

[[nodiscard]] std::weak_ordering compare_numerics(const Value& left, const Value& right);

[[nodiscard]] Value negate_numeric(const Value& value);
Result<Value> add_numerics(const Value& left, const Value& right);
Result<Value> subtract_numerics(const Value& left, const Value& right);
Result<Value> multiply_numerics(const Value& left, const Value& right);
Result<Value> divide_numerics(const Value& left, const Value& right);
Result<Value> divide_numerics_truncated(const Value& left, const Value& right);
Result<Value> compute_numeric_remainder(const Value& left, const Value& right);

// A negative scale rounds to the left of the decimal point.
Result<Value> round_numeric(const Value& value, int scale,
                            RoundingMode mode = RoundingMode::kHalfAwayFromZero);

// Coerces value to numeric(precision, scale).
Result<Value> fit_numeric(const Value& value, int precision, int scale);

// Rounds a finite value. Returns nothing if the result does not fit.
[[nodiscard]] std::optional<std::int64_t> convert_numeric_to_integer(const Value& value);

[[nodiscard]] Failure make_division_by_zero_error();

}  // namespace quorate
