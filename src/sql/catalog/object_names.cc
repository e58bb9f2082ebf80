#include "sql/catalog/object_names.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <vector>

#include "types/utf8.h"

namespace quorate {
namespace {

// Splits text into one or two identifiers at a dot outside quotes.
Result<std::vector<std::string>> split_identifiers(std::string_view text) {
  std::vector<std::string> parts(1);
  bool is_quoted = false;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"') {
      is_quoted = !is_quoted;
      if (is_quoted && index > 0 && text[index - 1] == '"') parts.back().push_back('"');
    } else if (is_quoted) {
      parts.back().push_back(character);
    } else if (character == '.') {
      parts.emplace_back();
    } else if (!absl::ascii_isspace(character)) {
      parts.back().push_back(absl::ascii_tolower(character));
    }
  }
  if (is_quoted || parts.size() > 2 || std::ranges::any_of(parts, &std::string::empty)) {
    return make_error(ErrorCode::kInvalidName, R"(invalid name syntax: "{}")", text);
  }
  parts.back().resize(truncate_to_bytes(parts.back(), kMaxNameBytes).size());
  return parts;
}

}  // namespace

Result<Relation> resolve_relation_text(const Catalog& catalog, std::string_view text) {
  const std::vector<std::string> parts = TRY(split_identifiers(text));
  return catalog.resolve_relation(parts.size() == 2 ? parts.front() : "", parts.back());
}

Result<TypeId> resolve_enum_text(const Catalog& catalog, std::string_view text) {
  const bool is_array = text.ends_with("[]");
  const std::vector<std::string> parts =
      TRY(split_identifiers(text.substr(0, text.size() - (is_array ? 2 : 0))));
  if (parts.size() == 2 && parts.front() != kUserNamespace) {
    return make_error(ErrorCode::kUndefinedObject, R"(type "{}" does not exist)", text);
  }
  return TRY(catalog.resolve_type(parts.back(), {}, is_array)).id;
}

}  // namespace quorate
