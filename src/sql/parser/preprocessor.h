#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace quorate {

// Bounds the memory of the syntax trees and the plan, which need about 150 bytes for each token.
inline constexpr std::size_t kMaxTokenCount = 25'000'000;

// A text of this size takes a few milliseconds to parse.
inline constexpr std::size_t kMaxForegroundTextBytes = std::size_t{64} << 10U;

inline constexpr std::size_t kMinScriptPartBytes = kMaxForegroundTextBytes / 2;

struct PreprocessedText {
  // The input with spaces in place of its comments, so every position is unchanged.
  std::string text;
  // Approximate: the parts of a number count separately, and adjacent operators as one.
  std::size_t token_count = 0;
  // Offsets just after some of the semicolons between statements. They leave at least
  // kMinScriptPartBytes in each part of the text, and a token other than a semicolon.
  std::vector<std::size_t> part_boundaries;
};

// Returns whether character can continue a keyword or an unquoted identifier.
[[nodiscard]] bool is_name_character(char character);

// Prepares text for libpg_query, in linear time. That library takes quadratic time or memory for
// adjacent comments, adjacent operators and dotted names. Unlike PostgreSQL, it also treats a
// comment as a token, and so rejects one within NOT IN, NULLS FIRST or a continued string.
// Fails with kStatementTooComplex beyond a limit. Most syntax errors are left to the library.
Result<PreprocessedText> preprocess_text(std::string_view text);

// Returns PreprocessedText::token_count. A long text is read on another thread.
Result<std::size_t> count_tokens(std::string_view text);

}  // namespace quorate
