#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "types/regex_alphabet.h"

namespace quorate {

// A PostgreSQL regular expression in the syntax of RE2, over the symbols of a RegexAlphabet.
//
// The engines choose the same groups if quantifiers apply only to single characters and there is
// no alternation. Otherwise PostgreSQL prefers the longest text for each part and RE2 the first
// branch, so they are known to agree only on a match that the branches can divide in one way.
struct TranslatedRegex {
  std::string pattern;
  // Empty unless the pattern has both groups and branches. The first prefers what pattern does, and
  // the second the opposite. Each names a group after its number, and also captures every
  // alternative, so equal captures show that there was no choice.
  std::array<std::string, 2> probe_patterns;
  // The groups inside a repeated one, which only PostgreSQL resets in each repetition, and the
  // repeated ones of variable length, whose last repetition the engines choose differently.
  std::vector<int> unsupported_groups;
  bool has_lazy_quantifier = false;
  // PostgreSQL gives a pattern with these one greediness as a whole, which RE2 cannot imitate: a
  // non-greedy quantifier, and a greedy one, an alternation or a quantified group.
  bool has_mixed_greediness = false;
};

// Fails with kFeatureNotSupported on what RE2 lacks or would read differently. Leaves most
// syntax errors for RE2 to report.
Result<TranslatedRegex> translate_regex(std::string_view pattern, bool ignores_case,
                                        RegexAlphabet& alphabet);

}  // namespace quorate
