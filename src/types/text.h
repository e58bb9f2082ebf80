#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "types/type.h"

// Byte-level string helpers. Character classes and case are those of ASCII, as in the "C" locale.

namespace quorate {

inline constexpr std::string_view kDecimalDigits = "0123456789";

[[nodiscard]] constexpr bool is_digit(char character) {
  return character >= '0' && character <= '9';
}

[[nodiscard]] constexpr bool is_letter(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z');
}

[[nodiscard]] constexpr bool is_whitespace(char character) {
  return character == ' ' || (character >= '\t' && character <= '\r');
}

[[nodiscard]] std::string_view trim_whitespace(std::string_view text);
[[nodiscard]] std::string convert_to_lower(std::string_view text);
[[nodiscard]] std::string convert_to_upper(std::string_view text);

// Unlike std::string_view::find, takes linear time on every input.
[[nodiscard]] std::size_t find_substring(std::string_view text, std::string_view substring);

// An empty delimiter yields one part. Fails above kMaxArrayElements parts.
Result<std::vector<std::string_view>> split_string(std::string_view text,
                                                   std::string_view delimiter);

// Returns nothing unless all of text is a number that fits T.
template <typename T>
[[nodiscard]] std::optional<T> parse_number(std::string_view text) {
  T number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

// Pads with leading zeros to minimum_width.
void append_integer(std::int64_t number, std::string& output, std::size_t minimum_width = 0);

[[nodiscard]] Failure make_syntax_error(TypeId type, std::string_view text);

// A position in a string, for hand-written parsers.
class TextScanner {
 public:
  explicit TextScanner(std::string_view text) : remainder_(text) {}

  [[nodiscard]] bool is_at_end() const { return remainder_.empty(); }
  [[nodiscard]] std::string_view get_remainder() const { return remainder_; }

  // Returns '\0' beyond the end.
  [[nodiscard]] char peek_character(std::size_t offset = 0) const {
    return offset < remainder_.size() ? remainder_[offset] : '\0';
  }

  std::string_view take_bytes(std::size_t count) {
    const std::string_view taken = remainder_.substr(0, count);
    remainder_.remove_prefix(taken.size());
    return taken;
  }

  template <typename Predicate>
  std::string_view take_while(Predicate predicate) {
    std::size_t count = 0;
    while (count < remainder_.size() && predicate(remainder_[count])) {
      ++count;
    }
    return take_bytes(count);
  }

  // Returns whether the next character was expected, and so was consumed.
  bool consume_character(char expected) {
    if (!remainder_.starts_with(expected)) return false;
    remainder_.remove_prefix(1);
    return true;
  }

  // Consumes an optional sign. Returns whether it was a minus.
  bool consume_sign() { return !consume_character('+') && consume_character('-'); }

  void skip_whitespace() { take_while(is_whitespace); }

 private:
  std::string_view remainder_;
};

}  // namespace quorate
