#pragma once

// Makes the use of a relation by a plan count, whether or not its execution reads a page.

#include "sql/catalog/statement_context.h"

namespace quorate {

// A view has no tree, so its change would conflict with none of its users. Each view therefore
// shares one of a few empty guard trees, which a change locks and a use reads.
Result<void> lock_view_guard(Transaction& transaction, ObjectId view_id);

// Adds relation_id, or the tables below a view, to the reads of context.used_trees. Reads the
// guard of each view if guard_mode is set.
Result<void> record_relation_read(StatementContext& context, ObjectId relation_id,
                                  std::optional<ReadMode> guard_mode);

}  // namespace quorate
