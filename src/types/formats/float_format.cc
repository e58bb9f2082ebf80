#include "types/formats/float_format.h"

#include <gmpxx.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>

#include "types/numeric/big_decimal.h"
#include "types/numeric/numeric_format.h"
#include "types/text.h"

namespace quorate {
namespace {

template <typename Float>
Result<double> parse_as(TypeId type, std::string_view text) {
  std::string_view number = trim_whitespace(text);
  if (number.starts_with('+') && !number.starts_with("+-")) number.remove_prefix(1);
  Float value = 0;
  const auto [end, error] = std::from_chars(number.begin(), number.end(), value);
  if (error == std::errc::result_out_of_range) {
    return make_error(ErrorCode::kNumericValueOutOfRange, "\"{}\" is out of range for type {}",
                      text, get_type_info(type).sql_name);
  }
  if (error != std::errc() || end != number.end()) return make_syntax_error(type, text);
  return value;
}

template <typename Float, typename... Precision>
std::string convert_to_text(Float value, std::chars_format format, Precision... precision) {
  std::array<char, 48> buffer{};
  return {buffer.data(),
          std::to_chars(buffer.begin(), buffer.end(), value, format, precision...).ptr};
}

// Returns whether text, an integer, is nearer to value than to both of its neighbors.
template <typename Float>
bool is_strictly_nearest(const std::string& text, Float value) {
  const Result<Value> number = parse_numeric(text);
  if (!number || get_numeric_scale(*number) != 0) return true;
  const mpz_class error = abs(unpack_decimal(*number).coefficient) - mpz_class(std::abs(value));
  const Float below = std::abs(value - std::nextafter(value, Float{0}));
  const Float above = std::ldexp(std::numeric_limits<Float>::epsilon(), std::ilogb(value));
  return 2 * error > -mpz_class(below) && 2 * error < mpz_class(above);
}

template <typename Float>
std::string format_shortest(Float value) {
  using Limits = std::numeric_limits<Float>;
  const Float magnitude = std::abs(value);
  if (magnitude == 0 || (magnitude >= static_cast<Float>(1e-4) &&
                         magnitude < static_cast<Float>(get_power_of_ten(Limits::digits10)))) {
    return convert_to_text(value, std::chars_format::fixed);
  }
  std::string text = convert_to_text(value, std::chars_format::scientific);
  if (std::ilogb(value) < Limits::digits) return text;
  // The shortest form of a large integer can lie halfway to the next float, and then depends on
  // the reader's rounding of ties. PostgreSQL adds digits until it does not.
  int precision = static_cast<int>(std::ranges::count_if(text.substr(0, text.find('e')), is_digit));
  for (; !is_strictly_nearest(text, value); ++precision) {
    text = convert_to_text(value, std::chars_format::scientific, precision);
  }
  return text;
}

template <typename Float>
std::string format_finite(Float value, int extra_digits) {
  if (extra_digits > 0) return format_shortest(value);
  return convert_to_text(value, std::chars_format::general,
                         std::max(std::numeric_limits<Float>::digits10 + extra_digits, 1));
}

}  // namespace

Result<double> parse_float(TypeId type, std::string_view text) {
  return type == TypeId::kFloat4 ? parse_as<float>(type, text) : parse_as<double>(type, text);
}

void append_float(TypeId type, double value, int extra_digits, std::string& output) {
  if (std::isnan(value)) {
    output += "NaN";
  } else if (std::isinf(value)) {
    output += value < 0 ? "-Infinity" : "Infinity";
  } else if (type == TypeId::kFloat4) {
    output += format_finite(static_cast<float>(value), extra_digits);
  } else {
    output += format_finite(value, extra_digits);
  }
}

}  // namespace quorate
