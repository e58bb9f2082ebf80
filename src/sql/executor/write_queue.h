#pragma once

#include <vector>

#include "sql/executor/frame.h"
#include "sql/spill/row_store.h"
#include "sql/table/table_writer.h"

namespace quorate::executor {

// Carries out the writes of one Modify: at once, or in flush if they are deferred.
class WriteQueue {
 public:
  WriteQueue(Frame& frame, const plan::Modify& modify);

  // Returns whether the statement has a deferred update or deletion of the row.
  [[nodiscard]] bool is_row_changed(std::string_view row_key) const;

  // An insert ignores old_row, and a deletion ignores new_row. Requires !is_row_changed.
  Result<void> write_row(plan::Modify::Kind kind, StoredRow old_row, Row new_row);

  Result<void> flush();
  void clear() { deferred_writes_.clear(); }

  [[nodiscard]] TableWriter& get_writer() { return writer_; }

 private:
  [[nodiscard]] std::array<Value, 2> make_row_identity(std::string_view row_key) const;
  Result<void> defer_write(plan::Modify::Kind kind, StoredRow old_row, Row new_row);
  Result<void> apply_write(plan::Modify::Kind kind, StoredRow old_row, Row new_row);

  Frame& frame_;
  const plan::Modify& modify_;
  TableWriter writer_;
  // The kind, the old key and the old value, followed by the new row.
  RowStore deferred_writes_;
  std::vector<Value> scratch_row_;
};

}  // namespace quorate::executor
