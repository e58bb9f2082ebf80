#pragma once

#include <vector>

#include "sql/ddl/catalog_editor.h"

// The definitions of partition keys and bounds.

namespace quorate {

// Makes table, which has its columns, a partitioned table.
Result<void> define_partition_key(TableSchema& table, const ast::CreateTable& statement);

// Evaluates bound, and adds partition to table, which must be partitioned. Fails if the bound
// overlaps that of another partition. The caller stores both tables.
Result<void> add_partition(CatalogEditor& editor, TableSchema& table, TableSchema& partition,
                           const ast::PartitionBound& bound);

// Removes the bound of a partition from table.
void remove_partition(TableSchema& table, ObjectId partition_id);

// Fails if index is unique, and equal keys could be in different partitions of table.
Result<void> check_partitioned_index(const TableSchema& table, const IndexSchema& index);

// Fails if the column is in the partition key of table. action is a verb for the error.
Result<void> check_not_partition_key(const TableSchema& table, std::uint16_t column_index,
                                     std::string_view action);

}  // namespace quorate
