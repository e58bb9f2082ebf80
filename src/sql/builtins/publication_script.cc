#include "sql/builtins/publication_script.h"

#include <fmt/ranges.h>

#include "sql/catalog/object_names.h"
#include "sql/catalog/published_table.h"
#include "types/functions/string_formatting.h"

namespace quorate {
namespace {

std::string format_identity(const TableSchema& table) {
  if (table.replica_identity == ReplicaIdentity::kFull) return "FULL";
  const IndexSchema* index = find_identity_index(table);
  return index == nullptr ? "NOTHING" : "USING INDEX " + quote_identifier(index->name);
}

std::string format_member(const Catalog& catalog, const TableSchema& table,
                          const PublicationMember& member) {
  std::string sql = "TABLE " + format_qualified_name(catalog, &table);
  std::vector<std::string> names;
  for (const ColumnSchema& column : table.columns) {
    if (std::ranges::count(member.column_ids, column.id) > 0)
      names.push_back(quote_identifier(column.name));
  }
  if (!names.empty()) sql += fmt::format(" ({})", fmt::join(names, ", "));
  return member.filter_sql.empty() ? sql : fmt::format("{} WHERE ({})", sql, member.filter_sql);
}

std::string format_creation(const Catalog& catalog, const PublicationSchema& publication) {
  std::vector<std::string> members;
  if (publication.has_all_tables) members.emplace_back("ALL TABLES");
  for (const PublicationMember& member : publication.members) {
    if (const auto* table = catalog.find_object<TableSchema>(member.object_id)) {
      members.push_back(format_member(catalog, *table, member));
    } else if (const auto name = catalog.get_namespace_name(member.object_id);
               !name.empty() && catalog.find_namespace(name)) {
      members.push_back("TABLES IN SCHEMA " + quote_identifier(name));
    }
  }
  std::vector<std::string_view> events;
  for (const TriggerEvent event : kPublishableEvents) {
    if (publication.events.has_event(event)) events.push_back(get_event_name(event));
  }
  return fmt::format(
      "CREATE PUBLICATION {}{}{} WITH (publish = '{}', publish_via_partition_root = {})",
      quote_identifier(publication.name), members.empty() ? "" : " FOR ", fmt::join(members, ", "),
      fmt::join(events, ", "), publication.uses_partition_root);
}

}  // namespace

std::vector<std::string> format_publications(const Catalog& catalog) {
  std::vector<std::string> statements;
  for (const TableSchema* table : catalog.list_objects<TableSchema>()) {
    if (table->replica_identity == ReplicaIdentity::kPrimaryKey) continue;
    statements.push_back(fmt::format("ALTER TABLE {} REPLICA IDENTITY {}",
                                     format_qualified_name(catalog, table),
                                     format_identity(*table)));
  }
  for (const PublicationSchema* publication : catalog.list_objects<PublicationSchema>()) {
    statements.push_back(format_creation(catalog, *publication));
    if (publication->comment.empty()) continue;
    statements.push_back(fmt::format("COMMENT ON PUBLICATION {} IS {}",
                                     quote_identifier(publication->name),
                                     quote_literal(publication->comment)));
  }
  return statements;
}

}  // namespace quorate
