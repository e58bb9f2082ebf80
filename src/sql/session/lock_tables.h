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

// Makes the commit of transaction fail the open users of each table whose definition the session's
// transaction has changed and not committed. PostgreSQL would have made that change wait for them.
// is_rollback includes all changed tables, and otherwise only those that ROLLBACK TO has restored.
void fence_altered_tables(const SessionContext& context, Transaction& transaction,
                          bool is_rollback);

// Likewise for each implicit lock (implicit_locks.h) that a query has followed. is_rollback says
// that transaction is an independent one.
Result<void> fence_implicit_locks(const SessionContext& context, Transaction& transaction,
                                  bool is_rollback);

// Call before the commit. Makes it fail or re-execute the writes of the locked tables that have an
// earlier snapshot (C1), because PostgreSQL would have ordered them before or after the holder.
Result<void> exclude_open_writes(SessionContext& context);

}  // namespace quorate
