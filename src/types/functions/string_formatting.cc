#include "types/functions/string_formatting.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "types/formats/network_format.h"
#include "types/functions/registry.h"
#include "types/text.h"
#include "types/utf8.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

using enum TypeId;

// The keywords of PostgreSQL 15 that are not unreserved.
constexpr std::string_view kQuotedKeywords =
    " all analyse analyze and any array as asc asymmetric authorization between bigint binary"
    " bit boolean both case cast char character check coalesce collate collation column"
    " concurrently constraint create cross current_catalog current_date current_role"
    " current_schema current_time current_timestamp current_user dec decimal default deferrable"
    " desc distinct do else end except exists extract false fetch float for foreign freeze from"
    " full grant greatest group grouping having ilike in initially inner inout int integer"
    " intersect interval into is isnull join lateral leading least left like limit localtime"
    " localtimestamp national natural nchar none normalize not notnull null nullif numeric"
    " offset on only or order out outer overlaps overlay placing position precision primary real"
    " references returning right row select session_user setof similar smallint some substring"
    " symmetric table tablesample then time timestamp to trailing treat trim true union unique"
    " user using values varchar variadic verbose when where window with xmlattributes xmlconcat"
    " xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable ";

// Returns the argument's text output, which is how the variadic functions convert it.
std::string format_argument(const Call& call, std::size_t index) {
  return format_value(call.signature.argument_types[index], call.arguments[index], call.context);
}

// Returns the argument cast to text, which is how the other functions convert it.
std::string cast_argument(const Call& call, std::size_t index) {
  const TypeId type = call.signature.argument_types[index];
  if (type == kInet)
    return NetworkAddress::decode(call.arguments[index].get_string()).format_with_prefix();
  if (type != kBool) return format_argument(call, index);
  return call.arguments[index].get_bool() ? "true" : "false";
}

Result<std::string> join_arguments(const Call& call, std::size_t first_index,
                                   std::string_view separator) {
  std::string result;
  std::string_view next_separator;
  for (std::size_t index = first_index; index < call.arguments.size(); ++index) {
    if (call.arguments[index].is_null()) continue;
    result += std::exchange(next_separator, separator);
    TRY(check_value_size(result.append(format_argument(call, index)).size()));
  }
  return result;
}

Result<std::optional<std::string>> join_with_separator(std::optional<std::string_view> separator,
                                                       const Call& call) {
  if (!separator) return std::nullopt;
  return TRY(join_arguments(call, 1, *separator));
}

std::string quote_nullable(const Call& call) {
  return call.arguments[0].is_null() ? "NULL" : quote_literal(cast_argument(call, 0));
}

Result<std::string> convert_format_argument(char conversion, const Call& call, std::size_t index) {
  if (conversion != 's' && conversion != 'L' && conversion != 'I') {
    return make_error(
        conversion == '*' ? ErrorCode::kFeatureNotSupported : ErrorCode::kInvalidParameterValue,
        "a format() specifier must have the form %[position$][-][width]s, I or L");
  }
  if (index == 0 || index >= call.arguments.size()) {
    return make_error(ErrorCode::kInvalidParameterValue, "format() has no argument {}", index);
  }
  if (call.arguments[index].is_null()) {
    if (conversion != 'I') return conversion == 'L' ? "NULL" : "";
    return make_error(ErrorCode::kNullValueNotAllowed,
                      "null values cannot be formatted as an SQL identifier");
  }
  std::string text = format_argument(call, index);
  if (conversion == 's') return text;
  return conversion == 'L' ? quote_literal(text) : quote_identifier(text);
}

// Expands the specifier that follows a %. argument_index is the last argument used.
Result<std::string> expand_specifier(TextScanner& scanner, std::size_t& argument_index,
                                     const Call& call) {
  if (scanner.consume_character('%')) return "%";
  ++argument_index;
  TextScanner position_scanner = scanner;
  const std::string_view position = position_scanner.take_while(is_digit);
  if (position_scanner.consume_character('$')) {
    argument_index = parse_number<std::size_t>(position).value_or(0);
    scanner = position_scanner;
  }
  const bool is_left_aligned = scanner.consume_character('-');
  const std::string_view digits = scanner.take_while(is_digit);
  const std::size_t width =
      digits.empty() ? 0 : parse_number<std::size_t>(digits).value_or(SIZE_MAX);
  TRY(check_value_size(width));
  std::string text = TRY(convert_format_argument(scanner.peek_character(), call, argument_index));
  scanner.take_bytes(1);
  const std::size_t padding = width - std::min(width, count_characters(text));
  return text.insert(is_left_aligned ? text.size() : 0, padding, ' ');
}

Result<std::optional<std::string>> expand_format(std::optional<std::string_view> format,
                                                 const Call& call) {
  if (!format) return std::nullopt;
  std::string result;
  std::size_t argument_index = 0;
  for (TextScanner scanner(*format); !scanner.is_at_end();) {
    result += scanner.take_while([](char character) { return character != '%'; });
    if (scanner.consume_character('%')) {
      result += TRY(expand_specifier(scanner, argument_index, call));
    }
    TRY(check_value_size(result.size()));
  }
  return result;
}

}  // namespace

std::string quote_identifier(std::string_view name) {
  const bool is_plain =
      !name.empty() && !is_digit(name.front()) &&
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == std::string_view::npos &&
      kQuotedKeywords.find(fmt::format(" {} ", name)) == std::string_view::npos;
  if (is_plain) return std::string(name);
  return fmt::format("\"{}\"", absl::StrReplaceAll(std::string(name), {{"\"", "\"\""}}));
}

std::string quote_literal(std::string_view text) {
  return fmt::format("{}'{}'", text.find('\\') != std::string_view::npos ? "E" : "",
                     absl::StrReplaceAll(std::string(text), {{"'", "''"}, {"\\", "\\\\"}}));
}

void register_string_formatting(Registry& registry) {
  constexpr FunctionPointer kConcatenate =
      adapt([](const Call& call) { return cast_argument(call, 0) + cast_argument(call, 1); });
  registry.add_operator("||", {kText, kAnyNonArray}, kText, kConcatenate, kStableFunction);
  registry.add_operator("||", {kAnyNonArray, kText}, kText, kConcatenate, kStableFunction);

  constexpr FunctionOptions kVariadic = {
      .is_strict = false, .volatility = Volatility::kStable, .is_variadic = true};
  registry.add_function("concat", {kAny}, kText,
                        adapt([](const Call& call) { return join_arguments(call, 0, ""); }),
                        kVariadic);
  registry.add_function("concat_ws", {kText, kAny}, kText, adapt<join_with_separator>(), kVariadic);
  registry.add_function("format", {kText}, kText, adapt<expand_format>());
  registry.add_function("format", {kText, kAny}, kText, adapt<expand_format>(), kVariadic);

  registry.add_function("quote_ident", {kText}, kText, adapt<quote_identifier>());
  for (const TypeId type : {kText, kAnyElement}) {
    registry.add_function("quote_literal", {type}, kText, adapt<quote_nullable>(), kStableFunction);
    registry.add_function("quote_nullable", {type}, kText, adapt<quote_nullable>(),
                          {.is_strict = false, .volatility = Volatility::kStable});
  }
}

}  // namespace quorate
