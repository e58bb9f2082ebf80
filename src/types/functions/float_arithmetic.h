#pragma once

#include <cmath>

#include "base/result.h"

namespace quorate {

// Fails if result became infinite or zero although the operands do not allow it.
inline Result<double> check_float_result(double result, bool allows_infinity, bool allows_zero) {
  if ((std::isinf(result) && !allows_infinity) || (result == 0 && !allows_zero)) [[unlikely]] {
    return make_error(ErrorCode::kNumericValueOutOfRange, "value out of range: {}",
                      result == 0 ? "underflow" : "overflow");
  }
  return result;
}

// Float is the precision of the operation.
template <typename Float>
Result<double> add_floats(double left, double right) {
  return check_float_result(static_cast<Float>(left) + static_cast<Float>(right),
                            std::isinf(left) || std::isinf(right), /*allows_zero=*/true);
}

}  // namespace quorate
