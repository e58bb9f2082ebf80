#include "sql/replication/published_names.h"

#include "sql/catalog/partitions.h"
#include "sql/catalog/published_table.h"

namespace quorate {
namespace {

std::optional<TablePublication> find_entry(const Catalog& catalog, const TableSchema& table,
                                           std::string_view publication_name) {
  const PublicationSchema* const publication = find_publication(catalog, publication_name);
  if (publication == nullptr) return std::nullopt;
  return find_table_publication(catalog, table, *publication);
}

}  // namespace

Result<void> check_published_names(const Catalog& catalog,
                                   std::span<const std::string> publication_names) {
  if (publication_names.size() < 2) return {};
  for (const TableSchema* table : catalog.list_objects<TableSchema>()) {
    std::optional<TablePublication> first;
    for (const std::string& name : publication_names) {
      const auto entry = find_entry(catalog, *table, name);
      if (!first) first = entry;
      if (!entry || entry->target.level == first->target.level) continue;
      return make_error(ErrorCode::kFeatureNotSupported,
                        R"(publications "{}" and "{}" publish table "{}" under different names, )"
                        "which one consumer cannot combine; set publish_via_partition_root in "
                        "both or neither, and list the same partitioned table",
                        first->name, name, table->name);
    }
  }
  return {};
}

Result<void> check_initial_copy(const StatementContext& context, ObjectId relation_id) {
  const Catalog& catalog = *context.catalog;
  const auto* const table = catalog.find_object<TableSchema>(relation_id);
  if (table == nullptr) return {};
  TRY(check_published_names(catalog, context.listed_publication_names));
  for (const std::string& name : context.listed_publication_names) {
    for (const TableSchema* member : list_table_hierarchy(catalog, *table)) {
      const auto entry = find_entry(catalog, *member, name);
      if (!entry || entry->target.table_id == table->id) continue;
      return make_error(ErrorCode::kFeatureNotSupported,
                        R"(publication "{}" publishes rows of table "{}" under another name; )"
                        "run ALTER SUBSCRIPTION ... REFRESH PUBLICATION",
                        name, table->name);
    }
  }
  return {};
}

}  // namespace quorate
