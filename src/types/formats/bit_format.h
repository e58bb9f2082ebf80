#pragma once

#include <string>
#include <string_view>

#include "types/bytes.h"
#include "types/type.h"

// bit and bit varying. A value is a string of the characters 0 and 1, which is its text format too.

namespace quorate {

// Takes binary digits after an optional B, or hexadecimal ones after an X.
Result<std::string> parse_bits(std::string_view text);

// The binary format, which stored rows use too: the number of bits, and eight of them in each byte.
Result<std::string> read_packed_bits(ByteReader& reader);
void append_packed_bits(std::string_view bits, std::string& output);

Failure make_bit_length_error(std::size_t length, std::size_t expected_length);

}  // namespace quorate
