#include "sql/table/partition_constraint.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/catalog/object_names.h"
#include "sql/catalog/partitions.h"
#include "sql/table/constraint_violation.h"
#include "sql/table/foreign_key.h"

namespace quorate {

PartitionConstraint::PartitionConstraint(const Catalog& catalog, const TableSchema& table)
    : table_(&table), ancestors_(list_partition_ancestors(catalog, table)) {}

bool PartitionConstraint::is_routed_to_table(std::span<const Value> row) {
  ObjectId partition_id = table_->id;
  return std::ranges::all_of(ancestors_, [&](const TableSchema* ancestor) {
    return route_row(*ancestor, row, key_) == std::exchange(partition_id, ancestor->id);
  });
}

Result<void> PartitionConstraint::check_row(StatementContext& context, std::span<const Value> row) {
  if (admits_row(row)) return {};
  return Failure(
      Error({.code = ErrorCode::kCheckViolation,
             .message = fmt::format(R"(new row for relation "{}" violates partition constraint)",
                                    table_->name),
             .detail = describe_failing_row(context, *table_, row),
             .table_name = format_qualified_name(*context.catalog, table_)}));
}

std::vector<std::uint16_t> PartitionConstraint::list_column_indexes() const {
  std::vector<std::uint16_t> column_indexes;
  for (const TableSchema* ancestor : ancestors_) {
    std::ranges::copy(ancestor->partitioning->column_indexes, std::back_inserter(column_indexes));
  }
  return column_indexes;
}

Failure make_missing_partition_error(StatementContext& context, const TableSchema& table,
                                     std::span<const Value> row) {
  const std::vector<std::uint16_t>& columns = table.partitioning->column_indexes;
  return Failure(
      Error({.code = ErrorCode::kCheckViolation,
             .message = fmt::format(R"(no partition of relation "{}" found for row)", table.name),
             .detail = describe_key(context, table, columns, select_values(row, columns)) +
                       " is outside all partition bounds.",
             .table_name = format_qualified_name(*context.catalog, &table)}));
}

}  // namespace quorate
