#pragma once

#include <optional>

#include "sql/executor/frame.h"
#include "sql/executor/write_queue.h"
#include "sql/table/partition_constraint.h"
#include "sql/table/table_triggers.h"

namespace quorate::executor {

// Returns the row that the input of modify has read, or nothing for an insert.
inline StoredRow get_old_row(const Frame& frame, const plan::Modify& modify) {
  if (modify.kind == plan::Modify::Kind::kInsert) return {};
  return {frame.slots[modify.key_slot].get_string(), frame.slots[modify.value_slot].get_string()};
}

// Makes one kind of change of a Modify to single rows: computes the new row, fires the triggers,
// checks the constraints, and passes the change to a WriteQueue.
class RowModifier {
 public:
  // new_row is unused for kDelete.
  RowModifier(Frame& frame, WriteQueue& queue, const plan::Modify& modify, plan::Modify::Kind kind,
              const plan::NewRow& new_row);

  // A statement on a partitioned table fires no statement-level trigger of a partition.
  Result<void> begin_statement() {
    return modify_.is_routed ? Result<void>() : triggers_.begin_statement(*frame_.context);
  }
  void end_statement() const {
    if (!modify_.is_routed) triggers_.end_statement(*frame_.context);
  }
  // Computes get_new_row. Returns false if the row is to be skipped. An insert ignores old_row.
  Result<bool> prepare_row(StoredRow old_row);
  // Returns whether the last prepare_row has skipped a routed update, because the new row belongs
  // to another partition.
  [[nodiscard]] bool is_row_moving() const { return is_row_moving_; }

  // Requires a successful prepare_row. Returns false if the statement has already changed the row.
  Result<bool> write_row(StoredRow old_row);
  // PostgreSQL locks a row even if a trigger or the condition of ON CONFLICT then skips it.
  Result<void> lock_row(std::string_view row_key);

  [[nodiscard]] std::span<Value> get_new_row() const { return row_; }

 private:
  Result<bool> fire_before_triggers(StoredRow old_row);
  Result<void> lock_row_keys(std::string_view row_key);
  Result<bool> check_updated_partition_key();
  Result<void> check_constraints();
  Result<Value> decode_old_row(StoredRow old_row);
  [[nodiscard]] Value copy_new_row() const;

  Frame& frame_;
  WriteQueue& queue_;
  const plan::Modify& modify_;
  plan::Modify::Kind kind_;
  const plan::NewRow& new_row_;
  std::span<Value> row_;
  // The first of the assignments to generated columns, which come last.
  std::size_t generated_index_ = 0;
  TableTriggers triggers_;
  // Of all columns. Set if the triggers need old rows.
  std::optional<RowDecoder> decoder_;
  PartitionConstraint partition_constraint_;
  bool is_row_moving_ = false;
};

}  // namespace quorate::executor
