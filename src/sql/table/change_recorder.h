#pragma once

#include <string>

#include "sql/table/row_decoder.h"

namespace quorate {

// Fails if table publishes event, which is an update or a deletion, and a consumer could not
// identify the old row.
Result<void> check_replica_identity(const TableSchema& table, TriggerEvent event);

// Adds the changes of one published table to StatementContext::changes.
class ChangeRecorder {
 public:
  // table must outlive the recorder.
  explicit ChangeRecorder(const TableSchema& table);

  // Call before an update or deletion erases the overflow values of old_row.
  Result<void> read_old_row(StatementContext& context, StoredRow old_row);

  // old_key is empty for an insertion, and new_row for a deletion.
  Result<void> record_change(StatementContext& context, std::string_view old_key,
                             StoredRow new_row);

 private:
  const TableSchema* table_;
  // The key of a row does not have all identity columns.
  bool needs_old_fields_ = false;
  std::string old_fields_;
  std::string new_fields_;
  std::string encoding_;
};

}  // namespace quorate
