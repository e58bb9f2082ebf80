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
// Two bytes of a pattern can become a list of every symbol.
constexpr std::size_t kMaxSetTextBytes = std::size_t{8} << 20U;

Failure make_unsupported_error(string_view construct) {
  return make_error(ErrorCode::kFeatureNotSupported, "{} is not supported in a regular expression",
                    construct);
}

Failure make_invalid_error(string_view reason) {
  return make_error(ErrorCode::kInvalidRegularExpression, "invalid regular expression: {}", reason);
}

enum class Output : std::uint8_t { kPattern, kProbe, kOppositeProbe };

class RegexTranslator {
 public:
  // kOppositeProbe makes the quantifiers in the first lazy_size bytes of pattern non-greedy.
  RegexTranslator(string_view pattern, bool ignores_case, RegexAlphabet& alphabet, Output output,
                  std::size_t lazy_size = 0)
      : pattern_size_(pattern.size()),
        scanner_(pattern),
        ignores_case_(ignores_case),
        alphabet_(alphabet),
        output_(output),
        lazy_size_(lazy_size) {}

  Result<std::string> translate_pattern() {
    if (scanner_.get_remainder().starts_with("(?i)")) {
      scanner_.take_bytes(4);
      ignores_case_ = true;
    }
    while (!scanner_.is_at_end()) {
      TRY(translate_element());
      if (set_text_bytes_ > kMaxSetTextBytes) return make_invalid_error("pattern too large");
    }
    if (open_groups_.size() > 1) return make_invalid_error("missing )");
    return join_alternatives();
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
    if (scanner_.consume_character('\\')) return translate_escape();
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
    const bool is_bound = character == "{" && is_digit(scanner_.peek_character());
    if (!is_bound && character.find_first_of(".^$)*+?") != 0) {
      append_literal(decode_first_character(character));
      return {};
    }
    append_text(character);
    if (is_bound) {
      append_text(scanner_.take_while([](char next) { return is_digit(next) || next == ','; }));
      if (!scanner_.consume_character('}')) return make_invalid_error("invalid repetition count");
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

  void append_set(CharacterSet set) {
    set.ignores_case = ignores_case_;
    const std::string& text = alphabet_.format_set(set);
    set_text_bytes_ += text.size();
    append_text(text);
  }

  void append_literal(char32_t character) { append_set({.ranges = {{character, character}}}); }

  Result<void> translate_escape() {
    const char letter = scanner_.peek_character();
    if (scanner_.consume_character('y') || scanner_.consume_character('Y')) {
      alphabet_.preserve_word_boundaries();
      append_text(letter == 'y' ? "\\b" : "\\B");
    } else if (scanner_.consume_character('A') || scanner_.consume_character('Z')) {
      append_text(letter == 'A' ? "\\A" : "\\z");
    } else if (CharacterSet set; const std::optional<char32_t> character = TRY(parse_escape(set))) {
      append_literal(*character);
    } else {
      append_set(std::move(set));
    }
    return {};
  }

  // These two return a character, or else add a class to set.
  Result<std::optional<char32_t>> parse_escape(CharacterSet& set) {
    constexpr std::array kClasses = {CharacterClass::kDigit, CharacterClass::kSpace,
                                     CharacterClass::kWord};
    if (scanner_.is_at_end()) return make_invalid_error("trailing backslash");
    const string_view character = take_character();
    const char letter = character.front();
    if (!is_letter(letter) && !is_digit(letter)) return decode_first_character(character);
    if (const std::size_t index = string_view("afnrtv").find(letter); index != string_view::npos) {
      return U"\a\f\n\r\t\v"[index];
    }
    if (const std::size_t index = string_view("dDsSwW").find(letter); index != string_view::npos) {
      set.classes.emplace(kClasses.at(index / 2), index % 2 == 0);
      return std::nullopt;
    }
    if (character.find_first_of("AyYZ") == 0) return make_invalid_error("a constraint in brackets");
    return make_unsupported_error(fmt::format(R"("\{}")", letter));
  }

  Result<std::optional<char32_t>> parse_bracket_element(CharacterSet& set) {
    const string_view rest = scanner_.get_remainder();
    if (rest.empty()) return make_invalid_error("missing ]");
    if (rest.starts_with("[.") || rest.starts_with("[=") || rest.starts_with("[:<") ||
        rest.starts_with("[:>")) {
      return make_unsupported_error(fmt::format(R"("{}")", rest.substr(0, 2)));
    }
    if (scanner_.consume_character('\\')) return parse_escape(set);
    if (!rest.starts_with("[:")) return decode_first_character(take_character());
    const std::size_t end = std::min(rest.find(":]", 2), rest.size());
    const std::optional<CharacterClass> character_class =
        find_character_class(rest.substr(2, end - 2));
    if (!character_class) return make_invalid_error("invalid character class");
    scanner_.take_bytes(end + 2);
    set.classes.emplace(*character_class, true);
    return std::nullopt;
  }

  Result<void> translate_brackets() {
    CharacterSet set{.is_negated = scanner_.consume_character('^')};
    for (bool is_first = true; is_first || !scanner_.consume_character(']'); is_first = false) {
      const std::optional<char32_t> first = TRY(parse_bracket_element(set));
      if (!first) continue;
      const bool is_range = scanner_.peek_character(1) != ']' && scanner_.consume_character('-');
      const std::optional<char32_t> last = is_range ? TRY(parse_bracket_element(set)) : first;
      if (!last || *last < *first) return make_invalid_error("invalid character range");
      set.ranges.emplace_back(*first, *last);
    }
    append_set(std::move(set));
    return {};
  }

  std::size_t pattern_size_;
  TextScanner scanner_;
  bool ignores_case_;
  RegexAlphabet& alphabet_;
  Output output_;
  std::size_t lazy_size_;
  // The whole pattern, then each unclosed group.
  std::vector<OpenGroup> open_groups_{1};
  int alternative_count_ = 0;
  std::size_t set_text_bytes_ = 0;
  // The offset after the latest quantifier or |.
  std::size_t choice_offset_ = 0;
};

}  // namespace

Result<TranslatedRegex> translate_regex(string_view pattern, bool ignores_case,
                                        RegexAlphabet& alphabet) {
  RegexTranslator translator(pattern, ignores_case, alphabet, Output::kPattern);
  TranslatedRegex result{.pattern = TRY(translator.translate_pattern())};
  const bool has_branches = translator.branches_end > 0;
  result.unsupported_groups = std::move(translator.unsupported_groups);
  result.has_lazy_quantifier = translator.has_lazy_quantifier;
  result.has_mixed_greediness =
      translator.has_lazy_quantifier && (translator.has_greedy_quantifier || has_branches);
  if (translator.group_count > 0 && has_branches && !result.has_mixed_greediness) {
    // Once the branches are settled, the engines agree on the rest of the pattern.
    result.probe_patterns = {
        TRY(RegexTranslator(pattern, ignores_case, alphabet, Output::kProbe).translate_pattern()),
        TRY(RegexTranslator(pattern, ignores_case, alphabet, Output::kOppositeProbe,
                            translator.branches_end)
                .translate_pattern())};
  }
  return result;
}

}  // namespace quorate
