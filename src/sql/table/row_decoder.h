#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "sql/catalog/schema.h"
#include "sql/catalog/statement_context.h"
#include "types/storage_encoding.h"
#include "types/value.h"

namespace quorate {

// Selects columns by their index in TableSchema::columns. Has one element for each column.
using ColumnMask = std::vector<bool>;

[[nodiscard]] ColumnMask make_column_mask(const TableSchema& table,
                                          std::span<const std::uint16_t> column_indexes);

// An entry of a clustered index. The key identifies the row within its table.
struct StoredRow {
  std::string_view key;
  std::string_view value;
};

// Extracts a fixed set of columns from stored rows. Immutable, so fibers can share one.
class RowDecoder {
 public:
  // table must outlive the decoder.
  RowDecoder(const TableSchema& table, const ColumnMask& columns);

  // Sets the selected elements of row, which has one for each column, and leaves the others.
  // Reads the transaction for overflow values, so stored_row must not be the result of a get.
  [[gnu::always_inline]] Result<void> decode_row(StatementContext& context,
                                                 const StoredRow& stored_row,
                                                 std::span<Value> row) const {
    if (!key_selection_.empty()) TRY(decode_key(stored_row.key, row));
    return value_columns_.empty() ? Result<void>() : decode_fields(context, stored_row, row);
  }

 private:
  struct ValueColumn {
    std::uint16_t column_index;
    // ColumnSchema::id.
    std::size_t field_index;
    StoredValueDecoder decoder;
  };

  Result<void> decode_key(std::string_view key, std::span<Value> row) const;
  Result<void> decode_fields(StatementContext& context, const StoredRow& stored_row,
                             std::span<Value> row) const;

  const TableSchema* table_;
  // Which columns of the clustered index are read from the key, up to the last of them.
  std::vector<bool> key_selection_;
  // The columns that are read from the value, in field order.
  std::vector<ValueColumn> value_columns_;
};

// Looks up one row and decodes the given columns. The others are NULL in the result.
Result<std::optional<std::vector<Value>>> fetch_row(StatementContext& context,
                                                    const TableSchema& table,
                                                    std::span<const std::uint16_t> column_indexes,
                                                    std::string_view row_key, ReadMode mode);

}  // namespace quorate
