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

bool JsonView::is_string(std::string_view expected) const {
  if (!text_.starts_with('"') || text_.size() < expected.size() + 2) return false;
  const std::string_view content = text_.substr(1, text_.size() - 2);
  return std::ranges::count(content, '\\') == 0 ? content == expected : decode_text() == expected;
}

std::vector<JsonView> JsonView::get_elements() const {
  std::vector<JsonView> elements;
  if (get_kind() != JsonKind::kArray) return elements;
  for (JsonChildReader reader(*this); !reader.is_at_end();) {
    elements.push_back(reader.read_child());
  }
  return elements;
}

std::vector<JsonMember> JsonView::get_members() const {
  std::vector<JsonMember> members;
  if (get_kind() != JsonKind::kObject) return members;
  for (JsonChildReader reader(*this); !reader.is_at_end();) {
    members.push_back({.key = reader.read_child().decode_text(), .value = reader.read_child()});
  }
  return members;
}

JsonChildReader::JsonChildReader(JsonView container)
    : remainder_(trim_whitespace(container.get_text().substr(1, container.get_text().size() - 2))) {
}

JsonView JsonChildReader::read_child() {
  yield_if_slice_expired();
  const std::string_view text = remainder_;
  std::size_t size = 0;
  for (std::size_t depth = 0; size < text.size(); ++size) {
    const char character = text[size];
    if (character == '"') {
      for (++size; size < text.size() && text[size] != '"'; ++size) {
        if (text[size] == '\\') [[unlikely]] {
          ++size;
        }
      }
    } else if (character == '[' || character == '{') {
      max_depth_ = std::max(max_depth_, ++depth);
    } else if (character == ']' || character == '}') {
      --depth;
    } else if (depth == 0 && (character == ',' || character == ':')) {
      break;
    }
  }
  remainder_.remove_prefix(std::min(size + 1, text.size()));
  return JsonView(text.substr(0, size));
}

}  // namespace quorate
