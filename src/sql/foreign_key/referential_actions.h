#pragma once

#include "sql/context/session_context.h"

namespace quorate {

// Drains context.foreign_key_events at the end of a statement: performs the cascading actions,
// and fails with kForeignKeyViolation if a child row is left without a parent. Moves the checks
// of deferred constraints to deferred_checks.
Result<void> enforce_foreign_keys(SessionContext& context);

// Runs those of deferred_checks whose constraint exists and, unless is_commit, is no longer
// deferred.
Result<void> run_deferred_checks(SessionContext& context, bool is_commit);

// Fails with kObjectInUse if statement could change the type of a key in deferred_checks, or
// if it removes the constraint of a check that would fail, or its changed table, the rows of that
// table or one of its columns.
Result<void> check_no_deferred_keys(SessionContext& context, const ast::DdlStatement& statement);

}  // namespace quorate
