#pragma once

#include "sql/session/transaction_controller.h"

namespace quorate {

// Executes the queries of the replay log in context.transaction. Returns whether they all succeed
// with unchanged results. Requires ReplayLog::is_applicable.
Result<bool> replay_queries(SessionContext& context, TransactionController& transactions);

}  // namespace quorate
