#pragma once

// The per-row half of foreign keys. Whatever cannot be settled at once becomes a ForeignKeyEvent.
//
// A child write validates its read of the parent, and a parent change validates its search for
// children. So children of one parent never conflict with each other, and of a concurrent child
// write and parent delete, at most one commits.
//
// As in PostgreSQL, a check belongs to one version of a child row, and lapses when the row is
// changed again. So an update checks the keys that it changes, and all keys of a row that its
// transaction has already written.

#include <span>
#include <vector>

#include "base/result.h"
#include "sql/catalog/statement_context.h"

namespace quorate {

[[nodiscard]] std::vector<Value> select_values(std::span<const Value> row,
                                               std::span<const std::uint16_t> column_indexes);

[[nodiscard]] IndexReference get_parent_index(const Catalog& catalog,
                                              const ForeignKey& foreign_key);

// key has no NULL, and one value for each column of the parent index.
Result<bool> has_parent_row(StatementContext& context, const ForeignKey& foreign_key,
                            std::span<const Value> key, ReadMode mode);

// Returns whether row, of the referencing table, violates foreign_key.
Result<bool> is_orphan(StatementContext& context, const ForeignKey& foreign_key,
                       std::span<const Value> row, ReadMode mode);

[[nodiscard]] bool refers_to_key(ForeignKeyReference constraint, std::span<const Value> row,
                                 std::span<const Value> key);

// Returns whether the child row with row_key exists and refers to key.
Result<bool> has_child_row(StatementContext& context, ForeignKeyReference constraint,
                           std::string_view row_key, std::span<const Value> key);

// Returns the mode in which a parent is read when a child row is written.
[[nodiscard]] ReadMode get_parent_read_mode(const ForeignKey& foreign_key);

// Returns the kForeignKeyViolation for a child row whose key has no parent.
Failure make_missing_parent_violation(StatementContext& context, ForeignKeyReference constraint,
                                      std::span<const Value> key);

// An insert or update of a row. The old row is empty for an insert.
struct ChildWrite {
  std::string_view old_row_key;
  std::span<const Value> old_row;
  std::string_view row_key;
  std::span<const Value> row;
  // Whether a parent row that exists now can be gone when the statement ends.
  bool can_lose_parent = false;
};

// Handles the keys of table for a row that was written.
Result<void> record_child_write(StatementContext& context, const TableSchema& table,
                                const ChildWrite& write);

// Handles the keys that refer to a row that was changed. new_row is empty for a delete.
Result<void> record_parent_change(StatementContext& context,
                                  std::span<const ForeignKeyReference> referencing_keys,
                                  std::span<const Value> old_row, std::span<const Value> new_row);

}  // namespace quorate
