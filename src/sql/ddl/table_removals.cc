#include "sql/ddl/table_removals.h"

#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/ddl/dependencies.h"

namespace quorate {
namespace {

bool has_left_partitioned_table(const Catalog& old_catalog, const TableSchema& old_table,
                                const Catalog& catalog) {
  const auto* table = catalog.find_object<TableSchema>(old_table.id);
  std::vector<const TableSchema*> ancestors;
  if (table != nullptr) ancestors = list_partition_ancestors(catalog, *table);
  return std::ranges::any_of(
      list_partition_ancestors(old_catalog, old_table), [&](const TableSchema* old_ancestor) {
        return catalog.find_any_object(old_ancestor->id) != nullptr &&
               std::ranges::count(ancestors, old_ancestor->id, &TableSchema::id) == 0;
      });
}

}  // namespace

Result<std::vector<const SequenceSchema*>> list_default_sequences(const Catalog& catalog,
                                                                  const TableSchema& table) {
  std::vector<const SequenceSchema*> sequences;
  for (const ColumnSchema& column : table.columns) {
    for (const ObjectId id : TRY(list_named_objects(catalog, column.default_sql))) {
      if (const auto* sequence = catalog.find_object<SequenceSchema>(id))
        sequences.push_back(sequence);
    }
  }
  return sequences;
}

TableRemovals find_removals(const Catalog& old_catalog, const TableSchema& old_table,
                            const Catalog& catalog) {
  const auto* table = catalog.find_object<TableSchema>(old_table.id);
  const auto has_tree = [&](TreeId tree) {
    return table != nullptr && std::ranges::count(table->indexes, tree, &IndexSchema::tree) > 0;
  };
  TableRemovals removals;
  for (const IndexSchema& index : old_table.indexes) {
    if (index.is_maintained && !has_tree(index.tree)) removals.dropped_trees.push_back(index.tree);
  }
  const std::optional<Relation> successor =
      catalog.find_relation(old_catalog.get_namespace_of(old_table.id), old_table.name);
  removals.leaves_partitioned_table = has_left_partitioned_table(old_catalog, old_table, catalog);
  if (table == nullptr || !has_tree(old_table.get_clustered_index().tree) ||
      removals.leaves_partitioned_table) {
    removals.discards_data = true;
    removals.reuses_name = table != nullptr || successor || removals.leaves_partitioned_table;
    return removals;
  }
  removals.reuses_name = successor && get_relation_id(*successor) != table->id;
  for (const ColumnSchema& column : old_table.columns) {
    removals.discards_data |= std::ranges::count(table->columns, column.id, &ColumnSchema::id) == 0;
    const std::optional<std::uint16_t> column_index = table->find_column(column.name);
    removals.reuses_name |= column_index && table->columns[*column_index].id != column.id;
  }
  return removals;
}

Result<bool> has_replaced_counter(const Catalog& old_catalog, const TableSchema& old_table,
                                  const Catalog& catalog) {
  const std::optional<Relation> successor =
      catalog.find_relation(old_catalog.get_namespace_of(old_table.id), old_table.name);
  const auto old_sequences = TRY(list_default_sequences(old_catalog, old_table));
  for (const TableSchema* table :
       {catalog.find_object<TableSchema>(old_table.id),
        successor ? get_relation_as<TableSchema>(*successor) : nullptr}) {
    if (table == nullptr) continue;
    for (const SequenceSchema* sequence : TRY(list_default_sequences(catalog, *table))) {
      if (std::ranges::count(old_sequences, sequence->counter_key, &SequenceSchema::counter_key) ==
          0)
        return true;
    }
  }
  return false;
}

}  // namespace quorate
