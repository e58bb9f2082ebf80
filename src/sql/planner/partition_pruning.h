#pragma once

#include <string>
#include <vector>

#include "sql/planner/index_condition.h"

// Finds the conditions by which a scan omits partitions. It evaluates them whenever it is opened,
// so they can read parameters, stable functions and the outer rows of a join.

namespace quorate::planner {

// Requires a scan of partitions.
[[nodiscard]] std::vector<IndexCondition> select_partition_conditions(
    const plan::TableScan& scan, const ConditionList& conditions);

// Takes an element of that result.
[[nodiscard]] plan::PartitionCondition make_partition_condition(const plan::TableScan& scan,
                                                                const IndexCondition& condition);

// For EXPLAIN: describes the partitions that remain after the conditions with constants.
[[nodiscard]] std::string describe_scanned_partitions(const plan::TableScan& scan);

}  // namespace quorate::planner
