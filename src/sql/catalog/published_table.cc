#include "sql/catalog/published_table.h"

#include <numeric>

namespace quorate {

const PublicationSchema* find_publication(const Catalog& catalog, std::string_view name) {
  for (const PublicationSchema* publication : catalog.list_objects<PublicationSchema>()) {
    if (publication->name == name) return publication;
  }
  return nullptr;
}

Result<const PublicationSchema*> resolve_publication(const Catalog& catalog,
                                                     std::string_view name) {
  if (const PublicationSchema* publication = find_publication(catalog, name)) return publication;
  return make_error(ErrorCode::kUndefinedObject, R"(publication "{}" does not exist)", name);
}

std::vector<const TableSchema*> list_published_tables(const Catalog& catalog,
                                                      const PublicationSchema& publication) {
  std::vector<const TableSchema*> tables = catalog.list_objects<TableSchema>();
  std::erase_if(tables, [&](const TableSchema* table) {
    return table->partitioning || !is_published_by(catalog, *table, publication);
  });
  return tables;
}

bool is_published_by(const Catalog& catalog, const TableSchema& table,
                     const PublicationSchema& publication) {
  if (const auto* partitioned_table = catalog.find_object<TableSchema>(table.partitioned_table_id);
      partitioned_table != nullptr && is_published_by(catalog, *partitioned_table, publication)) {
    return true;
  }
  const ObjectId namespace_id = catalog.get_namespace_id_of(table.id);
  return publication.has_all_tables ||
         std::ranges::any_of(publication.members, [&](const PublicationMember& member) {
           return member.object_id == table.id || member.object_id == namespace_id;
         });
}

const IndexSchema* find_identity_index(const TableSchema& table) {
  if (table.replica_identity == ReplicaIdentity::kIndex)
    return table.find_index(table.identity_index_id);
  const IndexSchema& index = table.get_clustered_index();
  return table.replica_identity == ReplicaIdentity::kPrimaryKey && index.is_constraint() ? &index
                                                                                         : nullptr;
}

std::vector<std::uint16_t> list_identity_columns(const TableSchema& table) {
  if (const IndexSchema* index = find_identity_index(table)) return index->get_column_indexes();
  std::vector<std::uint16_t> columns(
      table.replica_identity == ReplicaIdentity::kFull ? table.columns.size() : 0);
  std::iota(columns.begin(), columns.end(), 0);
  return columns;
}

}  // namespace quorate
