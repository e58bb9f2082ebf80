#pragma once

// The commit normally ignores the rows that a search of SKIP LOCKED has missed since its statement.
// But under READ COMMITTED, PostgreSQL would have made the writer of such a row wait for an earlier
// row lock or unique key of the transaction, if it needed that too.

#include <vector>

#include "txn/row_transaction.h"

namespace quorate {

// Returns the searches of transaction that follow a row lock which a commit in target may have
// passed. Reads target with mode.
Result<std::vector<const KeyRead*>> list_protected_searches(TransactionServices& services,
                                                            RowTransaction& transaction,
                                                            PageTransaction& target, ReadMode mode);

}  // namespace quorate
