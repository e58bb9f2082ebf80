#include <algorithm>

#include "types/functions/registry.h"
#include "types/numeric/numeric.h"
#include "types/numeric/numeric_format.h"
#include "types/numeric/numeric_math.h"

namespace quorate {
namespace {

using enum TypeId;

template <RoundingMode kMode>
Result<Value> round_to_scale(const Value& number, std::optional<std::int64_t> scale) {
  return round_numeric(number, static_cast<int>(scale.value_or(0)), kMode);
}

Value compute_abs(const Value& number) {
  return get_numeric_sign(number) < 0 ? negate_numeric(number) : number;
}

Value compute_sign(const Value& number) {
  if (get_numeric_class(number) == NumericClass::kNan) return number;
  return make_numeric(get_numeric_sign(number));
}

Result<Value> compute_log10(const Value& number) {
  return compute_numeric_log(make_numeric(10), number);
}

std::optional<int> get_scale(const Value& number) {
  return is_finite_numeric(number) ? std::optional(get_numeric_scale(number)) : std::nullopt;
}

std::optional<int> get_minimum_scale(const Value& number) {
  if (!is_finite_numeric(number)) return std::nullopt;
  const NormalizedDigits normalized = normalize_numeric(number);
  return std::max(static_cast<int>(normalized.digits.size()) - normalized.exponent, 0);
}

Result<Value> trim_scale(const Value& number) {
  return round_numeric(number, get_minimum_scale(number).value_or(0));
}

}  // namespace

void register_numeric_functions(Registry& registry) {
  const TypeIds single = {kNumeric};
  const TypeIds pair = {kNumeric, kNumeric};
  registry.add_operator("+", pair, kNumeric, adapt<add_numerics>());
  registry.add_operator("-", pair, kNumeric, adapt<subtract_numerics>());
  registry.add_operator("*", pair, kNumeric, adapt<multiply_numerics>());
  registry.add_operator("/", pair, kNumeric, adapt<divide_numerics>());
  registry.add_operator("%", pair, kNumeric, adapt<compute_numeric_remainder>());
  registry.add_operator("^", pair, kNumeric, adapt<compute_numeric_power>());
  registry.add_operator("+", single, kNumeric, adapt([](const Value& number) { return number; }));
  registry.add_operator("-", single, kNumeric, adapt<negate_numeric>());
  registry.add_operator("@", single, kNumeric, adapt<compute_abs>());

  for (const TypeIds parameters : {single, {kNumeric, kInt4}}) {
    registry.add_function("round", parameters, kNumeric,
                          adapt<round_to_scale<RoundingMode::kHalfAwayFromZero>>());
    registry.add_function("trunc", parameters, kNumeric,
                          adapt<round_to_scale<RoundingMode::kTowardZero>>());
  }
  registry.add_function("floor", single, kNumeric, adapt<round_to_scale<RoundingMode::kFloor>>());
  registry.add_function("ceil", single, kNumeric, adapt<round_to_scale<RoundingMode::kCeiling>>());
  registry.add_function("ceiling", single, kNumeric,
                        adapt<round_to_scale<RoundingMode::kCeiling>>());
  registry.add_function("abs", single, kNumeric, adapt<compute_abs>());
  registry.add_function("sign", single, kNumeric, adapt<compute_sign>());
  registry.add_function("mod", pair, kNumeric, adapt<compute_numeric_remainder>());
  registry.add_function("div", pair, kNumeric, adapt<divide_numerics_truncated>());
  registry.add_function("sqrt", single, kNumeric, adapt<compute_numeric_sqrt>());
  registry.add_function("exp", single, kNumeric, adapt<compute_numeric_exp>());
  registry.add_function("ln", single, kNumeric, adapt<compute_numeric_ln>());
  registry.add_function("log", single, kNumeric, adapt<compute_log10>());
  registry.add_function("log10", single, kNumeric, adapt<compute_log10>());
  registry.add_function("log", pair, kNumeric, adapt<compute_numeric_log>());
  registry.add_function("power", pair, kNumeric, adapt<compute_numeric_power>());
  registry.add_function("pow", pair, kNumeric, adapt<compute_numeric_power>());
  registry.add_function("scale", single, kInt4, adapt<get_scale>());
  registry.add_function("min_scale", single, kInt4, adapt<get_minimum_scale>());
  registry.add_function("trim_scale", single, kNumeric, adapt<trim_scale>());
}

}  // namespace quorate
