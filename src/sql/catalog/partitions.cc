#include "sql/catalog/partitions.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/codec.h"
#include "types/key_encoding.h"

namespace quorate {

void append_partition_key(const TableSchema& table, std::size_t position, const Value& value,
                          std::string& key) {
  append_key(table.columns[table.partitioning->column_indexes[position]].type.id, value, {}, key);
}

std::string get_partition_prefix_end(std::string prefix) {
  const std::size_t last_index = prefix.find_last_not_of('\xFF');
  // Only a list has a key that starts with NULL, and that key has one column.
  if (last_index == std::string::npos) return prefix + '\xFF';
  prefix.resize(last_index + 1);
  prefix.back() = static_cast<char>(static_cast<std::uint8_t>(prefix.back()) + 1);
  return prefix;
}

ObjectId route_row(const TableSchema& table, std::span<const Value> row, std::string& key) {
  const Partitioning& partitioning = *table.partitioning;
  key.clear();
  for (std::size_t position = 0; position < partitioning.column_indexes.size(); ++position) {
    const Value& value = row[partitioning.column_indexes[position]];
    if (value.is_null() && partitioning.strategy == Partitioning::Strategy::kRange)
      return partitioning.default_table_id;
    append_partition_key(table, position, value, key);
  }
  const auto interval =
      std::ranges::upper_bound(partitioning.intervals, key, {}, &PartitionInterval::upper_key);
  return interval != partitioning.intervals.end() && interval->lower_key <= key
             ? interval->table_id
             : partitioning.default_table_id;
}

std::span<const PartitionInterval> find_intervals(const Partitioning& partitioning,
                                                  std::string_view lower_key,
                                                  std::string_view upper_key) {
  if (lower_key >= upper_key) return {};
  const std::vector<PartitionInterval>& intervals = partitioning.intervals;
  const auto first =
      std::ranges::upper_bound(intervals, lower_key, std::less(), &PartitionInterval::upper_key);
  return {first, std::ranges::lower_bound(first, intervals.end(), upper_key, std::less(),
                                          &PartitionInterval::lower_key)};
}

PartitionIds list_partition_ids(const TableSchema& table) {
  PartitionIds ids;
  if (!table.partitioning) return ids;
  absl::flat_hash_set<ObjectId> listed_ids;
  for (const PartitionInterval& interval : table.partitioning->intervals) {
    if (listed_ids.insert(interval.table_id).second) ids.push_back(interval.table_id);
  }
  if (const ObjectId id = table.partitioning->default_table_id; id != 0) ids.push_back(id);
  return ids;
}

std::vector<const TableSchema*> list_table_hierarchy(const Catalog& catalog,
                                                     const TableSchema& table) {
  std::vector<const TableSchema*> tables = {&table};
  for (const ObjectId id : list_partition_ids(table)) {
    std::ranges::copy(list_table_hierarchy(catalog, *catalog.find_object<TableSchema>(id)),
                      std::back_inserter(tables));
  }
  return tables;
}

std::vector<const TableSchema*> list_partition_ancestors(const Catalog& catalog,
                                                         const TableSchema& table) {
  std::vector<const TableSchema*> ancestors;
  // A drop can have erased an ancestor.
  for (ObjectId id = table.partitioned_table_id;
       const auto* ancestor = catalog.find_object<TableSchema>(id);
       id = ancestor->partitioned_table_id) {
    ancestors.push_back(ancestor);
  }
  return ancestors;
}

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

const IndexSchema* find_inheriting_index(const TableSchema& partition, ObjectId inherited_id) {
  const auto index = std::ranges::find(partition.indexes, inherited_id, &IndexSchema::inherited_id);
  return index == partition.indexes.end() ? nullptr : &*index;
}

bool is_index_valid(const Catalog& catalog, IndexReference index) {
  return index.index->is_readable &&
         std::ranges::all_of(list_partition_ids(*index.table), [&](ObjectId id) {
           const auto* partition = catalog.find_object<TableSchema>(id);
           const IndexSchema* counterpart = find_inheriting_index(*partition, index.index->id);
           return counterpart != nullptr && is_index_valid(catalog, {partition, counterpart});
         });
}

bool may_share_rows(const TableSchema& left, const TableSchema& right) {
  return left.id == right.id || (left.partitioning && right.partitioned_table_id != 0) ||
         (right.partitioning && left.partitioned_table_id != 0);
}

bool differ_only_in_partitions(TableSchema left, TableSchema right) {
  left.partitioning.reset();
  right.partitioning.reset();
  return encode(left) == encode(right);
}

}  // namespace quorate
