#include "types/numeric/exact_sum.h"

#include "base/check.h"

namespace quorate {

void ExactSum::add_square(const Value& value) {
  if (value.is_small_decimal() && 2 * value.get_small_decimal().scale <= kMaxNumericScale) {
    const auto [coefficient, scale] = value.get_small_decimal();
    const __int128 square = __int128{coefficient} * coefficient;
    if (!add_small_term(square, 2 * scale)) add_other_value(make_numeric(square, 2 * scale));
  } else if (is_finite_numeric(value)) {
    const BigDecimal decimal = unpack_decimal(value);
    add_large_term(multiply_decimals(decimal, decimal));
  }
}

Result<Value> ExactSum::compute_sum() const {
  if (large_sum_ && is_finite()) return pack_decimal(compute_finite_sum());
  return add_numerics(numeric_sum_, make_numeric(small_sum_, small_scale_));
}

BigDecimal ExactSum::compute_finite_sum() const {
  CHECK(is_finite());
  const BigDecimal sum = add_decimals(unpack_decimal(make_numeric(small_sum_, small_scale_)),
                                      unpack_decimal(numeric_sum_));
  return large_sum_ ? add_decimals(sum, *large_sum_) : sum;
}

void ExactSum::add_other_value(const Value& value) {
  if (Result<Value> sum = add_numerics(numeric_sum_, value)) {
    numeric_sum_ = std::move(*sum);
  } else {
    add_large_term(unpack_decimal(value));
  }
}

void ExactSum::add_large_term(const BigDecimal& term) {
  if (!large_sum_) large_sum_ = std::make_unique<BigDecimal>();
  *large_sum_ = add_decimals(*large_sum_, term);
}

}  // namespace quorate
