#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "types/value.h"

namespace quorate {

// Formats a finite numeric as to_char does. format is an optional FM and an optional $, followed
// by the patterns 9, 0, the point or D, and the comma or G, and an optional %. Any other template
// fails with kFeatureNotSupported.
Result<std::string> format_number_with_template(const Value& number, std::string_view format);

// exact_digit_count is the number of decimal digits that every value of the float type has.
Result<std::string> format_float_with_template(double number, int exact_digit_count,
                                               std::string_view format);

}  // namespace quorate
