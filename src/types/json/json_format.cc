#include "types/json/json_format.h"

#include <re2/re2.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <tuple>
#include <utility>

#include "runtime/time_slice.h"
#include "types/array.h"
#include "types/datetime/datetime_format.h"
#include "types/json/json_view.h"
#include "types/numeric/numeric_format.h"
#include "types/record.h"
#include "types/representation.h"
#include "types/size_limits.h"
#include "types/text.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

Result<void> check_depth(std::size_t depth) {
  if (depth <= kMaxJsonDepth) return {};
  return make_error(ErrorCode::kStatementTooComplex, "JSON nesting exceeds the limit of {} levels",
                    kMaxJsonDepth);
}

Failure make_json_syntax_error(std::string detail) {
  Failure failure =
      make_error(ErrorCode::kInvalidTextRepresentation, "invalid input syntax for type json");
  failure.value()->detail = std::move(detail);
  return failure;
}

// Checks the input without building a tree.
class JsonValidator final : public nlohmann::json_sax<nlohmann::json> {
 public:
  explicit JsonValidator(bool limits_depth) : limits_depth_(limits_depth) {}

  Result<void> take_status() { return std::move(status_); }

  bool null() override { return accept_scalar(); }
  bool boolean(bool /*value*/) override { return accept_scalar(); }
  bool number_integer(number_integer_t /*value*/) override { return accept_scalar(); }
  bool number_unsigned(number_unsigned_t /*value*/) override { return accept_scalar(); }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override {
    return accept_scalar();
  }
  bool binary(binary_t& /*value*/) override { return true; }
  bool key(string_t& value) override { return string(value); }
  bool start_object(std::size_t size) override { return start_array(size); }
  bool end_object() override { return end_array(); }

  bool string(string_t& value) override {
    yield_if_slice_expired();
    if (value.find('\0') == std::string::npos) return true;
    status_ = make_error(ErrorCode::kUntranslatableCharacter,
                         "the JSON escape sequence \\u0000 cannot be converted to text");
    return false;
  }

  bool start_array(std::size_t /*size*/) override {
    yield_if_slice_expired();
    ++depth_;
    if (limits_depth_) status_ = check_depth(depth_);
    return status_.has_value();
  }

  bool end_array() override {
    --depth_;
    return true;
  }

  bool parse_error(std::size_t position, const std::string& /*token*/,
                   const nlohmann::json::exception& error) override {
    constexpr int kNumberOverflowId = 406;
    status_ = error.id == kNumberOverflowId
                  ? make_error(ErrorCode::kNumericValueOutOfRange,
                               "JSON number before byte {} exceeds the limit of 1.8e308", position)
                  : make_json_syntax_error(fmt::format("Unexpected input at byte {}.", position));
    return false;
  }

 private:
  static bool accept_scalar() {
    yield_if_slice_expired();
    return true;
  }

  bool limits_depth_;
  std::size_t depth_ = 0;
  Result<void> status_;
};

Result<void> run_validator(std::string_view text, bool limits_depth) {
  JsonValidator validator(limits_depth);
  nlohmann::json::sax_parse(text, &validator);
  return validator.take_status();
}

// Replaces each valid number by a zero that is padded with spaces. An invalid one stays invalid.
std::string replace_numbers(std::string text) {
  static const RE2 kNumber(R"(-?(0|[1-9]\d*)(\.\d+)?([eE][-+]?\d+)?)");
  bool is_in_string = false;
  for (std::size_t offset = 0; offset < text.size(); ++offset) {
    if (text[offset] == '"') {
      is_in_string = !is_in_string;
    } else if (is_in_string) {
      if (text[offset] == '\\') ++offset;
    } else if (text[offset] == '-' || is_digit(text[offset])) {
      yield_if_slice_expired();
      const std::size_t size =
          std::min(text.find_first_not_of("0123456789.eE+-", offset), text.size()) - offset;
      const bool is_valid = RE2::FullMatch(std::string_view(text).substr(offset, size), kNumber);
      text.replace(offset, size, size, ' ')[offset] = is_valid ? '0' : '?';
      offset += size - 1;
    }
  }
  return text;
}

// Of members with equal keys, the last one remains.
std::vector<JsonMember> get_canonical_members(JsonView object) {
  std::vector<JsonMember> members = object.get_members();
  std::ranges::sort(members, {}, [object](const JsonMember& member) {
    yield_if_slice_expired();
    const std::ptrdiff_t distance_from_end =
        object.get_text().end() - member.value.get_text().end();
    return std::tuple(member.key.size(), std::string_view(member.key), distance_from_end);
  });
  members.erase(std::ranges::unique(members, {}, &JsonMember::key).begin(), members.end());
  return members;
}

