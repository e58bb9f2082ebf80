#include "types/regex_translation.h"

#include <fmt/ranges.h>

#include <vector>

#include "types/text.h"
#include "types/utf8.h"

namespace quorate {
namespace {

using std::string_view;

// Bounds the copying of each group into its parent.
constexpr std::size_t kMaxGroupDepth = 100;

Failure make_unsupported_error(string_view construct) {
  return make_error(ErrorCode::kFeatureNotSupported, "{} is not supported in a regular expression",
                    construct);
}

class RegexTranslator {
 public:
  RegexTranslator(string_view pattern, bool ignores_case)
      : scanner_(pattern), ignores_case_(ignores_case) {}

  Result<TranslatedRegex> translate_pattern() {
    if (scanner_.get_remainder().starts_with("(?i)")) {
      append_text(scanner_.take_bytes(4));
      result_.reversed_pattern = result_.pattern;
      ignores_case_ = true;
    }
    while (!scanner_.is_at_end()) {
      TRY(translate_element());
    }
    result_.reversed_pattern += join_reversed_alternatives();
    return std::move(result_);
  }

 private:
  void append_text(string_view text) {
    result_.pattern += text;
    open_groups_.back().back() += text;
  }

  [[nodiscard]] std::string join_reversed_alternatives() const {
    return fmt::to_string(fmt::join(open_groups_.back().rbegin(), open_groups_.back().rend(), "|"));
  }

  string_view take_character() {
    return scanner_.take_bytes(take_characters(scanner_.get_remainder(), 1).size());
  }

  Result<void> translate_element() {
    if (scanner_.consume_character('\\')) return translate_escape(/*is_in_brackets=*/false);
    if (scanner_.consume_character('[')) return translate_brackets();
    if (scanner_.consume_character('(')) return open_group();
    if (open_groups_.size() > 1 && scanner_.consume_character(')')) {
      const std::string alternatives = join_reversed_alternatives();
      open_groups_.pop_back();
      open_groups_.back().back() += alternatives;
      append_text(")");
    } else if (scanner_.consume_character('|')) {
      result_.pattern += '|';
      result_.has_greedy_quantifier = true;
      open_groups_.back().emplace_back();
    } else {
      return translate_character();
    }
    return {};
  }

  Result<void> open_group() {
    if (open_groups_.size() > kMaxGroupDepth) {
      return make_error(ErrorCode::kInvalidRegularExpression,
                        "regular expression nests more than {} groups", kMaxGroupDepth);
    }
    if (!scanner_.consume_character('?')) {
      append_text(fmt::format("(?P<{}>", ++group_count_));
    } else if (scanner_.consume_character(':')) {
      append_text("(?:");
    } else {
      return make_unsupported_error(fmt::format(R"text("(?{}")text", take_character()));
    }
    open_groups_.emplace_back(1);
    return {};
  }

  Result<void> translate_character() {
    if (scanner_.get_remainder().starts_with("***")) return make_unsupported_error(R"("***")");
    const string_view character = take_character();
    // Only ASCII letters have case in the "C" locale.
    append_text(character.size() == 1 ? std::string(character)
                                      : fmt::format("(?-i:{})", character));
    if (character.find_first_of("*+?}") != 0) return {};
    if (scanner_.consume_character('?')) {
      append_text("?");
      result_.has_lazy_quantifier = true;
    } else {
      result_.has_greedy_quantifier = true;
    }
    return {};
  }

  Result<void> translate_escape(bool is_in_brackets) {
    const char letter = scanner_.peek_character();
    const string_view escaped = scanner_.take_bytes(1);
    if (letter == 's') {
      append_text(is_in_brackets ? "[:space:]" : "[[:space:]]");
    } else if (letter == 'S') {
      append_text(is_in_brackets ? "[:^space:]" : "[[:^space:]]");
    } else if (letter == 'y' || letter == 'Y') {
      append_text(letter == 'y' ? "\\b" : "\\B");
    } else if (letter == 'Z') {
      append_text("\\z");
    } else if ((is_letter(letter) || is_digit(letter)) &&
               escaped.find_first_of("AadDfnrtvwW") != 0) {
      return make_unsupported_error(fmt::format(R"("\{}")", letter));
    } else {
      append_text(fmt::format("\\{}", escaped));
    }
    return {};
  }

  Result<void> translate_brackets() {
    append_text("[");
    if (scanner_.consume_character('^')) append_text("^");
    if (scanner_.consume_character(']')) append_text("]");
    while (!scanner_.is_at_end() && scanner_.peek_character() != ']') {
      const string_view rest = scanner_.get_remainder();
      if (rest.starts_with("[.") || rest.starts_with("[=") || rest.starts_with("[:<") ||
          rest.starts_with("[:>")) {
        return make_unsupported_error(fmt::format(R"("{}")", rest.substr(0, 2)));
      }
      if (rest.starts_with("[:")) {
        append_text(scanner_.take_while([](char character) { return character != ']'; }));
        append_text(scanner_.take_bytes(1));
      } else if (scanner_.consume_character('\\')) {
        TRY(translate_escape(/*is_in_brackets=*/true));
      } else {
        const string_view character = take_character();
        if (ignores_case_ && character.size() > 1) {
          return make_unsupported_error("a non-ASCII character in case-insensitive brackets");
        }
        append_text(character);
      }
    }
    return {};
  }

  TextScanner scanner_;
  bool ignores_case_;
  TranslatedRegex result_;
  // For reversed_pattern: the alternatives of the whole pattern, then of each unclosed group.
  std::vector<std::vector<std::string>> open_groups_{{""}};
  int group_count_ = 0;
};

}  // namespace

Result<TranslatedRegex> translate_regex(string_view pattern, bool ignores_case) {
  return RegexTranslator(pattern, ignores_case).translate_pattern();
}

}  // namespace quorate
