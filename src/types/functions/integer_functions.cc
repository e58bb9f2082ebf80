#include <algorithm>
#include <numeric>

#include "types/functions/registry.h"
#include "types/integer_range.h"
#include "types/numeric/numeric.h"

namespace quorate {
namespace {

using enum TypeId;
using std::int64_t;

std::uint64_t get_magnitude(int64_t number) {
  return number < 0 ? -static_cast<std::uint64_t>(number) : static_cast<std::uint64_t>(number);
}

Result<int64_t> compute_remainder(int64_t left, int64_t right) {
  if (right == 0) return make_division_by_zero_error();
  return right == -1 ? 0 : left % right;
}

// Arithmetic whose result has type kType.
template <TypeId kType>
struct IntegerArithmetic {
  static Result<int64_t> check_result(__int128 result) {
    return check_integer_range(kType, result);
  }

  static auto add_integers(int64_t left, int64_t right) {
    return check_result(__int128{left} + right);
  }
  static auto subtract_integers(int64_t left, int64_t right) {
    return check_result(__int128{left} - right);
  }
  static auto multiply_integers(int64_t left, int64_t right) {
    return check_result(__int128{left} * right);
  }
  static auto negate_integer(int64_t number) { return check_result(-__int128{number}); }
  static auto compute_abs(int64_t number) { return check_result(get_magnitude(number)); }

  static Result<int64_t> divide_integers(int64_t left, int64_t right) {
    if (right == 0) return make_division_by_zero_error();
    return right == -1 ? negate_integer(left) : left / right;
  }

  static auto compute_gcd(int64_t left, int64_t right) {
    return check_result(std::gcd(get_magnitude(left), get_magnitude(right)));
  }

  static Result<int64_t> compute_lcm(int64_t left, int64_t right) {
    if (left == 0 || right == 0) return 0;
    const std::uint64_t divisor = std::gcd(get_magnitude(left), get_magnitude(right));
    return check_result(__int128{get_magnitude(left) / divisor} * get_magnitude(right));
  }

  // As in PostgreSQL on x86-64, the count is taken modulo the register width.
  static constexpr int64_t kShiftMask = kType == kInt8 ? 63 : 31;

  static int64_t shift_left(int64_t number, int64_t count) {
    const int64_t shifted = number << (count & kShiftMask);
    if (kType == kInt2) return static_cast<std::int16_t>(shifted);
    return kType == kInt4 ? static_cast<std::int32_t>(shifted) : shifted;
  }

  static int64_t shift_right(int64_t number, int64_t count) {
    return number >> (count & kShiftMask);
  }

  static void add_binary_operators(Registry& registry, TypeIds operands) {
    registry.add_operator("+", operands, kType, adapt<add_integers>());
    registry.add_operator("-", operands, kType, adapt<subtract_integers>());
    registry.add_operator("*", operands, kType, adapt<multiply_integers>());
    registry.add_operator("/", operands, kType, adapt<divide_integers>());
  }

  static void add_routines(Registry& registry, TypeIds narrower_types) {
    const TypeIds pair = {kType, kType};
    add_binary_operators(registry, pair);
    for (const TypeId narrower : narrower_types) {
      add_binary_operators(registry, {kType, narrower});
      add_binary_operators(registry, {narrower, kType});
    }
    registry.add_operator("%", pair, kType, adapt<compute_remainder>());
    registry.add_operator("+", {kType}, kType, adapt([](int64_t number) { return number; }));
    registry.add_operator("-", {kType}, kType, adapt<negate_integer>());
    registry.add_operator("@", {kType}, kType, adapt<compute_abs>());
    registry.add_operator("&", pair, kType, adapt(std::bit_and<int64_t>()));
    registry.add_operator("|", pair, kType, adapt(std::bit_or<int64_t>()));
    registry.add_operator("#", pair, kType, adapt(std::bit_xor<int64_t>()));
    registry.add_operator("~", {kType}, kType, adapt(std::bit_not<int64_t>()));
    registry.add_operator("<<", {kType, kInt4}, kType, adapt<shift_left>());
    registry.add_operator(">>", {kType, kInt4}, kType, adapt<shift_right>());
    registry.add_function("abs", {kType}, kType, adapt<compute_abs>());
    registry.add_function("mod", pair, kType, adapt<compute_remainder>());
    if (kType == kInt2) return;
    registry.add_function("gcd", pair, kType, adapt<compute_gcd>());
    registry.add_function("lcm", pair, kType, adapt<compute_lcm>());
  }
};

}  // namespace

void register_integer_functions(Registry& registry) {
  IntegerArithmetic<kInt2>::add_routines(registry, {});
  IntegerArithmetic<kInt4>::add_routines(registry, {kInt2});
  IntegerArithmetic<kInt8>::add_routines(registry, {kInt2, kInt4});
}

}  // namespace quorate
