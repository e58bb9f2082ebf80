#pragma once

#include <string_view>
#include <vector>

namespace quorate {

// The parser reads a call of this function in FROM as the system view of the same name.
inline constexpr std::string_view kKeywordsViewName = "pg_get_keywords";

struct KeywordCategory {
  char code;
  std::string_view description;
};

struct Keyword {
  std::string_view word;
  KeywordCategory category;
  // Whether it can be a column label without AS.
  bool is_bare_label;
};

// Returns the keywords of the grammar in alphabetical order.
[[nodiscard]] std::vector<Keyword> list_keywords();

}  // namespace quorate
