#include <optional>
#include <string>

#include "runtime/time_slice.h"
#include "types/functions/registry.h"
#include "types/text.h"
#include "types/utf8.h"

namespace quorate {
namespace {

using enum TypeId;

// Matching takes up to text size times pattern size steps, and cannot be interrupted.
constexpr std::size_t kBaseStepLimit = std::size_t{1} << 24U;
constexpr std::size_t kStepLimitPerByte = 8;

// Skips the positions of text at which the literal that pattern starts with does not occur. In
// UTF-8, the first byte of a character occurs only at the start of one.
void skip_to_literal(TextScanner& text, std::string_view pattern) {
  // A short literal keeps the search linear in the size of text.
  constexpr std::size_t kMaxLiteralBytes = 8;
  const std::string_view literal =
      TextScanner(pattern.substr(0, kMaxLiteralBytes)).take_while([](char character) {
        return character != '%' && character != '_' && character != '\\';
      });
  text.take_bytes(text.get_remainder().find(literal));
}

Failure make_final_escape_error() {
  return make_error(ErrorCode::kInvalidEscapeSequence,
                    "LIKE pattern must not end with escape character");
}

// Only the latest % needs backtracking: it can match whatever an earlier one would have.
Result<bool> match_like(std::string_view text, std::string_view pattern) {
  struct Position {
    TextScanner text;
    TextScanner pattern;
  };
  const auto skip_character = [](TextScanner& scanner) {
    scanner.take_bytes(take_characters(scanner.get_remainder(), 1).size());
  };
  Position current = {TextScanner(text), TextScanner(pattern)};
  std::optional<Position> after_wildcard;
  for (std::size_t step = 0; !current.text.is_at_end(); ++step) {
    if (step == kBaseStepLimit + (kStepLimitPerByte * text.size())) {
      return make_error(ErrorCode::kProgramLimitExceeded, "LIKE exceeds the limit of {} steps",
                        step);
    }
    if (current.pattern.consume_character('%')) {
      if (current.pattern.is_at_end()) return true;
      after_wildcard = current;
    } else if (current.pattern.consume_character('_')) {
      skip_character(current.text);
    } else if (current.pattern.consume_character('\\') && current.pattern.is_at_end()) {
      return make_final_escape_error();
    } else if (current.pattern.take_bytes(1) != current.text.take_bytes(1)) {
      yield_if_slice_expired();
      if (!after_wildcard) return false;
      skip_character(after_wildcard->text);
      skip_to_literal(after_wildcard->text, after_wildcard->pattern.get_remainder());
      current = *after_wildcard;
    }
  }
  // PostgreSQL looks for the next literal after a %, even if no text is left for it.
  current.pattern.take_while([](char character) { return character == '%'; });
  if (after_wildcard && current.pattern.get_remainder() == "\\") {
    after_wildcard->pattern.take_while(
        [](char character) { return character == '%' || character == '_'; });
    if (after_wildcard->pattern.get_remainder() == "\\") return make_final_escape_error();
  }
  return current.pattern.is_at_end();
}

template <bool kIgnoresCase, bool kIsNegated>
Result<bool> evaluate_like(std::string_view text, std::string_view pattern, const Call& call) {
  if (!kIgnoresCase) return kIsNegated != TRY(match_like(text, pattern));
  const CharacterType type = call.get_character_type();
  return kIsNegated !=
         TRY(match_like(convert_to_lower(text, type), convert_to_lower(pattern, type)));
}

Result<void> check_escape(std::string_view escape) {
  if (count_characters(escape) <= 1) return {};
  return make_error(ErrorCode::kInvalidEscapeSequence,
                    "escape string \"{}\" must be empty or one character", escape);
}

// Rewrites a pattern with another escape character to use the backslash.
Result<std::string> convert_like_escape(std::string_view pattern, std::string_view escape) {
  TRY(check_escape(escape));
  std::string result;
  bool is_escaped = false;
  while (!pattern.empty()) {
    const std::string_view character = pop_character(pattern);
    const bool is_escape = !is_escaped && character == escape;
    if (is_escape || (!is_escaped && character == "\\")) result += '\\';
    if (!is_escape) result += character;
    is_escaped = is_escape;
  }
  return result;
}

// Translates a SIMILAR TO pattern to a regular expression.
Result<std::string> convert_similar_pattern(std::string_view pattern,
                                            std::optional<std::string_view> escape) {
  TRY(check_escape(escape.value_or("")));
  std::string regex = "^(?:";
  bool is_escaped = false;
  bool is_in_brackets = false;
  while (!pattern.empty()) {
    const std::string_view character = pop_character(pattern);
    if (std::exchange(is_escaped, false)) {
      if (character == "\"" && !is_in_brackets) {
        return make_error(ErrorCode::kFeatureNotSupported,
                          "capture markers in a SIMILAR TO pattern are not supported");
      }
      regex.append("\\").append(character);
    } else if (character == escape.value_or("\\")) {
      is_escaped = true;
    } else if (is_in_brackets || character == "[") {
      regex += character == "\\" ? "\\\\" : character;
      is_in_brackets = character != "]" || regex.ends_with(":]");
    } else if (character == "%" || character == "_") {
      regex += character == "%" ? ".*" : ".";
    } else {
      if (character.find_first_of("\\.^$") == 0) regex += '\\';
      regex += character == "(" ? "(?:" : character;
    }
  }
  return regex + ")$";
}

}  // namespace

void register_like_operators(Registry& registry) {
  for (const TypeId type : {kText, kBpchar, kName}) {
    registry.add_operator("~~", {type, kText}, kBool, adapt<evaluate_like<false, false>>());
    registry.add_operator("!~~", {type, kText}, kBool, adapt<evaluate_like<false, true>>());
    registry.add_operator("~~*", {type, kText}, kBool, adapt<evaluate_like<true, false>>());
    registry.add_operator("!~~*", {type, kText}, kBool, adapt<evaluate_like<true, true>>());
  }
  registry.add_function("like_escape", {kText, kText}, kText, adapt<convert_like_escape>());
  registry.add_function("similar_to_escape", {kText}, kText, adapt<convert_similar_pattern>());
  registry.add_function("similar_to_escape", {kText, kText}, kText,
                        adapt<convert_similar_pattern>());
}

}  // namespace quorate
