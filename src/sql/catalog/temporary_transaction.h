#pragma once

#include <memory>

#include "sql/catalog/temporary_trees.h"
#include "txn/transaction.h"

namespace quorate {

// Returns a transaction that keeps each tree for which is_temporary_tree holds in trees, and
// forwards everything else to target. Its savepoints, snapshots and write counts cover only target.
// Both arguments must outlive it.
[[nodiscard]] std::unique_ptr<Transaction> add_temporary_trees(Transaction& target,
                                                               TemporaryTrees& trees);

}  // namespace quorate
