#pragma once

#include <span>

#include "sql/session/request.h"
#include "sql/session/session_state.h"

namespace quorate {

// Executes requests of the extended protocol. On failure, the caller fails the transaction.
Result<void> execute_extended_query(SessionState& session, std::span<const Request> requests,
                                    BatchEnd end);

}  // namespace quorate
