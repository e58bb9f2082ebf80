#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "sql/binder/bind_expression.h"

namespace quorate::binder {

// Collects the values of a row that INSERT or UPDATE writes.
class NewRowBuilder {
 public:
  // Allocates the slots of the row.
  NewRowBuilder(StatementState& state, const TableSchema& table);

  [[nodiscard]] Slot get_slot(std::size_t column_index) const {
    return row_.first_slot + static_cast<Slot>(column_index);
  }
  [[nodiscard]] const std::vector<bool>& get_assigned_columns() const { return assigned_columns_; }

  Result<std::uint16_t> resolve_column(const ast::ColumnName& column) const;
  Result<Expression> bind_default(std::size_t column_index);

  // Converts a value that the statement gives for a column. Refuses one for a column that is
  // GENERATED ALWAYS, unless overrides_identity.
  Result<Expression> convert_value(std::size_t column_index, Expression value,
                                   bool overrides_identity = false) const;

  // Declares that the input of the Modify writes the column's slot.
  void mark_assigned(std::size_t column_index) { assigned_columns_[column_index] = true; }
  void assign_column(std::size_t column_index, Expression value);

  Result<void> bind_set_clause(const Clause& clause, std::span<const ast::Assignment> assignments);

  // These two give a value to every column that has none yet.
  Result<void> assign_defaults();
  void assign_old_values(Slot old_first_slot);

  // Makes the assignments so far run in the order of the table's columns, as in PostgreSQL.
  void sort_assignments();

  // Leaves the assignments so far to the input of the Modify.
  std::vector<plan::Assignment> take_assignments() { return std::exchange(row_.assignments, {}); }

  // Returns whether finish requires that every column is assigned.
  [[nodiscard]] bool needs_all_columns() const;

  // Adds the generated columns and the CHECK constraints.
  Result<plan::NewRow> finish();

 private:
  Result<std::uint16_t> resolve_unassigned_column(const ast::ColumnName& column) const;
  Result<void> bind_assignment(const Clause& clause, const ast::Assignment& assignment);

  StatementState& state_;
  const TableSchema& table_;
  plan::NewRow row_;
  std::vector<bool> assigned_columns_;
  // Bound on first use, since each row of VALUES can say DEFAULT.
  std::vector<std::optional<Expression>> defaults_;
};

// Binds the CHECK constraints of table for a row in the slots from first_slot on.
Result<std::vector<plan::RowCheck>> bind_row_checks(StatementState& state, const TableSchema& table,
                                                    Slot first_slot);

}  // namespace quorate::binder
