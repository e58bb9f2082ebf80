#pragma once

#include <string_view>

#include "sql/session/session_state.h"

namespace quorate {

// Executes the statements of a Query message. On failure, the caller fails the transaction.
Result<void> execute_simple_query(SessionState& session, std::string_view sql);

}  // namespace quorate
