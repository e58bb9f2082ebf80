#pragma once

#include <algorithm>
#include <memory>

#include "types/numeric/big_decimal.h"

namespace quorate {

// A sum of numerics that neither rounds nor overflows, so that only the final result of an
// aggregate is subject to the limits of numeric.
class ExactSum {
 public:
  void add_value(const Value& value) {
    if (!value.is_small_decimal() ||
        !add_small_term(value.get_small_decimal().coefficient, value.get_small_decimal().scale)) {
      add_other_value(value);
    }
  }

  // Ignores a value that is not finite.
  void add_square(const Value& value);

  [[nodiscard]] bool is_finite() const { return is_finite_numeric(numeric_sum_); }

  // Fails beyond the limits of numeric.
  [[nodiscard]] Result<Value> compute_sum() const;

  // Requires is_finite().
  [[nodiscard]] BigDecimal compute_finite_sum() const;

 private:
  // The values of a column usually have one scale, and then only their coefficients are added.
  bool add_small_term(__int128 coefficient, int scale) {
    if (small_sum_ == 0) small_scale_ = std::max(small_scale_, scale);
    __int128 sum = 0;
    if (scale != small_scale_ || __builtin_add_overflow(small_sum_, coefficient, &sum))
      return false;
    small_sum_ = sum;
    return true;
  }

  void add_other_value(const Value& value);
  void add_large_term(const BigDecimal& term);

  // The sum has three parts, each for the terms that do not fit the one before.
  __int128 small_sum_ = 0;
  int small_scale_ = 0;
  Value numeric_sum_ = make_numeric(0);
  std::unique_ptr<BigDecimal> large_sum_;
};

}  // namespace quorate
