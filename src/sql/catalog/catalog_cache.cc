#include "sql/catalog/catalog_cache.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "runtime/fiber.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/database_locale.h"
#include "sql/catalog/system_trees.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxCachedVersions = 64;
constexpr Duration kFullReadPollInterval = std::chrono::milliseconds(5);

}  // namespace

Result<std::shared_ptr<const Catalog>> CatalogCache::get_catalog(Transaction& transaction) {
  auto& entries = entries_by_schema_version_;
  const std::uint64_t schema_version = transaction.get_schema_version();
  if (const auto entry = entries.find(schema_version); entry != entries.end()) [[likely]] {
    return entry->second;
  }
  // All connections of a new writer miss at once. One reads the catalog, and the others copy it.
  while (full_read_count_ > 0) {
    sleep_fiber(kFullReadPollInterval);
    TRY(transaction.check_for_interrupt());
  }
  // The transaction that happens to load a proposal must not conflict with the proposer's commit.
  const std::uint64_t change_count =
      TRY(read_catalog_header(transaction, ReadMode::kUntracked)).change_count;
  std::vector<SchemaProposal> proposals;
  for (StoredProposal& proposal : TRY(read_proposals(transaction))) {
    if (proposal.change_count != change_count) continue;
    proposals.push_back({.id = proposal.id,
                         .catalog = std::make_shared<const Catalog>(
                             *system_objects_, make_object_map(std::move(proposal.objects)))});
  }
  const auto later_entry = entries.upper_bound(schema_version);
  std::shared_ptr<const Catalog> loaded =
      later_entry == entries.begin() ? nullptr : std::prev(later_entry)->second;
  // setval changes the schema version but not the catalog, whose executions then stay valid.
  if (!loaded || loaded->get_change_count() != change_count ||
      !std::ranges::equal(loaded->get_proposals(), proposals, {}, &SchemaProposal::id,
                          &SchemaProposal::id)) {
    Catalog current = TRY(read_catalog(transaction, loaded.get(), change_count));
    current.mark_committed(change_count, std::move(proposals));
    loaded = std::make_shared<const Catalog>(std::move(current));
  }
  // Another fiber may have loaded the version meanwhile. Its catalog is kept, to share plans.
  std::shared_ptr<const Catalog> catalog =
      entries.try_emplace(schema_version, std::move(loaded)).first->second;
  if (entries.size() > kMaxCachedVersions) entries.erase(entries.begin());
  return catalog;
}

Result<Catalog> CatalogCache::read_catalog(Transaction& transaction, const Catalog* earlier,
                                           std::uint64_t change_count) {
  if (change_count == 0) return Catalog(*system_objects_, make_initial_objects());
  if (earlier != nullptr && earlier->get_change_count() <= change_count) {
    if (const auto changes =
            TRY(read_catalog_changes(transaction, earlier->get_change_count(), change_count))) {
      Catalog catalog = *earlier;
      catalog.apply_changes(*changes);
      return catalog;
    }
  }
  ++full_read_count_;
  const absl::Cleanup end_full_read = [this] { --full_read_count_; };
  return Catalog(*system_objects_, TRY(read_catalog_objects(transaction)));
}

std::string CatalogCache::describe_tree(TreeId tree) const {
  if (tree == kCatalogTree || tree == kCatalogChangeTree || tree == kProposalTree ||
      tree == kProposalOutcomeTree) {
    return "the catalog";
  }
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
