#pragma once

// Case and character classes, as PostgreSQL's lc_ctype defines them. Every text is valid UTF-8.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace quorate {

enum class CharacterType : std::uint8_t {
  // The locale "C": only ASCII characters have case or a class.
  kAscii,
  // The C library's locale "C.utf8".
  kUnicode,
};

[[nodiscard]] std::string_view get_locale_name(CharacterType type);
// Also accepts "POSIX" and "C.UTF-8", in any case.
[[nodiscard]] std::optional<CharacterType> find_character_type(std::string_view locale_name);

[[nodiscard]] std::string convert_to_lower(std::string_view text, CharacterType type);
[[nodiscard]] std::string convert_to_upper(std::string_view text, CharacterType type);
[[nodiscard]] std::string capitalize_words(std::string_view text, CharacterType type);

// Returns the other characters whose lower or upper case is character.
[[nodiscard]] std::span<const char32_t> list_case_variants(char32_t character, CharacterType type);

// The classes of regular expressions, such as [:alpha:].
enum class CharacterClass : std::uint8_t {
  kAlnum,
  kAlpha,
  kAscii,
  kBlank,
  kCntrl,
  kDigit,
  kGraph,
  kLower,
  kPrint,
  kPunct,
  kSpace,
  kUpper,
  kWord,
  kXdigit
};

[[nodiscard]] std::optional<CharacterClass> find_character_class(std::string_view name);
[[nodiscard]] bool has_class(char32_t character, CharacterClass character_class,
                             CharacterType type);

[[nodiscard]] bool is_ascii(std::string_view text);

}  // namespace quorate
