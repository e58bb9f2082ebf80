#include <absl/container/flat_hash_map.h>
#include <re2/re2.h>

#include <algorithm>
#include <memory>
#include <tuple>
#include <vector>

#include "runtime/background.h"
#include "runtime/time_slice.h"
#include "types/functions/registry.h"
#include "types/functions/stored_rows.h"
#include "types/regex_translation.h"
#include "types/text.h"
#include "types/utf8.h"

// POSIX regular expressions, matched by RE2 in time linear in the text.

namespace quorate {
namespace {

using enum TypeId;
using std::string_view;

constexpr std::size_t kMaxCachedPatterns = 64;
// RE2 cannot yield, so a longer text is searched on another thread.
constexpr std::size_t kMaxInlineSearchBytes = std::size_t{256} << 10U;

struct Regex {
  Regex(TranslatedRegex translated, RE2::Options options)
      : translation(std::move(translated)), program(translation.pattern, options) {
    options.set_longest_match(false);
    for (const std::string& pattern : translation.probe_patterns) {
      if (!pattern.empty()) probes.push_back(std::make_unique<RE2>(pattern, options));
    }
  }

  TranslatedRegex translation;
  RE2 program;
  std::vector<std::unique_ptr<RE2>> probes;
};

// A pattern for either the ASCII texts or all others.
struct CachedPattern {
  RegexAlphabet alphabet;
  // A matcher can outlive the cache entry, because it suspends.
  std::shared_ptr<const Regex> regex;
};

Result<void> compile_pattern(string_view pattern, bool ignores_case, CachedPattern& cached) {
  TranslatedRegex translation = TRY(translate_regex(pattern, ignores_case, cached.alphabet));
  RE2::Options options;
  options.set_log_errors(false);
  options.set_dot_nl(true);
  options.set_longest_match(!translation.has_lazy_quantifier);
  auto regex = std::make_shared<Regex>(std::move(translation), options);
  if (!regex->program.ok()) {
    // The rest of RE2's message quotes the translation.
    const string_view message = regex->program.error();
    return make_error(ErrorCode::kInvalidRegularExpression, "invalid regular expression: {}",
                      message.substr(0, message.find(':')));
  }
  cached.regex = std::move(regex);
  return {};
}

// Sets encoded_text unless text is its own encoding.
Result<std::shared_ptr<const Regex>> prepare_match(string_view text, string_view pattern,
                                                   bool ignores_case, CharacterType type,
                                                   std::string& encoded_text) {
  using Key = std::tuple<std::string, bool, CharacterType, bool>;
  thread_local absl::flat_hash_map<Key, CachedPattern> cache;
  const bool is_ascii_text = is_ascii(text);
  Key key(pattern, ignores_case, type, is_ascii_text);
  auto entry = cache.find(key);
  const bool is_new = entry == cache.end();
  if (is_new) {
    CachedPattern cached{.alphabet = {type, is_ascii_text}};
    TRY(compile_pattern(pattern, ignores_case, cached));
    if (cache.size() == kMaxCachedPatterns) cache.clear();
    entry = cache.emplace(std::move(key), std::move(cached)).first;
  }
  CachedPattern& cached = entry->second;
  if (is_ascii_text) return cached.regex;

  const std::size_t symbol_count = cached.alphabet.get_symbol_count();
  const Result<void> result = cached.alphabet.encode_text(text).and_then([&](std::string encoding) {
    encoded_text = std::move(encoding);
    if (cached.alphabet.get_symbol_count() == symbol_count) return Result<void>();
    return compile_pattern(pattern, ignores_case, cached);
  });
  if (result) return cached.regex;
  cache.erase(entry);
  if (is_new) return Failure(result.error());
  // The symbols of earlier texts must not make this one exceed a limit.
  return prepare_match(text, pattern, ignores_case, type, encoded_text);
}

// Finds the successive matches of a pattern in a text.
class Matcher {
 public:
  // flags can hold i (ignore case), c (respect case) and, if allows_global, g.
  static Result<Matcher> create(string_view text, string_view pattern,
                                std::optional<string_view> flags, const Call& call,
                                bool allows_global = false) {
    bool ignores_case = false;
    for (const char flag : flags.value_or("")) {
      if (flag == 'i' || flag == 'c') {
        ignores_case = flag == 'i';
      } else if (flag != 'g' || !allows_global) {
        const bool is_known = string_view("bemnpqstwx").find(flag) != string_view::npos;
        return make_error(
            is_known ? ErrorCode::kFeatureNotSupported : ErrorCode::kInvalidParameterValue,
            "regular expression flags \"{}\" are not supported here", *flags);
      }
    }
    Matcher matcher(text);
    matcher.regex_ = TRY(prepare_match(text, pattern, ignores_case, call.get_character_type(),
                                       matcher.encoded_text_));
    return matcher;
  }

  [[nodiscard]] bool has_match() const { return search_symbols({}); }

