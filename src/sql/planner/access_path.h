#pragma once

// Chooses how to read one table. There are no statistics, so every table is assumed to be large,
// and only the definitions of its indexes decide. A cost of 1 is one row read in index order.

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <vector>

#include "sql/plan/node.h"

namespace quorate::planner {

using plan::Expression;
using plan::Node;
using plan::Slot;
using plan::SlotSet;

using ConjunctList = absl::InlinedVector<const Expression*, 8>;

inline constexpr double kTableRowCount = 100'000;
// The rows that have one value of a whole non-unique index key.
inline constexpr double kRowsPerKey = 10;
// The rows that are read before a LIMIT is reached.
inline constexpr double kLimitedRowCount = 10;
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
};

struct Estimate {
  // Exactly 1 only if there cannot be more than one row.
  double row_count = kTableRowCount;
  double cost = kTableRowCount;
  // Satisfies a request that has keys.
  bool is_ordered = false;
};

// A conjunct of the form `column comparison value`, where value does not read the table.
struct IndexCondition {
  const Expression* conjunct = nullptr;
  // As in IndexColumn.
  std::uint16_t column_index = 0;
  // The key of a BoundIndex, if column_index is kExpression.
  const Expression* key = nullptr;
  plan::ComparisonOperator comparison = plan::ComparisonOperator::kEqual;
  // For a list, an array or the IN subquery itself.
  const Expression* value = nullptr;
  bool is_list = false;
};

struct AccessPath {
  const IndexSchema* index = nullptr;
  absl::InlinedVector<IndexCondition, 4> prefix;
  std::optional<IndexCondition> lower;
  std::optional<IndexCondition> upper;
  ScanDirection direction = ScanDirection::kForward;
  Estimate estimate;
};

[[nodiscard]] ConjunctList list_conjuncts(std::span<const Expression> conjuncts);

// Returns the estimated rows that remain of row_count after conjunct_count conditions.
[[nodiscard]] double apply_selectivity(double row_count, std::size_t conjunct_count);

// The conjuncts must not be volatile. Any slot in them that is not the table's is a known value.
[[nodiscard]] AccessPath choose_access_path(const plan::TableScan& scan,
                                            const ConjunctList& conjuncts,
                                            const OrderRequest& order);

// Sets the planned fields of scan, and removes from conjuncts those that path enforces.
void apply_access_path(const AccessPath& path, plan::TableScan& scan,
                       std::vector<Expression>& conjuncts);

}  // namespace quorate::planner
