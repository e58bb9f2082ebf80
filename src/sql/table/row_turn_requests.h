#pragma once

#include "sql/catalog/statement_context.h"
#include "txn/waiting/row_waiter.h"

namespace quorate {

// Under quorate.on_conflict = wait, makes the statement wait for the entry of key in index, which
// is a unique one of table.
inline void request_row_turn(StatementContext& context, const TableSchema& table,
                             const IndexSchema& index, std::string_view key, RowMode mode,
                             RowRequestKind kind = RowRequestKind::kHeld) {
  if (context.row_waiter != nullptr && !is_temporary_id(table.id)) [[unlikely]] {
    context.row_waiter->request_row(table.id, index.tree, key, mode, kind);
  }
}

}  // namespace quorate
