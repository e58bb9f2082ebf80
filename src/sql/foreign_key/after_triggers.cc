#include "sql/foreign_key/after_triggers.h"

#include <absl/cleanup/cleanup.h>

#include "sql/context/role_scope.h"
#include "sql/foreign_key/referential_actions.h"
#include "sql/plan/privileges.h"
#include "sql/table/statement_snapshot.h"
#include "sql/table/table_triggers.h"

namespace quorate {
namespace {

// Lets nested statements write until the result is destroyed. They are not recorded for a replay,
// which fires their triggers again.
auto allow_nested_writes(StatementFrame& frame) {
  return absl::Cleanup([&frame, old_access = std::exchange(frame.nested_access, TableAccess::kFull),
                        was_running = std::exchange(frame.is_running_plan, true)] {
    frame.nested_access = old_access;
    frame.is_running_plan = was_running;
  });
}

// As in PostgreSQL, each fires once, where the last part of the statement with its change ends.
Result<void> queue_statement_triggers(SessionContext& context, TriggerQueue& queue) {
  const std::size_t row_call_count = queue.get_call_count();
  for (const TriggerQueue::Change& change : std::exchange(queue.changes, {})) {
    const std::size_t next_index = change.end_index.value_or(row_call_count);
    TRY(TableTriggers(*change.table, change.event, change.columns)
            .visit_statement_calls(context, /*is_before=*/false, [&](const TriggerCall& call) {
              return next_index < row_call_count ? queue.insert_call(call, next_index)
                                                 : queue.add_call(call);
            }));
  }
  return {};
}

// A SECURITY DEFINER routine continues after the call, and relies on its settings.
Result<void> fire_as_role(SessionContext& context, const TriggerCall& call, ObjectId role_id) {
  const RoleScope role(context, role_id);
  const Settings::Snapshot settings = context.settings.get_snapshot();
  TRY(context.call_trigger(call));
  if (context.definer_depth == 0 || context.settings.get_values().texts == settings.current->texts)
    return {};
  return make_error(ErrorCode::kInsufficientPrivilege,
                    R"(permission denied: deferred trigger "{}" of role "{}" has changed a )"
                    "setting inside a SECURITY DEFINER routine",
                    call.trigger->name, context.user_name);
}

Result<void> fire_triggers(SessionContext& context, TriggerQueue& queue, bool may_defer) {
  // A trigger can replace the catalog.
  const std::shared_ptr<const Catalog> catalog = context.get_catalog();
  const bool is_new = &queue != context.transaction_state.execution.deferred_triggers.get();
  return queue.take_calls(*catalog, [&](const TriggerCall& call) -> Result<void> {
    if (!may_defer || !context.transaction_state.constraint_modes.is_deferred(*call.trigger)) {
      if (call.role_id && call.role_id != context.role_id)
        return fire_as_role(context, call, *call.role_id);
      TRY(context.call_trigger(call));
      return {};
    }
    std::unique_ptr<TriggerQueue>& deferred = context.transaction_state.execution.deferred_triggers;
    if (!deferred)
      deferred = std::make_unique<TriggerQueue>(context.get_memory_limits(MemoryUse::kQuery));
    if (!is_new || is_superuser(*catalog, context.role_id)) return deferred->add_call(call);
    TriggerCall call_with_role = call;
    call_with_role.role_id = context.role_id;
    return deferred->add_call(call_with_role);
  });
}

}  // namespace

Result<void> run_modifying_statement(SessionContext& context,
                                     absl::FunctionRef<Result<void>()> change_rows) {
  StatementFrame& frame = *context.statement;
  const auto restore_access = allow_nested_writes(frame);
  const absl::Cleanup discard_triggers = [&frame] { frame.triggers.reset(); };
  TRY(change_rows());
  TRY(enforce_foreign_keys(context));
  if (!frame.triggers) return {};
  TRY(queue_statement_triggers(context, *frame.triggers));
  return fire_triggers(context, *frame.triggers, /*may_defer=*/true);
}

Result<void> fire_deferred_triggers(SessionContext& context, bool is_commit) {
  TriggerQueue* const queue = context.transaction_state.execution.deferred_triggers.get();
  if (queue == nullptr) return {};
  const auto restore_access = allow_nested_writes(*context.statement);
  do {
    TRY(fire_triggers(context, *queue, /*may_defer=*/!is_commit));
  } while (is_commit && !queue->get_position().ranges.empty());
  return {};
}

Result<void> check_no_table_in_use(const SessionContext& context, const Catalog& new_catalog) {
  std::set<ObjectId> ids;
  if (const auto& queue = context.transaction_state.execution.deferred_triggers)
    ids = queue->list_table_ids();
  for (const StatementFrame* frame = context.statement; frame != nullptr; frame = frame->caller) {
    if (frame->triggers) ids.merge(frame->triggers->list_table_ids());
  }
  for (const auto* snapshot = context.active_snapshot; snapshot != nullptr;
       snapshot = snapshot->enclosing) {
    ids.insert(snapshot->get_table_ids().begin(), snapshot->get_table_ids().end());
  }
  for (const ObjectId id : ids) {
    const auto* table = context.catalog->find_object<TableSchema>(id);
    if (table == new_catalog.find_object<TableSchema>(id)) continue;
    return make_error(
        ErrorCode::kObjectInUse,
        R"(cannot change table "{}" while it has a running query or pending trigger events)",
        table->name);
  }
  return {};
}

}  // namespace quorate
