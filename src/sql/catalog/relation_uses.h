#pragma once

// Makes the use of a relation by a plan count, whether or not its execution reads a page.

#include "sql/catalog/statement_context.h"

namespace quorate {

// A view has no tree, so its change would conflict with none of its users. Each view therefore
// shares one of a few empty guard trees, which a change locks and a use reads.
Result<void> lock_view_guard(Transaction& transaction, ObjectId view_id);

// The commit validates no page of a plain read under READ COMMITTED (W15), so a change of its table
// would not abort it (C1). Each table therefore has an empty guard tree, which such a change marks.
[[nodiscard]] TreeId get_table_guard_tree(ObjectId table_id);

// Adds relation_id, or the tables below a view, to the reads of context.used_trees. If guard_mode
// is set, reads the guard of each view and, with reads_table_guards, of each table.
Result<void> record_relation_read(StatementContext& context, ObjectId relation_id,
                                  std::optional<ReadMode> guard_mode,
                                  bool reads_table_guards = false);

}  // namespace quorate
