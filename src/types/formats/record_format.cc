#include "types/formats/record_format.h"

#include <algorithm>

#include "runtime/time_slice.h"
#include "types/formats/binary_element.h"
#include "types/size_limits.h"
#include "types/text.h"

namespace quorate {
namespace {

Result<std::vector<RecordField>> list_input_fields(TypeId type, const EvaluationContext& context) {
  if (type != TypeId::kRecord) return context.object_names->list_fields(type);
  return make_error(ErrorCode::kFeatureNotSupported,
                    "input of a record without a composite type is not supported");
}

// Calls read_field with the type of each of fields.
template <typename Reader>
Result<Value> read_fields(TypeId type, std::span<const RecordField> fields,
                          const EvaluationContext& context, Reader read_field) {
  std::vector<TypeId> types;
  std::vector<Value> values;
  for (const RecordField& field : fields) {
    types.push_back(field.type.id);
    values.push_back(TRY(read_field(field.type)));
    if (field.type.is_domain())
      TRY(context.object_names->check_domain(field.type.domain, values.back()));
  }
  return make_record(type, types, values);
}

// Stops before the delimiter. Returns nullopt for NULL.
std::optional<std::string> scan_field(TextScanner& scanner) {
  const auto is_at_delimiter = [&] {
    return scanner.peek_character() == ',' || scanner.peek_character() == ')';
  };
  if (is_at_delimiter()) return std::nullopt;
  std::string text;
  for (bool is_quoted = false; !scanner.is_at_end() && (is_quoted || !is_at_delimiter());) {
    yield_in_large_value(text.size());
    if (!scanner.consume_character('"')) {
      scanner.consume_character('\\');
      text += scanner.take_bytes(1);
    } else if (is_quoted && scanner.consume_character('"')) {
      text += '"';
    } else {
      is_quoted = !is_quoted;
    }
  }
  return text;
}

void append_field_text(std::string_view text, std::string& output) {
  const bool is_quoted = text.empty() || text.find_first_of("(),\"\\") != std::string_view::npos ||
                         std::ranges::any_of(text, is_whitespace);
  if (is_quoted) output += '"';
  for (const char character : text) {
    yield_in_large_value(text.size());
    output.append(character == '"' || character == '\\' ? 2 : 1, character);
  }
  if (is_quoted) output += '"';
}

}  // namespace

Result<Value> parse_record(TypeId type, std::string_view text, const EvaluationContext& context) {
  const auto make_malformed_error = [&] {
    return make_error(ErrorCode::kInvalidTextRepresentation, R"(malformed record literal: "{}")",
                      text);
  };
  const std::vector<RecordField> fields = TRY(list_input_fields(type, context));
  TextScanner scanner(trim_whitespace(text));
  if (!scanner.consume_character('(')) return make_malformed_error();
  bool is_first = true;
  const auto parse_field = [&](Type field_type) -> Result<Value> {
    if (!std::exchange(is_first, false) && !scanner.consume_character(','))
      return make_malformed_error();
    const std::optional<std::string> field = scan_field(scanner);
    if (scanner.is_at_end()) return make_malformed_error();
    return field ? parse_text(field_type, *field, context) : Value();
  };
  Value record = TRY(read_fields(type, fields, context, parse_field));
  if (scanner.get_remainder() != ")") return make_malformed_error();
  return record;
}

Result<void> append_record(RecordView record, const EvaluationContext& context,
                           std::string& output) {
  const std::size_t initial_size = output.size();
  output += '(';
  for (std::size_t index = 0; index < record.get_fields().size(); ++index) {
    if (index > 0) output += ',';
    const Value& field = record.get_fields()[index];
    if (field.is_null()) continue;
    std::string text;
    TRY(append_text(record.get_field_type(index), field, context, text));
    append_field_text(text, output);
    TRY(check_row_size(output.size() - initial_size));
  }
  output += ')';
  return {};
}

Result<Value> read_binary_record(TypeId type, ByteReader& reader,
                                 const EvaluationContext& context) {
  const std::vector<RecordField> fields = TRY(list_input_fields(type, context));
  if (const auto field_count = reader.read_big_endian<std::uint32_t>();
      field_count != fields.size()) {
    return make_error(ErrorCode::kDatatypeMismatch, "binary record has {} fields instead of {}",
                      field_count, fields.size());
  }
  return read_fields(type, fields, context, [&](Type field_type) -> Result<Value> {
    TRY(check_element_oid(reader.read_big_endian<std::uint32_t>(), field_type.id));
    return read_binary_element(field_type, reader, context);
  });
}

void append_binary_record(RecordView record, std::string& output, ObjectNameResolver* names) {
  // A value has no domains, but asyncpg compares the type of each field with pg_attribute.
  const std::vector<RecordField> fields =
      names == nullptr || record.get_type() == TypeId::kRecord
          ? std::vector<RecordField>()
          : names->list_fields(record.get_type()).value_or(std::vector<RecordField>());
  append_big_endian(static_cast<std::uint32_t>(record.get_fields().size()), output);
  for (std::size_t index = 0; index < record.get_fields().size(); ++index) {
    const TypeId type = record.get_field_type(index);
    const bool is_declared = index < fields.size() && fields[index].type.id == type;
    append_big_endian(get_oid(is_declared ? fields[index].type.get_declared_id() : type), output);
    append_binary_element(type, record.get_fields()[index], output, names);
  }
}

}  // namespace quorate
