#include "sql/catalog/published_table.h"

#include <numeric>

namespace quorate {

const PublicationMember* find_member(const PublicationSchema& publication, ObjectId object_id) {
  const auto member =
      std::ranges::find(publication.members, object_id, &PublicationMember::object_id);
  return member == publication.members.end() ? nullptr : &*member;
}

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

std::optional<TablePublication> find_table_publication(const Catalog& catalog,
                                                       const TableSchema& table,
                                                       const PublicationSchema& publication) {
  TablePublication result{.name = publication.name, .events = publication.events};
  if (publication.has_all_tables ||
      find_member(publication, catalog.get_namespace_id_of(table.id)) != nullptr) {
    return result;
  }
  const PublicationMember* member = find_member(publication, table.id);
  if (member == nullptr) return std::nullopt;
  result.filter_sql = member->filter_sql;
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    if (std::ranges::count(member->column_ids, table.columns[index].id) > 0)
      result.column_indexes.push_back(index);
  }
  return result;
}

std::vector<std::uint16_t> list_sent_columns(const TableSchema& table,
                                             const TablePublication& publication) {
  if (!publication.column_indexes.empty()) return publication.column_indexes;
  std::vector<std::uint16_t> columns;
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    if (!table.columns[index].is_generated()) columns.push_back(index);
  }
  return columns;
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
