#pragma once

#include <optional>

#include "sql/planner/access_path.h"

namespace quorate::planner {

// Reads a table with one index search for each operand of an OR, and removes duplicates.
struct IndexUnion {
  // The conjunct that node enforces.
  const Expression* disjunction = nullptr;
  Node node;
  Estimate estimate;
};

// Returns the cheapest union, if one is cheaper than single_path, which choose_access_path has
// returned for the same arguments.
[[nodiscard]] std::optional<IndexUnion> plan_index_union(const plan::TableScan& scan,
                                                         const ConjunctList& conjuncts,
                                                         const OrderRequest& order,
                                                         const AccessPath& single_path);

}  // namespace quorate::planner
