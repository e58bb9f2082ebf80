#include "sql/table/table_triggers.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/binder/binder.h"
#include "sql/parser/parser.h"
#include "sql/plan/code_privileges.h"
#include "sql/table/code_owner.h"

namespace quorate {
namespace {

TriggerQueue& open_queue(StatementContext& context) {
  std::unique_ptr<TriggerQueue>& queue = context.statement->triggers;
  if (!queue) queue = std::make_unique<TriggerQueue>(context.get_memory_limits(MemoryUse::kQuery));
  return *queue;
}

}  // namespace

TableTriggers::TableTriggers(const TableSchema& table, TriggerEvent event,
                             ColumnMask updated_columns)
    : table_(&table), event_(event), updated_columns_(std::move(updated_columns)) {
  const auto is_updated = [&](std::uint16_t column_id) -> bool {
    return updated_columns_[std::ranges::find(table.columns, column_id, &ColumnSchema::id) -
                            table.columns.begin()];
  };
  for (const TriggerSchema& trigger : table.triggers) {
    if (!trigger.is_enabled || !trigger.has_event(event)) continue;
    if (event == TriggerEvent::kUpdate && !trigger.column_ids.empty() &&
        std::ranges::none_of(trigger.column_ids, is_updated))
      continue;
    triggers_.push_back({.schema = &trigger});
    has_transition_table_ |= trigger.has_transition_table();
    (trigger.is_before ? has_before_row_triggers_ : has_after_row_triggers_) |=
        trigger.is_for_each_row;
  }
}

Result<void> TableTriggers::begin_statement(StatementContext& context) {
  if (event_ != TriggerEvent::kDelete) TRY(check_expression_owner(context, *table_));
  if (triggers_.empty()) return {};
  TriggerQueue* const queue = &open_queue(context);
  for (TriggerQueue::Change& change : queue->changes) {
    if (change.table != table_ || change.event != event_) continue;
    for (std::size_t index = 0; index < updated_columns_.size(); ++index) {
      if (updated_columns_[index]) change.columns[index] = true;
    }
    return {};
  }
  queue->changes.push_back({table_, event_, updated_columns_});
  return fire_for_statement(context, /*is_before=*/true);
}

void TableTriggers::end_statement(StatementContext& context) const {
  if (triggers_.empty()) return;
  TriggerQueue& queue = open_queue(context);
  const auto change = std::ranges::find_if(queue.changes, [&](const TriggerQueue::Change& other) {
    return other.table == table_ && other.event == event_;
  });
  if (change == queue.changes.end()) return;
  change->end_index = queue.get_call_count();
  std::rotate(change, std::next(change), queue.changes.end());
}

Result<Value> TableTriggers::fire_before_row(StatementContext& context, const Value& old_row,
                                             Value new_row) {
  TriggerCall call{
      .table = table_, .event = event_, .old_row = old_row, .new_row = std::move(new_row)};
  for (Trigger& trigger : triggers_) {
    call.trigger = trigger.schema;
    if (!call.trigger->is_before || !call.trigger->is_for_each_row ||
        !TRY(evaluate_condition(context, trigger, call)))
      continue;
    Value row = TRY(context.call_trigger(call));
    if (row.is_null()) return row;
    if (event_ != TriggerEvent::kDelete) call.new_row = std::move(row);
  }
  return event_ == TriggerEvent::kDelete ? old_row : call.new_row;
}

Result<void> TableTriggers::queue_after_row(StatementContext& context, const Value& old_row,
                                            const Value& new_row) {
  if (has_transition_table_) {
    TRY(open_queue(context).add_transition_row(
        {.table = table_, .event = event_, .old_row = old_row, .new_row = new_row}));
  }
  for (Trigger& trigger : triggers_) {
    if (trigger.schema->is_before || !trigger.schema->is_for_each_row) continue;
    const TriggerCall call{.table = table_,
                           .trigger = trigger.schema,
                           .event = event_,
                           .old_row = old_row,
                           .new_row = new_row};
    if (TRY(evaluate_condition(context, trigger, call))) TRY(open_queue(context).add_call(call));
  }
  return {};
}

Result<void> TableTriggers::visit_statement_calls(
    StatementContext& context, bool is_before,
    absl::FunctionRef<Result<void>(const TriggerCall&)> visit) {
  for (Trigger& trigger : triggers_) {
    if (trigger.schema->is_before != is_before || trigger.schema->is_for_each_row) continue;
    const TriggerCall call{.table = table_, .trigger = trigger.schema, .event = event_};
    if (TRY(evaluate_condition(context, trigger, call))) TRY(visit(call));
  }
  return {};
}

Result<void> TableTriggers::fire_for_statement(StatementContext& context, bool is_before) {
  return visit_statement_calls(context, is_before, [&](const TriggerCall& call) -> Result<void> {
    TRY(context.call_trigger(call));
    return {};
  });
}

Result<bool> TableTriggers::evaluate_condition(StatementContext& context, Trigger& trigger,
                                               const TriggerCall& call) const {
  TRY(check_code_owner(context, table_->id, "trigger", trigger.schema->name));
  if (trigger.schema->condition_sql.empty()) return true;
  if (!trigger.condition) {
    const StoredSqlScope stored_sql(context);
    plan::Expression condition = TRY(bind_trigger_condition(
        TRY(parse_expression(trigger.schema->condition_sql)), context, *table_));
    if (may_change_role(condition))
      TRY(check_role_change(context, table_->id, "trigger", trigger.schema->name));
    trigger.condition.emplace(std::move(condition));
  }
  const auto column_count = std::ssize(table_->columns);
  std::vector<Value> slots(2 * column_count);
  if (!call.old_row.is_null()) std::ranges::copy(call.old_row.get_array(), slots.begin());
  if (!call.new_row.is_null())
    std::ranges::copy(call.new_row.get_array(), slots.begin() + column_count);
  // The plan has not allowed for a write by a function of the condition.
  TableAccess& access = context.statement->nested_access;
  const absl::Cleanup restore_access =
      [&access, old_access = std::exchange(access, TableAccess::kRead)] { access = old_access; };
  const Value result = TRY(trigger.condition->evaluate(context, slots));
  return !result.is_null() && result.get_bool();
}

}  // namespace quorate
