#include "types/regex_translation.h"

#include <fmt/ranges.h>

#include <algorithm>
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

enum class Output : std::uint8_t { kPattern, kProbe, kOppositeProbe };

class RegexTranslator {
 public:
  // kOppositeProbe makes the quantifiers in the first lazy_size bytes of pattern non-greedy.
  RegexTranslator(string_view pattern, bool ignores_case, Output output, std::size_t lazy_size = 0)
      : pattern_size_(pattern.size()),
        scanner_(pattern),
        ignores_case_(ignores_case),
        output_(output),
        lazy_size_(lazy_size) {}

  Result<std::string> translate_pattern() {
    std::string options;
    if (scanner_.get_remainder().starts_with("(?i)")) {
      options = scanner_.take_bytes(4);
      ignores_case_ = true;
    }
    while (!scanner_.is_at_end()) {
      TRY(translate_element());
    }
    if (open_groups_.size() > 1) {
      return make_error(ErrorCode::kInvalidRegularExpression,
                        "invalid regular expression: missing )");
    }
    return options + join_alternatives();
  }

  // These describe the pattern after translate_pattern.
  int group_count = 0;
  // The offset after the last alternation or quantified group, or 0.
  std::size_t branches_end = 0;
  std::vector<int> unsupported_groups;
  bool has_lazy_quantifier = false;
  bool has_greedy_quantifier = false;

 private:
  struct OpenGroup {
    bool is_capturing = false;
    // The number of this group if it captures, and otherwise of the next one that does.
    int first_group = 0;
    std::size_t start_offset = 0;
    std::vector<std::string> alternatives{""};
  };

  [[nodiscard]] std::size_t get_offset() const {
    return pattern_size_ - scanner_.get_remainder().size();
  }

  void append_text(string_view text) { open_groups_.back().alternatives.back() += text; }

  // Removes the innermost group, which ends at the current offset.
  std::string join_alternatives() {
    std::vector<std::string> alternatives = std::move(open_groups_.back().alternatives);
    open_groups_.pop_back();
    if (alternatives.size() > 1) branches_end = get_offset();
    if (output_ != Output::kPattern) {
      for (std::string& alternative : alternatives) {
        alternative = fmt::format("(?P<branch{}>{})", ++alternative_count_, alternative);
      }
    }
    if (output_ == Output::kOppositeProbe) std::ranges::reverse(alternatives);
    return fmt::to_string(fmt::join(alternatives, "|"));
  }

  string_view take_character() {
    return scanner_.take_bytes(take_characters(scanner_.get_remainder(), 1).size());
  }

  Result<void> translate_element() {
    if (scanner_.consume_character('\\')) return translate_escape(/*is_in_brackets=*/false);
    if (scanner_.consume_character('[')) return translate_brackets();
    if (scanner_.consume_character('(')) return open_group();
    if (open_groups_.size() > 1 && scanner_.consume_character(')')) {
      close_group();
    } else if (scanner_.consume_character('|')) {
      open_groups_.back().alternatives.emplace_back();
      choice_offset_ = get_offset();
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
    const bool is_capturing = !scanner_.consume_character('?');
    if (is_capturing) {
      append_text(fmt::format("(?P<{}>", ++group_count));
    } else if (scanner_.consume_character(':')) {
      append_text("(?:");
    } else {
      return make_unsupported_error(fmt::format(R"text("(?{}")text", take_character()));
    }
    open_groups_.push_back({.is_capturing = is_capturing,
                            .first_group = group_count + (is_capturing ? 0 : 1),
                            .start_offset = get_offset()});
    return {};
  }

  void close_group() {
    const bool has_choice = choice_offset_ > open_groups_.back().start_offset;
    const int first_group = open_groups_.back().first_group;
    const bool is_capturing = open_groups_.back().is_capturing;
    append_text(join_alternatives() + ")");
    const string_view rest = scanner_.get_remainder();
    if (rest.find_first_of("*+?{") != 0) return;
    branches_end = get_offset() + (rest.starts_with('{') ? rest.find('}') : 0) + 1;
    if (rest.starts_with('?')) return;
    for (int group = first_group + (is_capturing && !has_choice ? 1 : 0); group <= group_count;
         ++group) {
      unsupported_groups.push_back(group);
    }
  }

  Result<void> translate_character() {
    if (scanner_.get_remainder().starts_with("***")) return make_unsupported_error(R"("***")");
    const string_view character = take_character();
    // Only ASCII letters have case in the "C" locale.
    append_text(character.size() == 1 ? std::string(character)
                                      : fmt::format("(?-i:{})", character));
    if (character == "{" && is_digit(scanner_.peek_character())) {
      append_text(scanner_.take_while([](char next) { return is_digit(next) || next == ','; }));
      if (!scanner_.consume_character('}')) {
        return make_error(ErrorCode::kInvalidRegularExpression,
                          "invalid regular expression: invalid repetition count");
      }
      append_text("}");
    } else if (character.find_first_of("*+?") != 0) {
      return {};
    }
    choice_offset_ = get_offset();
    if (scanner_.consume_character('?')) {
      append_text("?");
      has_lazy_quantifier = true;
    } else {
      if (get_offset() <= lazy_size_) append_text("?");
      has_greedy_quantifier = true;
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
    append_text(scanner_.take_bytes(1));
    return {};
  }

  std::size_t pattern_size_;
  TextScanner scanner_;
  bool ignores_case_;
  Output output_;
  std::size_t lazy_size_;
  // The whole pattern, then each unclosed group.
  std::vector<OpenGroup> open_groups_{1};
  int alternative_count_ = 0;
  // The offset after the latest quantifier or |.
  std::size_t choice_offset_ = 0;
};

}  // namespace

Result<TranslatedRegex> translate_regex(string_view pattern, bool ignores_case) {
  RegexTranslator translator(pattern, ignores_case, Output::kPattern);
  TranslatedRegex result{.pattern = TRY(translator.translate_pattern())};
  const bool has_branches = translator.branches_end > 0;
  result.unsupported_groups = std::move(translator.unsupported_groups);
  result.has_lazy_quantifier = translator.has_lazy_quantifier;
  result.has_mixed_greediness =
      translator.has_lazy_quantifier && (translator.has_greedy_quantifier || has_branches);
  if (translator.group_count > 0 && has_branches && !result.has_mixed_greediness) {
    // Once the branches are settled, the engines agree on the rest of the pattern.
    result.probe_patterns = {
        TRY(RegexTranslator(pattern, ignores_case, Output::kProbe).translate_pattern()),
        TRY(RegexTranslator(pattern, ignores_case, Output::kOppositeProbe, translator.branches_end)
                .translate_pattern())};
  }
  return result;
}

}  // namespace quorate
