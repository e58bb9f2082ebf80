#include "types/regex_alphabet.h"

#include <algorithm>

#include "types/utf8.h"

namespace quorate {
namespace {

// Bounds the memory of a cached pattern. A forgotten character gets the same symbol again.
constexpr std::size_t kMaxCachedCharacters = 16384;
// Translation takes the number of symbols times the number of sets in steps.
constexpr std::size_t kMaxSymbolCount = 4096;

bool is_re2_word_character(char32_t code) {
  return has_class(code, CharacterClass::kWord, CharacterType::kAscii);
}

}  // namespace

bool CharacterSet::contains(char32_t character, CharacterType type) const {
  const auto is_in_ranges = [&](char32_t variant) {
    return std::ranges::any_of(ranges, [&](const auto& range) {
      return range.first <= variant && variant <= range.second;
    });
  };
  const auto is_in_class = [&](std::pair<CharacterClass, bool> entry) {
    const bool is_case =
        entry.first == CharacterClass::kLower || entry.first == CharacterClass::kUpper;
    return has_class(character, ignores_case && is_case ? CharacterClass::kAlpha : entry.first,
                     type) == entry.second;
  };
  return is_negated !=
         (is_in_ranges(character) || std::ranges::any_of(classes, is_in_class) ||
          (ignores_case && std::ranges::any_of(list_case_variants(character, type), is_in_ranges)));
}

RegexAlphabet::RegexAlphabet(CharacterType type, bool is_ascii) : type_(type) {
  for (char32_t code = 1; is_ascii && has_class(code, CharacterClass::kAscii, type); ++code) {
    symbols_.push_back({code, code});
  }
}

const std::string& RegexAlphabet::format_set(const CharacterSet& set) {
  std::string& text = set_texts_[set];
  if (!text.empty()) return text;
  for (const Symbol symbol : symbols_) {
    if (set.contains(symbol.character, type_))
      text += fmt::format(R"(\x{{{:X}}})", std::uint32_t{symbol.code});
  }
  // No symbol has the code 0.
  text = fmt::format("[{}]", text.empty() ? R"(\x00)" : text);
  return text;
}

void RegexAlphabet::preserve_word_boundaries() {
  preserves_word_boundaries_ = true;
  format_set({.classes = {{CharacterClass::kWord, true}}});
}

Result<std::string> RegexAlphabet::encode_text(std::string_view text) {
  std::string encoding;
  encoding.reserve(text.size());
  while (!text.empty()) {
    const char32_t character = decode_first_character(pop_character(text));
    auto entry = codes_by_character_.find(character);
    if (entry == codes_by_character_.end()) {
      const char32_t code = TRY(assign_symbol(character));
      entry = codes_by_character_.emplace(character, code).first;
    }
    append_character(entry->second, encoding);
  }
  if (codes_by_character_.size() > kMaxCachedCharacters) codes_by_character_.clear();
  return encoding;
}

Result<char32_t> RegexAlphabet::assign_symbol(char32_t character) {
  std::vector<bool> membership;
  membership.reserve(set_texts_.size());
  for (const auto& [set, text] : set_texts_) {
    membership.push_back(set.contains(character, type_));
  }
  if (const auto entry = codes_by_membership_.find(membership);
      entry != codes_by_membership_.end()) {
    return entry->second;
  }
  const bool is_word =
      preserves_word_boundaries_ && has_class(character, CharacterClass::kWord, type_);
  if (symbols_.size() == kMaxSymbolCount || (is_word && last_word_code_ == 'z')) {
    return make_error(
        ErrorCode::kFeatureNotSupported,
        "a regular expression that distinguishes more than {} characters of a non-ASCII "
        R"(text, or more than 63 word characters with \y or \Y, is not supported)",
        kMaxSymbolCount);
  }
  char32_t& code = is_word ? last_word_code_ : last_other_code_;
  ++code;
  while (is_re2_word_character(code) != is_word) {
    ++code;
  }
  symbols_.push_back({code, character});
  codes_by_membership_.emplace(std::move(membership), code);
  for (auto& [set, text] : set_texts_) {
    text.clear();
  }
  return code;
}

}  // namespace quorate
