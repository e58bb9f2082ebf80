#include "types/character_type.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <clocale>
#include <cwctype>
#include <functional>
#include <numeric>
#include <utility>
#include <vector>

#include "base/check.h"
#include "runtime/time_slice.h"
#include "types/text.h"
#include "types/utf8.h"

namespace quorate {
namespace {

constexpr char32_t kLastAsciiCharacter = 0x7F;
// The later planes of Unicode hold ideographs, tags and private characters.
constexpr char32_t kLastCharacterWithCase = 0x1FFFF;

// In the order of CharacterClass.
constexpr auto kClassNames =
    std::to_array<const char*>({"alnum", "alpha", "ascii", "blank", "cntrl", "digit", "graph",
                                "lower", "print", "punct", "space", "upper", "word", "xdigit"});

locale_t load_locale(CharacterType type) {
  const std::string name(get_locale_name(type));
  locale_t locale = newlocale(LC_CTYPE_MASK, name.c_str(), nullptr);
  CHECK(locale != nullptr, "the C library lacks the locale {}, which is part of libc-bin", name);
  return locale;
}

locale_t get_locale(CharacterType type) {
  static const std::array kLocales = {load_locale(CharacterType::kAscii),
                                      load_locale(CharacterType::kUnicode)};
  return kLocales.at(static_cast<std::size_t>(type));
}

// The C library maps each character to one character, so the upper case of U+00DF is not "SS".
template <typename Function>
std::string map_characters(std::string_view text, CharacterType type, Function map_character) {
  locale_t locale = get_locale(type);
  std::string result;
  result.reserve(text.size());
  while (!text.empty()) {
    yield_if_slice_expired();
    append_character(map_character(decode_first_character(pop_character(text)), locale), result);
  }
  return result;
}

using CaseVariants = absl::flat_hash_map<char32_t, std::vector<char32_t>>;

CaseVariants collect_case_variants(CharacterType type) {
  locale_t locale = get_locale(type);
  CaseVariants variants;
  for (char32_t character = 0; character <= kLastCharacterWithCase; ++character) {
    for (const char32_t mapped : {towlower_l(character, locale), towupper_l(character, locale)}) {
      if (mapped != character) variants[mapped].push_back(character);
    }
  }
  return variants;
}

}  // namespace

std::string_view get_locale_name(CharacterType type) {
  return type == CharacterType::kAscii ? "C" : "C.utf8";
}

std::optional<CharacterType> find_character_type(std::string_view locale_name) {
  const std::string name = convert_to_lower(locale_name);
  if (name == "c" || name == "posix") return CharacterType::kAscii;
  if (name == "c.utf8" || name == "c.utf-8") return CharacterType::kUnicode;
  return std::nullopt;
}

std::string convert_to_lower(std::string_view text, CharacterType type) {
  return is_ascii(text) ? convert_to_lower(text) : map_characters(text, type, towlower_l);
}

std::string convert_to_upper(std::string_view text, CharacterType type) {
  return is_ascii(text) ? convert_to_upper(text) : map_characters(text, type, towupper_l);
}

std::string capitalize_words(std::string_view text, CharacterType type) {
  bool is_in_word = false;
  return map_characters(text, type, [&](char32_t character, locale_t locale) {
    const char32_t mapped =
        is_in_word ? towlower_l(character, locale) : towupper_l(character, locale);
    is_in_word = iswalnum_l(mapped, locale) != 0;
    return mapped;
  });
}

std::span<const char32_t> list_case_variants(char32_t character, CharacterType type) {
  static const std::array kVariants = {collect_case_variants(CharacterType::kAscii),
                                       collect_case_variants(CharacterType::kUnicode)};
  const CaseVariants& variants = kVariants.at(static_cast<std::size_t>(type));
  const auto entry = variants.find(character);
  if (entry == variants.end()) return {};
  return entry->second;
}

std::optional<CharacterClass> find_character_class(std::string_view name) {
  const auto* entry = std::ranges::find(kClassNames, name);
  if (entry == kClassNames.end()) return std::nullopt;
  return static_cast<CharacterClass>(entry - kClassNames.begin());
}

bool has_class(char32_t character, CharacterClass character_class, CharacterType type) {
  locale_t locale = get_locale(type);
  // PostgreSQL defines these classes itself.
  switch (character_class) {
    case CharacterClass::kAscii:
      return character <= kLastAsciiCharacter;
    case CharacterClass::kBlank:
      return character == ' ' || character == '\t';
    case CharacterClass::kCntrl:
      return character < ' ' || (character >= kLastAsciiCharacter && character <= 0x9F);
    case CharacterClass::kWord:
      return character == '_' || iswalnum_l(character, locale) != 0;
    default:
      const char* name = kClassNames.at(static_cast<std::size_t>(character_class));
      return iswctype_l(character, wctype_l(name, locale), locale) != 0;
  }
}

bool is_ascii(std::string_view text) {
  return std::accumulate(text.begin(), text.end(), std::uint8_t{0}, std::bit_or<>()) <=
         kLastAsciiCharacter;
}

}  // namespace quorate
