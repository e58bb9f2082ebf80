#pragma once

#include "sql/session/transaction_controller.h"

namespace quorate {

// Takes a named lock on each table, which excludes other LOCK statements. A write waits for no such
// lock, so the transaction also reads every row in a mode that conflicts with writes.
Result<void> lock_tables(const ast::LockTables& statement, SessionContext& context,
                         TransactionController& transactions);

}  // namespace quorate
