#pragma once

// Until an online build has finished, its index can lack entries, and can have stale ones: those
// that their rows had when the index was loaded (see sql/ddl/index_build.h).

#include "sql/table/row_decoder.h"

namespace quorate {

// Returns whether index has an entry with key that refers to the row with row_key.
Result<bool> has_index_entry(StatementContext& context, const TableSchema& table,
                             const IndexSchema& index, std::string_view key,
                             std::string_view row_key);

// Returns whether the row with row_key exists, and has key in the unique index.
Result<bool> does_row_have_key(StatementContext& context, const TableSchema& table,
                               const IndexSchema& index, const std::string& row_key,
                               std::string_view key);

// Stores entry, in place of a stale one with its key if there is one. Returns false, and stores
// nothing, if another row has that key in a unique index.
Result<bool> replace_index_entry(StatementContext& context, const TableSchema& table,
                                 const IndexSchema& index, StoredRow entry);

}  // namespace quorate
