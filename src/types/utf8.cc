#include "types/utf8.h"

#include <algorithm>
#include <boost/nowide/utf/utf.hpp>
#include <cstdint>
#include <iterator>

namespace quorate {
namespace {

using Utf8 = boost::nowide::utf::utf_traits<char>;

// Has no early exit, so that the compiler vectorizes it.
bool is_ascii_without_zero(std::string_view text) {
  std::uint8_t combined = 0;
  for (const char character : text) {
    const auto byte = static_cast<std::uint8_t>(character);
    combined |= byte | static_cast<std::uint8_t>(byte - 1);
  }
  return combined < 0x80;
}

}  // namespace

Result<void> validate_utf8(std::string_view text) {
  if (is_ascii_without_zero(text)) return {};
  for (const auto* position = text.begin(); position != text.end();) {
    const auto first_byte = static_cast<std::uint8_t>(*position);
    if (first_byte == 0 ||
        !boost::nowide::utf::is_valid_codepoint(Utf8::decode(position, text.end()))) {
      return make_error(ErrorCode::kCharacterNotInRepertoire,
                        "invalid byte sequence for encoding \"UTF8\": {:#04x}", first_byte);
    }
  }
  return {};
}

std::size_t count_characters(std::string_view text) {
  return static_cast<std::size_t>(std::ranges::count_if(text, Utf8::is_lead));
}

std::string_view take_characters(std::string_view text, std::size_t character_count) {
  if (text.size() <= character_count) return text;
  std::size_t size = 0;
  for (; character_count > 0 && size < text.size(); --character_count) {
    size += 1 + static_cast<std::size_t>(std::max(Utf8::trail_length(text[size]), 0));
  }
  return text.substr(0, size);
}

std::string_view truncate_to_bytes(std::string_view text, std::size_t byte_count) {
  if (text.size() <= byte_count) return text;
  while (byte_count > 0 && Utf8::is_trail(text[byte_count])) {
    --byte_count;
  }
  return text.substr(0, byte_count);
}

char32_t decode_first_character(std::string_view text) {
  const auto* position = text.begin();
  return Utf8::decode(position, text.end());
}

void append_character(char32_t code_point, std::string& output) {
  Utf8::encode(code_point, std::back_inserter(output));
}

}  // namespace quorate
