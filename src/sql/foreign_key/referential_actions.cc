#include "sql/foreign_key/referential_actions.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "sql/catalog/object_names.h"
#include "sql/catalog/partitions.h"
#include "sql/ddl/drop.h"
#include "sql/parser/format.h"
#include "sql/table/constraint_violation.h"
#include "sql/table/foreign_key.h"

namespace quorate {
namespace {

using Kind = ForeignKeyEvent::Kind;

// Returns `column = value` for each referencing column. The values are parameters from
// first_parameter on, unless constant is given.
std::vector<std::string> format_equalities(ForeignKeyReference constraint,
                                           std::size_t first_parameter,
                                           std::string_view constant = {}) {
  std::vector<std::string> equalities;
  equalities.reserve(constraint.foreign_key->column_indexes.size());
  for (const std::uint16_t column_index : constraint.foreign_key->column_indexes) {
    equalities.push_back(fmt::format(
        "{} = {}", quote_identifier(constraint.table->columns[column_index].name),
        constant.empty() ? fmt::format("${}", first_parameter + equalities.size()) : constant));
  }
  return equalities;
}

// Runs `command WHERE <the child has event.key>`, whose parameters are event.key and then new_key.
// Going through the planner gives the search an index, and the changes their own constraints.
// Returns whether there is a result row.
Result<bool> run_on_children(SessionContext& context, const ForeignKeyEvent& event,
                             std::string_view command, std::span<const Value> new_key = {},
                             std::string_view locking_clause = {}) {
  const auto [parent, index] = get_parent_index(*context.catalog, *event.constraint.foreign_key);
  std::vector<Value> parameters = event.key;
  parameters.insert(parameters.end(), new_key.begin(), new_key.end());
  std::vector<std::uint32_t> type_oids;
  for (std::size_t position = 0; position < parameters.size(); ++position) {
    const IndexColumn& column = index->columns[position % index->columns.size()];
    type_oids.push_back(get_oid(parent->columns[column.column_index].type.id));
  }
  const std::string sql =
      fmt::format("{} WHERE {}{}", command,
                  fmt::join(format_equalities(event.constraint, 1), " AND "), locking_clause);
  const std::shared_ptr<ParsedStatement> statement =
      TRY(context.shared.statements.get_statement(sql, type_oids));
  const ExecutionLease execution(TRY(statement->get_plan(context, context.get_catalog())));
  TRY(execution->open(context, parameters));
  return execution->advance();
}

Result<bool> has_children(SessionContext& context, const ForeignKeyEvent& event) {
  if (event.child_row_key.empty()) {
    return run_on_children(
        context, event,
        "SELECT FROM " + format_qualified_name(*context.catalog, event.constraint.table));
  }
  return has_child_row(context, event.constraint, event.child_row_key, event.key);
}

Result<void> check_no_children(SessionContext& context, const ForeignKeyEvent& event) {
  if (!TRY(has_children(context, event))) return {};
  if (!event.is_parent_change()) {
    return make_missing_parent_violation(context, event.constraint, event.key);
  }
  const auto [child, foreign_key] = event.constraint;
  // The statement is repeated if the child's holder deletes it.
  if (context.row_waiter != nullptr) {
    TRY(run_on_children(context, event,
                        "SELECT FROM " + format_qualified_name(*context.catalog, child),
                        /*new_key=*/{}, " FOR KEY SHARE"));
  }
  const auto [parent, index] = get_parent_index(*context.catalog, *foreign_key);
  return Failure(Error(
      {.code = ErrorCode::kForeignKeyViolation,
       .message = fmt::format(
           R"(update or delete on table "{}" violates foreign key constraint "{}" on table "{}")",
           parent->name, foreign_key->name, child->name),
       .detail = fmt::format(R"({} is still referenced from table "{}".)",
                             describe_key(context, *parent, index->get_column_indexes(), event.key),
                             child->name),
       .table_name = format_qualified_name(*context.catalog, child),
       .constraint_name = foreign_key->name}));
}

Result<void> update_children(SessionContext& context, const ForeignKeyEvent& event,
                             std::string_view constant, std::span<const Value> new_key = {}) {
  const std::string command = fmt::format(
      "UPDATE {} SET {}", format_qualified_name(*context.catalog, event.constraint.table),
      fmt::join(format_equalities(event.constraint, event.key.size() + 1, constant), ", "));
  TRY(run_on_children(context, event, command, new_key));
  return {};
}

Result<bool> has_parent(SessionContext& context, const ForeignKeyEvent& event) {
  const ForeignKey& foreign_key = *event.constraint.foreign_key;
  return has_parent_row(context, foreign_key, event.key, get_parent_read_mode(foreign_key));
}

Result<void> check_key(SessionContext& context, const ForeignKeyEvent& event) {
  return TRY(has_parent(context, event)) ? Result<void>() : check_no_children(context, event);
}

// Returns false if event has no action, and needs a check that can be deferred.
Result<bool> perform_action(SessionContext& context, const ForeignKeyEvent& event) {
  if (!event.is_parent_change()) return false;
  const ForeignKey& foreign_key = *event.constraint.foreign_key;
  const bool is_delete = event.kind == Kind::kParentDelete;
  switch (is_delete ? foreign_key.on_delete : foreign_key.on_update) {
    case ReferentialAction::kNoAction:
      return false;
    case ReferentialAction::kRestrict:
      TRY(check_no_children(context, event));
      break;
    case ReferentialAction::kCascade:
      if (is_delete) {
        TRY(run_on_children(
            context, event,
            "DELETE FROM " + format_qualified_name(*context.catalog, event.constraint.table)));
      } else {
        TRY(update_children(context, event, "", event.new_key));
      }
      break;
    case ReferentialAction::kSetNull:
      TRY(update_children(context, event, "NULL"));
      break;
    case ReferentialAction::kSetDefault:
      TRY(update_children(context, event, "DEFAULT"));
      // The default can be the key that was removed.
      TRY(check_key(context, event));
      break;
  }
  return true;
}

// Returns whether a deferred check of kind is queued even if the parent exists, because its lock
// makes other transactions wait.
bool defers_parent_lock(const SessionContext& context, Kind kind) {
  return context.row_waiter != nullptr && !ForeignKeyEvent{.kind = kind}.is_parent_change() &&
         context.settings.get_isolation() == IsolationLevel::kReadCommitted;
}

Result<void> check_or_defer_key(SessionContext& context, ForeignKeyEvent event,
                                std::size_t event_index) {
  const TableSchema& table = *event.constraint.table;
  const ForeignKey* foreign_key = event.constraint.foreign_key;
  const bool is_deferred = context.transaction_state.constraint_modes.is_deferred(*foreign_key);
  if (!(is_deferred && defers_parent_lock(context, event.kind)) && TRY(has_parent(context, event)))
    return {};
  if (is_deferred) {
    return context.transaction_state.execution.deferred_checks.add_check(
        context, {event.kind, table.id, foreign_key->id, std::move(event.key),
                  table.get_clustered_index().tree, std::move(event.child_row_key)});
  }
  if (!event.is_parent_change() &&
      (!TRY(has_children(context, event)) ||
       TRY(context.foreign_key_events.has_later_check(context, event_index)))) {
    return {};
  }
  return check_no_children(context, event);
}

// Handles the group of events that starts at first_index, and returns the index of the next.
Result<std::size_t> handle_event_group(SessionContext& context, std::size_t first_index) {
  ForeignKeyEvents& events = context.foreign_key_events;
  const std::int64_t group = TRY(events.read_event(first_index)).group;
  std::size_t index = 0;
  for (const bool is_rewrite : {false, true}) {
    for (index = first_index; index < events.get_event_count(); ++index) {
      TRY(context.transaction->check_for_interrupt());
      ForeignKeyEvent event = TRY(events.read_event(index));
      if (event.group != group) break;
      if ((event.kind == Kind::kChildRewrite) != is_rewrite) continue;
      events.end_group();
      if (TRY(perform_action(context, event))) continue;
      TRY(check_or_defer_key(context, std::move(event), index));
    }
  }
  return index;
}

// Makes reads validated until the result is destroyed.
auto validate_reads(SessionContext& context) {
  context.statement->minimum_read_mode = ReadMode::kValidated;
  return absl::Cleanup([&context] { context.statement->minimum_read_mode = ReadMode::kSnapshot; });
}

std::optional<ForeignKeyReference> find_constraint(const Catalog& catalog,
                                                   const DeferredCheck& check) {
  const auto* table = catalog.find_object<TableSchema>(check.table_id);
  if (table == nullptr) return std::nullopt;
  const auto key = std::ranges::find(table->foreign_keys, check.foreign_key_id, &ForeignKey::id);
  if (key == table->foreign_keys.end()) return std::nullopt;
  return ForeignKeyReference{table, &*key};
}

Result<void> run_deferred_check(SessionContext& context, const DeferredCheck& check,
                                ForeignKeyReference constraint) {
  ForeignKeyEvent event{.kind = check.kind, .constraint = constraint, .key = check.key};
  // A rewrite of the table changes the keys of its rows.
  if (check.child_tree == constraint.table->get_clustered_index().tree) {
    event.child_row_key = check.child_row_key;
  }
  return check_key(context, event);
}

// An entry of DeferredChecks without a key records that SET CONSTRAINTS has run the earlier checks
// of its constraint. A rollback to a savepoint removes it, which makes them pending again.
bool is_completion_marker(const DeferredCheck& check) {
  return check.key.empty();
}

Result<void> add_completion_markers(SessionContext& context, const std::set<ObjectId>& key_ids) {
  for (const ObjectId foreign_key_id : key_ids) {
    TRY(context.transaction_state.execution.deferred_checks.add_check(
        context,
        {Kind::kChildRewrite, /*table_id=*/0, foreign_key_id, /*key=*/{}, TreeId::kNone, {}}));
  }
  return {};
}

// Visits the checks whose constraint exists. is_pending is false if SET CONSTRAINTS has run check.
// A check with defers_parent_lock is then omitted, because it holds that lock.
Result<void> visit_deferred_checks(
    SessionContext& context,
    absl::FunctionRef<Result<void>(const DeferredCheck& check, ForeignKeyReference constraint,
                                   bool is_pending)>
        visit) {
  const DeferredChecks& checks = context.transaction_state.execution.deferred_checks;
  std::map<ObjectId, std::size_t> remaining_marker_counts;
  TRY(checks.visit_checks(context, [&](const DeferredCheck& check) -> Result<void> {
    if (is_completion_marker(check)) ++remaining_marker_counts[check.foreign_key_id];
    return {};
  }));
  return checks.visit_checks(context, [&](const DeferredCheck& check) -> Result<void> {
    std::size_t& marker_count = remaining_marker_counts[check.foreign_key_id];
    if (is_completion_marker(check)) {
      --marker_count;
      return {};
    }
    if (marker_count > 0 && defers_parent_lock(context, check.kind)) return {};
    const std::optional<ForeignKeyReference> constraint = find_constraint(*context.catalog, check);
    return constraint ? visit(check, *constraint, marker_count == 0) : Result<void>();
  });
}

// Returns 0 if name is unknown, which the statement itself reports.
ObjectId find_relation_id(const SessionContext& context, const ast::QualifiedName& name) {
  return context.resolve_visible_relation(name.schema, name.name).map(get_relation_id).value_or(0);
}

// Returns whether a statement on the tables target_ids reaches the table table_id.
bool reaches_table(const Catalog& catalog, const std::set<ObjectId>& target_ids,
                   ObjectId table_id) {
  return target_ids.contains(table_id) ||
         std::ranges::any_of(
             list_partition_ancestors(catalog, *catalog.find_object<TableSchema>(table_id)),
             [&](const TableSchema* ancestor) { return target_ids.contains(ancestor->id); });
}

template <typename Action>
bool has_action(const ast::AlterTable& statement) {
  return std::ranges::any_of(statement.actions, [](const ast::TableAction& action) {
    return std::holds_alternative<Action>(action);
  });
}

bool changes_column_type(const SessionContext& context, const ast::AlterTable& statement,
                         ForeignKeyReference constraint) {
  if (!has_action<ast::SetColumnType>(statement)) return false;
  const std::set target_ids{find_relation_id(context, statement.table)};
  return reaches_table(*context.catalog, target_ids, constraint.table->id) ||
         reaches_table(*context.catalog, target_ids, constraint.foreign_key->parent_table_id);
}

// The key of a partition can have another name than the one from which it inherits.
bool drops_constraint(const SessionContext& context, const ast::AlterTable& statement,
                      ForeignKeyReference constraint) {
  const ObjectId target_id = find_relation_id(context, statement.table);
  const TableSchema* table = constraint.table;
  const ForeignKey* key = constraint.foreign_key;
  for (const TableSchema* ancestor : list_partition_ancestors(*context.catalog, *table)) {
    const auto source =
        std::ranges::find(ancestor->foreign_keys, key->inherited_id, &ForeignKey::id);
    if (table->id == target_id || source == ancestor->foreign_keys.end()) break;
    table = ancestor;
    key = &*source;
  }
  return table->id == target_id &&
         std::ranges::any_of(statement.actions, [&](const ast::TableAction& action) {
           const auto* drop = std::get_if<ast::DropConstraint>(&action);
           return drop != nullptr && drop->name == key->name;
         });
}

// Returns the tables that statement truncates or drops, or of which it drops a column. It can omit
// their partitions.
Result<std::set<ObjectId>> list_removal_targets(const SessionContext& context,
                                                const ast::DdlStatement& statement) {
  std::set<ObjectId> ids;
  if (const auto* truncation = std::get_if<ast::Truncate>(&statement.body)) {
    for (const TableSchema* table : TRY(list_truncated_tables(context, *truncation))) {
      ids.insert(table->id);
    }
  } else if (const auto* drop = std::get_if<ast::DropObjects>(&statement.body)) {
    for (const ast::QualifiedName& name : drop->names) {
      if (drop->kind == ast::ObjectKind::kTable) ids.insert(find_relation_id(context, name));
    }
  } else if (const auto* namespaces = std::get_if<ast::DropNamespaces>(&statement.body)) {
    for (const TableSchema* table : context.catalog->list_objects<TableSchema>()) {
      if (namespaces->cascades &&
          std::ranges::count(namespaces->names, context.catalog->get_namespace_of(table->id)) > 0)
        ids.insert(table->id);
    }
  } else if (const auto* alteration = std::get_if<ast::AlterTable>(&statement.body);
             alteration != nullptr && has_action<ast::DropColumn>(*alteration)) {
    ids.insert(find_relation_id(context, alteration->table));
  }
  return ids;
}

// Returns the table whose change has caused check.
ObjectId get_changed_table_id(const DeferredCheck& check, const ForeignKey& foreign_key) {
  return ForeignKeyEvent{.kind = check.kind}.is_parent_change() ? foreign_key.parent_table_id
                                                                : check.table_id;
}

}  // namespace

Result<void> enforce_foreign_keys(SessionContext& context) {
  if (context.foreign_key_events.get_event_count() == 0) return {};
  const auto restore_mode = validate_reads(context);
  context.statement->is_enforcing_foreign_keys = true;
  // In PostgreSQL, an action is a trigger.
  ++context.trigger_depth;
  const absl::Cleanup end_enforcement = [&] {
    context.statement->is_enforcing_foreign_keys = false;
    --context.trigger_depth;
    context.foreign_key_events.clear();
  };
  // Actions and checks run in the order of their events, as PostgreSQL's triggers do. An action
  // appends the events of its own changes, so a cascade of any depth needs no recursion.
  for (std::size_t index = 0; index < context.foreign_key_events.get_event_count();) {
    index = TRY(handle_event_group(context, index));
  }
  return {};
}

Result<void> run_deferred_checks(SessionContext& context, bool is_commit) {
  const auto restore_mode = validate_reads(context);
  std::set<ObjectId> completed_key_ids;
  const auto run_check = [&](const DeferredCheck& check, ForeignKeyReference constraint,
                             bool is_pending) -> Result<void> {
    if (!is_commit) {
      if (context.transaction_state.constraint_modes.is_deferred(*constraint.foreign_key))
        return {};
      if (is_pending) completed_key_ids.insert(check.foreign_key_id);
    }
    return run_deferred_check(context, check, constraint);
  };
  TRY(visit_deferred_checks(context, run_check));
  return add_completion_markers(context, completed_key_ids);
}

Result<void> check_no_deferred_keys(SessionContext& context, const ast::DdlStatement& statement) {
  const auto* alteration = std::get_if<ast::AlterTable>(&statement.body);
  if (context.transaction_state.execution.deferred_checks.get_added_count() == 0) return {};
  const std::set<ObjectId> targets = TRY(list_removal_targets(context, statement));
  if (alteration == nullptr && targets.empty()) return {};
  std::set<ObjectId> completed_key_ids;
  TRY(visit_deferred_checks(
      context,
      [&](const DeferredCheck& check, ForeignKeyReference constraint,
          bool is_pending) -> Result<void> {
        const ForeignKey& foreign_key = *constraint.foreign_key;
        if (alteration != nullptr && changes_column_type(context, *alteration, constraint)) {
          if (defers_parent_lock(context, check.kind) &&
              TRY(has_parent(context, {.constraint = constraint, .key = check.key}))) {
            completed_key_ids.insert(foreign_key.id);
            return {};
          }
          return make_error(
              ErrorCode::kObjectInUse,
              R"(cannot change a column type of table "{}" in a transaction that has )"
              R"(deferred a check of constraint "{}")",
              alteration->table.name, foreign_key.name);
        }
        const bool discards_check =
            (alteration != nullptr && drops_constraint(context, *alteration, constraint)) ||
            reaches_table(*context.catalog, targets, get_changed_table_id(check, foreign_key));
        if (!is_pending || !discards_check) return {};
        const auto restore_mode = validate_reads(context);
        Result<void> result = run_deferred_check(context, check, constraint);
        if (result || result.error()->code != ErrorCode::kForeignKeyViolation) return result;
        return make_error(ErrorCode::kObjectInUse,
                          R"(cannot {} while a deferred check of constraint "{}" is pending)",
                          statement.tag, foreign_key.name);
      }));
  return add_completion_markers(context, completed_key_ids);
}

}  // namespace quorate
