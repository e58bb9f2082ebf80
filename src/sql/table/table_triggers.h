#pragma once

#include <optional>
#include <span>
#include <vector>

#include "sql/catalog/statement_context.h"
#include "sql/evaluator/row_expression.h"
#include "sql/table/row_decoder.h"

namespace quorate {

// The enabled triggers of a table for one kind of change. Fires the BEFORE triggers, and adds the
// AFTER triggers to StatementFrame::triggers. Used by one fiber at a time.
class TableTriggers {
 public:
  // updated_columns are those in SET, for kUpdate.
  TableTriggers(const TableSchema& table, TriggerEvent event, ColumnMask updated_columns = {});

  // For changes that are routed to a partition, whose statement-level triggers do not see them.
  void omit_transition_rows() { has_transition_table_ = false; }

  [[nodiscard]] bool is_empty() const { return triggers_.empty(); }
  // A trigger with a transition table counts as an AFTER row trigger.
  [[nodiscard]] bool has_row_triggers(bool is_before) const {
    return is_before ? has_before_row_triggers_ : has_after_row_triggers_ || has_transition_table_;
  }

  // Fires the BEFORE STATEMENT triggers and records the change in TriggerQueue::changes, unless the
  // current statement or one of its referential actions has done so.
  Result<void> begin_statement(StatementContext& context);
  // Makes the AFTER STATEMENT triggers follow those that are queued by now.
  void end_statement(StatementContext& context) const;

  // Here and below, the rows are as in TriggerCall. Returns the row that the last BEFORE trigger
  // has returned, which is NULL if the change is to be skipped.
  Result<Value> fire_before_row(StatementContext& context, const Value& old_row, Value new_row);
  Result<void> queue_after_row(StatementContext& context, const Value& old_row,
                               const Value& new_row);
  // Calls visit for each statement-level trigger whose condition holds.
  Result<void> visit_statement_calls(StatementContext& context, bool is_before,
                                     absl::FunctionRef<Result<void>(const TriggerCall&)> visit);
  Result<void> fire_for_statement(StatementContext& context, bool is_before);

 private:
  struct Trigger {
    const TriggerSchema* schema = nullptr;
    // Bound at the first use.
    std::optional<RowExpression> condition;
  };

  Result<bool> evaluate_condition(StatementContext& context, Trigger& trigger,
                                  const TriggerCall& call) const;

  const TableSchema* table_;
  TriggerEvent event_;
  ColumnMask updated_columns_;
  std::vector<Trigger> triggers_;
  bool has_before_row_triggers_ = false;
  bool has_after_row_triggers_ = false;
  bool has_transition_table_ = false;
};

}  // namespace quorate
