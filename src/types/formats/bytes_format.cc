#include "types/formats/bytes_format.h"

#include <absl/strings/ascii.h>

#include <boost/algorithm/hex.hpp>
#include <charconv>
#include <cstdint>
#include <iterator>
#include <optional>

#include "runtime/time_slice.h"
#include "types/text.h"

namespace quorate {
namespace {

std::optional<char> scan_byte(TextScanner& scanner, std::size_t digit_count, int base) {
  const std::string_view digits = scanner.take_bytes(digit_count);
  std::uint8_t byte = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), byte, base);
  if (error != std::errc() || end != digits.end() || digits.size() != digit_count) return {};
  return static_cast<char>(byte);
}

}  // namespace

Result<std::string> decode_hex(std::string_view text) {
  std::string bytes;
  TextScanner scanner(text);
  for (scanner.skip_whitespace(); !scanner.is_at_end(); scanner.skip_whitespace()) {
    yield_in_large_value(text.size());
    const std::size_t offset = text.size() - scanner.get_remainder().size();
    const std::optional<char> byte = scan_byte(scanner, 2, 16);
    if (!byte) {
      return make_error(ErrorCode::kInvalidParameterValue,
                        "invalid hexadecimal data: expected two digits at offset {}", offset);
    }
    bytes += *byte;
  }
  return bytes;
}

void append_hex(std::string_view bytes, std::string& output) {
  constexpr std::size_t kBytesPerStep = 4096;
  for (TextScanner scanner(bytes); !scanner.is_at_end();) {
    yield_in_large_value(bytes.size());
    boost::algorithm::hex_lower(scanner.take_bytes(kBytesPerStep), std::back_inserter(output));
  }
}

Result<std::string> decode_escaped_bytes(std::string_view text) {
  std::string bytes;
  for (TextScanner scanner(text); !scanner.is_at_end();) {
    yield_in_large_value(text.size());
    if (!scanner.consume_character('\\')) {
      bytes += scanner.take_bytes(1);
    } else if (scanner.consume_character('\\')) {
      bytes += '\\';
    } else if (const std::optional<char> byte = scan_byte(scanner, 3, 8)) {
      bytes += *byte;
    } else {
      return make_syntax_error(TypeId::kBytea, text);
    }
  }
  return bytes;
}

void append_escaped_bytes(std::string_view bytes, std::string& output) {
  for (const char character : bytes) {
    yield_in_large_value(bytes.size());
    const auto byte = static_cast<std::uint8_t>(character);
    if (byte == 0 || !absl::ascii_isascii(byte)) {
      output += fmt::format("\\{:03o}", byte);
    } else {
      output.append(character == '\\' ? 2 : 1, character);
    }
  }
}

Result<std::string> parse_bytea(std::string_view text) {
  return text.starts_with("\\x") ? decode_hex(text.substr(2)) : decode_escaped_bytes(text);
}

Result<std::string> parse_uuid(std::string_view text) {
  TextScanner scanner(text);
  const bool has_braces = scanner.consume_character('{');
  std::string bytes;
  while (bytes.size() < kUuidBytes) {
    if (!bytes.empty() && bytes.size() % 2 == 0) scanner.consume_character('-');
    const std::optional<char> byte = scan_byte(scanner, 2, 16);
    if (!byte) return make_syntax_error(TypeId::kUuid, text);
    bytes += *byte;
  }
  if (scanner.get_remainder() != (has_braces ? "}" : "")) {
    return make_syntax_error(TypeId::kUuid, text);
  }
  return bytes;
}

void append_uuid(std::string_view bytes, std::string& output) {
  TextScanner scanner(bytes);
  for (const std::size_t byte_count : {4U, 2U, 2U, 2U}) {
    append_hex(scanner.take_bytes(byte_count), output);
    output += '-';
  }
  append_hex(scanner.get_remainder(), output);
}

Result<std::string> parse_char(std::string_view text) {
  const bool is_octal = text.size() == 4 && text.starts_with('\\') &&
                        text.find_first_not_of("01234567", 1) == std::string_view::npos;
  if (text == "\\000") return "";
  return is_octal ? decode_escaped_bytes(text) : std::string(text.substr(0, 1));
}

void append_char(std::string_view byte, std::string& output) {
  if (byte == "\\") {
    output += byte;
  } else {
    append_escaped_bytes(byte, output);
  }
}

}  // namespace quorate
