#include "sql/ddl/triggers.h"

#include <algorithm>

#include "sql/binder/binder.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/stored_expression.h"
#include "sql/plan/privileges.h"

namespace quorate {
namespace {

Failure make_missing_trigger_error(std::string_view name, const TableSchema& table) {
  return make_error(ErrorCode::kUndefinedObject, R"(trigger "{}" for table "{}" does not exist)",
                    name, table.name);
}

Result<void> put_table(CatalogEditor& editor, TableSchema table) {
  std::ranges::sort(table.triggers, {}, &TriggerSchema::name);
  const auto duplicate = std::ranges::adjacent_find(table.triggers, {}, &TriggerSchema::name);
  if (duplicate == table.triggers.end()) return editor.put_object(std::move(table));
  return make_error(ErrorCode::kDuplicateObject, R"(trigger "{}" for relation "{}" already exists)",
                    duplicate->name, table.name);
}

// Fails if condition reads a value that some event of trigger does not have.
Result<void> check_condition(StatementContext& context, const TableSchema& table,
                             const TriggerSchema& trigger, const ast::Expression& condition) {
  for (const plan::Slot slot :
       get_read_slots(TRY(bind_trigger_condition(condition, context, table)))) {
    const bool is_new = slot >= table.columns.size();
    const ColumnSchema& column = table.columns[slot % table.columns.size()];
    if (!trigger.is_for_each_row ||
        trigger.has_event(is_new ? TriggerEvent::kDelete : TriggerEvent::kInsert) ||
        (is_new && trigger.is_before && column.is_generated())) {
      return make_error(ErrorCode::kInvalidObjectDefinition,
                        "the WHEN condition of this trigger cannot read {}.{}",
                        is_new ? "NEW" : "OLD", column.name);
    }
  }
  return {};
}

Result<void> check_transition_tables(const TableSchema& table, const TriggerSchema& trigger) {
  using enum TriggerEvent;
  const auto refuse_trigger = [](ErrorCode code, std::string_view requirement) {
    return make_error(code, "a trigger with a transition table {}", requirement);
  };
  constexpr ErrorCode kInvalid = ErrorCode::kInvalidObjectDefinition;
  if (trigger.is_before) return refuse_trigger(kInvalid, "must be an AFTER trigger");
  if (trigger.events.size() > 1 || trigger.has_event(kTruncate) || !trigger.column_ids.empty())
    return refuse_trigger(ErrorCode::kFeatureNotSupported,
                          "must have one event, without TRUNCATE or a column list");
  if (table.partitioning || (table.partitioned_table_id != 0 && trigger.is_for_each_row))
    return refuse_trigger(ErrorCode::kFeatureNotSupported, "is not supported with partitioning");
  if (!trigger.old_table_name.empty() && trigger.has_event(kInsert))
    return refuse_trigger(kInvalid, "has no OLD TABLE for INSERT");
  if (!trigger.new_table_name.empty() && trigger.has_event(kDelete))
    return refuse_trigger(kInvalid, "has no NEW TABLE for DELETE");
  if (trigger.old_table_name == trigger.new_table_name)
    return refuse_trigger(kInvalid, "needs different names for OLD TABLE and NEW TABLE");
  return {};
}

}  // namespace

Result<void> create_trigger(CatalogEditor& editor, const ast::CreateTrigger& statement) {
  const std::optional<Relation> relation =
      TRY(editor.resolve_relation(statement.table, /*if_exists=*/false));
  TriggerSchema trigger = statement.trigger;
  if ((relation && get_relation_as<ViewSchema>(*relation) != nullptr) ||
      (trigger.is_for_each_row && trigger.has_event(TriggerEvent::kTruncate))) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "triggers on views, and TRUNCATE triggers FOR EACH ROW, are not supported");
  }
  TableSchema table = *TRY(editor.resolve_table(statement.table));
  for (const std::string& name : statement.columns) {
    const std::uint16_t id = table.columns[TRY(resolve_column(table, name))].id;
    if (std::ranges::count(trigger.column_ids, id) > 0) {
      return make_error(ErrorCode::kDuplicateColumn,
                        R"(UPDATE OF lists column "{}" more than once)", name);
    }
    trigger.column_ids.push_back(id);
  }
  if (trigger.has_transition_table()) TRY(check_transition_tables(table, trigger));
  if (statement.condition) {
    TRY(check_condition(editor.get_context(), table, trigger, *statement.condition));
    trigger.condition_sql =
        TRY(format_trigger_condition(editor.get_context(), table, *statement.condition));
  }
  const RoutineSchema* routine = TRY(resolve_routine(
      editor.get_context(),
      {.name = statement.routine, .input_types = std::vector<ast::ParameterType>()}));
  // Firing the trigger needs no privilege.
  TRY(check_privilege(editor.get_context(), {routine->id, Privilege::kExecute}));
  if (routine->kind != RoutineKind::kTriggerFunction) {
    return make_error(ErrorCode::kInvalidObjectDefinition, "function {} must return type trigger",
                      routine->name);
  }
  trigger.routine_id = routine->id;
  trigger.id = TRY(editor.allocate_part_id(table.id));
  const auto old = std::ranges::find(table.triggers, trigger.name, &TriggerSchema::name);
  if (statement.replaces && old != table.triggers.end() && !old->is_constraint &&
      old->inherited_id == 0) {
    trigger.id = old->id;
    trigger.comment = old->comment;
    table.triggers.erase(old);
  }
  table.triggers.push_back(std::move(trigger));
  return put_table(editor, std::move(table));
}

