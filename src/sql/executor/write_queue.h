#pragma once

#include <string>
#include <vector>

#include "sql/executor/frame.h"
#include "sql/spill/row_store.h"
#include "sql/table/table_writer.h"

namespace quorate::executor {

// Returns the index in Frame::written_keys of the statement's deferred update or deletion of the
// row, if it has one.
[[nodiscard]] std::optional<std::size_t> find_row_change(const Frame& frame,
                                                         const TableSchema& table,
                                                         std::string_view row_key);

// Returns whether the query that made a change is among Frame::active_queries. change_index is a
// result of find_row_change.
[[nodiscard]] bool is_change_of_active_query(const Frame& frame, std::size_t change_index);

// Returns whether Frame::snapshot has a change of the row. Unless find_row_change has one too, it
// is that of a nested statement.
[[nodiscard]] bool has_nested_change(Frame& frame, const TableSchema& table,
                                     std::string_view row_key);

// Like has_nested_change, but only for an insert or update that no exception handler has undone.
[[nodiscard]] bool has_nested_write(Frame& frame, const TableSchema& table,
                                    std::string_view row_key);

// Carries out the deferred writes of all queues, in the order in which the statement made them.
Result<void> flush_write_queues(Frame& frame);

// Carries out the writes of one Modify: at once, or at the end of the statement if they are
// deferred.
class WriteQueue {
 public:
  WriteQueue(Frame& frame, const plan::Modify& modify);

  // An insert ignores old_row, and a deletion ignores new_row. Returns false, and writes nothing,
  // if any part of the statement has already changed old_row.
  Result<bool> write_row(plan::Modify::Kind kind, StoredRow old_row, Row new_row);

  // Returns whether any part of the statement has written a row that has the key of row in arbiter,
  // an index of an ON CONFLICT clause. Omits the rows that DO NOTHING can find in the table.
  Result<bool> is_key_written(const IndexSchema& arbiter, Row row);

  // Fails if a nested statement has changed old_row since it was read.
  Result<void> check_unchanged(StoredRow old_row);
  // Makes updates also write a column that is not in SET, because a trigger has changed it.
  void add_updated_column(std::size_t column_index);
  // See TableWriter.
  void expect_explicit_keys() { writer_.expect_explicit_keys(); }

  // Carries out the deferred writes that precede end_index.
  Result<void> flush_writes(std::size_t end_index);
  void clear();

  [[nodiscard]] TableWriter& get_writer() { return writer_; }

 private:
  struct Arbiter {
    ObjectId index_id;
    IndexEncoder encoder;
    RowDecoder decoder;
  };

  // Makes writer and arbiters_ take account of each Modify of the statement.
  void register_statement(TableWriter& writer);
  void register_modify(const plan::Modify& other, TableWriter& writer);
  TableWriter& get_updater();
  Result<void> record_arbiter_keys(StoredRow old_row, Row new_row);
  Result<void> defer_write(plan::Modify::Kind kind, StoredRow old_row, Row new_row);
  Result<void> apply_write(plan::Modify::Kind kind, StoredRow old_row, Row new_row);

  Frame& frame_;
  const plan::Modify& modify_;
  TableWriter writer_;
  // Includes those of add_updated_column.
  ColumnMask updated_columns_;
  // Replaces writer_ for updates after add_updated_column.
  std::unique_ptr<TableWriter> widened_writer_;
  // The indexes for which some queue of the statement calls is_key_written.
  std::vector<Arbiter> arbiters_;
  // The kind, the old key and the old value, followed by the new row.
  RowStore deferred_writes_;
  std::size_t flushed_count_ = 0;
  std::vector<Value> scratch_row_;
  std::string scratch_key_;
};

}  // namespace quorate::executor
