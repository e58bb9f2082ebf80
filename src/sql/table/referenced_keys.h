#pragma once

// In PostgreSQL, a foreign key check holds FOR KEY SHARE on its parent. These functions make the
// open transactions with such a check lose where they would have blocked the caller.

#include "sql/catalog/statement_context.h"

namespace quorate {

// For the removal of a key from a referenced index, even if it is inserted again.
Result<void> invalidate_key_checks(StatementContext& context, const IndexSchema& index,
                                   std::string_view key);

// For FOR UPDATE of the row with row_key, which the caller has locked.
Result<void> lock_referenced_keys(StatementContext& context, const TableSchema& table,
                                  std::string_view row_key);

}  // namespace quorate