Result<void> change_trigger(CatalogEditor& editor, const ast::ChangeTrigger& statement) {
  const TableSchema* old_table = TRY(editor.resolve_table(statement.table, statement.if_exists));
  if (old_table == nullptr) return {};
  TableSchema table = *old_table;
  const auto trigger = std::ranges::find(table.triggers, statement.name, &TriggerSchema::name);
  if (trigger == table.triggers.end()) {
    const Failure failure = make_missing_trigger_error(statement.name, table);
    if (!statement.if_exists) return failure;
    editor.add_notice(ErrorCode::kSuccessfulCompletion, "{}, skipping", failure.value()->message);
    return {};
  }
  if (trigger->inherited_id != 0 && !statement.comment) {
    return make_error(statement.new_name ? ErrorCode::kFeatureNotSupported
                                         : ErrorCode::kDependentObjectsStillExist,
                      R"(partition "{}" inherits trigger "{}"; change it on the partitioned table)",
                      table.name, trigger->name);
  }
  trigger->name = statement.new_name.value_or(trigger->name);
  trigger->comment = statement.comment.value_or(trigger->comment);
  if (!statement.new_name && !statement.comment) table.triggers.erase(trigger);
  return put_table(editor, std::move(table));
}

Result<void> enable_triggers(CatalogEditor& editor, TableSchema table,
                             const ast::EnableTriggers& action) {
  if (action.includes_foreign_keys &&
      (!table.foreign_keys.empty() ||
       !editor.get_catalog().get_referencing_keys(table.id).empty())) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "DISABLE TRIGGER ALL is not supported for a table with foreign keys; use "
                      "DISABLE TRIGGER USER");
  }
  if (!action.name.empty() &&
      std::ranges::count(table.triggers, action.name, &TriggerSchema::name) == 0) {
    return make_missing_trigger_error(action.name, table);
  }
  for (TriggerSchema& trigger : table.triggers) {
    if (action.name.empty() || trigger.name == action.name) trigger.is_enabled = action.is_enabled;
  }
  return editor.put_object(std::move(table));
}

Result<std::vector<const TriggerSchema*>> list_column_triggers(const TableSchema& table,
                                                               std::uint16_t column_index) {
  const ColumnSchema& column = table.columns[column_index];
  std::vector<const TriggerSchema*> triggers;
  for (const TriggerSchema& trigger : table.triggers) {
    bool is_named = std::ranges::count(trigger.column_ids, column.id) > 0;
    if (!trigger.condition_sql.empty()) {
      ast::Expression condition = TRY(parse_stored_expression(trigger.condition_sql));
      visit_expressions(condition, [&](const ast::Expression& expression) {
        const auto* reference = std::get_if<ast::ColumnReference>(&expression.node);
        is_named |=
            reference != nullptr && !reference->table.empty() && reference->column == column.name;
      });
    }
    if (is_named) triggers.push_back(&trigger);
  }
  return triggers;
}

}  // namespace quorate
