#pragma once

// Finds the conditions on one table that an index could serve.

#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "sql/plan/node.h"

namespace quorate::planner {

using plan::Expression;
using plan::Node;
using plan::Slot;
using plan::SlotSet;

using ConjunctList = absl::InlinedVector<const Expression*, 8>;

// A test of one column against values that do not read the table.
struct IndexCondition {
  enum class Kind : std::uint8_t {
    kComparison,
    // A comparison of the column after a cast to another date or time type.
    kTimeComparison,
    // value is an array, or the IN subquery itself.
    kList,
    kIsNull,
    kIsNotNull,
  };

  Kind kind = Kind::kComparison;
  // The conjunct that a search for this condition makes redundant, if there is one.
  const Expression* conjunct = nullptr;
  // As in IndexColumn.
  std::uint16_t column_index = 0;
  // The key of a BoundIndex, if column_index is kExpression.
  const Expression* key = nullptr;
  plan::ComparisonOperator comparison = plan::ComparisonOperator::kEqual;
  const Expression* value = nullptr;

  // Returns whether all rows that satisfy the condition have the same value, or NULL.
  [[nodiscard]] bool fixes_value() const {
    return kind == Kind::kIsNull ||
           (kind == Kind::kComparison && comparison == plan::ComparisonOperator::kEqual);
  }
};

using ConditionList = absl::InlinedVector<IndexCondition, 8>;

[[nodiscard]] bool reads_table(const plan::TableScan& scan, const SlotSet& slots);

[[nodiscard]] ConjunctList list_conjuncts(std::span<const Expression> conjuncts);

// Any slot in conjuncts that is not the table's is a known value.
[[nodiscard]] ConditionList find_conditions(const plan::TableScan& scan,
                                            const ConjunctList& conjuncts);

// Returns the conditions of each operand of disjunction.
[[nodiscard]] std::vector<ConditionList> find_alternatives(const plan::TableScan& scan,
                                                           const Expression& disjunction);

}  // namespace quorate::planner
