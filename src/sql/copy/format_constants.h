#pragma once

// What the readers and the encoder of the COPY formats must agree on.

#include <cstdint>
#include <string_view>

namespace quorate {

inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// A line that ends text or CSV data.
inline constexpr std::string_view kEndMarker = "\\.";

// In the text format, a backslash and a letter denote the control character with the same index.
inline constexpr std::string_view kEscapeLetters = "bfnrtv";
inline constexpr std::string_view kEscapedControlCharacters = "\b\f\n\r\t\v";

// The start of binary data, and the field count that ends it.
inline constexpr std::string_view kBinarySignature{"PGCOPY\n\377\r\n\0", 11};
inline constexpr std::int16_t kBinaryTrailer = -1;

}  // namespace quorate
