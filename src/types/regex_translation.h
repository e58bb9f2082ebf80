#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace quorate {

// A PostgreSQL regular expression in the syntax of RE2. Each group is named after its number.
struct TranslatedRegex {
  std::string pattern;
  // The same with the alternatives of every group in reverse order. PostgreSQL prefers the longest
  // alternative and RE2 the first, so the two agree on a match on which both orders agree.
  std::string reversed_pattern;
  bool has_lazy_quantifier = false;
  // An alternation counts, because PostgreSQL makes it greedy.
  bool has_greedy_quantifier = false;
};

// Fails with kFeatureNotSupported on what RE2 lacks or would read differently. Leaves syntax
// errors for RE2 to report.
Result<TranslatedRegex> translate_regex(std::string_view pattern, bool ignores_case);

}  // namespace quorate
