#pragma once

#include <span>
#include <vector>

#include "sql/binder/scope.h"
#include "sql/binder/statement_state.h"

namespace quorate::binder {

// Rewrites the expressions that are evaluated after GROUP BY, so that they read only its results.
class GroupingRewriter {
 public:
  // computed_keys assign those keys of aggregation that are not plain columns. tables are the FROM
  // clause. All must outlive this object.
  GroupingRewriter(plan::Aggregation& aggregation, std::span<const plan::Assignment> computed_keys,
                   std::span<const ScopeTable> tables)
      : aggregation_(aggregation), computed_keys_(computed_keys), tables_(tables) {}

  // Fails with kGroupingError if expression reads a column that can vary within a group.
  Result<void> rewrite_expression(Expression& expression);
  Result<void> rewrite_expressions(std::span<Expression> expressions);

 private:
  Result<void> check_slot(Slot slot);
  [[nodiscard]] bool is_key(Slot slot) const;
  [[nodiscard]] bool is_grouped_by_primary_key(const ScopeTable& table) const;

  plan::Aggregation& aggregation_;
  std::span<const plan::Assignment> computed_keys_;
  std::span<const ScopeTable> tables_;
};

}  // namespace quorate::binder
