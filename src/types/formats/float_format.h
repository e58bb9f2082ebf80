#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "types/type.h"

// type is kFloat4 or kFloat8. A real is held in a double, exactly.

namespace quorate {

Result<double> parse_float(TypeId type, std::string_view text);

// Writes the shortest exact form if extra_digits > 0, as the extra_float_digits setting does.
void append_float(TypeId type, double value, int extra_digits, std::string& output);

}  // namespace quorate
