#pragma once

#include "sql/context/session_context.h"
#include "sql/plan/plan.h"

namespace quorate {

// After a write, READ COMMITTED keeps its catalog. Fails with kSerializationFailure if plan could
// have another meaning in the newest catalog of the writer. plan is null for a command other than a
// query.
Result<void> check_kept_catalog(SessionContext& context, const Plan* plan);

}  // namespace quorate
