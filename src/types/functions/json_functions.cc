#include <algorithm>
#include <span>

#include "types/functions/registry.h"
#include "types/json/json_access.h"
#include "types/json/json_format.h"
#include "types/text.h"

// What json and jsonb have in common: access and construction.

namespace quorate {
namespace {

using enum TypeId;

constexpr FunctionOptions kVariadic = {
    .is_strict = false, .volatility = Volatility::kStable, .is_variadic = true};

std::optional<JsonView> find_element(JsonView json, std::int64_t index) {
  const std::vector<JsonView> elements = json.get_elements();
  const std::optional<std::size_t> resolved = resolve_json_index(index, elements.size());
  return resolved ? std::optional(elements[*resolved]) : std::nullopt;
}

// Of duplicate keys, which jsonb does not have, the last one that has the rest of path counts.
// Requires no NULL in path.
std::optional<JsonView> find_at_path(JsonView json, TypeId type, std::span<const Value> path) {
  if (path.empty()) return json;
  const std::string_view step = path.front().get_string();
  if (json.get_kind() == JsonKind::kArray) {
    const std::optional<std::int64_t> index = parse_json_index(step);
    const std::optional<JsonView> element = index ? find_element(json, *index) : std::nullopt;
    return element ? find_at_path(*element, type, path.subspan(1)) : std::nullopt;
  }
  if (json.is_scalar()) return std::nullopt;
  std::optional<JsonView> match;
  for (JsonChildReader reader(json); !reader.is_at_end();) {
    const bool has_key = reader.read_child().is_string(step);
    const JsonView value = reader.read_child();
    if (!has_key) continue;
    if (const auto part = find_at_path(value, type, path.subspan(1))) match = part;
    if (type == kJsonb) break;
  }
  return match;
}

Value convert_result(std::optional<JsonView> part, const Call& call) {
  return part ? convert_json_part(*part, call.signature.result_type.id) : Value();
}

Value get_member(std::string_view json, const Value& key, const Call& call) {
  if (JsonView(json).get_kind() != JsonKind::kObject) return {};
  return convert_result(
      find_at_path(JsonView(json), call.signature.argument_types[0], std::span(&key, 1)), call);
}

Value get_element(std::string_view text, std::int64_t index, const Call& call) {
  const JsonView json(text);
  // PostgreSQL stores a jsonb scalar as an array of one element, and that shows here.
  const bool is_own_element = call.signature.argument_types[0] == kJsonb && json.is_scalar() &&
                              resolve_json_index(index, 1);
  return convert_result(is_own_element ? json : find_element(json, index), call);
}

Result<Value> get_at_path(std::string_view json, std::span<const Value> path, const Call& call) {
  if (std::ranges::any_of(path, &Value::is_null)) return Value();
  // Bounds the recursion for a deeper value that an earlier release has stored.
  if (path.size() > kMaxJsonDepth) TRY(check_json_depth(json));
  return convert_result(find_at_path(JsonView(json), call.signature.argument_types[0], path), call);
}

Result<Value> get_at_variadic_path(std::string_view json, const Call& call) {
  return get_at_path(json, call.arguments.subspan(1), call);
}

Result<std::size_t> count_elements(std::string_view json) {
  TRY(check_json_kind(JsonView(json), JsonKind::kArray));
  return JsonView(json).get_elements().size();
}

Result<Value> convert_to_json(const Value& value, const Call& call) {
  std::string text;
  TRY(append_as_json(call.signature.argument_types[0], value, call.context, text));
  return make_json_value(call.signature.result_type.id, text);
}

// With has_line_feeds, starts a line for each member or element of the outermost container.
Result<Value> convert_to_multiline_json(const Value& value, bool has_line_feeds, const Call& call) {
  Value json = TRY(convert_to_json(value, call));
  if (!has_line_feeds) return json;
  std::string text;
  int depth = 0;
  bool is_in_string = false;
  bool is_escaped = false;
  for (const char character : json.get_string()) {
    text += character;
    if (std::exchange(is_escaped, false)) continue;
    is_escaped = character == '\\';
    if (character == '"') is_in_string = !is_in_string;
    if (is_in_string) continue;
    if (character == '{' || character == '[') ++depth;
    if (character == '}' || character == ']') --depth;
    if (character == ',' && depth == 1) text += "\n ";
  }
  return make_json_value(kJson, text);
}

template <bool kIsObject>
Result<Value> build_container(const Call& call) {
  if (kIsObject && call.arguments.size() % 2 != 0) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "argument list must have even number of elements");
  }
  std::string text = kIsObject ? "{" : "[";
  for (std::size_t index = 0; index < call.arguments.size(); ++index) {
    const TypeId type = call.signature.argument_types[index];
    if (index > 0) text += kIsObject && index % 2 != 0 ? " : " : ", ";
    if (kIsObject && index % 2 == 0) {
      TRY(append_as_json_key(type, call.arguments[index], call.context, text));
    } else {
      TRY(append_as_json(type, call.arguments[index], call.context, text));
    }
    TRY(check_value_size(text.size()));
  }
  return make_json_value(call.signature.result_type.id, text + (kIsObject ? '}' : ']'));
}

