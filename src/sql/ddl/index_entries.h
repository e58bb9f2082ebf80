#pragma once

// What the builds of an index do with its entries: compute, load and repair them.

#include <optional>
#include <string>
#include <vector>

#include "sql/spill/record_sorter.h"
#include "sql/table/index_encoder.h"
#include "sql/table/row_decoder.h"

namespace quorate {

// Reads the rows of a table in key order, with their entries in one index.
class EntryScan {
 public:
  EntryScan(StatementContext& context, const TableSchema& table, const IndexSchema& index,
            ReadMode mode, KeyRange row_keys = {})
      : context_(context),
        decoder_(table, make_column_mask(table, index.get_column_indexes())),
        encoder_(table, index),
        cursor_(context.transaction->scan(table.get_clustered_index().tree, std::move(row_keys),
                                          ScanDirection::kForward, mode)),
        row_(table.columns.size()) {}

  Result<bool> advance() {
    if (!TRY(cursor_->advance())) return false;
    TRY(decoder_.decode_row(context_, {get_row_key(), cursor_->get_value()}, row_));
    value_ = TRY(encoder_.encode_entry(context_, row_, get_row_key(), key_));
    return true;
  }

  [[nodiscard]] std::string_view get_row_key() const { return cursor_->get_key(); }
  [[nodiscard]] std::span<const Value> get_row() const { return row_; }

  // Returns nullopt for a row that a partial index excludes.
  [[nodiscard]] std::optional<StoredRow> get_entry() const {
    if (!value_) return std::nullopt;
    return StoredRow{key_, *value_};
  }

 private:
  StatementContext& context_;
  RowDecoder decoder_;
  IndexEncoder encoder_;
  std::unique_ptr<Cursor> cursor_;
  std::vector<Value> row_;
  std::string key_;
  std::optional<std::string_view> value_;
};

// Returns the error for a new unique index in which row has the key of another row.
Result<void> report_duplicate(StatementContext& context, const TableSchema& table,
                              const IndexSchema& index, std::span<const Value> row);
// The same for the row of entry, which must exist.
Result<void> report_duplicate_entry(StatementContext& context, const TableSchema& table,
                                    const IndexSchema& index, StoredRow entry);

// Passes ascending entries to Transaction::append_entries in batches.
class EntryAppender {
 public:
  // key_prefix is stored before each key.
  EntryAppender(Transaction& transaction, TreeId tree, std::string key_prefix = {})
      : transaction_(transaction), tree_(tree), key_prefix_(std::move(key_prefix)) {}

  // Returns whether key is that of the last added entry.
  [[nodiscard]] bool is_last_key(std::string_view key) const;

  Result<void> add_entry(StoredRow entry);
  // Must follow the last add_entry.
  Result<void> flush_entries();

 private:
  Transaction& transaction_;
  TreeId tree_;
  std::string key_prefix_;
  // Is never reallocated while keys_ and values_ point into it.
  std::string bytes_;
  std::size_t used_bytes_ = 0;
  std::vector<std::string_view> keys_;
  std::vector<std::string_view> values_;
};

// Sorts and visits entries of index that were computed at the snapshot of context. Fails with
// kUniqueViolation if two have the same key.
Result<void> visit_sorted_entries(StatementContext& context, const TableSchema& table,
                                  const IndexSchema& index, RecordSorter& entries,
                                  absl::FunctionRef<Result<void>(StoredRow)> visit);

// Returns the key_prefix with which a build stores the entries of index in shard.
[[nodiscard]] std::string get_entry_prefix(const IndexSchema& index, std::uint8_t shard);

// Corrects the entries of single rows in an index that every writer maintains.
class EntryRepairer {
 public:
  EntryRepairer(StatementContext& context, const TableSchema& table, const IndexSchema& index)
      : context_(context), table_(table), index_(index) {}

  // loaded_key is that of the entry that was loaded for the row, and entry is its current one.
  Result<void> repair_row(std::string_view row_key, std::optional<std::string_view> loaded_key,
                          std::optional<StoredRow> entry);

  [[nodiscard]] std::size_t get_repair_count() const { return repair_count_; }

 private:
  Result<void> lock_row(std::string_view row_key);

  StatementContext& context_;
  const TableSchema& table_;
  const IndexSchema& index_;
  std::size_t repair_count_ = 0;
};

// A repair conflicts with writes to its rows and index leaves, so the transactions of a series
// start small, and grow only while none conflicts.
class RepairLimit {
 public:
  // Call in each execution of a transaction. Returns how many rows it may repair.
  std::size_t begin_execution() {
    if (++execution_count_ > 1) max_repair_count_ = kMinRepairCount;
    return max_repair_count_;
  }

  void record_commit() {
    if (std::exchange(execution_count_, 0) == 1) {
      max_repair_count_ = std::min(2 * max_repair_count_, kMaxRepairCount);
    }
  }

 private:
  static constexpr std::size_t kMinRepairCount = 32;
  static constexpr std::size_t kMaxRepairCount = 4096;

  std::size_t max_repair_count_ = kMinRepairCount;
  std::size_t execution_count_ = 0;
};

}  // namespace quorate
