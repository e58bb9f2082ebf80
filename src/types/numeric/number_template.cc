#include "types/numeric/number_template.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "types/numeric/numeric.h"
#include "types/numeric/numeric_format.h"
#include "types/text.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxTemplateBytes = 1000;

struct NumberTemplate {
  bool is_unpadded = false;
  std::string prefix;
  std::string integer_part;  // Of 9, 0 and commas.
  bool has_point = false;
  std::string fraction_part;  // Of 9 and 0.
  std::string suffix;
};

Result<NumberTemplate> parse_template(std::string_view format) {
  std::string patterns = convert_to_upper(format);
  std::ranges::replace(patterns, 'D', '.');
  std::ranges::replace(patterns, 'G', ',');
  const auto is_digit_pattern = [](char character) { return character == '9' || character == '0'; };

  NumberTemplate result{.is_unpadded = format.starts_with("FM") || format.starts_with("fm")};
  TextScanner scanner(patterns);
  scanner.take_bytes(result.is_unpadded ? 2 : 0);
  if (scanner.consume_character('$')) result.prefix = "$";
  result.integer_part = scanner.take_while(
      [&](char character) { return is_digit_pattern(character) || character == ','; });
  result.has_point = scanner.consume_character('.');
  result.fraction_part = scanner.take_while(is_digit_pattern);
  if (scanner.consume_character('%')) result.suffix = "%";
  if (!scanner.is_at_end() || result.integer_part.empty() || result.integer_part.ends_with(',') ||
      result.has_point == result.fraction_part.empty() || format.size() > kMaxTemplateBytes) {
    return make_error(ErrorCode::kFeatureNotSupported, "number template \"{}\" is not supported",
                      format);
  }
  return result;
}

// Fills the patterns from the right, and omits those before the first digit or 0 pattern.
std::string format_integer_part(std::string_view patterns, std::string_view digits) {
  std::string text;
  for (std::size_t index = patterns.size(); index-- > 0;) {
    if (digits.empty() && patterns.find('0') > index) break;
    if (patterns[index] == ',' || digits.empty()) {
      text += patterns[index] == ',' ? ',' : '0';
    } else {
      text += digits.back();
      digits.remove_suffix(1);
    }
  }
  std::ranges::reverse(text);
  return text;
}

// text is a number with at most as many fraction digits as layout has.
Result<std::string> apply_template(const NumberTemplate& layout, std::string_view text) {
  if (!is_digit(text.back())) {
    return make_error(ErrorCode::kFeatureNotSupported, "to_char of {} is not supported", text);
  }
  TextScanner scanner(text);
  const bool is_negative = scanner.consume_sign();
  std::string integer(scanner.take_while(is_digit));
  std::string fraction(scanner.get_remainder());  // With its point.

  const auto capacity =
      static_cast<std::size_t>(std::ranges::count_if(layout.integer_part, is_digit));
  if (integer.size() > capacity) {
    integer.assign(capacity, '#');
    std::ranges::replace_if(fraction, is_digit, '#');
    if (layout.has_point && fraction.empty()) fraction = ".";
  }
  if (layout.is_unpadded && !fraction.empty()) {
    const std::size_t required_size =
        std::min(layout.fraction_part.find_last_of('0') + 2, fraction.size());
    fraction.resize(std::max(fraction.find_last_not_of('0') + 1, required_size));
  }
  if (integer == "0" && fraction.size() > 1) integer.clear();

  std::string result = (is_negative ? "-" : "") + format_integer_part(layout.integer_part, integer);
  if (!layout.is_unpadded) result.insert(0, layout.integer_part.size() + 1 - result.size(), ' ');
  return layout.prefix + result + fraction + layout.suffix;
}

}  // namespace

Result<std::string> format_number_with_template(const Value& number, std::string_view format) {
  const NumberTemplate layout = TRY(parse_template(format));
  std::string text;
  append_numeric(TRY(round_numeric(number, static_cast<int>(layout.fraction_part.size()))), text);
  return apply_template(layout, text);
}

Result<std::string> format_float_with_template(double number, int exact_digit_count,
                                               std::string_view format) {
  NumberTemplate layout = TRY(parse_template(format));
  // PostgreSQL omits the fraction digits that the type does not guarantee, and what follows them.
  const auto integer_digit_count =
      static_cast<int>(fmt::formatted_size("{:.0f}", std::abs(number)));
  const int scale = std::clamp(exact_digit_count - integer_digit_count, 0,
                               static_cast<int>(layout.fraction_part.size()));
  if (scale < std::ssize(layout.fraction_part) && !layout.is_unpadded) layout.suffix.clear();
  return apply_template(layout, fmt::format("{:.{}f}", number, scale));
}

}  // namespace quorate
