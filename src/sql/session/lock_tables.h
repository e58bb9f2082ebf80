#pragma once

#include "sql/session/transaction_controller.h"

namespace quorate {

// Takes a named lock on each table, which excludes other LOCK statements. A write waits for no such
// lock, so the transaction also reads every row in a mode that conflicts with writes.
Result<void> lock_tables(const ast::LockTables& statement, SessionContext& context,
                         TransactionController& transactions);

// Fails the open writes of the locked tables with an independent commit (C1), for a holder that
// commits no write. Fails with kSerializationFailure if one has committed since the snapshot.
Result<void> fence_locked_tables(SessionContext& context);

// Call before the commit. Makes it fail or re-execute the writes of the locked tables that have an
// earlier snapshot (C1), because PostgreSQL would have ordered them before or after the holder.
Result<void> exclude_open_writes(SessionContext& context);

}  // namespace quorate
