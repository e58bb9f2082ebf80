#pragma once

#include "sql/ddl/constraints.h"

// Gives partitions the indexes, CHECK constraints, foreign keys, row triggers and identity columns
// of their partitioned table. Each has its own copy, so writing a partition's rows needs no other
// table. A partition's own equivalent index or constraint is adopted instead of being copied.

namespace quorate {

// Makes a new partition, and those below it, inherit everything. existing_rows is kNone or
// kUnlocked.
Result<void> inherit_definitions(CatalogEditor& editor, ObjectId partition_id,
                                 ExistingRows existing_rows);

// Applies the changes of a table to the partitions below it. Adds only the indexes that old_table
// lacks, because an index that was created ON ONLY stays incomplete.
Result<void> update_partitions(CatalogEditor& editor, const TableSchema& old_table,
                               bool adds_indexes);

// Calls update_partitions, without adding indexes, for each table that differs from old_catalog.
Result<void> update_all_partitions(CatalogEditor& editor, const Catalog& old_catalog);

// Turns the inherited parts of a former partition into its own, or removes them.
Result<void> end_inheritance(CatalogEditor& editor, ObjectId table_id);

// Returns whether index can stand for inherited in a partition of its table.
[[nodiscard]] bool can_inherit_index(const IndexSchema& index, const IndexSchema& inherited);

// Fails if part_id is an index or constraint that table inherits. action is a verb for the error.
Result<void> check_not_inherited(const TableSchema& table, ObjectId part_id,
                                 std::string_view action);

}  // namespace quorate