Result<void> append_canonical(JsonView json, std::size_t depth, std::string& output) {
  yield_if_slice_expired();
  if (!json.is_scalar()) TRY(check_depth(depth + 1));
  std::string_view delimiter;
  switch (json.get_kind()) {
    case JsonKind::kObject:
      output += '{';
      for (const JsonMember& member : get_canonical_members(json)) {
        append_json_string(member.key, output += std::exchange(delimiter, ", "));
        TRY(append_canonical(member.value, depth + 1, output += ": "));
      }
      output += '}';
      break;
    case JsonKind::kArray:
      output += '[';
      for (const JsonView element : json.get_elements()) {
        TRY(append_canonical(element, depth + 1, output += std::exchange(delimiter, ", ")));
      }
      output += ']';
      break;
    case JsonKind::kString:
      append_json_string(json.decode_text(), output);
      break;
    case JsonKind::kNumber:
      append_numeric(TRY(parse_numeric(json.get_text())), output);
      break;
    default:
      output += json.get_text();
  }
  return check_value_size(output.size());
}

std::string format_scalar(TypeId type, const Value& value, const EvaluationContext& context) {
  if (type == TypeId::kBool) return value.get_bool() ? "true" : "false";
  if (type != TypeId::kTimestamp && type != TypeId::kTimestampTz) {
    return format_value(type, value, context);
  }
  std::string text;
  append_timestamp(value.get_integer(), type == TypeId::kTimestampTz ? &context.time_zone : nullptr,
                   text, TimestampStyle::kJson);
  return text;
}

Result<std::vector<std::string>> list_field_names(RecordView record,
                                                  const EvaluationContext& context) {
  std::vector<std::string> names;
  if (!record.get_names().is_null()) {
    for (const Value& name : record.get_names().get_array()) {
      names.emplace_back(name.get_string());
    }
    return names;
  }
  for (RecordField& field : TRY(context.object_names->list_fields(record.get_type()))) {
    names.push_back(std::move(field.name));
  }
  if (names.size() != record.get_fields().size()) return make_changed_record_error();
  return names;
}

Result<void> append_record_as_json(RecordView record, const EvaluationContext& context,
                                   std::string& output) {
  const std::vector<std::string> names = TRY(list_field_names(record, context));
  output += '{';
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (index > 0) output += ',';
    append_json_string(names[index], output);
    TRY(append_as_json(record.get_field_type(index), record.get_fields()[index], context,
                       output += ':'));
  }
  output += '}';
  return {};
}

}  // namespace

Result<void> validate_json(std::string_view text, bool limits_depth) {
  // The library would skip it, and JsonView would not.
  if (text.starts_with("\xEF\xBB\xBF")) return make_json_syntax_error("Found a byte-order mark.");
  Result<void> result = run_validator(text, limits_depth);
  if (result || result.error()->code != ErrorCode::kNumericValueOutOfRange) return result;
  // The library stops at a number beyond the range of a double.
  return run_validator(replace_numbers(std::string(text)), limits_depth);
}

Result<void> check_json_depth(std::string_view text) {
  JsonView json(text);
  if (json.is_scalar()) return {};
  JsonChildReader reader(json);
  while (!reader.is_at_end()) {
    reader.read_child();
  }
  return check_depth(1 + reader.get_max_depth());
}

Result<Value> make_jsonb(std::string_view text) {
  std::string canonical;
  TRY(append_canonical(JsonView(text), 0, canonical));
  return Value::from_string(canonical);
}

Result<Value> make_json_value(TypeId type, std::string_view text) {
  TRY(check_value_size(text.size()));
  if (type == TypeId::kJsonb) return make_jsonb(text);
  TRY(check_json_depth(text));
  return Value::from_string(text);
}

void append_json_string(std::string_view text, std::string& output) {
  output += nlohmann::json(text).dump(-1, ' ', /*ensure_ascii=*/false,
                                      nlohmann::json::error_handler_t::replace);
}

Result<void> append_as_json(TypeId type, const Value& value, const EvaluationContext& context,
                            std::string& output) {
  yield_if_slice_expired();
  if (value.is_null()) {
    output += "null";
  } else if (type == TypeId::kJson || type == TypeId::kJsonb) {
    output += value.get_string();
  } else if (is_record_type(type)) {
    TRY(append_record_as_json(RecordView(value), context, output));
  } else if (is_array_type(type)) {
    output += '[';
    std::string_view delimiter;
    for (const Value& element : value.get_array()) {
      output += std::exchange(delimiter, ",");
      TRY(append_as_json(get_element_type(type), element, context, output));
    }
    output += ']';
  } else {
    const std::string text = format_scalar(type, value, context);
    // NaN and the infinities become strings.
    const bool is_number =
        (is_integer_type(type) || is_float_type(type) || type == TypeId::kNumeric) &&
        is_digit(text.back());
    if (is_number || type == TypeId::kBool) {
      output += text;
    } else {
      append_json_string(text, output);
    }
  }
  return check_value_size(output.size());
}

Result<void> append_as_json_key(TypeId type, const Value& value, const EvaluationContext& context,
                                std::string& output) {
  if (value.is_null() || type == TypeId::kJson || type == TypeId::kJsonb || is_array_type(type) ||
      is_record_type(type)) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "the key of a JSON object must be a scalar and must not be null");
  }
  append_json_string(format_scalar(type, value, context), output);
  return {};
}

}  // namespace quorate