  Result<bool> find_next() {
    yield_if_slice_expired();
    if (regex_->translation.has_mixed_greediness) {
      return make_error(ErrorCode::kFeatureNotSupported,
                        "locating a match is not supported for a regular expression that combines "
                        "a non-greedy quantifier with a greedy one, a quantified group or |");
    }
    const string_view symbols = get_symbols();
    groups_.resize(1 + regex_->program.NumberOfCapturingGroups());
    if (search_offset_ > symbols.size() || !search_symbols(groups_)) return false;
    ++match_count_;
    match_ = decode_symbols(groups_.front());
    match_offset_ = static_cast<std::size_t>(groups_.front().data() - symbols.data());
    search_offset_ = match_offset_ + groups_.front().size();
    if (match_.empty()) {
      search_offset_ +=
          std::max<std::size_t>(take_characters(symbols.substr(search_offset_), 1).size(), 1);
    }
    return true;
  }

  [[nodiscard]] std::size_t get_match_start() const {
    return static_cast<std::size_t>(match_.data() - text_.data());
  }
  [[nodiscard]] std::size_t get_match_end() const { return get_match_start() + match_.size(); }

  // Group 0 is the whole match. Returns nothing for a group that took no part in it.
  [[nodiscard]] Result<std::optional<string_view>> get_group(std::size_t index) const {
    if (index > 0 && index < groups_.size() && is_group_ambiguous(index)) {
      return make_error(ErrorCode::kFeatureNotSupported,
                        "reading group {} of the regular expression is not supported: the "
                        "alternatives and repeated groups can fill it in several ways",
                        index);
    }
    if (index >= groups_.size() || groups_[index].data() == nullptr) return std::nullopt;
    return decode_symbols(groups_[index]);
  }

  // Returns the parenthesized groups, or the whole match if the pattern has none.
  [[nodiscard]] Result<std::vector<Value>> get_captures() const {
    std::vector<Value> captures;
    for (std::size_t index = groups_.size() > 1 ? 1 : 0; index < groups_.size(); ++index) {
      const std::optional<string_view> group = TRY(get_group(index));
      captures.push_back(group ? Value::from_string(*group) : Value());
    }
    return captures;
  }

 private:
  explicit Matcher(string_view text) : text_(text), match_(text.substr(0, 0)) {}

  [[nodiscard]] string_view get_symbols() const {
    return encoded_text_.empty() ? text_ : encoded_text_;
  }

  [[nodiscard]] bool search_symbols(std::span<re2::StringPiece> groups) const {
    const string_view symbols = get_symbols();
    // The distance between the earlier matches predicts that to the next.
    const std::size_t expected_bytes =
        match_count_ == 0 ? symbols.size() : search_offset_ / match_count_;
    bool is_found = false;
    call_in_background_if(expected_bytes > kMaxInlineSearchBytes, [&] {
      is_found = regex_->program.Match(symbols, search_offset_, symbols.size(), RE2::UNANCHORED,
                                       groups.data(), static_cast<int>(groups.size()));
    });
    return is_found;
  }

  // Returns the part of text_ that symbols encode. They must not start before match_offset_.
  [[nodiscard]] string_view decode_symbols(re2::StringPiece symbols) const {
    if (encoded_text_.empty()) return {symbols.data(), symbols.size()};
    string_view rest = text_.substr(get_match_start());
    const string_view skipped(encoded_text_.data() + match_offset_, symbols.data());
    rest.remove_prefix(take_characters(rest, count_characters(skipped)).size());
    return take_characters(rest, count_characters({symbols.data(), symbols.size()}));
  }

  // Returns the start and size of each capture of probe in the current match, ordered by name.
  [[nodiscard]] std::vector<std::pair<const char*, std::size_t>> run_probe(const RE2& probe) const {
    std::vector<std::pair<const char*, std::size_t>> captures;
    std::vector<re2::StringPiece> groups(1 + probe.NumberOfCapturingGroups());
    if (!probe.Match(get_symbols(), match_offset_, match_offset_ + groups_.front().size(),
                     RE2::ANCHOR_BOTH, groups.data(), static_cast<int>(groups.size()))) {
      return captures;
    }
    for (const auto& [name, index] : probe.NamedCapturingGroups()) {
      captures.emplace_back(groups[index].data(), groups[index].size());
    }
    return captures;
  }

  [[nodiscard]] bool is_group_ambiguous(std::size_t index) const {
    if (regex_->probes.empty()) return false;
    if (std::ranges::count(regex_->translation.unsupported_groups, index) > 0) return true;
    const auto captures = run_probe(*regex_->probes[0]);
    return captures.empty() || captures != run_probe(*regex_->probes[1]);
  }

