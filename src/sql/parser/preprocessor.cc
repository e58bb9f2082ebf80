#include "sql/parser/preprocessor.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "runtime/background.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxAdjacentOperatorCharacters = 1000;
constexpr std::size_t kMaxNamePartCount = 64;

bool is_name_start(char character) {
  return absl::ascii_isalpha(character) || character == '_' || !absl::ascii_isascii(character);
}

bool is_tag_character(char character) {
  return is_name_start(character) || absl::ascii_isdigit(character);
}

bool is_operator_character(char character) {
  return std::ranges::count(std::string_view("+-*/<>=~!@#%^&|`?"), character) != 0;
}

class Preprocessor {
 public:
  explicit Preprocessor(std::string_view text) : text_(text) {}

  Result<PreprocessedText> process_text() {
    TRY(skip_separators());
    while (offset_ < text_.size()) {
      update_part_boundaries();
      TRY(skip_token());
      if (++token_count_ > kMaxTokenCount) return make_limit_error(kMaxTokenCount, "tokens");
      TRY(skip_separators());
    }
    return PreprocessedText{std::move(text_), token_count_, std::move(part_boundaries_)};
  }

 private:
  // Requires that offset_ is at the start of a token.
  void update_part_boundaries() {
    const char character = text_[offset_];
    if (character == ';' && parenthesis_depth_ == 0) {
      if (has_statement_) statement_end_ = offset_ + 1;
      return;
    }
    has_statement_ = true;
    parenthesis_depth_ += int{character == '('} - int{character == ')'};
    const std::size_t part_start = part_boundaries_.empty() ? 0 : part_boundaries_.back();
    if (std::min(statement_end_ - part_start, text_.size() - statement_end_) >=
        kMinScriptPartBytes) {
      part_boundaries_.push_back(statement_end_);
    }
  }

  [[nodiscard]] bool is_at(std::string_view prefix) const {
    return std::string_view(text_).substr(offset_).starts_with(prefix);
  }

  [[nodiscard]] bool is_at_escape_string() const { return is_at("E'") || is_at("e'"); }
  [[nodiscard]] bool is_at_name() const { return is_name_start(text_[offset_]) || is_at("\""); }

  template <typename Predicate>
  void skip_while(Predicate predicate) {
    while (offset_ < text_.size() && predicate(text_[offset_])) {
      ++offset_;
    }
  }

  void skip_past(std::string_view terminator) {
    const std::size_t start = text_.find(terminator, offset_);
    offset_ = start == std::string::npos ? text_.size() : start + terminator.size();
  }

  static Failure make_syntax_error(std::string message, std::size_t offset) {
    return Failure(Error({.code = ErrorCode::kSyntaxError,
                          .message = std::move(message),
                          .position = static_cast<int>(offset) + 1}));
  }

  static Failure make_limit_error(std::size_t limit, std::string_view unit) {
    return make_error(ErrorCode::kStatementTooComplex, "query text has more than {} {}", limit,
                      unit);
  }

  Result<void> skip_block_comment() {
    const std::size_t start = offset_;
    for (std::size_t depth = 0; offset_ < text_.size();) {
      if (is_at("/*")) {
        offset_ += 2;
        ++depth;
      } else if (is_at("*/")) {
        offset_ += 2;
        if (--depth == 0) return {};
      } else {
        ++offset_;
      }
    }
    return make_syntax_error("unterminated /* comment", start);
  }

  // Skips white space and erases comments. Returns whether there was a block comment.
  Result<bool> skip_separators() {
    for (bool has_block_comment = false;;) {
      skip_while(absl::ascii_isspace);
      const std::size_t start = offset_;
      if (is_at("--")) {
        skip_while([](char character) { return character != '\n' && character != '\r'; });
      } else if (is_at("/*")) {
        TRY(skip_block_comment());
        has_block_comment = true;
      } else {
        return has_block_comment;
      }
      std::fill_n(&text_[start], offset_ - start, ' ');
    }
  }

