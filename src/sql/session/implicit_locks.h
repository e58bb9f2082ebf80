#pragma once

// PostgreSQL's schema statements also lock tables whose definition they keep: the target of a
// statement without effect, a partitioned table, and the parent of a foreign key. No catalog write
// marks those, so under READ COMMITTED the end of the transaction fences them (lock_tables.h).

#include "sql/context/session_context.h"
#include "sql/parser/ddl_ast.h"

namespace quorate {

// Adds those locks to context.used_trees, after statement has replaced old_catalog with the catalog
// of context. Omits the modes below SHARE, which exclude no write. Returns whether there are any.
bool record_implicit_locks(SessionContext& context, const ast::DdlStatement& statement,
                           const Catalog& old_catalog);

// Returns whether code is that of a name that exists or is missing. PostgreSQL reports it after the
// wait for the statement's locks, and a repeated migration catches it.
[[nodiscard]] bool follows_table_lock(ErrorCode code);

}  // namespace quorate
