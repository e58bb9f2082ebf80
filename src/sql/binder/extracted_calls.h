#pragma once

#include <span>
#include <vector>

#include "sql/binder/statement_state.h"
#include "sql/parser/ast.h"

namespace quorate::binder {

// The window functions that share one partitioning and order.
struct WindowGroup {
  std::vector<Expression> partition_by;
  std::vector<Expression> order_by;
  std::vector<KeyOrder> orders;
  std::vector<plan::WindowCall> calls;
};

struct GroupingCall {
  Slot slot = 0;
  std::vector<Expression> arguments;
};

struct SubquerySource {
  // A copy, which shares the query, because the binder can be given temporary syntax.
  std::optional<ast::Subquery> syntax;
  // The slots below this one belong to enclosing queries.
  Slot first_slot = 0;
  // An index into Plan::subqueries.
  std::uint32_t index = 0;
};

// The calls in one SELECT that need an operation of their own. In its expression, each is replaced
// by the slot of its result. Equal calls share that slot, unless they are volatile.
class ExtractedCalls {
 public:
  ExtractedCalls(Slot select_first_slot, std::span<const ast::WindowDefinition> window_clause)
      : first_slot(select_first_slot), named_windows(window_clause) {}

  // Each returns the first slot of the result.
  Slot add_aggregate(StatementState& state, plan::AggregateCall call, bool is_volatile);
  Slot add_grouping_call(StatementState& state, std::vector<Expression> arguments);
  Slot add_set_function(StatementState& state, plan::SetFunctionCall call, bool is_volatile);
  // group has no calls.
  Result<Slot> add_window_call(StatementState& state, WindowGroup group, plan::WindowCall call,
                               bool is_volatile);

  // Like plan::is_equivalent, but also matches the separate results of equal volatile calls.
  [[nodiscard]] bool is_same_expression(const Expression& left, const Expression& right) const;

  // Removes the calls that were added since next_slot was the next slot of the statement.
  void remove_calls_since(Slot next_slot);

  // Returns whether slots has the result of an aggregate or of GROUPING.
  [[nodiscard]] bool has_group_result(const plan::SlotSet& slots) const;

  // The first slot of the SELECT.
  Slot first_slot;
  std::span<const ast::WindowDefinition> named_windows;
  std::vector<plan::AggregateCall> aggregates;
  std::vector<GroupingCall> groupings;
  std::vector<WindowGroup> windows;
  std::vector<plan::SetFunctionCall> set_functions;
  // No two are equal.
  std::vector<SubquerySource> subqueries;

 private:
  [[nodiscard]] bool are_same_expressions(std::span<const Expression> left,
                                          std::span<const Expression> right) const;
  [[nodiscard]] bool is_same_option(const std::optional<Expression>& left,
                                    const std::optional<Expression>& right) const;
  [[nodiscard]] bool is_same_call(const plan::AggregateCall& left,
                                  const plan::AggregateCall& right) const;
  [[nodiscard]] bool is_same_call(const GroupingCall& left, const GroupingCall& right) const;
  [[nodiscard]] bool is_same_call(const plan::SetFunctionCall& left,
                                  const plan::SetFunctionCall& right) const;
  [[nodiscard]] bool is_same_call(const plan::WindowCall& left,
                                  const plan::WindowCall& right) const;

  // Requires that call has slot_count slots allocated.
  template <typename Call>
  Slot add_call(StatementState& state, std::vector<Call>& calls, Call call, bool is_volatile,
                std::size_t slot_count = 1);

  // Maps the result of a repeated volatile call to that of the first.
  plan::SlotAliases original_slots_;
};

}  // namespace quorate::binder
