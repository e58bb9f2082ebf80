#pragma once

#include "sql/context/session_context.h"

namespace quorate {

// Executes the queries of the replay log in context.transaction. Returns whether all their results
// are unchanged. Requires ReplayLog::is_applicable.
Result<bool> replay_queries(SessionContext& context);

}  // namespace quorate
