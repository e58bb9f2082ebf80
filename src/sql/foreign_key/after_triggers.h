#pragma once

#include <absl/functional/function_ref.h>

#include "sql/context/session_context.h"

namespace quorate {

// Calls change_rows, which makes the changes of a statement. Then enforces their foreign keys, and
// fires or defers their AFTER triggers.
Result<void> run_modifying_statement(SessionContext& context,
                                     absl::FunctionRef<Result<void>()> change_rows);

// Fires the deferred triggers that, unless is_commit, are no longer deferred.
Result<void> fire_deferred_triggers(SessionContext& context, bool is_commit);

// Fails if a running statement or a queued trigger needs a table that differs in new_catalog.
Result<void> check_no_table_in_use(const SessionContext& context, const Catalog& new_catalog);

}  // namespace quorate
