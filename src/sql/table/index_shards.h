#pragma once

// In an index whose keys grow with time, every writer would insert into the same last leaf. An
// index that is_sharded is therefore a sharded tree (see txn/sharded_trees.h), and reads merge its
// shards. These functions take and return logical keys, and work on other indexes too.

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

// Returns false if key exists in a unique index. Requires that it does not exist in any other.
Result<bool> insert_index_entry(StatementContext& context, const IndexSchema& index,
                                std::string_view key, std::string_view value);

// Requires that key exists. Unless the transaction is large, uses no recent leaf of another writer.
Result<void> delete_index_entry(StatementContext& context, const IndexSchema& index,
                                std::string_view key);

// Like delete_index_entry, but erases the entry in any shard, as an index build needs.
Result<void> erase_index_entry(StatementContext& context, const IndexSchema& index,
                               std::string_view key);

}  // namespace quorate
