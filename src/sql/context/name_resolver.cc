#include "sql/context/name_resolver.h"

#include "sql/catalog/object_names.h"
#include "sql/parser/format.h"
#include "sql/system/catalog_listing.h"
#include "sql/system/qualified_names.h"

namespace quorate {

Result<std::uint32_t> CatalogNameResolver::resolve_oid(TypeId type, std::string_view name) {
  const Catalog& catalog = *context_.catalog;
  const SearchPath search_path = context_.get_search_path();
  if (type == TypeId::kRegtype) return get_oid(TRY(resolve_type_text(catalog, name, search_path)));
  if (type == TypeId::kRegclass) {
    return get_relation_id(
        TRY(resolve_relation_text(catalog, name, search_path, context_.database_name)));
  }
  return catalog.resolve_namespace(TRY(split_identifiers(name, '\0')).front());
}

std::optional<std::string> CatalogNameResolver::find_name(TypeId type, std::uint32_t oid) {
  if (type == TypeId::kRegtype) {
    const std::optional<TypeId> id = context_.catalog->find_type_by_oid(oid);
    if (!id) return std::nullopt;
    return format_visible_type(context_, {*id});
  }
  if (type != TypeId::kRegclass) {
    for (const NamespaceEntry& entry : list_namespaces(context_)) {
      if (entry.id == oid) return quote_identifier(entry.name);
    }
    return std::nullopt;
  }
  const std::optional<RelationEntry> entry = find_relation_entry(*context_.catalog, oid);
  if (!entry) return std::nullopt;
  return format_visible_relation(context_, *entry);
}

std::span<const std::string> CatalogNameResolver::list_enum_values(TypeId type) {
  const TypeSchema* schema = context_.catalog->find_type_schema(type);
  if (schema == nullptr) return {};
  return schema->values;
}

Result<std::vector<RecordField>> CatalogNameResolver::list_fields(TypeId type) {
  const CatalogObject* object = context_.catalog->find_type_object(type);
  if (object == nullptr) {
    return make_error(ErrorCode::kUndefinedObject, "the type with OID {} does not exist",
                      get_oid(type));
  }
  std::vector<RecordField> fields;
  for (const ColumnSchema& column : get_object_columns(*object)) {
    fields.push_back({column.name, column.type});
  }
  return fields;
}

}  // namespace quorate