  // Skips a string with its continuations. A doubled quote reads like a continuation.
  Result<void> skip_string() {
    const bool has_escapes = is_at_escape_string();
    if (has_escapes) ++offset_;
    while (is_at("'")) {
      for (++offset_; offset_ < text_.size() && text_[offset_] != '\''; ++offset_) {
        if (has_escapes && text_[offset_] == '\\') ++offset_;
      }
      offset_ = std::min(offset_ + 1, text_.size());
      if (TRY(skip_separators()) && is_at("'")) {
        return make_syntax_error("a string cannot continue after a /* comment", offset_);
      }
    }
    return {};
  }

  // Skips a parameter or a dollar-quoted string.
  Result<void> skip_dollar_token() {
    const std::size_t start = offset_++;
    if (absl::ascii_isdigit(text_[offset_])) {
      skip_while([](char character) { return character == '0'; });
      const std::size_t first_digit = offset_;
      skip_while(absl::ascii_isdigit);
      // The library would reduce the number modulo 2^32.
      if (offset_ - first_digit < 10) return {};
      return make_error(ErrorCode::kUndefinedParameter, "parameter number is too large");
    }
    skip_while(is_tag_character);
    if (is_at("$")) {
      ++offset_;
      skip_past(std::string_view(text_).substr(start, offset_ - start));
    }
    return {};
  }

  Result<void> skip_operators() {
    const std::size_t start = offset_;
    skip_while([this](char character) {
      return is_operator_character(character) && !is_at("--") && !is_at("/*");
    });
    if (offset_ - start <= kMaxAdjacentOperatorCharacters) return {};
    return make_limit_error(kMaxAdjacentOperatorCharacters, "adjacent operator characters");
  }

  // Skips a keyword or an identifier, if there is one, and the separators after it.
  Result<void> skip_name_part() {
    const bool has_unicode_escapes = is_at("U&\"") || is_at("u&\"");
    if (has_unicode_escapes) offset_ += 2;
    if (!is_at("\"")) {
      skip_while(is_name_character);
    } else {
      while (is_at("\"")) {
        ++offset_;
        skip_past("\"");
      }
    }
    TRY(skip_separators());
    if (has_unicode_escapes && absl::StartsWithIgnoreCase(text_.substr(offset_, 7), "uescape")) {
      skip_while(is_name_character);
      TRY(skip_separators());
      TRY(is_at("$") ? skip_dollar_token() : skip_string());
      TRY(skip_separators());
    }
    return {};
  }

  Result<void> skip_dotted_name() {
    for (std::size_t part_count = 0; part_count < kMaxNamePartCount; ++part_count) {
      TRY(skip_name_part());
      if (!is_at(".")) return {};
      ++offset_;
      TRY(skip_separators());
      if (!is_at_name()) return {};
      ++token_count_;
    }
    return make_limit_error(kMaxNamePartCount, "parts in one name");
  }

  Result<void> skip_token() {
    if (is_at("'") || is_at_escape_string()) return skip_string();
    if (is_at_name()) return skip_dotted_name();
    if (is_at("$")) return skip_dollar_token();
    if (is_operator_character(text_[offset_])) return skip_operators();
    if (absl::ascii_isdigit(text_[offset_++])) skip_while(absl::ascii_isdigit);
    return {};
  }

  std::string text_;
  std::size_t offset_ = 0;
  std::size_t token_count_ = 0;
  int parenthesis_depth_ = 0;
  bool has_statement_ = false;
  std::size_t statement_end_ = 0;
  std::vector<std::size_t> part_boundaries_;
};

}  // namespace

bool is_name_character(char character) {
  return is_tag_character(character) || character == '$';
}

Result<PreprocessedText> preprocess_text(std::string_view text) {
  return Preprocessor(text).process_text();
}

Result<std::size_t> count_tokens(std::string_view text) {
  Result<PreprocessedText> result;
  call_in_background_if(text.size() > kMaxForegroundTextBytes,
                        [&] { result = preprocess_text(text); });
  return TRY(std::move(result)).token_count;
}

}  // namespace quorate
