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
    return entry->second;
  }
  const std::uint64_t change_count = TRY(read_catalog_header(transaction)).change_count;
  std::vector<SchemaProposal> proposals;
  for (StoredProposal& proposal : TRY(read_proposals(transaction))) {
    if (proposal.change_count != change_count) continue;
    proposals.push_back(
        {proposal.id, std::make_shared<const Catalog>(
                          *system_objects_, make_object_map(std::move(proposal.objects)))});
  }
  // setval changes the schema version but not the catalog, whose plans then stay valid.
  std::shared_ptr<const Catalog> loaded = entries.empty() ? nullptr : entries.rbegin()->second;
  if (!loaded || loaded->get_change_count() != change_count ||
      !std::ranges::equal(loaded->get_proposals(), proposals, {}, &SchemaProposal::id,
                          &SchemaProposal::id)) {
    Catalog::ObjectMap objects =
        change_count == 0 ? make_initial_objects() : TRY(read_catalog_objects(transaction));
    loaded = std::make_shared<const Catalog>(*system_objects_, std::move(objects), change_count,
                                             std::move(proposals));
  }
  // Another fiber may have loaded the version meanwhile. Its catalog is kept, to share plans.
  std::shared_ptr<const Catalog> catalog =
      entries.try_emplace(schema_version, std::move(loaded)).first->second;
  if (entries.size() > kMaxCachedVersions) entries.erase(entries.begin());
  return catalog;
}

std::string CatalogCache::describe_tree(TreeId tree) const {
  if (tree == kCatalogTree) return "the catalog";
  if (tree == kSequenceTree) return "the sequence counters";
  if (!entries_by_schema_version_.empty()) {
    const Catalog& catalog = *entries_by_schema_version_.rbegin()->second;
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
