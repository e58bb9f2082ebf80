#pragma once

#include "sql/session/session_context.h"

namespace quorate {

// Drains context.foreign_key_events at the end of a statement: performs the cascading actions,
// and fails with kForeignKeyViolation if a child row is left without a parent.
Result<void> enforce_foreign_keys(SessionContext& context);

}  // namespace quorate
