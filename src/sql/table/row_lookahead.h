#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <vector>

#include "sql/catalog/statement_context.h"

namespace quorate {

// Reads rows ahead of the checks of their unique and foreign keys, so that the waits for the leaves
// of those keys overlap. Stops doing so once no key has turned out to need it.
class RowLookahead {
 public:
  static constexpr std::size_t kMaxRowCount = 128;

  // Fills row, or returns false at the end. row_index is below kMaxRowCount.
  using RowReader = absl::FunctionRef<Result<bool>(std::size_t row_index, std::vector<Value>& row)>;

  // column_indexes has the column of table for each value of a row. Keys with other columns are
  // ignored. table must outlive the lookahead.
  RowLookahead(const TableSchema& table, std::vector<std::uint16_t> column_indexes)
      : table_(table), column_indexes_(std::move(column_indexes)) {}
  // For rows with all columns.
  explicit RowLookahead(const TableSchema& table);

  void add_unique_keys();
  Result<void> add_foreign_keys(StatementContext& context);

  // Moves to the next row. An error in the data of a row is returned only after the earlier rows.
  Result<bool> advance(Transaction& transaction, RowReader read_row);

  [[nodiscard]] std::size_t get_row_index() const { return row_index_; }
  [[nodiscard]] std::vector<Value>& get_row() { return rows_[row_index_]; }

 private:
  // An index that the values at positions are searched in.
  struct SearchedIndex {
    IndexReference index;
    std::vector<std::size_t> positions;
  };

  void add_index(IndexReference index, std::span<const std::uint16_t> key_columns);
  Result<void> read_rows(RowReader read_row);
  // Returns false if the keys ascend, and so share their leaves.
  Result<bool> prefetch_keys(Transaction& transaction, const SearchedIndex& searched);

  const TableSchema& table_;
  std::vector<std::uint16_t> column_indexes_;
  std::vector<SearchedIndex> indexes_;
  // The first row_count_ are in use.
  std::vector<std::vector<Value>> rows_;
  std::size_t row_count_ = 0;
  std::size_t row_index_ = 0;
  // What follows those rows: more, the end, or an error.
  Result<bool> has_later_rows_ = true;
  std::vector<std::string> keys_;
};

}  // namespace quorate
