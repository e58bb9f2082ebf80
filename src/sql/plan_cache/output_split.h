#pragma once

#include <memory>
#include <optional>

#include "sql/plan_cache/statement_cache.h"

namespace quorate {

// A query in two parts, which can run at different times.
struct OutputSplit {
  // Reads and locks the rows.
  std::shared_ptr<CachedPlan> input_plan;
  // Computes the volatile part of the select list, and uses no snapshot. Its parameters are those
  // of the query, followed by one row of input_plan. It returns one row.
  std::shared_ptr<CachedPlan> output_plan;
};

// Requires a SELECT that changes no table. Returns nullopt if a volatile column also needs the
// snapshot. A volatile call below a filter, sort or OFFSET stays in input_plan.
[[nodiscard]] std::optional<OutputSplit> split_volatile_outputs(const CachedPlan& query);

}  // namespace quorate
