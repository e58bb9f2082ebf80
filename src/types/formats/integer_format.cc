#include "types/formats/integer_format.h"

#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

#include "types/enum_type.h"
#include "types/integer_range.h"
#include "types/text.h"

namespace quorate {
namespace {

constexpr auto kTypeAliases =
    std::to_array<std::pair<std::string_view, std::string_view>>({{"int", "int4"},
                                                                  {"decimal", "numeric"},
                                                                  {"float", "float8"},
                                                                  {"char", "bpchar"},
                                                                  {"dec", "numeric"},
                                                                  {"char varying", "varchar"}});

Result<std::int64_t> parse_type_name(std::string_view text) {
  // A regtype has neither modifiers nor array bounds.
  static const RE2 kArraySuffix(R"((\s*\[\s*\d*\s*\])+$|\s+array$)");
  static const RE2 kModifiers(R"(\([\d\s,-]+\))");
  static const RE2 kSinglePrecisionFloat(R"(float\s*\(\s*(1?\d|2[0-4])\s*\))");
  std::string name = convert_to_lower(trim_whitespace(text));
  const bool is_array = RE2::Replace(&name, kArraySuffix, "");
  if (RE2::FullMatch(name, kSinglePrecisionFloat)) name = "float4";
  RE2::Replace(&name, kModifiers, " ");
  absl::RemoveExtraAsciiWhitespace(&name);
  if (name.starts_with("pg_catalog.")) name.erase(0, name.find('.') + 1);
  for (const auto& [alias, catalog_name] : kTypeAliases) {
    if (name == alias) name = catalog_name;
  }
  for (const TypeInfo& type : get_all_types()) {
    if (name != type.sql_name) continue;
    // resolve_type refuses a polymorphic type, which a regtype can name.
    if (!is_array) return get_oid(type.id);
    name = type.name;
  }
  return get_oid(TRY(resolve_type(name, {}, is_array)).id);
}

}  // namespace

Result<bool> parse_bool(std::string_view text) {
  const std::string word = convert_to_lower(trim_whitespace(text));
  const auto is_abbreviated = [&word](std::string_view name) { return name.starts_with(word); };
  const bool is_true = std::ranges::any_of(std::array{"true", "yes", "on", "1"}, is_abbreviated);
  const bool is_false = std::ranges::any_of(std::array{"false", "no", "off", "0"}, is_abbreviated);
  if (is_true == is_false) return make_syntax_error(TypeId::kBool, text);
  return is_true;
}

Result<std::int64_t> parse_integer(TypeId type, std::string_view text) {
  TextScanner scanner(trim_whitespace(text));
  const bool is_negative = scanner.consume_sign();
  const std::string_view digits = scanner.get_remainder();
  std::uint64_t magnitude = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), magnitude);
  // PostgreSQL reads an xid8 with a leading zero as octal.
  const bool is_octal = type == TypeId::kXid8 && digits.size() > 1 && digits.starts_with('0');
  if (error == std::errc::invalid_argument || is_octal) return make_syntax_error(type, text);

  __int128 number = is_negative ? -__int128{magnitude} : magnitude;
  // A negative 32-bit integer is accepted as the oid with the same bits.
  if (type == TypeId::kOid && is_in_type_range(TypeId::kInt4, number)) {
    number = static_cast<std::uint32_t>(number);
  }
  if (error != std::errc() || !is_in_type_range(type, number)) {
    return make_error(ErrorCode::kNumericValueOutOfRange,
                      "value \"{}\" is out of range for type {}", text,
                      get_type_info(type).sql_name);
  }
  if (end != digits.end()) return make_syntax_error(type, text);
  return static_cast<std::int64_t>(number);
}

Result<std::int64_t> parse_object_name(TypeId type, std::string_view text,
                                       const EvaluationContext& context) {
  if (text == "-") return 0;
  if (!text.empty() && std::ranges::all_of(text, is_digit)) {
    return parse_integer(TypeId::kOid, text);
  }
  if (type == TypeId::kRegtype) {
    Result<std::int64_t> oid = parse_type_name(text);
    if (oid || oid.error()->code != ErrorCode::kUndefinedObject ||
        context.object_names == nullptr) {
      return oid;
    }
  }
  if (context.object_names == nullptr) return make_syntax_error(type, text);
  return TRY(context.object_names->resolve_oid(type, text));
}

void append_object_name(TypeId type, std::uint32_t oid, const EvaluationContext& context,
                        std::string& output) {
  std::optional<std::string> name;
  if (oid == 0) {
    name = "-";
  } else if (type == TypeId::kRegtype && !is_user_type(static_cast<TypeId>(oid))) {
    if (const std::optional<TypeId> id = find_type_by_oid(oid)) name = format_type({*id});
  } else if (context.object_names != nullptr) {
    name = context.object_names->find_name(type, oid);
  }
  output += name.value_or(std::to_string(oid));
}

}  // namespace quorate
