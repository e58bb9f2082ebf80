#include "sql/catalog/catalog_cache.h"

#include <algorithm>

#include "sql/catalog/catalog_store.h"
#include "sql/catalog/database_locale.h"
#include "sql/catalog/system_trees.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxCachedVersions = 4;

}  // namespace

Result<std::shared_ptr<const Catalog>> CatalogCache::get_catalog(Transaction& transaction) {
  auto& entries = entries_by_schema_version_;
  const std::uint64_t schema_version = transaction.get_schema_version();
  if (const auto entry = entries.find(schema_version); entry != entries.end()) [[likely]] {
    return entry->second.catalog;
  }
  Entry loaded{.change_count = TRY(read_catalog_header(transaction)).change_count};
  // setval changes the schema version but not the catalog, whose plans then stay valid.
  if (!entries.empty() && entries.rbegin()->second.change_count == loaded.change_count) {
    loaded.catalog = entries.rbegin()->second.catalog;
  } else if (loaded.change_count == 0) {
    loaded.catalog = std::make_shared<const Catalog>(*system_objects_, make_initial_objects());
  } else {
    loaded.catalog =
        std::make_shared<const Catalog>(*system_objects_, TRY(read_catalog_objects(transaction)));
  }
  // Another fiber may have loaded the version meanwhile. Its catalog is kept, to share plans.
  std::shared_ptr<const Catalog> catalog =
      entries.try_emplace(schema_version, std::move(loaded)).first->second.catalog;
  if (entries.size() > kMaxCachedVersions) entries.erase(entries.begin());
  return catalog;
}

std::string CatalogCache::describe_tree(TreeId tree) const {
  if (tree == kCatalogTree) return "the catalog";
  if (tree == kSequenceTree) return "the sequence counters";
  if (!entries_by_schema_version_.empty()) {
    const Catalog& catalog = *entries_by_schema_version_.rbegin()->second.catalog;
    for (const TableSchema* table : catalog.list_objects<TableSchema>()) {
      if (tree == table->get_clustered_index().tree || tree == table->overflow_tree) {
        return fmt::format(R"(table "{}")", table->name);
      }
      const auto index = std::ranges::find(table->indexes, tree, &IndexSchema::tree);
      if (index != table->indexes.end()) {
        return fmt::format(R"(index "{}" of table "{}")", index->name, table->name);
      }
    }
  }
  return fmt::format("tree {}", static_cast<std::uint64_t>(tree));
}

}  // namespace quorate
