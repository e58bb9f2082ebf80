#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "sql/binder/scope.h"
#include "sql/binder/statement_state.h"

namespace quorate::binder {

// Returns an iterator to the key that expression repeats. Keys can differ only by a cast that
// leaves the value unchanged, so one with the type of expression has priority.
template <typename Keys, typename Projection>
auto find_group_key(const Keys& keys, const Expression& expression, Projection get_value) {
  const auto is_match = [&](const Expression& key) { return is_equivalent(expression, key); };
  const auto exact_match = std::ranges::find_if(
      keys,
      [&](const Expression& key) { return key.type.id == expression.type.id && is_match(key); },
      get_value);
  return exact_match != keys.end() ? exact_match : std::ranges::find_if(keys, is_match, get_value);
}

// Rewrites the expressions that are evaluated after GROUP BY, so that they read only its results.
class GroupingRewriter {
 public:
  // computed_keys assign those keys of aggregation that are not plain columns.
  // common_key_slots are the columns that every grouping set has. tables are the FROM clause. All
  // must outlive this object.
  GroupingRewriter(plan::Aggregation& aggregation, std::span<const plan::Assignment> computed_keys,
                   const plan::SlotSet& common_key_slots, std::span<const ScopeTable> tables)
      : aggregation_(aggregation),
        computed_keys_(computed_keys),
        common_key_slots_(common_key_slots),
        tables_(tables) {}

  // Fails with kGroupingError if expression reads a column that can vary within a group.
  Result<void> rewrite_expression(Expression& expression);
  Result<void> rewrite_expressions(std::span<Expression> expressions);

  // A subquery is not rewritten, so the keys of grouping sets that it reads must be copied to the
  // slots of their columns after the aggregation. Returns those assignments.
  std::vector<plan::Assignment> take_restored_keys() { return std::move(restored_keys_); }

 private:
  // Returns false unless the column in slot is a key of a grouping set.
  bool restore_key(Slot slot);
  Result<void> check_slot(Slot slot);
  [[nodiscard]] bool is_key(Slot slot) const;
  [[nodiscard]] bool is_grouped_by_primary_key(const ScopeTable& table) const;

  plan::Aggregation& aggregation_;
  std::span<const plan::Assignment> computed_keys_;
  const plan::SlotSet& common_key_slots_;
  std::span<const ScopeTable> tables_;
  std::vector<plan::Assignment> restored_keys_;
};

}  // namespace quorate::binder
