#include <cmath>

#include "types/functions/accumulator.h"
#include "types/functions/float_arithmetic.h"
#include "types/functions/registry.h"
#include "types/numeric/exact_sum.h"

namespace quorate {
namespace {

using enum TypeId;

struct Statistic {
  bool is_sample = false;  // Divides by n - 1.
  bool is_standard_deviation = false;
  bool is_mean = false;  // Of floats only.
};

// Uses the update of Youngs and Cramer, which avoids subtracting two large sums.
template <Statistic kStatistic>
class FloatStatistic final : public StrictAccumulator<FloatStatistic<kStatistic>> {
 public:
  Result<void> add_value(const Value& value, const Call& /*call*/) {
    const double number = value.get_float();
    const auto count = static_cast<double>(this->get_value_count());
    sum_ = TRY(add_floats<double>(sum_, number));
    if (!std::isfinite(sum_)) {
      squared_deviations_ = std::nan("");
    } else if (count > 1) {
      const double deviation = (number * count) - sum_;
      squared_deviations_ = TRY(
          check_float_result(squared_deviations_ + (deviation * deviation / (count * (count - 1))),
                             /*allows_infinity=*/false, /*allows_zero=*/true));
    }
    return {};
  }

  [[nodiscard]] Result<Value> compute_from_values() const {
    const std::int64_t divisor = this->get_value_count() - (kStatistic.is_sample ? 1 : 0);
    if (divisor == 0) return Value();
    if (kStatistic.is_mean) return Value::from_float(sum_ / static_cast<double>(divisor));
    const double variance = squared_deviations_ / static_cast<double>(divisor);
    return Value::from_float(kStatistic.is_standard_deviation ? std::sqrt(variance) : variance);
  }

 private:
  double sum_ = 0;
  double squared_deviations_ = 0;
};

template <Statistic kStatistic>
class ExactVariance final : public StrictAccumulator<ExactVariance<kStatistic>> {
 public:
  Result<void> add_value(const Value& value, const Call& call) {
    const Value number = call.signature.argument_types.front() == kNumeric
                             ? value
                             : make_numeric(value.get_integer());
    sum_.add_value(number);
    sum_of_squares_.add_square(number);
    return {};
  }

  [[nodiscard]] Result<Value> compute_from_values() const {
    const __int128 count = this->get_value_count();
    const __int128 divisor = count * (count - (kStatistic.is_sample ? 1 : 0));
    if (divisor == 0) return Value();
    if (!sum_.is_finite()) return make_special_numeric(NumericClass::kNan);
    const BigDecimal sum = sum_.compute_finite_sum();
    const BigDecimal dividend = add_decimals(
        multiply_decimals({this->get_value_count()}, sum_of_squares_.compute_finite_sum()),
        multiply_decimals({-sum.coefficient, sum.scale}, sum));
    if (dividend.coefficient <= 0) return make_numeric(0);
    const BigDecimal variance = compute_quotient(dividend, unpack_decimal(make_numeric(divisor)));
    return pack_decimal(kStatistic.is_standard_deviation
                            ? compute_square_root(variance, variance.scale)
                            : variance);
  }

 private:
  ExactSum sum_;
  ExactSum sum_of_squares_;
};

template <Statistic kStatistic>
void add_statistic(Registry& registry, std::string_view name) {
  for (const TypeId type : {kInt2, kInt4, kInt8, kNumeric}) {
    registry.add_aggregate(name, {type}, kNumeric, create_accumulator<ExactVariance<kStatistic>>);
  }
  for (const TypeId type : {kFloat4, kFloat8}) {
    registry.add_aggregate(name, {type}, kFloat8, create_accumulator<FloatStatistic<kStatistic>>);
  }
}

}  // namespace

void register_statistical_aggregates(Registry& registry) {
  for (const TypeId type : {kFloat4, kFloat8}) {
    registry.add_aggregate("avg", {type}, kFloat8,
                           create_accumulator<FloatStatistic<{.is_mean = true}>>);
  }
  add_statistic<{.is_sample = false, .is_standard_deviation = false}>(registry, "var_pop");
  add_statistic<{.is_sample = false, .is_standard_deviation = true}>(registry, "stddev_pop");
  for (const std::string_view name : {"var_samp", "variance"}) {
    add_statistic<{.is_sample = true, .is_standard_deviation = false}>(registry, name);
  }
  for (const std::string_view name : {"stddev_samp", "stddev"}) {
    add_statistic<{.is_sample = true, .is_standard_deviation = true}>(registry, name);
  }
}

}  // namespace quorate
