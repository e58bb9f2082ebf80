#include "sql/catalog/object_names.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <vector>

#include "types/functions/string_formatting.h"
#include "types/utf8.h"

namespace quorate {
namespace {

Failure make_name_syntax_error(std::string_view text) {
  return make_error(ErrorCode::kInvalidName, R"(invalid name syntax: "{}")", text);
}

// Returns part_count parts, of which the first are empty if text has fewer.
Result<std::vector<std::string>> split_qualified_name(std::string_view text,
                                                      std::size_t part_count) {
  std::vector<std::string> parts = TRY(split_identifiers(text, '.'));
  if (parts.size() > part_count || std::ranges::any_of(parts, &std::string::empty)) {
    return make_name_syntax_error(text);
  }
  parts.insert(parts.begin(), part_count - parts.size(), "");
  return parts;
}

}  // namespace

Result<std::vector<std::string>> split_identifiers(std::string_view text, char separator) {
  std::vector<std::string> parts(1);
  bool is_quoted = false;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"') {
      is_quoted = !is_quoted;
      if (is_quoted && index > 0 && text[index - 1] == '"') parts.back().push_back('"');
    } else if (is_quoted) {
      parts.back().push_back(character);
    } else if (character == separator) {
      parts.emplace_back();
    } else if (!absl::ascii_isspace(character)) {
      parts.back().push_back(absl::ascii_tolower(character));
    }
  }
  if (is_quoted) return make_name_syntax_error(text);
  for (std::string& part : parts) {
    part.resize(truncate_to_bytes(part, kMaxNameBytes).size());
  }
  return parts;
}

Result<Relation> resolve_relation_text(const Catalog& catalog, std::string_view text,
                                       std::span<const ObjectId> search_path,
                                       std::string_view database_name) {
  const std::vector<std::string> parts = TRY(split_qualified_name(text, /*part_count=*/3));
  if (!parts[0].empty() && !database_name.empty() && parts[0] != database_name) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      R"(cross-database references are not supported: "{}")", text);
  }
  if (!parts[1].empty()) TRY(catalog.resolve_namespace(parts[1]));
  return catalog.resolve_relation(parts[1], parts[2], search_path);
}

Result<const TypeSchema*> resolve_type_schema(const Catalog& catalog,
                                              std::string_view namespace_name,
                                              std::string_view name,
                                              std::span<const ObjectId> search_path) {
  if (const TypeSchema* schema = catalog.find_type_schema(namespace_name, name, search_path))
    return schema;
  if (!namespace_name.empty()) TRY(catalog.resolve_namespace(namespace_name));
  return make_error(ErrorCode::kUndefinedObject, R"(type "{}" does not exist)", name);
}

Result<TypeId> resolve_type_text(const Catalog& catalog, std::string_view text,
                                 std::span<const ObjectId> search_path) {
  const bool is_array = text.ends_with("[]");
  const std::vector<std::string> parts =
      TRY(split_qualified_name(text.substr(0, text.size() - (is_array ? 2 : 0)), /*part_count=*/2));
  if (parts[0] == kSystemNamespace) return TRY(resolve_type(parts[1], {}, is_array)).id;
  Result<TypeId> type = resolve_user_type(catalog, parts[0], parts[1], search_path, is_array);
  if (type || is_array || !parts[1].starts_with('_')) return type;
  // This is the name of an array type in pg_type.
  const std::optional<TypeId> element =
      catalog.find_user_type(parts[0], parts[1].substr(1), search_path);
  return element ? find_array_type(*element) : type;
}

Result<TypeId> resolve_user_type(const Catalog& catalog, std::string_view namespace_name,
                                 std::string_view name, std::span<const ObjectId> search_path,
                                 bool is_array) {
  if (const std::optional<TypeId> type =
          catalog.find_user_type(namespace_name, name, search_path)) {
    if (!is_array) return *type;
    // A domain over an array has no array type.
    TRY(find_array_type(catalog.get_declared_type(*type).id));
    return find_array_type(*type);
  }
  if (catalog.find_relation(namespace_name, name, search_path)) {
    return make_error(ErrorCode::kFeatureNotSupported, R"(the row type of "{}" is not supported)",
                      name);
  }
  // This tells the types that PostgreSQL has from those that do not exist.
  if (namespace_name.empty()) return TRY(resolve_type(name, {}, is_array)).id;
  return TRY(resolve_type_schema(catalog, namespace_name, name, search_path))->type;
}

Result<void> check_not_row_type(const Catalog& catalog, TypeId type) {
  const CatalogObject* object = catalog.find_type_object(type);
  if (object == nullptr || std::holds_alternative<TypeSchema>(*object)) return {};
  return make_error(ErrorCode::kFeatureNotSupported,
                    R"(the row type of "{}" in a stored definition is not supported)",
                    get_object_name(*object));
}

std::string format_qualified_name(std::string_view namespace_name, std::string_view name) {
  if (namespace_name.empty()) return quote_identifier(name);
  return fmt::format("{}.{}", quote_identifier(namespace_name), quote_identifier(name));
}

std::string format_qualified_name(const Catalog& catalog, const Relation& relation) {
  return format_qualified_name(catalog.get_namespace_of(relation), get_relation_name(relation));
}

}  // namespace quorate