void add_routines(Registry& registry, TypeId type) {
  registry.add_operator("->", {type, kText}, type, adapt<get_member>());
  registry.add_operator("->>", {type, kText}, kText, adapt<get_member>());
  registry.add_operator("->", {type, kInt4}, type, adapt<get_element>());
  registry.add_operator("->>", {type, kInt4}, kText, adapt<get_element>());
  registry.add_operator("#>", {type, kTextArray}, type, adapt<get_at_path>());
  registry.add_operator("#>>", {type, kTextArray}, kText, adapt<get_at_path>());

  const auto add_function = [&](std::string_view suffix, TypeIds parameters, TypeId result,
                                FunctionPointer implementation, FunctionOptions options = {}) {
    registry.add_function(fmt::format("{}_{}", get_type_info(type).name, suffix), parameters,
                          result, implementation, options);
  };
  add_function("extract_path", {type, kText}, type, adapt<get_at_variadic_path>(),
               {.is_variadic = true});
  add_function("extract_path_text", {type, kText}, kText, adapt<get_at_variadic_path>(),
               {.is_variadic = true});
  add_function("array_length", {type}, kInt4, adapt<count_elements>());
  add_function("typeof", {type}, kText,
               adapt([](std::string_view json) { return JsonView(json).get_kind_name(); }));

  add_function("build_object", {}, type, adapt<build_container<true>>());
  add_function("build_object", {kAny}, type, adapt<build_container<true>>(), kVariadic);
  add_function("build_array", {}, type, adapt<build_container<false>>());
  add_function("build_array", {kAny}, type, adapt<build_container<false>>(), kVariadic);
}

}  // namespace

void register_json_functions(Registry& registry) {
  add_routines(registry, kJson);
  add_routines(registry, kJsonb);
  registry.add_function("to_json", {kAnyElement}, kJson, adapt<convert_to_json>(), kStableFunction);
  registry.add_function("to_jsonb", {kAnyElement}, kJsonb, adapt<convert_to_json>(),
                        kStableFunction);
  registry.add_function("row_to_json", {kRecord}, kJson, adapt<convert_to_json>(), kStableFunction);
  registry.add_function("row_to_json", {kRecord, kBool}, kJson, adapt<convert_to_multiline_json>(),
                        kStableFunction);
  registry.add_function("array_to_json", {kAnyArray, kBool}, kJson,
                        adapt<convert_to_multiline_json>(), kStableFunction);
  registry.add_function("array_to_json", {kAnyArray}, kJson, adapt<convert_to_json>(),
                        kStableFunction);
}

}  // namespace quorate
