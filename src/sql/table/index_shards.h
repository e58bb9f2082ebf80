#pragma once

// In an index whose keys grow with time, every writer would insert into the same last leaf. The
// keys of an index that is_sharded therefore start with the slot of the writer that inserted them,
// and reads merge the shards. These functions take and return keys without that prefix, and work
// on other indexes too.

#include <memory>
#include <optional>
#include <string_view>

#include "sql/catalog/statement_context.h"

namespace quorate {

std::unique_ptr<Cursor> scan_index(Transaction& transaction, const IndexSchema& index,
                                   KeyRange range, ScanDirection direction, ReadMode mode);

// Like Transaction::estimate_leaf_count.
Result<double> estimate_index_leaves(Transaction& transaction, const IndexSchema& index,
                                     const KeyRange& range);

// The result is valid until the next call on the transaction.
Result<std::optional<std::string_view>> find_index_entry(StatementContext& context,
                                                         const IndexSchema& index,
                                                         std::string_view key);

// Returns false if key exists in a unique or incomplete index.
Result<bool> insert_index_entry(StatementContext& context, const IndexSchema& index,
                                std::string_view key, std::string_view value);

// Does nothing if key does not exist.
Result<void> erase_index_entry(StatementContext& context, const IndexSchema& index,
                               std::string_view key);

}  // namespace quorate
