#pragma once

#include <span>
#include <vector>

#include "sql/evaluator/row_expression.h"

namespace quorate {

// Returns table without its NOT NULL, CHECK and foreign key constraints.
[[nodiscard]] TableSchema remove_row_constraints(TableSchema table);

// Tests stored rows against all NOT NULL, CHECK and foreign key constraints of a table.
class RowValidator {
 public:
  // table must outlive the validator.
  static Result<RowValidator> create(StatementContext& context, const TableSchema& table);

  // Returns the columns that validate_row reads.
  [[nodiscard]] std::span<const std::uint16_t> get_column_indexes() const {
    return column_indexes_;
  }
  [[nodiscard]] bool has_constraints() const {
    return !column_indexes_.empty() || !checks_.empty();
  }
  [[nodiscard]] bool is_volatile() const;

  // Fails with the error of an ALTER TABLE that finds row. Reads parent rows in parent_mode.
  Result<void> validate_row(StatementContext& context, std::span<const Value> row,
                            ReadMode parent_mode) const;

 private:
  explicit RowValidator(const TableSchema& table) : table_(&table) {}

  const TableSchema* table_;
  // One for each of table_->checks.
  std::vector<RowExpression> checks_;
  std::vector<std::uint16_t> column_indexes_;
};

}  // namespace quorate
