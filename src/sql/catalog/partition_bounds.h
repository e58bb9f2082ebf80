#pragma once

#include <string>

#include "base/result.h"
#include "sql/catalog/statement_context.h"

// The SQL of partition keys and bounds.

namespace quorate {

// Returns text such as `RANGE (a, b)`. Requires a partitioned table.
[[nodiscard]] std::string format_partition_key(const TableSchema& table);

// Returns DEFAULT, or text such as `FOR VALUES IN (1, 2)`. Requires a partition.
Result<std::string> format_partition_bound(const Catalog& catalog, const TableSchema& partition,
                                           const EvaluationContext& evaluation);

// Returns a condition that is true for the rows that belong to table, and false for all others. It
// is empty if every row does.
Result<std::string> format_partition_condition(const Catalog& catalog, const TableSchema& table,
                                               const EvaluationContext& evaluation);

// Returns evaluation with formats in which each value is exact, and is read alike by every session.
[[nodiscard]] EvaluationContext make_portable_formats(EvaluationContext evaluation);

}  // namespace quorate
