#include "types/json/json_view.h"

#include <array>
#include <nlohmann/json.hpp>

#include "runtime/time_slice.h"
#include "types/text.h"

namespace quorate {

JsonView::JsonView(std::string_view text) : text_(trim_whitespace(text)) {}

JsonKind JsonView::get_kind() const {
  switch (TextScanner(text_).peek_character()) {
    case '{':
      return JsonKind::kObject;
    case '[':
      return JsonKind::kArray;
    case '"':
      return JsonKind::kString;
    case 't':
    case 'f':
      return JsonKind::kBoolean;
    case 'n':
      return JsonKind::kNull;
    default:
      return JsonKind::kNumber;
  }
}

std::string_view JsonView::get_kind_name() const {
  static constexpr std::array kNames = {"null", "string", "number", "boolean", "array", "object"};
  return kNames.at(static_cast<std::size_t>(get_kind()));
}

std::string JsonView::decode_text() const {
  if (get_kind() != JsonKind::kString) return std::string(text_);
  if (text_.find('\\') == std::string_view::npos) {
    return std::string(text_.substr(1, text_.size() - 2));
  }
  const auto decoded = nlohmann::json::parse(text_, nullptr, /*allow_exceptions=*/false);
  return decoded.is_string() ? decoded.get<std::string>() : std::string();
}

std::vector<JsonView> JsonView::get_elements() const {
  return get_kind() == JsonKind::kArray ? split_children() : std::vector<JsonView>();
}

std::vector<JsonMember> JsonView::get_members() const {
  std::vector<JsonMember> members;
  if (get_kind() != JsonKind::kObject) return members;
  const std::vector<JsonView> children = split_children();
  for (std::size_t index = 0; index + 1 < children.size(); index += 2) {
    yield_if_slice_expired();
    members.push_back({.key = children[index].decode_text(), .value = children[index + 1]});
  }
  return members;
}

std::vector<JsonView> JsonView::split_children() const {
  const std::string_view content = trim_whitespace(text_.substr(1, text_.size() - 2));
  std::vector<JsonView> children;
  std::size_t start = 0;
  int depth = 0;
  bool is_in_string = false;
  for (std::size_t index = 0; index < content.size(); ++index) {
    const char character = content[index];
    if (is_in_string) {
      if (character == '\\') ++index;
      is_in_string = character != '"';
    } else if (character == '"') {
      is_in_string = true;
    } else if (character == '[' || character == '{') {
      ++depth;
    } else if (character == ']' || character == '}') {
      --depth;
    } else if (depth == 0 && (character == ',' || character == ':')) {
      yield_if_slice_expired();
      children.emplace_back(content.substr(start, index - start));
      start = index + 1;
    }
  }
  if (!content.empty()) children.emplace_back(content.substr(start));
  return children;
}

}  // namespace quorate
