#include "types/json/json_access.h"

#include "types/text.h"

namespace quorate {

Value convert_json_part(JsonView part, TypeId type) {
  if (type != TypeId::kText) return Value::from_string(part.get_text());
  return part.get_kind() == JsonKind::kNull ? Value() : Value::from_string(part.decode_text());
}

Result<void> check_json_kind(JsonView json, JsonKind expected) {
  if (json.get_kind() == expected) return {};
  return make_error(ErrorCode::kInvalidParameterValue, "expected a JSON {}, but found a JSON {}",
                    expected == JsonKind::kArray ? "array" : "object", json.get_kind_name());
}

std::optional<std::size_t> resolve_json_index(std::int64_t index, std::size_t size) {
  const auto resolved = static_cast<std::size_t>(index) + (index < 0 ? size : 0);
  return resolved < size ? std::optional(resolved) : std::nullopt;
}

std::optional<std::int64_t> parse_json_index(std::string_view text) {
  TextScanner scanner(text);
  scanner.skip_whitespace();
  if (is_digit(scanner.peek_character(1))) scanner.consume_character('+');
  return parse_number<std::int32_t>(scanner.get_remainder());
}

}  // namespace quorate
