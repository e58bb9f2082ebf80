#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"
#include "types/value.h"

// Finds the partitions of a table. A partition key is the concatenation of the ascending index key
// encodings of its columns, with NULL last. See journal/decisions/partitioning.md.

namespace quorate {

// For one partitioned table. Each change of a partition stores all bounds again.
inline constexpr std::size_t kMaxPartitionIntervalCount = 8192;
// The levels of partitions below a table.
inline constexpr std::size_t kMaxPartitionDepth = 8;

using PartitionIds = absl::InlinedVector<ObjectId, 4>;

// Appends value as the column at position of the partition key of table.
void append_partition_key(const TableSchema& table, std::size_t position, const Value& value,
                          std::string& key);

// Returns an exclusive upper bound of the keys that start with prefix, which must not be empty.
[[nodiscard]] std::string get_partition_prefix_end(std::string prefix);

// Returns the direct partition of table that row belongs to, or 0. key is a buffer.
[[nodiscard]] ObjectId route_row(const TableSchema& table, std::span<const Value> row,
                                 std::string& key);

// Returns the intervals of partitioning that overlap the keys from lower_key up to upper_key.
[[nodiscard]] std::span<const PartitionInterval> find_intervals(const Partitioning& partitioning,
                                                                std::string_view lower_key,
                                                                std::string_view upper_key);

// Returns the direct partitions of table in key order, and the default partition last.
[[nodiscard]] PartitionIds list_partition_ids(const TableSchema& table);

// Returns table and the partitions of all levels below it, each table before its partitions.
[[nodiscard]] std::vector<const TableSchema*> list_table_hierarchy(const Catalog& catalog,
                                                                   const TableSchema& table);

// Returns the partitioned tables above table, the nearest first.
[[nodiscard]] std::vector<const TableSchema*> list_partition_ancestors(const Catalog& catalog,
                                                                       const TableSchema& table);

// Returns whether catalog has a partitioned table that was above old_table, and no longer is.
[[nodiscard]] bool has_left_partitioned_table(const Catalog& old_catalog,
                                              const TableSchema& old_table, const Catalog& catalog);

// Returns the index of partition that inherits the index inherited_id, or nullptr.
[[nodiscard]] const IndexSchema* find_inheriting_index(const TableSchema& partition,
                                                       ObjectId inherited_id);

// Returns whether index is readable, and so is its counterpart in every partition of its table.
[[nodiscard]] bool is_index_valid(const Catalog& catalog, IndexReference index);

// Returns false if no row can belong to both tables.
[[nodiscard]] bool may_share_rows(const TableSchema& left, const TableSchema& right);

// Returns whether two definitions of a partitioned table differ at most in their partitions.
[[nodiscard]] bool differ_only_in_partitions(TableSchema left, TableSchema right);

}  // namespace quorate
