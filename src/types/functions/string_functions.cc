#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <string>

#include "runtime/time_slice.h"
#include "types/functions/registry.h"
#include "types/integer_range.h"
#include "types/representation.h"
#include "types/text.h"
#include "types/utf8.h"

namespace quorate {
namespace {

using enum TypeId;
using std::int64_t;
using std::string_view;

std::size_t clamp_to_size(int64_t count) {
  return static_cast<std::size_t>(std::max<int64_t>(count, 0));
}

// Positions count the characters of text, and the bytes of bytea.
string_view take_prefix(TypeId type, string_view text, int64_t count) {
  return type == kBytea ? text.substr(0, clamp_to_size(count))
                        : take_characters(text, clamp_to_size(count));
}

string_view drop_prefix(TypeId type, string_view text, int64_t count) {
  return text.substr(take_prefix(type, text, count).size());
}

int64_t count_positions(string_view text, const Call& call) {
  const TypeId type = call.signature.argument_types[0];
  if (type == kBytea) return std::ssize(text);
  return static_cast<int64_t>(count_characters(type == kBpchar ? trim_padding(text) : text));
}

Result<string_view> get_substring(string_view text, int64_t start, std::optional<int64_t> length,
                                  const Call& call) {
  const TypeId type = call.signature.result_type.id;
  if (length && *length < 0) {
    return make_error(ErrorCode::kSubstringError, "negative substring length not allowed");
  }
  return drop_prefix(type, length ? take_prefix(type, text, start + *length - 1) : text, start - 1);
}

Result<std::string> overlay_string(string_view text, string_view replacement, int64_t start,
                                   std::optional<int64_t> length, const Call& call) {
  const TypeId type = call.signature.result_type.id;
  if (start <= 0) return make_error(ErrorCode::kSubstringError, "start {} must be positive", start);
  const int64_t end =
      TRY(check_integer_range(kInt4, start + length.value_or(count_positions(replacement, call))));
  return fmt::format("{}{}{}", take_prefix(type, text, start - 1), replacement,
                     drop_prefix(type, text, end - 1));
}

int64_t find_position(string_view text, string_view substring, const Call& call) {
  const std::size_t offset = find_substring(text, substring);
  return offset == string_view::npos ? 0 : 1 + count_positions(text.substr(0, offset), call);
}

string_view take_left(string_view text, int64_t count, const Call& call) {
  return take_prefix(kText, text, count < 0 ? count_positions(text, call) + count : count);
}

string_view take_right(string_view text, int64_t count, const Call& call) {
  return drop_prefix(kText, text, count < 0 ? -count : count_positions(text, call) - count);
}

std::string concatenate_strings(string_view left, string_view right) {
  std::string result;
  result.reserve(left.size() + right.size());
  result.append(left).append(right);
  return result;
}

template <bool kTrimsStart, bool kTrimsEnd>
string_view trim_characters(string_view text, std::optional<string_view> characters) {
  absl::flat_hash_set<string_view> trimmed;
  for (string_view rest = characters.value_or(" "); !rest.empty();) {
    trimmed.insert(pop_character(rest));
  }
  while (kTrimsStart && trimmed.contains(take_characters(text, 1))) {
    yield_if_slice_expired();
    pop_character(text);
  }
  while (kTrimsEnd && !text.empty()) {
    yield_if_slice_expired();
    const string_view shortened = truncate_to_bytes(text, text.size() - 1);
    if (!trimmed.contains(text.substr(shortened.size()))) break;
    text = shortened;
  }
  return text;
}

Result<std::string> repeat_string(string_view text, int64_t count) {
  const std::size_t size = text.size() * clamp_to_size(count);
  TRY(check_value_size(size));
  std::string result(text.substr(0, size));
  while (result.size() < size) {
    result.append(result, 0, size - result.size());
  }
  return result;
}

template <bool kPadsStart>
Result<std::string> pad_string(string_view text, int64_t length, std::optional<string_view> fill,
                               const Call& call) {
  TRY(check_value_size(clamp_to_size(length)));
  text = take_prefix(kText, text, length);
  const int64_t missing = length - count_positions(text, call);
  const int64_t fill_length = count_positions(fill.value_or(" "), call);
  if (missing <= 0 || fill_length == 0) return std::string(text);
  std::string padding = TRY(repeat_string(fill.value_or(" "), missing / fill_length));
  padding += take_prefix(kText, fill.value_or(" "), missing % fill_length);
  return kPadsStart ? padding.append(text) : padding.insert(0, text);
}

Result<std::string> replace_substring(string_view text, string_view from, string_view to) {
  std::string result;
  for (std::size_t offset = 0;
       !from.empty() && (offset = find_substring(text, from)) != string_view::npos;
       text.remove_prefix(offset + from.size())) {
    yield_if_slice_expired();
    TRY(check_value_size(result.append(text.substr(0, offset)).append(to).size()));
  }
  return result.append(text);
}

std::string translate_characters(string_view text, string_view from, string_view to) {
  absl::flat_hash_map<string_view, string_view> replacements;
  while (!from.empty()) {
    replacements.try_emplace(pop_character(from), pop_character(to));
  }
  std::string result;
  while (!text.empty()) {
    yield_if_slice_expired();
    const string_view character = pop_character(text);
    const auto replacement = replacements.find(character);
    result += replacement != replacements.end() ? replacement->second : character;
  }
  return result;
}

std::string reverse_characters(string_view text) {
  std::string result(text.size(), '\0');
  while (!text.empty()) {
    yield_if_slice_expired();
    const string_view character = pop_character(text);
    result.replace(text.size(), character.size(), character);
  }
  return result;
}

template <std::string (*kConvert)(string_view, CharacterType)>
std::string convert_case(string_view text, const Call& call) {
  return kConvert(text, call.get_character_type());
}

// A negative position counts from the end.
Result<string_view> get_split_part(string_view text, string_view delimiter, int64_t position) {
  if (position == 0) {
    return make_error(ErrorCode::kInvalidParameterValue, "field position must not be zero");
  }
  const std::vector<string_view> parts = TRY(split_string(text, delimiter));
  const int64_t index = position > 0 ? position - 1 : std::ssize(parts) + position;
  return index >= 0 && index < std::ssize(parts) ? parts[clamp_to_size(index)] : "";
}

Result<std::string> encode_code_point(int64_t code_point) {
  if (code_point <= 0 || code_point > 0x10FFFF || (code_point >= 0xD800 && code_point <= 0xDFFF)) {
    return make_error(
        code_point < 0 ? ErrorCode::kInvalidParameterValue : ErrorCode::kProgramLimitExceeded,
        "character number {} is not valid in encoding UTF8", code_point);
  }
  std::string character;
  append_character(static_cast<char32_t>(code_point), character);
  return character;
}

void add_substring_functions(Registry& registry, TypeId type) {
  registry.add_function("substring", {type, kInt4}, type, adapt<get_substring>());
  registry.add_function("substring", {type, kInt4, kInt4}, type, adapt<get_substring>());
  registry.add_function("overlay", {type, type, kInt4}, type, adapt<overlay_string>());
  registry.add_function("overlay", {type, type, kInt4, kInt4}, type, adapt<overlay_string>());
}

void add_text_and_bytea_functions(Registry& registry, TypeId type) {
  registry.add_operator("||", {type, type}, type, adapt<concatenate_strings>());
  add_substring_functions(registry, type);
  registry.add_function("substr", {type, kInt4}, type, adapt<get_substring>());
  registry.add_function("substr", {type, kInt4, kInt4}, type, adapt<get_substring>());
  registry.add_function("position", {type, type}, kInt4, adapt<find_position>());
  registry.add_function("bit_length", {type}, kInt4,
                        adapt([](string_view text) { return text.size() * 8; }));
}

void add_length_functions(Registry& registry) {
  for (const TypeId type : {kText, kBpchar, kBytea}) {
    registry.add_function("length", {type}, kInt4, adapt<count_positions>());
    registry.add_function("octet_length", {type}, kInt4,
                          adapt([](string_view text) { return text.size(); }));
    if (type == kBytea) continue;
    registry.add_function("char_length", {type}, kInt4, adapt<count_positions>());
    registry.add_function("character_length", {type}, kInt4, adapt<count_positions>());
  }
}

}  // namespace

void register_string_functions(Registry& registry) {
  add_text_and_bytea_functions(registry, kText);
  add_text_and_bytea_functions(registry, kBytea);
  add_substring_functions(registry, kBit);
  add_length_functions(registry);

  const auto add_text_function = [&registry](string_view name, TypeIds parameters,
                                             FunctionPointer implementation) {
    registry.add_function(name, parameters, kText, implementation);
  };
  for (const TypeIds parameters : {TypeIds{kText}, {kText, kText}}) {
    add_text_function("btrim", parameters, adapt<trim_characters<true, true>>());
    add_text_function("ltrim", parameters, adapt<trim_characters<true, false>>());
    add_text_function("rtrim", parameters, adapt<trim_characters<false, true>>());
  }
  for (const TypeIds parameters : {TypeIds{kText, kInt4}, {kText, kInt4, kText}}) {
    add_text_function("lpad", parameters, adapt<pad_string<true>>());
    add_text_function("rpad", parameters, adapt<pad_string<false>>());
  }
  add_text_function("lower", {kText}, adapt<convert_case<convert_to_lower>>());
  add_text_function("upper", {kText}, adapt<convert_case<convert_to_upper>>());
  add_text_function("initcap", {kText}, adapt<convert_case<capitalize_words>>());
  add_text_function("reverse", {kText}, adapt<reverse_characters>());
  add_text_function("left", {kText, kInt4}, adapt<take_left>());
  add_text_function("right", {kText, kInt4}, adapt<take_right>());
  add_text_function("repeat", {kText, kInt4}, adapt<repeat_string>());
  add_text_function("replace", {kText, kText, kText}, adapt<replace_substring>());
  add_text_function("translate", {kText, kText, kText}, adapt<translate_characters>());
  add_text_function("split_part", {kText, kText, kInt4}, adapt<get_split_part>());
  add_text_function("chr", {kInt4}, adapt<encode_code_point>());

  constexpr FunctionPointer kStartsWith =
      adapt([](string_view text, string_view prefix) { return text.starts_with(prefix); });
  registry.add_operator("^@", {kText, kText}, kBool, kStartsWith);
  registry.add_function("starts_with", {kText, kText}, kBool, kStartsWith);
  registry.add_function("strpos", {kText, kText}, kInt4, adapt<find_position>());
  registry.add_function("ascii", {kText}, kInt4, adapt([](string_view text) {
                          return text.empty() ? U'\0' : decode_first_character(text);
                        }));
}

}  // namespace quorate
