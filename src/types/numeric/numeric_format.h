#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "types/bytes.h"
#include "types/value.h"

namespace quorate {

Result<Value> parse_numeric(std::string_view text);
void append_numeric(const Value& value, std::string& output);

Result<Value> read_binary_numeric(ByteReader& reader);
void append_binary_numeric(const Value& value, std::string& output);

// A finite magnitude as 0.digits * 10^exponent, which is the same for all equal values. digits has
// no leading or trailing zeros, and is empty for zero.
struct NormalizedDigits {
  std::string digits;
  int exponent = 0;
};

[[nodiscard]] NormalizedDigits normalize_numeric(const Value& value);

}  // namespace quorate
