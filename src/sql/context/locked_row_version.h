#pragma once

#include <cstddef>
#include <optional>

#include "sql/catalog/statement_context.h"

namespace quorate {

// Detects whether the transaction changes a row that a query has locked ahead of its fetch.
// PostgreSQL locks a row at the fetch, and skips it after such a change. Changes by other
// transactions, which FOR KEY SHARE permits, do not count.
class LockedRowVersion {
 public:
  LockedRowVersion(ObjectId table_id, LockedRow row) : table_id_(table_id), row_(std::move(row)) {}

  // Takes the current version of the row as the unchanged one.
  Result<void> record_version(StatementContext& context);
  // Requires record_version.
  Result<bool> has_changed(StatementContext& context) const;

  [[nodiscard]] const LockedRow& get_row() const { return row_; }

 private:
  Result<std::size_t> hash_value(StatementContext& context) const;

  ObjectId table_id_;
  LockedRow row_;
  // WrittenRows::get_write_count at record_version.
  std::size_t first_write_index_ = 0;
  // Absent if the transaction had not written the row by then.
  std::optional<std::size_t> value_hash_;
};

}  // namespace quorate
