#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "types/type.h"

namespace quorate {

struct LiteralToken {
  // Points into the scanned text. A string includes its quotes, and a number excludes its sign.
  std::string_view text;
  // kText for a string.
  TypeId type = TypeId::kText;

  // Returns a number with the character before it. Requires that there is one.
  [[nodiscard]] std::string_view get_signed_text() const {
    return {text.data() - 1, text.size() + 1};
  }
};

// A query text, separated into its literals and the rest.
struct ScannedText {
  // The text with a zero byte and a type in place of each literal. Texts with equal shapes have the
  // same tokens, except for the values of their literals.
  std::string shape;
  std::vector<LiteralToken> literals;
};

// Overwrites result. Returns false if text has a line comment, a nested comment, a dollar sign, or
// a literal other than a plain string or decimal number, which are left to the parser.
[[nodiscard]] bool scan_literals(std::string_view text, ScannedText& result);

// Returns the first of integer, bigint and numeric that can hold the number text.
[[nodiscard]] TypeId get_number_type(std::string_view text);

}  // namespace quorate
