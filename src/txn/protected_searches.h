#pragma once

// The commit normally ignores the rows that a search of SKIP LOCKED has missed since its statement.
// But under READ COMMITTED, PostgreSQL would have made the writer of such a row wait for an earlier
// row lock or unique key of the transaction, if it needed that too.

#include <vector>

#include "txn/row_transaction.h"

namespace quorate {

struct ProtectedSearch {
  const KeyRead* read = nullptr;
  // An erased key protects it, whenever the rival has found that key. So has_missed_row counts.
  bool follows_contended_erase = false;
};

// Returns the searches of transaction that follow a row lock which a commit in target may have
// passed. Reads target with mode.
Result<std::vector<ProtectedSearch>> list_protected_searches(TransactionServices& services,
                                                             RowTransaction& transaction,
                                                             PageTransaction& target,
                                                             ReadMode mode);

// Call before transaction moves to the snapshot of target, which hides the missed rows and the
// duplicates up to there from list_protected_searches.
Result<void> record_missed_changes(TransactionServices& services, RowTransaction& transaction,
                                   PageTransaction& target);

}  // namespace quorate
