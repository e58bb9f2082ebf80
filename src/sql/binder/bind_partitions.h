#pragma once

#include <memory>
#include <string>

#include "sql/binder/statement_state.h"
#include "sql/plan/partition_tree.h"

namespace quorate::binder {

// Returns nullptr unless table is partitioned. Hides the indexes that some partition lacks.
Result<std::shared_ptr<const plan::PartitionTree>> bind_partitions(const Catalog& catalog,
                                                                   const TableSchema& table);

// Sets the leaf_targets of modify, which must be complete otherwise. conflict_syntax is its
// ON CONFLICT clause, or null.
Result<void> bind_leaf_targets(StatementState& state, plan::Modify& modify,
                               const ast::OnConflict* conflict_syntax = nullptr);

}  // namespace quorate::binder
