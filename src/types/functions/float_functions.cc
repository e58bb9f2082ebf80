#include <cmath>
#include <numbers>

#include "types/functions/float_arithmetic.h"
#include "types/functions/registry.h"
#include "types/numeric/numeric.h"
#include "types/numeric/numeric_math.h"

namespace quorate {
namespace {

using enum TypeId;
using UnaryFunction = double (*)(double);

constexpr double kRadiansPerDegree = std::numbers::pi / 180;

template <typename Float>
Result<double> multiply_floats(double left, double right) {
  return check_float_result(static_cast<Float>(left) * static_cast<Float>(right),
                            std::isinf(left) || std::isinf(right), left == 0 || right == 0);
}

template <typename Float>
Result<double> divide_floats(double left, double right) {
  if (right == 0 && !std::isnan(left)) return make_division_by_zero_error();
  return check_float_result(static_cast<Float>(left) / static_cast<Float>(right), std::isinf(left),
                            left == 0 || std::isinf(right));
}

Result<double> compute_power(double base, double exponent) {
  if (!std::isnan(base) && !std::isnan(exponent)) {
    TRY(check_power_arguments(base, exponent, std::floor(exponent) == exponent));
  }
  const bool has_infinity = std::isinf(base) || std::isinf(exponent);
  return check_float_result(std::pow(base, exponent), has_infinity, has_infinity || base == 0);
}

Result<double> compute_sqrt(double number) {
  TRY(check_sqrt_argument(number));
  return std::sqrt(number);
}

Result<double> compute_exp(double number) {
  return check_float_result(std::exp(number), std::isinf(number), std::isinf(number));
}

template <UnaryFunction kLogarithm>
Result<double> compute_logarithm(double number) {
  TRY(check_logarithm_argument(number));
  return kLogarithm(number);
}

// The C library reports an argument outside the domain as NaN.
template <UnaryFunction kFunction>
Result<double> compute_in_domain(double number) {
  const double result = kFunction(number);
  if (std::isnan(result) && !std::isnan(number)) {
    return make_error(ErrorCode::kNumericValueOutOfRange, "input {} is out of range", number);
  }
  return result;
}

double compute_sign(double number) {
  return static_cast<double>(number > 0) - static_cast<double>(number < 0);
}

double generate_random(const Call& call) {
  return static_cast<double>(call.context.random.generate_bits() >> 11U) * 0x1p-53;
}

template <typename Float>
void add_binary_operators(Registry& registry, TypeIds operands, TypeId result) {
  registry.add_operator("+", operands, result, adapt<add_floats<Float>>());
  registry.add_operator("-", operands, result, adapt([](double left, double right) {
                          return add_floats<Float>(left, -right);
                        }));
  registry.add_operator("*", operands, result, adapt<multiply_floats<Float>>());
  registry.add_operator("/", operands, result, adapt<divide_floats<Float>>());
}

void add_operators(Registry& registry) {
  add_binary_operators<float>(registry, {kFloat4, kFloat4}, kFloat4);
  add_binary_operators<double>(registry, {kFloat4, kFloat8}, kFloat8);
  add_binary_operators<double>(registry, {kFloat8, kFloat4}, kFloat8);
  add_binary_operators<double>(registry, {kFloat8, kFloat8}, kFloat8);
  for (const TypeId type : {kFloat4, kFloat8}) {
    registry.add_operator("+", {type}, type, adapt([](double number) { return number; }));
    registry.add_operator("-", {type}, type, adapt([](double number) { return -number; }));
    registry.add_operator("@", {type}, type, adapt<compute_in_domain<std::fabs>>());
    registry.add_function("abs", {type}, type, adapt<compute_in_domain<std::fabs>>());
  }
  registry.add_operator("^", {kFloat8, kFloat8}, kFloat8, adapt<compute_power>());
  registry.add_operator("|/", {kFloat8}, kFloat8, adapt<compute_sqrt>());
  registry.add_operator("||/", {kFloat8}, kFloat8, adapt<compute_in_domain<std::cbrt>>());
}

}  // namespace

void register_float_functions(Registry& registry) {
  add_operators(registry);

  const auto add_unary = [&registry](std::string_view name, FunctionPointer implementation) {
    registry.add_function(name, {kFloat8}, kFloat8, implementation);
  };
  add_unary("ceil", adapt<compute_in_domain<std::ceil>>());
  add_unary("ceiling", adapt<compute_in_domain<std::ceil>>());
  add_unary("floor", adapt<compute_in_domain<std::floor>>());
  add_unary("round", adapt<compute_in_domain<std::rint>>());
  add_unary("trunc", adapt<compute_in_domain<std::trunc>>());
  add_unary("sign", adapt<compute_sign>());
  add_unary("sqrt", adapt<compute_sqrt>());
  add_unary("cbrt", adapt<compute_in_domain<std::cbrt>>());
  add_unary("exp", adapt<compute_exp>());
  add_unary("ln", adapt<compute_logarithm<std::log>>());
  add_unary("log", adapt<compute_logarithm<std::log10>>());
  add_unary("log10", adapt<compute_logarithm<std::log10>>());
  add_unary("sin", adapt<compute_in_domain<std::sin>>());
  add_unary("cos", adapt<compute_in_domain<std::cos>>());
  add_unary("tan", adapt<compute_in_domain<std::tan>>());
  add_unary("asin", adapt<compute_in_domain<std::asin>>());
  add_unary("acos", adapt<compute_in_domain<std::acos>>());
  add_unary("atan", adapt<compute_in_domain<std::atan>>());
  add_unary("sinh", adapt<compute_in_domain<std::sinh>>());
  add_unary("cosh", adapt<compute_in_domain<std::cosh>>());
  add_unary("tanh", adapt<compute_in_domain<std::tanh>>());
  add_unary("degrees", adapt([](double radians) {
              return divide_floats<double>(radians, kRadiansPerDegree);
            }));
  add_unary("radians", adapt([](double degrees) {
              return multiply_floats<double>(degrees, kRadiansPerDegree);
            }));

  registry.add_function("power", {kFloat8, kFloat8}, kFloat8, adapt<compute_power>());
  registry.add_function("pow", {kFloat8, kFloat8}, kFloat8, adapt<compute_power>());
  registry.add_function("atan2", {kFloat8, kFloat8}, kFloat8,
                        adapt([](double y, double x) { return std::atan2(y, x); }));
  registry.add_function("pi", {}, kFloat8, adapt([] { return std::numbers::pi; }));
  registry.add_function("random", {}, kFloat8, adapt<generate_random>(), kVolatileFunction);
}

}  // namespace quorate
