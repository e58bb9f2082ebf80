#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/table/statement_snapshot.h"
#include "sql/table/table_reader.h"

namespace quorate {

// Like TableReader, but returns the rows as they were at a StatementSnapshot: it merges the current
// rows that have not changed with the old versions of those that have.
class SnapshotReader {
 public:
  SnapshotReader(const TableSchema& table, const IndexSchema& index,
                 const ColumnMask& needed_columns);

  // Requires a StatementFrame::snapshot.
  void open(StatementContext& context, const IndexRange& range, ScanDirection direction,
            ReadMode mode);
  // row has the columns, the stored key and the stored value. Returns false at the end.
  Result<bool> read_row(std::span<Value> row);
  void close() { reader_.close(); }

 private:
  // Reads the next unchanged row into next_row_, and sets next_key_ unless there is none.
  Result<void> read_unchanged_row();
  // Returns the index key of the row that reader_ has read into next_row_.
  Result<std::string> encode_current_key();
  // Moves reader_ past the known run of changed rows around its row. All rows from start_key to
  // that one must have changed.
  Result<void> skip_changed_run(const std::string& start_key);
  // Returns the first entry of an old row in keys, or nullptr.
  Result<const ChangedRows::EntryMap::value_type*> find_old_entry(const KeyRange& keys);

  const TableSchema& table_;
  const IndexSchema& index_;
  TableReader reader_;
  IndexEncoder encoder_;
  StatementContext* context_ = nullptr;
  ChangedRows* changes_ = nullptr;
  ScanDirection direction_ = ScanDirection::kForward;
  bool is_point_lookup_ = false;
  bool skips_runs_ = false;
  // The index keys after the last row that was returned.
  std::optional<KeyRange> remaining_keys_;
  // That of changes_ when reader_ was positioned.
  std::uint64_t change_count_ = 0;
  std::vector<Value> next_row_;
  std::optional<std::string> next_key_;
};

}  // namespace quorate
