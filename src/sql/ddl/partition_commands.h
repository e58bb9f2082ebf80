#pragma once

#include "sql/ddl/catalog_editor.h"

// Creating, attaching and detaching partitions. See journal/decisions/partitioning.md for how each
// is ordered with concurrent transactions.

namespace quorate {

// Gives table, which CREATE TABLE ... PARTITION OF has not yet stored, its columns, its partition
// key and its inherited primary key.
Result<void> define_partition(CatalogEditor& editor, TableSchema& table,
                              const ast::CreateTable& statement);

// Makes that table, which is stored and empty, a partition.
Result<void> attach_new_partition(CatalogEditor& editor, ObjectId partition_id,
                                  const ast::PartitionOf& clause);

Result<void> attach_partition(CatalogEditor& editor, const ast::AttachPartition& statement);

Result<void> detach_partition(CatalogEditor& editor, const ast::DetachPartition& statement,
                              bool is_standalone);

}  // namespace quorate
