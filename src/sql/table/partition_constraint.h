#pragma once

#include <span>
#include <string>
#include <vector>

#include "sql/catalog/statement_context.h"

namespace quorate {

// Tests whether rows belong to a partition. Every row belongs to any other table.
class PartitionConstraint {
 public:
  // catalog and table must outlive the constraint.
  PartitionConstraint(const Catalog& catalog, const TableSchema& table);

  // Reads only the partition keys of the ancestors of the table.
  [[nodiscard]] bool admits_row(std::span<const Value> row) {
    return ancestors_.empty() || is_routed_to_table(row);
  }

  // Fails with kCheckViolation unless admits_row.
  Result<void> check_row(StatementContext& context, std::span<const Value> row);

  // Returns the columns that admits_row reads.
  [[nodiscard]] std::vector<std::uint16_t> list_column_indexes() const;

 private:
  bool is_routed_to_table(std::span<const Value> row);

  const TableSchema* table_;
  std::vector<const TableSchema*> ancestors_;
  std::string key_;
};

// Returns the kCheckViolation for a row that belongs to no partition of table.
Failure make_missing_partition_error(StatementContext& context, const TableSchema& table,
                                     std::span<const Value> row);

}  // namespace quorate
