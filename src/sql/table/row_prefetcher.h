#pragma once

#include <memory>

#include "sql/catalog/schema.h"
#include "txn/transaction.h"

namespace quorate {

// Returns a cursor with the entries of index_cursor, which scans a secondary index of table. Once
// the scan is long, it reads entries in batches and prefetches the rows that they refer to.
std::unique_ptr<Cursor> add_row_prefetcher(Transaction& transaction, const TableSchema& table,
                                           const IndexSchema& index,
                                           std::unique_ptr<Cursor> index_cursor);

}  // namespace quorate
