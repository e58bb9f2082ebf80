#include "sql/parser/literal_scanner.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

#include "base/codec.h"
#include "sql/parser/preprocessor.h"

namespace quorate {
namespace {

// The characters at which the scanner stops. It skips all others.
constexpr std::array<bool, 256> kIsSignificant = [] {
  std::array<bool, 256> table{};
  for (const unsigned char character : std::string_view("0123456789'\"$-/")) {
    table[character] = true;
  }
  return table;
}();

class LiteralScanner {
 public:
  LiteralScanner(std::string_view text, ScannedText& result) : text_(text), result_(result) {}

  bool scan_text() {
    while (true) {
      skip_while([](unsigned char character) { return !kIsSignificant[character]; });
      if (offset_ == text_.size()) break;
      if (!scan_token()) return false;
    }
    result_.shape += text_.substr(copied_size_);
    return true;
  }

 private:
  // Returns a zero byte outside the text.
  [[nodiscard]] char get_character(std::size_t offset) const {
    return offset < text_.size() ? text_[offset] : '\0';
  }

  template <typename Predicate>
  void skip_while(Predicate predicate) {
    offset_ = std::find_if_not(text_.begin() + offset_, text_.end(), predicate) - text_.begin();
  }

  bool scan_token() {
    const char previous = get_character(offset_ - 1);
    switch (text_[offset_]) {
      case '$':
        return false;
      case '-':
        return get_character(++offset_) != '-';
      case '/':
        return get_character(++offset_) != '*' || skip_block_comment();
      case '"':
        return skip_quoted_text();
      case '\'':
        // A prefix such as E or U& changes the meaning of the string.
        return !is_name_character(previous) && previous != '&' && scan_string();
      default:
        if (!is_name_character(previous)) return previous != '.' && scan_number();
        skip_while(absl::ascii_isdigit);
        return true;
    }
  }

  // Its content is not part of the shape, because frameworks write a request id there.
  bool skip_block_comment() {
    const std::size_t start = offset_ + 1;
    const std::size_t end = text_.find("*/", start);
    if (end == std::string_view::npos || text_.find("/*", start) < end) return false;
    result_.shape += text_.substr(copied_size_, start - copied_size_);
    copied_size_ = end;
    offset_ = end + 2;
    return true;
  }

  bool skip_quoted_text() {
    // A doubled quote reads like the start of an adjacent text.
    for (const char quote = text_[offset_]; get_character(offset_) == quote; ++offset_) {
      offset_ = text_.find(quote, offset_ + 1);
      if (offset_ == std::string_view::npos) return false;
    }
    return true;
  }

  bool scan_string() {
    const std::size_t start = offset_;
    if (!skip_quoted_text()) return false;
    add_literal(start, TypeId::kText);
    // A string can continue on another line.
    skip_while(absl::ascii_isspace);
    return get_character(offset_) != '\'';
  }

  bool scan_number() {
    const std::size_t start = offset_;
    skip_while(absl::ascii_isdigit);
    if (get_character(offset_) == '.') {
      ++offset_;
      skip_while(absl::ascii_isdigit);
    }
    if (const char next = get_character(offset_); next == '.' || is_name_character(next))
      return false;
    add_literal(start, get_number_type(text_.substr(start, offset_ - start)));
    return true;
  }

  void add_literal(std::size_t start, TypeId type) {
    result_.literals.push_back({text_.substr(start, offset_ - start), type});
    result_.shape += text_.substr(copied_size_, start - copied_size_);
    result_.shape += '\0';
    encode_to(result_.shape, type);
    copied_size_ = offset_;
  }

  std::string_view text_;
  ScannedText& result_;
  std::size_t offset_ = 0;
  // The size of the prefix of text_ that result_.shape covers.
  std::size_t copied_size_ = 0;
};

}  // namespace

bool scan_literals(std::string_view text, ScannedText& result) {
  result.shape.clear();
  result.literals.clear();
  return LiteralScanner(text, result).scan_text();
}

TypeId get_number_type(std::string_view text) {
  std::int64_t integer = 0;
  const auto parsed = std::from_chars(text.begin(), text.end(), integer);
  if (parsed.ec != std::errc() || parsed.ptr != text.end()) return TypeId::kNumeric;
  return std::in_range<std::int32_t>(integer) ? TypeId::kInt4 : TypeId::kInt8;
}

}  // namespace quorate
