#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <string>
#include <vector>

#include "sql/plan/plan.h"
#include "types/evaluation_context.h"

namespace quorate {

struct NodeStatistics {
  std::uint64_t start_count = 0;
  // The total over all starts.
  std::uint64_t row_count = 0;
};

using PlanStatistics = absl::node_hash_map<const plan::Node*, NodeStatistics>;

// Returns the rows of EXPLAIN, in the format that the type of its column implies. statistics is
// null unless the plan has run, which took execution_milliseconds.
std::vector<std::string> format_plan(const Plan& plan, const PlanStatistics* statistics,
                                     double execution_milliseconds,
                                     const EvaluationContext& context);

}  // namespace quorate
