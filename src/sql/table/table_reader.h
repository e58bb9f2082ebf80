#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "sql/table/row_decoder.h"
#include "txn/transaction.h"

namespace quorate {

struct IndexBound {
  // For one or more consecutive columns. A NULL after the first ends the bound.
  absl::InlinedVector<Value, 1> values;
  bool is_inclusive = true;
};

// The rows whose first index columns equal prefix, and whose next index column is within the
// bounds. Bounds are in SQL order, also on a descending column, and either one excludes NULL. As
// in a comparison, a NULL in prefix or in a bound matches no row. Each value must have its column's
// key encoding (see have_same_key_encoding). The default is every row.
struct IndexRange {
  std::span<const Value> prefix;
  std::optional<IndexBound> lower;
  std::optional<IndexBound> upper;
  // Bit i says that element i of prefix is NULL, and does match the rows that have NULL there.
  std::uint32_t null_positions = 0;
  // Excludes NULL even without bounds.
  bool excludes_null = false;
};

// Reads rows in the order of one index. A prefix that covers a unique index is a point lookup, and
// a secondary index that has every needed column is read alone. Keep a reader between executions:
// it reuses its buffers. Used by one fiber at a time.
//
// An open reader may or may not see later writes of its transaction. A statement that writes keys
// of the scanned index must therefore finish the scan first.
class TableReader {
 public:
  // table must outlive the reader, and index must be one of its indexes. Only with
  // needs_stored_row may get_stored_row be called.
  TableReader(const TableSchema& table, const IndexSchema& index, const ColumnMask& needed_columns,
              bool needs_stored_row);

  // Starts or restarts reading. context must stay valid until close.
  void open(StatementContext& context, const IndexRange& range, ScanDirection direction,
            ReadMode mode);

  // Sets the needed elements of row, which has one for each column. Returns false at the end.
  [[gnu::always_inline]] Result<bool> read_row(std::span<Value> row) {
    if (!TRY(cursor_ ? advance_cursor() : start_reading())) return false;
    TRY(is_index_only_ ? decode_index_entry(row)
                       : decoder_.decode_row(*context_, stored_row_, row));
    return true;
  }

  // Before the first read_row, skips up to row_count entries of a secondary index without fetching
  // their rows. Returns how many, which is 0 for any other reader.
  Result<std::size_t> skip_rows(std::size_t row_count);

  // Accurate to about one leaf and a factor of three, and at least 1.
  Result<double> estimate_row_count(Transaction& transaction, const IndexRange& range) const;

  // Relative to a row that is read in index order.
  [[nodiscard]] double get_row_cost() const;

  // Returns the row last read. Valid until the next call on this reader, even across writes.
  [[nodiscard]] const StoredRow& get_stored_row() const { return stored_row_; }

  // Returns the keys of the index entries in range, or nullopt if there can be none.
  [[nodiscard]] std::optional<KeyRange> get_key_range(const IndexRange& range) const;
  // Continues with the entries in keys. Requires that open was not a point lookup.
  void scan_keys(KeyRange keys, ScanDirection direction);
  [[nodiscard]] bool is_lookup_pending() const { return is_lookup_pending_; }

  // Must be called before the transaction ends. Harmless on a closed reader.
  void close();

 private:
  struct CoveringIndex {
    // Which of the columns of the index are needed.
    std::vector<bool> selection;
    // Reads the other needed columns from the row key.
    RowDecoder row_key_decoder;
  };

  [[nodiscard]] ReadMode get_index_mode() const;
  // These three set stored_row_, and return false if there is no row.
  Result<bool> start_reading();
  Result<bool> look_up_row();
  [[gnu::always_inline]] Result<bool> advance_cursor() {
    if (!TRY(cursor_->advance())) {
      cursor_.reset();
      return false;
    }
    stored_row_ = {.key = cursor_->get_key(), .value = cursor_->get_value()};
    return true;
  }
  // Takes the columns from stored_row_, which is an entry of a covering index.
  Result<void> decode_index_entry(std::span<Value> row);

  const TableSchema* table_;
  const IndexSchema* index_;
  RowDecoder decoder_;
  // Set if a secondary index has every needed column.
  std::optional<CoveringIndex> covering_index_;

  StatementContext* context_ = nullptr;
  ReadMode mode_ = ReadMode::kSnapshot;
  bool is_index_only_ = false;
  bool is_lookup_pending_ = false;
  // Of a secondary index whose rows are to be fetched, until the first read_row.
  std::unique_ptr<Cursor> index_cursor_;
  std::unique_ptr<Cursor> cursor_;
  std::string lookup_key_;
  std::string lookup_value_;

  StoredRow stored_row_;
};

}  // namespace quorate
