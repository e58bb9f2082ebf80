#pragma once

// An entry of a secondary index leads to its row through the row's key. In a unique index, the
// key is the indexed columns and the value is the row key, so that duplicates collide. In other
// indexes, and if a column is NULL, the key ends with the row key and the value is empty.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "sql/catalog/statement_context.h"
#include "sql/table/row_decoder.h"

namespace quorate {

// Appends the encoding of value as the given column of an index of table.
void append_key_column(const TableSchema& table, const IndexColumn& column, const Value& value,
                       std::string& key);

// Sets key to the encoding of the indexed columns of row. Returns whether one of them is NULL.
// Requires an index without expressions; IndexEncoder handles every index.
bool encode_key_columns(const TableSchema& table, const IndexSchema& index,
                        std::span<const Value> row, std::string& key);

// Consumes selection.size() columns from the front of key, and sets the selected ones in row.
Result<void> decode_key_columns(const TableSchema& table, const IndexSchema& index,
                                const std::vector<bool>& selection, std::string_view& key,
                                std::span<Value> row);

// Returns the row key in an entry of a secondary index.
Result<std::string_view> get_row_key(const TableSchema& table, const IndexSchema& index,
                                     StoredRow entry);

// Returns the smallest key that follows every key with prefix, if there is one.
[[nodiscard]] std::optional<std::string> get_prefix_end(std::string prefix);

}  // namespace quorate
