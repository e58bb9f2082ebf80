#include "sql/context/name_resolver.h"

#include "sql/catalog/object_names.h"
#include "sql/parser/format.h"
#include "sql/system/catalog_listing.h"
#include "sql/system/qualified_names.h"

namespace quorate {

Result<std::uint32_t> CatalogNameResolver::resolve_oid(TypeId type, std::string_view name) {
  if (type == TypeId::kRegtype) return get_oid(TRY(resolve_enum_text(*context_.catalog, name)));
  if (type == TypeId::kRegclass) {
    return get_relation_id(
        TRY(resolve_relation_text(*context_.catalog, name, context_.database_name)));
  }
  for (const NamespaceEntry& entry : list_namespaces(context_)) {
    if (entry.name == name) return entry.id;
  }
  return make_error(ErrorCode::kInvalidSchemaName, R"(schema "{}" does not exist)", name);
}

std::optional<std::string> CatalogNameResolver::find_name(TypeId type, std::uint32_t oid) {
  if (type == TypeId::kRegtype) {
    const std::optional<TypeId> id = context_.catalog->find_type_by_oid(oid);
    if (!id) return std::nullopt;
    return format_visible_type(context_, {*id});
  }
  if (type != TypeId::kRegclass) {
    for (const NamespaceEntry& entry : list_namespaces(context_)) {
      if (entry.id == oid) return std::string(entry.name);
    }
    return std::nullopt;
  }
  const std::optional<RelationEntry> entry = find_relation_entry(*context_.catalog, oid);
  if (!entry) return std::nullopt;
  if (is_namespace_visible(context_, entry->namespace_name)) return quote_identifier(entry->name);
  return fmt::format("{}.{}", entry->namespace_name, quote_identifier(entry->name));
}

std::span<const std::string> CatalogNameResolver::list_enum_values(TypeId type) {
  const EnumSchema* schema = context_.catalog->find_enum(type);
  if (schema == nullptr) return {};
  return schema->values;
}

}  // namespace quorate
