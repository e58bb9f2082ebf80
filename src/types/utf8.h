#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "base/result.h"

namespace quorate {

// Fails with kCharacterNotInRepertoire on malformed UTF-8 or a zero byte.
Result<void> validate_utf8(std::string_view text);

// The remaining functions require valid UTF-8.

[[nodiscard]] std::size_t count_characters(std::string_view text);

// Returns the first character_count characters, or all of text if it is shorter.
[[nodiscard]] std::string_view take_characters(std::string_view text, std::size_t character_count);

// Returns the longest prefix of whole characters that has at most byte_count bytes.
[[nodiscard]] std::string_view truncate_to_bytes(std::string_view text, std::size_t byte_count);

// Removes and returns the first character, if there is one.
inline std::string_view pop_character(std::string_view& text) {
  const std::string_view character = take_characters(text, 1);
  text.remove_prefix(character.size());
  return character;
}

// Requires a non-empty text.
[[nodiscard]] char32_t decode_first_character(std::string_view text);

// Requires a Unicode scalar value.
void append_character(char32_t code_point, std::string& output);

}  // namespace quorate
