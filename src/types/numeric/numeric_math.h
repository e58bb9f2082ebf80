#pragma once

#include "base/result.h"
#include "types/value.h"

// Irrational functions of numeric values: correctly rounded by MPFR, to PostgreSQL's result scales.

namespace quorate {

Result<Value> compute_numeric_sqrt(const Value& value);
Result<Value> compute_numeric_exp(const Value& value);
Result<Value> compute_numeric_ln(const Value& value);
Result<Value> compute_numeric_log(const Value& base, const Value& value);
Result<Value> compute_numeric_power(const Value& base, const Value& exponent);

// The domain checks, which double precision shares. They depend only on signs.
Result<void> check_sqrt_argument(double value);
Result<void> check_logarithm_argument(double value);
Result<void> check_power_arguments(double base, double exponent, bool is_exponent_integer);

}  // namespace quorate
