#pragma once

#include <memory>

#include "sql/catalog/schema.h"
#include "txn/transaction.h"

namespace quorate {

// Returns a cursor over the stored rows that the entries of index_cursor refer to, in the order of
// those entries. index is the secondary index that index_cursor scans. Skips the rows that the
// transaction has deleted since that scan was opened.
//
// The longer the scan, the more rows are read together, in the order of their keys. Rows on one
// leaf then share a search, and the waits for uncached leaves overlap.
std::unique_ptr<Cursor> create_row_fetcher(Transaction& transaction, const TableSchema& table,
                                           const IndexSchema& index,
                                           std::unique_ptr<Cursor> index_cursor, ReadMode mode);

}  // namespace quorate
