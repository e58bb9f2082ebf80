#include "types/formats/bit_format.h"

#include <charconv>

#include "types/size_limits.h"
#include "types/text.h"

namespace quorate {

Result<std::string> parse_bits(std::string_view text) {
  TextScanner scanner(text);
  const bool is_hexadecimal = scanner.consume_character('x') || scanner.consume_character('X');
  if (!is_hexadecimal && !scanner.consume_character('b')) scanner.consume_character('B');
  const unsigned digit_bits = is_hexadecimal ? 4 : 1;
  TRY(check_value_size(digit_bits * scanner.get_remainder().size()));
  std::string bits;
  for (const char& character : scanner.get_remainder()) {
    unsigned digit = 0;
    if (std::from_chars(&character, &character + 1, digit, is_hexadecimal ? 16 : 2).ec !=
        std::errc()) {
      return make_syntax_error(TypeId::kBit, text);
    }
    for (unsigned shift = digit_bits; shift-- > 0;) {
      bits += (digit >> shift & 1U) != 0 ? '1' : '0';
    }
  }
  return bits;
}

Result<std::string> read_packed_bits(ByteReader& reader) {
  const std::size_t length = reader.read_big_endian<std::uint32_t>();
  const std::string_view bytes = reader.read_bytes((length + 7) / 8);
  if (reader.has_failed()) return std::string();
  TRY(check_value_size(length));
  std::string bits(length, '0');
  for (std::size_t index = 0; index < length; ++index) {
    if ((static_cast<std::uint8_t>(bytes[index / 8]) & 0x80U >> index % 8) != 0) bits[index] = '1';
  }
  return bits;
}

void append_packed_bits(std::string_view bits, std::string& output) {
  append_big_endian(static_cast<std::uint32_t>(bits.size()), output);
  for (std::size_t offset = 0; offset < bits.size(); offset += 8) {
    unsigned byte = 0;
    for (std::size_t index = offset; index < offset + 8; ++index) {
      byte = byte << 1U | (index < bits.size() && bits[index] == '1' ? 1U : 0U);
    }
    output += static_cast<char>(byte);
  }
}

Failure make_bit_length_error(std::size_t length, std::size_t expected_length) {
  constexpr auto kStringDataLengthMismatch = static_cast<ErrorCode>(pack_sqlstate("22026"));
  return make_error(kStringDataLengthMismatch, "bit string has length {}, expected {}", length,
                    expected_length);
}

}  // namespace quorate
