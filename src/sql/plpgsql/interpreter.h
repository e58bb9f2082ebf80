#pragma once

#include <string_view>

#include "sql/context/session_context.h"

namespace quorate::plpgsql {

// Runs the body of DO. The current StatementFrame must permit TableAccess::kFull.
Result<void> execute_program(std::string_view text, SessionContext& context);

}  // namespace quorate::plpgsql
