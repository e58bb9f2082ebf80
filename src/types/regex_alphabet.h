#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "types/character_type.h"

namespace quorate {

// What one character of a regular expression matches: a literal, brackets or an escape such as \w.
struct CharacterSet {
  // The first and last character of each range.
  std::vector<std::pair<char32_t, char32_t>> ranges;
  // A class with true adds its members, and with false all other characters.
  std::set<std::pair<CharacterClass, bool>> classes;
  bool is_negated = false;
  bool ignores_case = false;

  [[nodiscard]] bool contains(char32_t character, CharacterType type) const;

  auto operator<=>(const CharacterSet&) const = default;
};

// The symbols on which RE2 matches one pattern. RE2's classes and word boundaries know only ASCII,
// and its case folding is not the locale's. So each character of a text is replaced by a symbol,
// which stands for all characters that the pattern cannot tell apart, and each set of the pattern
// by a list of symbols.
class RegexAlphabet {
 public:
  // If is_ascii, every text is ASCII, and is its own encoding. Otherwise there is no symbol yet.
  RegexAlphabet(CharacterType type, bool is_ascii);

  // Returns the RE2 syntax for the symbols in set. Every set of the pattern must be passed here
  // before the first call of encode_text.
  const std::string& format_set(const CharacterSet& set);

  // Makes the symbols of word characters, and only those, word characters of RE2.
  void preserve_word_boundaries();

  // Can add symbols, after which the pattern must be translated again.
  Result<std::string> encode_text(std::string_view text);

  [[nodiscard]] std::size_t get_symbol_count() const { return symbols_.size(); }

 private:
  struct Symbol {
    char32_t code = 0;
    // One of the characters that it stands for.
    char32_t character = 0;
  };

  Result<char32_t> assign_symbol(char32_t character);

  CharacterType type_;
  bool preserves_word_boundaries_ = false;
  // A text is empty if it is outdated.
  std::map<CharacterSet, std::string> set_texts_;
  std::vector<Symbol> symbols_;
  // A key says which of the sets contain a character.
  absl::flat_hash_map<std::vector<bool>, char32_t> codes_by_membership_;
  absl::flat_hash_map<char32_t, char32_t> codes_by_character_;
  char32_t last_word_code_ = 0;
  char32_t last_other_code_ = 0;
};

}  // namespace quorate
