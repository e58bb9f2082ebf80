#pragma once

// In PostgreSQL, a foreign key check holds FOR KEY SHARE on its parent. These functions make the
// open transactions with such a check lose where they would have blocked the caller.

#include "sql/catalog/statement_context.h"

namespace quorate {

// For FOR UPDATE of the row with row_key, which the caller has locked.
Result<void> lock_referenced_keys(StatementContext& context, const TableSchema& table,
                                  std::string_view row_key);

// For SKIP LOCKED and NOWAIT in a session that waits for rows, before lock_referenced_keys. Returns
// false if another transaction holds one of those keys.
Result<bool> try_request_referenced_keys(StatementContext& context, const TableSchema& table,
                                         std::string_view row_key);

// Returns whether a foreign key could reference one of columns.
[[nodiscard]] bool has_referenceable_column(const TableSchema& table,
                                            const std::vector<bool>& columns);

// Returns whether an update from old_row to new_row locks, as FOR UPDATE does, the referenced keys
// of other indexes than index. It does if it changes a key that a foreign key could reference.
[[nodiscard]] bool locks_other_keys(const TableSchema& table, const IndexSchema& index,
                                    std::span<const ForeignKeyReference> references,
                                    std::span<const Value> old_row, std::span<const Value> new_row);

}  // namespace quorate
