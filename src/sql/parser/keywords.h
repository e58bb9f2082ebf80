#pragma once

// Lexical questions about statements that have already been parsed without error.

#include <string>
#include <string_view>

namespace quorate {

struct SplitText {
  // Whether RECURSIVE precedes the keyword.
  bool has_recursive_keyword = false;
  // The tokens after the keyword.
  std::string_view remainder;
};

// Splits statement at its first AS keyword.
[[nodiscard]] SplitText split_at_as_keyword(std::string_view statement);

// Returns whether the rows of query can depend on a column that it does not name: it has a natural
// join, or compares rows that a wildcard selects.
[[nodiscard]] bool compares_implicit_columns(std::string_view query);

// Returns the first keywords of statement in upper case, such as "CREATE TRIGGER".
[[nodiscard]] std::string get_command_name(std::string_view statement);

}  // namespace quorate
