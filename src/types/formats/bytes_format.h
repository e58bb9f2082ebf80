#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "base/result.h"

// Text formats of the types that hold raw bytes.

namespace quorate {

inline constexpr std::size_t kUuidBytes = 16;

// Allows whitespace between pairs of digits.
Result<std::string> decode_hex(std::string_view text);
void append_hex(std::string_view bytes, std::string& output);

// The escape format: \\ and \ooo.
Result<std::string> decode_escaped_bytes(std::string_view text);
void append_escaped_bytes(std::string_view bytes, std::string& output);

Result<std::string> parse_bytea(std::string_view text);

Result<std::string> parse_uuid(std::string_view text);
void append_uuid(std::string_view bytes, std::string& output);

// A "char" is held as a string of its byte, which is empty for the zero byte.
Result<std::string> parse_char(std::string_view text);
void append_char(std::string_view byte, std::string& output);

}  // namespace quorate
