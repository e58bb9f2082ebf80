#pragma once

// Chooses how to read one table. There are no statistics, so every table is assumed to be large,
// and only the definitions of its indexes decide. A cost of 1 is one row read in index order.

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "sql/planner/index_condition.h"

namespace quorate::planner {

inline constexpr double kTableRowCount = 100'000;
// The rows that have one value of a whole non-unique index key.
inline constexpr double kRowsPerKey = 10;
// The rows that are read before a LIMIT is reached.
inline constexpr double kLimitedRowCount = 10;
// The elements of a list of unknown length.
inline constexpr double kListLength = 5;
inline constexpr double kSortCostPerRow = 3;

// An order that would save the consumer work.
struct OrderRequest {
  std::vector<plan::SortKey> keys;
  // The consumer probably stops early.
  bool is_limited = false;
  // Equal keys need only be adjacent.
  bool is_grouping = false;
  // No key is NULL.
  bool ignores_nulls = false;
  // The keys that a projection above computes, and that an index on an expression can give.
  std::vector<const plan::Assignment*> computed_keys;

  // A scan can be sorted only by the columns of its table, and is not sorted for a grouping.
  [[nodiscard]] bool is_sortable() const {
    return !keys.empty() && !is_grouping && computed_keys.empty();
  }
};

struct Estimate {
  // Exactly 1 only if there cannot be more than one row.
  double row_count = kTableRowCount;
  double cost = kTableRowCount;
  // Satisfies a request that has keys.
  bool is_ordered = false;
};

struct PathBound {
  IndexCondition condition;
  // For the next columns of the index, if the bound is that of a row comparison.
  std::vector<const Expression*> further_values;
};

struct AccessPath {
  const IndexSchema* index = nullptr;
  absl::InlinedVector<IndexCondition, 4> prefix;
  std::optional<PathBound> lower;
  std::optional<PathBound> upper;
  bool excludes_null = false;
  ScanDirection direction = ScanDirection::kForward;
  Estimate estimate;
  // The conditions on the partition key of a partitioned table.
  std::vector<IndexCondition> partition_conditions;
};

// Returns whether every row that satisfies conjuncts is known to satisfy required.
[[nodiscard]] bool is_implied(const Expression& required, const ConjunctList& conjuncts);

// Returns the estimated rows that remain of row_count after conjunct_count conditions.
[[nodiscard]] double apply_selectivity(double row_count, std::size_t conjunct_count);

// Returns whether the search of path makes conjunct redundant.
[[nodiscard]] bool is_enforced(const AccessPath& path, const Expression& conjunct);

using AccessPaths = absl::InlinedVector<AccessPath, 2>;

// Returns a path for each usable index, the cheapest first.
// The conjuncts must not be volatile. Any slot in them that is not the table's is a known value.
// max_row_count is an estimate of the matching rows from another source.
[[nodiscard]] AccessPaths list_access_paths(const plan::TableScan& scan,
                                            const ConjunctList& conjuncts,
                                            const OrderRequest& order,
                                            double max_row_count = 2 * kTableRowCount);

// Returns the first of those.
[[nodiscard]] AccessPath choose_access_path(const plan::TableScan& scan,
                                            const ConjunctList& conjuncts,
                                            const OrderRequest& order,
                                            double max_row_count = 2 * kTableRowCount);

// Sets the planned fields of scan, and removes from conjuncts those that path enforces.
void apply_access_path(const AccessPath& path, plan::TableScan& scan,
                       std::vector<Expression>& conjuncts);

}  // namespace quorate::planner
