#pragma once

// Makes the use of a relation by a plan count, whether or not its execution reads a page.

#include "sql/catalog/statement_context.h"
#include "txn/transaction_manager.h"

namespace quorate {

// A view has no tree, so its change would conflict with none of its users. Each view therefore
// shares one of a few empty guard trees, which a change locks and a use reads.
Result<void> lock_view_guard(Transaction& transaction, ObjectId view_id);

// Under READ COMMITTED, the commit validates no page that was read up to the first write, so a
// change of its table would not abort it (C1). Each table therefore has an empty guard tree, which
// such a change marks.
[[nodiscard]] TreeId get_table_guard_tree(ObjectId table_id);

// The end of an ACCESS EXCLUSIVE lock of the table marks this id, which no tree has.
[[nodiscard]] TreeId get_exclusive_lock_id(ObjectId table_id);

// Returns whether the relation keeps its name, its rows, its columns and its checks. PostgreSQL
// changes those only after the readers of the relation have ended.
[[nodiscard]] bool has_same_definition(const Catalog& old_catalog, const Catalog& catalog,
                                       ObjectId id);

// Adds relation_id, or the tables below a view, to the reads of context.used_trees. If guard_mode
// is set, reads the guard of each view.
Result<void> record_relation_read(StatementContext& context, ObjectId relation_id,
                                  std::optional<ReadMode> guard_mode);

// Call when READ COMMITTED has moved from old_catalog, at old_schema_version, to that of context.
void record_catalog_move(StatementContext& context, TransactionRunner& runner,
                         const Catalog& old_catalog, std::uint64_t old_schema_version);

// Fails if such a move has passed a change or a lock that PostgreSQL would have made wait for the
// transaction.
[[nodiscard]] Result<void> check_relation_moves(const StatementContext& context);

// Likewise for a nested statement that uses the catalog of context instead of old_catalog.
[[nodiscard]] Result<void> check_relation_changes(const StatementContext& context,
                                                  TransactionRunner& runner,
                                                  const Catalog& old_catalog,
                                                  std::uint64_t old_schema_version);

// PostgreSQL makes a change of a relation wait for its readers. This makes the commit of a reader
// fail instead, if such a change precedes it. keeps_all_writes says that none was rolled back.
Result<void> validate_relation_reads(StatementContext& context, bool keeps_all_writes);

}  // namespace quorate
