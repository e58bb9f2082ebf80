#include "sql/catalog/object_names.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <vector>

#include "sql/parser/format.h"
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

std::optional<std::string> find_relation_name(const Catalog& catalog, ObjectId id) {
  if (const auto entry = catalog.get_objects().find(id); entry != catalog.get_objects().end()) {
    return std::visit([](const auto& schema) { return quote_identifier(schema.name); },
                      *entry->second);
  }
  for (const TableSchema* table : catalog.list_objects<TableSchema>()) {
    const IndexSchema* index = table->find_index(id);
    if (index != nullptr && !index->name.empty()) return quote_identifier(index->name);
  }
  for (const auto& [key, table] : catalog.get_system_objects().get_tables()) {
    if (table.id != id) continue;
    if (table.namespace_name == kSystemNamespace) return table.name;
    return fmt::format("{}.{}", table.namespace_name, table.name);
  }
  return std::nullopt;
}

}  // namespace

Result<Relation> resolve_relation_text(const Catalog& catalog, std::string_view text) {
  const std::vector<std::string> parts = TRY(split_identifiers(text));
  return catalog.resolve_relation(parts.size() == 2 ? parts.front() : "", parts.back());
}

Result<std::uint32_t> CatalogNameResolver::resolve_oid(TypeId type, std::string_view name) {
  if (type == TypeId::kRegclass) {
    return get_relation_id(TRY(resolve_relation_text(*context_->catalog, name)));
  }
  const std::vector<std::string> parts = TRY(split_identifiers(name));
  const auto* entry = std::ranges::find(kNamespaces, parts.front(), &Namespace::name);
  if (parts.size() == 1 && entry != kNamespaces.end()) return entry->id;
  return make_error(ErrorCode::kInvalidSchemaName, R"(schema "{}" does not exist)", name);
}

std::optional<std::string> CatalogNameResolver::find_name(TypeId type, std::uint32_t oid) {
  if (type == TypeId::kRegclass) return find_relation_name(*context_->catalog, oid);
  const auto* entry = std::ranges::find(kNamespaces, oid, &Namespace::id);
  if (entry == kNamespaces.end()) return std::nullopt;
  return std::string(entry->name);
}

}  // namespace quorate