  string_view text_;
  // The current match in text_.
  string_view match_;
  // Empty if text_ is its own encoding.
  std::string encoded_text_;
  std::shared_ptr<const Regex> regex_;
  // These three refer to the encoding.
  std::vector<re2::StringPiece> groups_;
  std::size_t match_offset_ = 0;
  std::size_t search_offset_ = 0;
  std::size_t match_count_ = 0;
};

bool is_global(std::optional<string_view> flags) {
  return flags.value_or("").find('g') != string_view::npos;
}

template <bool kIgnoresCase, bool kIsNegated>
Result<bool> test_match(string_view text, string_view pattern, const Call& call) {
  return kIsNegated !=
         TRY(Matcher::create(text, pattern, kIgnoresCase ? "i" : "", call)).has_match();
}

Result<bool> test_match_with_flags(string_view text, string_view pattern,
                                   std::optional<string_view> flags, const Call& call) {
  return TRY(Matcher::create(text, pattern, flags, call)).has_match();
}

Result<std::optional<std::vector<Value>>> find_captures(string_view text, string_view pattern,
                                                        std::optional<string_view> flags,
                                                        const Call& call) {
  Matcher matcher = TRY(Matcher::create(text, pattern, flags, call));
  if (!TRY(matcher.find_next())) return std::nullopt;
  return TRY(matcher.get_captures());
}

Result<std::vector<Value>> find_all_captures(string_view text, string_view pattern,
                                             std::optional<string_view> flags, const Call& call) {
  Matcher matcher = TRY(Matcher::create(text, pattern, flags, call, /*allows_global=*/true));
  std::vector<Value> matches;
  while ((matches.empty() || is_global(flags)) && TRY(matcher.find_next())) {
    matches.push_back(Value::from_array(TRY(matcher.get_captures())));
    TRY(check_array_size(matches.size()));
  }
  return matches;
}

Result<Value> find_first_capture(string_view text, string_view pattern, const Call& call) {
  const auto captures = TRY(find_captures(text, pattern, std::nullopt, call));
  return captures ? captures->front() : Value();
}

// Expands \1 to \9, \& and \\. Any other backslash stands for itself.
Result<void> append_replacement(string_view replacement, const Matcher& matcher,
                                std::string& output) {
  for (TextScanner scanner(replacement); !scanner.is_at_end();) {
    const char next = scanner.peek_character(1);
    if (!scanner.consume_character('\\')) {
      output += scanner.take_bytes(1);
    } else if (next == '&' || (next >= '1' && next <= '9')) {
      scanner.take_bytes(1);
      output += TRY(matcher.get_group(next == '&' ? 0 : next - '0')).value_or("");
    } else {
      scanner.consume_character('\\');
      output += '\\';
    }
    TRY(check_value_size(output.size()));
  }
  return {};
}

Result<std::string> replace_matches(string_view text, string_view pattern, string_view replacement,
                                    std::optional<string_view> flags, const Call& call) {
  Matcher matcher = TRY(Matcher::create(text, pattern, flags, call, /*allows_global=*/true));

  std::string result;
  std::size_t copied_size = 0;
  while (TRY(matcher.find_next())) {
    result += text.substr(copied_size, matcher.get_match_start() - copied_size);
    TRY(append_replacement(replacement, matcher, result));
    copied_size = matcher.get_match_end();
    if (!is_global(flags)) break;
  }
  return result.append(text.substr(copied_size));
}

// Ignores a match at the end of the text, and an empty one at the start of a part.
Result<std::vector<Value>> split_at_matches(string_view text, string_view pattern,
                                            std::optional<string_view> flags, const Call& call) {
  Matcher matcher = TRY(Matcher::create(text, pattern, flags, call));
  std::vector<Value> parts;
  std::size_t start = 0;
  while (TRY(matcher.find_next()) && matcher.get_match_start() < text.size()) {
    if (matcher.get_match_end() == start) continue;
    parts.push_back(Value::from_string(text.substr(start, matcher.get_match_start() - start)));
    TRY(check_array_size(parts.size()));
    start = matcher.get_match_end();
  }
  parts.push_back(Value::from_string(text.substr(start)));
  return parts;
}

}  // namespace

void register_regex_functions(Registry& registry) {
  for (const TypeId type : {kText, kBpchar, kName}) {
    registry.add_operator("~", {type, kText}, kBool, adapt<test_match<false, false>>());
    registry.add_operator("!~", {type, kText}, kBool, adapt<test_match<false, true>>());
    registry.add_operator("~*", {type, kText}, kBool, adapt<test_match<true, false>>());
    registry.add_operator("!~*", {type, kText}, kBool, adapt<test_match<true, true>>());
  }
  for (const TypeIds parameters : {TypeIds{kText, kText}, {kText, kText, kText}}) {
    registry.add_function("regexp_like", parameters, kBool, adapt<test_match_with_flags>());
    registry.add_function("regexp_match", parameters, kTextArray, adapt<find_captures>());
    registry.add_function("regexp_split_to_array", parameters, kTextArray,
                          adapt<split_at_matches>());
    registry.add_set_function("regexp_matches", parameters, {{"", kTextArray}},
                              list_result_elements<adapt<find_all_captures>()>);
    registry.add_set_function("regexp_split_to_table", parameters, {{"", kText}},
                              list_result_elements<adapt<split_at_matches>()>);
  }
  registry.add_function("regexp_replace", {kText, kText, kText}, kText, adapt<replace_matches>());
  registry.add_function("regexp_replace", {kText, kText, kText, kText}, kText,
                        adapt<replace_matches>());
  registry.add_function("substring", {kText, kText}, kText, adapt<find_first_capture>());
}

}  // namespace quorate
