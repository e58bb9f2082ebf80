#pragma once

// Makes a transaction conflict with the writes to a tree that its snapshot lacks.

#include "txn/transaction.h"

namespace quorate {

// Covers every write, but each leaf counts towards the size limit of transaction.
Result<void> lock_all_rows(Transaction& transaction, TreeId tree);

// Covers the writes that later_transaction sees, by locking the keys at which the two differ. One
// is enough unless has_own_writes is set.
Result<void> lock_changed_rows(Transaction& transaction, Transaction& later_transaction,
                               TreeId tree, bool has_own_writes);

Result<bool> has_changed_rows(Transaction& transaction, Transaction& later_transaction,
                              TreeId tree);

}  // namespace quorate
