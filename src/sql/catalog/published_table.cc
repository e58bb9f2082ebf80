#include "sql/catalog/published_table.h"

#include <numeric>

#include "sql/catalog/partitions.h"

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
  if (is_temporary_id(table.id)) return std::nullopt;
  const auto includes_namespace = [&](const TableSchema* other) {
    return publication.has_all_tables ||
           find_member(publication, catalog.get_namespace_id_of(other->id)) != nullptr;
  };
  std::vector<const TableSchema*> levels = list_partition_ancestors(catalog, table);
  levels.insert(levels.begin(), &table);
  while (!includes_namespace(levels.back()) &&
         find_member(publication, levels.back()->id) == nullptr) {
    levels.pop_back();
    if (levels.empty()) return std::nullopt;
  }
  const std::uint8_t level = publication.uses_partition_root ? levels.size() - 1 : 0;
  if (table.partitioning && (!publication.uses_partition_root || level > 0)) return std::nullopt;
  const TableSchema& target = *levels[level];
  TablePublication result{
      .name = publication.name,
      .events = publication.events,
      .target = {level, target.id, std::string(catalog.get_namespace_of(target.id)), target.name}};
  const PublicationMember* member = find_member(publication, target.id);
  if (member == nullptr || includes_namespace(&target)) return result;
  result.filter_sql = member->filter_sql;
  for (std::size_t index = 0; index < target.columns.size(); ++index) {
    if (std::ranges::count(member->column_ids, target.columns[index].id) > 0)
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
