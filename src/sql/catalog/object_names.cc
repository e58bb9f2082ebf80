#include "sql/catalog/object_names.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <vector>

#include "types/utf8.h"

namespace quorate {
namespace {

// Splits text into at most max_count identifiers at each dot outside quotes.
Result<std::vector<std::string>> split_identifiers(std::string_view text, std::size_t max_count) {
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
  if (is_quoted || parts.size() > max_count || std::ranges::any_of(parts, &std::string::empty)) {
    return make_error(ErrorCode::kInvalidName, R"(invalid name syntax: "{}")", text);
  }
  parts.back().resize(truncate_to_bytes(parts.back(), kMaxNameBytes).size());
  return parts;
}

}  // namespace

Result<Relation> resolve_relation_text(const Catalog& catalog, std::string_view text,
                                       std::string_view database_name) {
  std::vector<std::string> parts = TRY(split_identifiers(text, /*max_count=*/3));
  if (parts.size() == 3) {
    if (!database_name.empty() && parts.front() != database_name) {
      return make_error(ErrorCode::kFeatureNotSupported,
                        R"(cross-database references are not supported: "{}")", text);
    }
    parts.erase(parts.begin());
  }
  return catalog.resolve_relation(parts.size() == 2 ? parts.front() : "", parts.back());
}

Result<TypeId> resolve_enum_text(const Catalog& catalog, std::string_view text) {
  const bool is_array = text.ends_with("[]");
  const std::vector<std::string> parts =
      TRY(split_identifiers(text.substr(0, text.size() - (is_array ? 2 : 0)), /*max_count=*/2));
  if (parts.size() == 2 && parts.front() != kUserNamespace) {
    return make_error(ErrorCode::kUndefinedObject, R"(type "{}" does not exist)", text);
  }
  return TRY(catalog.resolve_type(parts.back(), {}, is_array)).id;
}

}  // namespace quorate
