#pragma once

#include "sql/context/session_context.h"

namespace quorate {

inline constexpr std::string_view kChangedResultDetail =
    "The transaction was replayed, but a result already sent has changed.";

// Returns whether a query failed because of the data that it found.
bool is_data_error(ErrorCode code);

// Executes the queries of the replay log in context.transaction. Returns whether they all succeed
// with unchanged results. Requires ReplayLog::is_applicable.
Result<bool> replay_queries(SessionContext& context);

}  // namespace quorate
