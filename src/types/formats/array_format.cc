#include "types/formats/array_format.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "runtime/time_slice.h"
#include "types/array.h"
#include "types/formats/binary_element.h"
#include "types/size_limits.h"
#include "types/text.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

Failure make_unsupported_shape_error() {
  return make_error(ErrorCode::kFeatureNotSupported,
                    "multidimensional arrays and explicit array bounds are not supported");
}

Failure make_malformed_error(std::string_view text) {
  return make_error(ErrorCode::kInvalidTextRepresentation, "malformed array literal: \"{}\"", text);
}

bool is_null_keyword(std::string_view text) {
  return text.size() == 4 && convert_to_lower(text) == "null";
}

struct ElementText {
  std::string text;
  bool is_null = false;
};

// Stops after the closing quote, or before the delimiter. Returns nothing if malformed.
std::optional<ElementText> scan_element(TextScanner& scanner) {
  const bool is_quoted = scanner.consume_character('"');
  const std::string_view terminators = is_quoted ? "\"" : ",}{\"";
  std::string text;
  std::size_t significant_size = 0;
  bool has_escape = false;
  while (!scanner.is_at_end() &&
         terminators.find(scanner.peek_character()) == std::string_view::npos) {
    yield_in_large_value(text.size());
    const bool is_escaped = scanner.consume_character('\\');
    const bool is_significant = is_quoted || is_escaped || !is_whitespace(scanner.peek_character());
    has_escape = has_escape || is_escaped;
    text += scanner.take_bytes(1);
    if (is_significant) significant_size = text.size();
  }
  text.resize(significant_size);
  if (is_quoted ? !scanner.consume_character('"') : text.empty()) return std::nullopt;
  const bool is_null = !is_quoted && !has_escape && is_null_keyword(text);
  return ElementText{.text = std::move(text), .is_null = is_null};
}

Result<std::vector<ElementText>> split_array_literal(std::string_view text) {
  TextScanner scanner(trim_whitespace(text));
  if (scanner.peek_character() == '[' && text.find("]=") != std::string_view::npos) {
    return make_unsupported_shape_error();
  }
  if (!scanner.consume_character('{')) return make_malformed_error(text);
  scanner.skip_whitespace();
  if (scanner.peek_character() == '{') return make_unsupported_shape_error();

  std::vector<ElementText> elements;
  while (scanner.get_remainder() != "}") {
    yield_if_slice_expired();
    if (!elements.empty() && !scanner.consume_character(',')) return make_malformed_error(text);
    scanner.skip_whitespace();
    std::optional<ElementText> element = scan_element(scanner);
    if (!element) return make_malformed_error(text);
    elements.push_back(*std::move(element));
    TRY(check_array_size(elements.size()));
    scanner.skip_whitespace();
  }
  return elements;
}

Result<std::vector<ElementText>> split_vector_literal(std::string_view text) {
  std::vector<ElementText> elements;
  TextScanner scanner(text);
  for (scanner.skip_whitespace(); !scanner.is_at_end(); scanner.skip_whitespace()) {
    elements.push_back({.text = std::string(scanner.take_while(std::not_fn(is_whitespace)))});
    TRY(check_array_size(elements.size()));
  }
  return elements;
}

void append_element_text(std::string_view text, std::string& output) {
  if (!text.empty() && !is_null_keyword(text) && std::ranges::none_of(text, is_whitespace) &&
      text.find_first_of("{},\"\\") == std::string_view::npos) {
    output += text;
    return;
  }
  output += '"';
  for (const char character : text) {
    yield_in_large_value(text.size());
    if (character == '"' || character == '\\') output += '\\';
    output += character;
  }
  output += '"';
}

}  // namespace

Result<Value> parse_array(Type type, std::string_view text, const EvaluationContext& context) {
  const std::vector<ElementText> texts =
      TRY(is_vector_type(type.id) ? split_vector_literal(text) : split_array_literal(text));
  std::vector<Value> elements;
  elements.reserve(texts.size());
  std::size_t byte_count = 0;
  for (const ElementText& element : texts) {
    yield_if_slice_expired();
    elements.push_back(element.is_null ? Value()
                                       : TRY(parse_text({get_element_type(type.id), type.typmod},
                                                        element.text, context)));
    byte_count += std::min(element.text.size(), elements.back().get_heap_size());
    TRY(check_value_size(byte_count));
  }
  return Value::from_array(std::move(elements));
}

Result<void> append_array(TypeId type, const Value& array, const EvaluationContext& context,
                          std::string& output) {
  const bool is_vector = is_vector_type(type);
  const std::size_t initial_size = output.size();
  if (!is_vector) output += '{';
  std::string_view delimiter;
  for (const Value& element : array.get_array()) {
    yield_if_slice_expired();
    output += std::exchange(delimiter, is_vector ? " " : ",");
    if (element.is_null()) {
      output += "NULL";
    } else {
      append_element_text(format_value(get_element_type(type), element, context), output);
    }
    TRY(check_row_size(output.size() - initial_size));
  }
  if (!is_vector) output += '}';
  return {};
}

Result<Value> read_binary_array(TypeId type, ByteReader& reader, const EvaluationContext& context) {
  const TypeId element_type = get_element_type(type);
  const auto dimension_count = reader.read_big_endian<std::int32_t>();
  const auto flags = reader.read_big_endian<std::uint32_t>();
  const auto element_oid = reader.read_big_endian<std::uint32_t>();
  if (reader.has_failed() || dimension_count < 0 || flags > 1) {
    return make_error(ErrorCode::kInvalidBinaryRepresentation, "invalid binary array header");
  }
  TRY(check_element_oid(element_oid, element_type));
  if (dimension_count > 1) return make_unsupported_shape_error();

  std::vector<Value> elements;
  if (dimension_count == 0) return Value::from_array(std::move(elements));
  const auto element_count = reader.read_big_endian<std::uint32_t>();
  const auto lower_bound = reader.read_big_endian<std::int32_t>();
  TRY(check_array_size(element_count));
  if (element_count > 0 && lower_bound != get_lower_bound(type) && !reader.has_failed()) {
    return make_unsupported_shape_error();
  }
  while (elements.size() < element_count && !reader.has_failed()) {
    yield_if_slice_expired();
    elements.push_back(TRY(read_binary_element({element_type}, reader, context)));
  }
  return Value::from_array(std::move(elements));
}

void append_binary_array(TypeId type, const Value& array, std::string& output,
                         ObjectNameResolver* names) {
  const std::span<const Value> elements = array.get_array();
  const bool has_dimension = !elements.empty() || is_vector_type(type);
  append_big_endian<std::int32_t>(has_dimension ? 1 : 0, output);
  append_big_endian<std::int32_t>(std::ranges::any_of(elements, &Value::is_null) ? 1 : 0, output);
  append_big_endian(get_oid(get_element_type(type)), output);
  if (!has_dimension) return;
  append_big_endian(static_cast<std::int32_t>(elements.size()), output);
  append_big_endian<std::int32_t>(get_lower_bound(type), output);
  for (const Value& element : elements) {
    yield_if_slice_expired();
    append_binary_element(get_element_type(type), element, output, names);
  }
}

}  // namespace quorate
