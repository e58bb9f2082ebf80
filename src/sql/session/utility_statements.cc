// The parts of StatementExecutor that execute an ast::UtilityStatement.

#include <array>
#include <limits>

#include "sql/binder/binder.h"
#include "sql/context/notification_listener.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/table_removals.h"
#include "sql/ddl/temporary_definitions.h"
#include "sql/evaluator/row_expression.h"
#include "sql/foreign_key/after_triggers.h"
#include "sql/foreign_key/referential_actions.h"
#include "sql/plan/privileges.h"
#include "sql/plpgsql/interpreter.h"
#include "sql/plpgsql/routine_calls.h"
#include "sql/session/implicit_locks.h"
#include "sql/session/initial_settings.h"
#include "sql/session/lock_tables.h"
#include "sql/session/statement_executor.h"
#include "sql/table/code_owner.h"
#include "sql/table/table_triggers.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

CommandTag make_counted_tag(std::string_view name, std::uint64_t count) {
  return {.name = name, .count = CommandTag::Count::kFixed, .fixed_count = count};
}

bool may_drop_constraint(const ast::DdlStatement& statement) {
  const auto* alteration = std::get_if<ast::AlterTable>(&statement.body);
  if (alteration == nullptr) return std::holds_alternative<ast::DropObjects>(statement.body);
  return std::ranges::any_of(alteration->actions, [](const ast::TableAction& action) {
    const auto* nullability = std::get_if<ast::SetColumnNotNull>(&action);
    return (nullability != nullptr && !nullability->is_not_null) ||
           std::holds_alternative<ast::DropConstraint>(action) ||
           std::holds_alternative<ast::DropColumn>(action);
  });
}

Result<void> fire_truncate_triggers(SessionContext& context, const ast::DdlStatement& statement,
                                    bool is_before) {
  const auto* truncation = std::get_if<ast::Truncate>(&statement.body);
  if (truncation == nullptr) return {};
  TRY(check_ddl_privileges(context, statement));
  // A trigger can replace the catalog.
  const std::shared_ptr<const Catalog> catalog = context.get_catalog();
  return run_modifying_statement(context, [&]() -> Result<void> {
    for (const TableSchema* table : TRY(list_truncated_tables(context, *truncation))) {
      TRY(TableTriggers(*table, TriggerEvent::kTruncate).fire_for_statement(context, is_before));
    }
    return {};
  });
}

// ALTER TABLE can evaluate the defaults and check constraints of its table, and LIKE copies them.
Result<void> check_used_expressions(SessionContext& context, const ast::DdlStatement& statement) {
  const auto check_table = [&](const ast::QualifiedName& name) {
    const std::optional<Relation> relation =
        context.catalog->find_relation(name.schema, name.name, context.get_search_path());
    const auto* table = relation ? get_relation_as<TableSchema>(*relation) : nullptr;
    return table == nullptr ? Result<void>() : check_expression_owner(context, *table);
  };
  if (const auto* alteration = std::get_if<ast::AlterTable>(&statement.body))
    return check_table(alteration->table);
  if (const auto* creation = std::get_if<ast::CreateTable>(&statement.body)) {
    for (const ast::LikeClause& clause : creation->like_clauses) {
      if (clause.copies_checks || clause.copies_defaults) TRY(check_table(clause.source));
    }
  }
  return {};
}

Result<std::vector<plan::Expression>> bind_arguments(const ast::Execute& statement,
                                                     std::span<const Type> types,
                                                     SessionContext& context) {
  std::vector<plan::Expression> arguments;
  arguments.reserve(types.size());
  for (const ast::Expression& argument : statement.arguments) {
    const Type type = types[arguments.size()];
    const auto* literal = std::get_if<ast::Literal>(&argument.node);
    // Only an array of a domain gives an array parameter a typmod, which a cast would not read.
    if (literal != nullptr && literal->kind == ast::Literal::Kind::kString &&
        is_array_type(type.id) && type.typmod != kNoTypmod && !type.is_domain()) {
      arguments.push_back(plan::make_expression(
          plan::Constant{TRY(parse_text(type, literal->text, context.evaluation))}, type));
    } else {
      arguments.push_back(
          TRY(bind_row_expression(argument, context, nullptr, type, "EXECUTE parameters")));
    }
  }
  return arguments;
}

// A deferred trigger that fires inside a SECURITY DEFINER routine can have the caller's role.
bool runs_as_definer(const SessionContext& context) {
  return context.definer_depth > 0 && context.role_id == kSuperuserId;
}

bool calls_routine(const plan::Expression& root) {
  return plan::contains_expression(root, [](const plan::Expression& expression) {
    const auto* call = expression.get_if<plan::SystemCall>();
    return call != nullptr && call->function->routine;
  });
}

bool may_check_rows(const ast::DdlStatement& statement) {
  // A new partition checks the rows of the default partition.
  if (const auto* creation = std::get_if<ast::CreateTable>(&statement.body))
    return creation->partition_of.has_value();
  return std::holds_alternative<ast::AlterTable>(statement.body) ||
         std::holds_alternative<ast::CreateIndex>(statement.body) ||
         std::holds_alternative<ast::AttachPartition>(statement.body);
}

// The commit cannot repeat the scan of such a constraint, and discards the values that it missed.
bool drops_scanned_column(const SessionContext& context, const Catalog& old_catalog) {
  const Catalog& committed_catalog = *context.transaction_state.execution.snapshot_catalog;
  return std::ranges::any_of(context.used_trees.get_altered_table_ids(), [&](ObjectId id) {
    const auto* committed_table = committed_catalog.find_object<TableSchema>(id);
    const auto* old_table = old_catalog.find_object<TableSchema>(id);
    const auto* table = context.catalog->find_object<TableSchema>(id);
    return committed_table != nullptr && old_table != nullptr && table != nullptr &&
           table != old_table &&
           drops_newly_constrained_column(*committed_table, *old_table, *table);
  });
}

void record_target_table(SessionContext& context, const ast::DdlStatement& statement) {
  const ast::QualifiedName* name = nullptr;
  if (const auto* body = std::get_if<ast::AlterTable>(&statement.body)) name = &body->table;
  if (const auto* body = std::get_if<ast::CreateIndex>(&statement.body)) name = &body->table;
  if (name == nullptr) return;
  const std::optional<Relation> relation =
      context.catalog->find_relation(name->schema, name->name, context.get_search_path());
  const auto* table = relation ? get_relation_as<TableSchema>(*relation) : nullptr;
  if (table != nullptr && !is_temporary_id(table->id))
    context.sequences.get_replaced_counters().record_target_table(table->id);
}

}  // namespace

Result<CommandTag> StatementExecutor::execute_utility(const ast::DdlStatement& statement,
                                                      Portal& portal) {
  if (context_.statement->forbids_schema_changes) {
    return make_error(
        ErrorCode::kFeatureNotSupported,
        "{} inside a statement that changes rows or calls a stable function is not supported",
        statement.tag);
  }
  const bool is_standalone = is_standalone_;
  const bool follows_write = context_.transaction_state.execution.has_writing_statement;
  TRY(prepare_write(statement.tag));
  // A statement with IF EXISTS or IF NOT EXISTS may change nothing.
  if (!has_only_temporary_targets(context_, statement)) TRY(context_.record_catalog_read());
  TRY(check_used_expressions(context_, statement));
  TRY(fire_truncate_triggers(context_, statement, /*is_before=*/true));
  TRY(check_no_deferred_keys(context_, statement));
  // The commit does not repeat the scan of a constraint that no longer exists.
  if (context_.settings.is_serializable() && may_drop_constraint(statement))
    context_.used_trees.lock_schema_scans();
  const DdlParameters parameters{portal.statement->get_parameter_types(), portal.parameters};
  DdlResult result;
  const auto execute = [&]() -> Result<void> {
    result =
        TRY(execute_ddl(statement, parameters, context_, context_.get_catalog(), is_standalone));
    return {};
  };
  const auto record_locks = [&](const Catalog& old_catalog) -> Result<void> {
    // A catalog write starts the validation of later reads too.
    if (context_.settings.get_isolation() == IsolationLevel::kReadCommitted &&
        record_implicit_locks(context_, statement, old_catalog) && !is_standalone &&
        !context_.has_changed_shared_catalog()) {
      TRY(transactions_.begin_statement(StatementKind::kLocking));
    }
    return {};
  };
  const auto* creation = std::get_if<ast::CreateTableAs>(&statement.body);
  if (creation != nullptr && has_only_temporary_targets(context_, statement)) {
    // It is no schema change, so its query has the snapshot and the row turns of any other.
    const std::shared_ptr<PreparedStatement> query =
        TRY(prepare_statement(std::make_shared<ParsedStatement>(
            portal.statement->get_parsed().get_source(), ast::Statement{creation->query},
            std::vector(parameters.types.begin(), parameters.types.end()))));
    const std::shared_ptr<CachedPlan> plan =
        TRY(transactions_.begin_query(*query, /*may_change_columns=*/true));
    TRY(transactions_.may_use_rows(*plan) ? transactions_.run_waiting_statement(plan.get(), execute)
                                          : execute());
    if (plan->kind == StatementKind::kLocking && result.row_count == 0)
      TRY(context_.transaction->confirm_statement());
  } else {
    if (creation != nullptr && follows_write) TRY(transactions_.move_command_snapshot());
    if (follows_write && may_check_rows(statement) &&
        !has_only_temporary_targets(context_, statement)) {
      // A conflict keeps the snapshot. The commit reports it, and records the tables for a freeze.
      Result<void> move = transactions_.move_command_snapshot();
      if (!move && move.error()->code != ErrorCode::kSerializationFailure) TRY(std::move(move));
    }
    Result<void> execution = execute();
    if (!execution && follows_table_lock(execution.error()->code))
      TRY(record_locks(*context_.get_catalog()));
    TRY(std::move(execution));
  }
  TRY(check_no_table_in_use(context_, *result.catalog));
  for (const ErrorFields& notice : result.notices) {
    context_.add_notice(NoticeSeverity::kNotice, notice);
  }
  const auto* index_creation = std::get_if<ast::CreateIndex>(&statement.body);
  const bool is_unnamed_index = index_creation != nullptr && index_creation->index.name.empty();
  index_statement_ = is_standalone && is_unnamed_index ? portal.statement : nullptr;
  const std::optional<std::uint64_t> row_count = result.row_count;
  const auto* routine = result.catalog->find_object<RoutineSchema>(result.routine_id);
  const std::shared_ptr<const Catalog> old_catalog = context_.get_catalog();
  transactions_.apply_schema_change(std::move(result));
  record_target_table(context_, statement);
  if (drops_scanned_column(context_, *old_catalog)) context_.used_trees.lock_schema_scans();
  if (row_count) context_.used_trees.record_query_under_locks();
  TRY(record_locks(*old_catalog));
  if (transactions_.is_interactive())
    TRY(context_.sequences.get_replaced_counters().mark_changed_sequences());
  if (routine != nullptr) TRY(plpgsql::validate_routine(context_, *routine));
  TRY(fire_truncate_triggers(context_, statement, /*is_before=*/false));
  return row_count ? make_counted_tag("SELECT", *row_count) : CommandTag{statement.tag};
}

Result<CommandTag> StatementExecutor::execute_utility(const ast::BeginTransaction& statement,
                                                      Portal& /*portal*/) {
  TRY(transactions_.begin_block(statement));
  return CommandTag{statement.tag};
}

Result<CommandTag> StatementExecutor::execute_utility(const ast::EndTransaction& statement,
                                                      Portal& /*portal*/) {
  if (statement.commits) TRY(hold_cursors());
  return CommandTag{TRY(transactions_.end_block(statement)) ? "COMMIT" : "ROLLBACK"};
}

Result<CommandTag> StatementExecutor::execute_utility(const ast::SavepointCommand& statement,
                                                      Portal& /*portal*/) {
  constexpr std::array<std::string_view, 3> kTags = {"SAVEPOINT", "RELEASE", "ROLLBACK"};
  TRY(transactions_.execute_savepoint_command(statement));
  return CommandTag{kTags[static_cast<std::size_t>(statement.kind)]};
}

Result<CommandTag> StatementExecutor::execute_utility(const ast::SetSettings& statement,
                                                      Portal& portal) {
  if (statement.is_local && is_standalone_) {
    context_.add_warning(ErrorCode::kNoActiveSqlTransaction,
                         "SET LOCAL and SET TRANSACTION can only be used in transaction blocks");
  }
  if (statement.snapshot_name) {
    TRY(transactions_.check_snapshot_import());
    TRY(transactions_.import_snapshot(
        TRY(context_.shared.writer.exported_snapshots.resolve_snapshot(*statement.snapshot_name))));
  }
  // pgbouncer sends one Query message of SET statements, between transactions.
  const std::string& message = *portal.statement->get_parsed().get_source();
  const bool has_pooler_format = !portal.commits_at_sync &&
                                 transactions_.get_status() == TransactionStatus::kIdle &&
                                 message.starts_with("SET ") && message.ends_with("';");
  if (statement.may_restore_date_style &&
      TRY(context_.settings.try_restore_date_style(has_pooler_format))) {
    return CommandTag{statement.tag};
  }
  for (const auto& [name, value] : statement.assignments) {
    if (name.empty()) {
      context_.settings.reset_all();
    } else {
      if (is_privileged_setting(name)) TRY(transactions_.refresh_catalog());
      TRY(context_.settings.set_value(name, value, statement.is_local,
                                      transactions_.has_fixed_modes()));
    }
  }
  if (statement.is_local) TRY(context_.settings.check_interactive_modes());
  return CommandTag{statement.tag};
}

Result<CommandTag> StatementExecutor::execute_utility(const ast::SetInitialSetting& statement,
                                                      Portal& /*portal*/) {
  TRY(prepare_write(statement.tag));
  transactions_.apply_schema_change(TRY(set_initial_setting(statement, context_)));
  return CommandTag{statement.tag};
}

Result<CommandTag> StatementExecutor::execute_utility(const ast::SetConstraints& statement,
                                                      Portal& /*portal*/) {
  if (is_standalone_) {
    context_.add_warning(ErrorCode::kNoActiveSqlTransaction,
                         "SET CONSTRAINTS can only be used in transaction blocks");
  }
  TRY(transactions_.refresh_catalog());
  TRY(context_.transaction_state.constraint_modes.set_modes(context_, statement));
  TRY(fire_deferred_triggers(context_, /*is_commit=*/false));
  // An unfinished query would keep the check from being repeated after a wait.
  if (context_.row_waiter != nullptr &&
      context_.transaction_state.execution.deferred_checks.get_added_count() > 0) {
    TRY(portals_.buffer_portals_without_side_effects());
  }
  TRY(transactions_.check_deferred_constraints(/*is_commit=*/false));
  return CommandTag{"SET CONSTRAINTS"};
}

Result<CommandTag> StatementExecutor::execute_utility(const ast::ShowSetting& statement,
                                                      Portal& portal) {
  if (!statement.name.empty()) {
    const SettingValue setting = TRY(context_.settings.get_setting(statement.name));
    TRY(portal.rows.add_row(context_, std::array{Value::from_string(setting.value)}));
    return CommandTag{"SHOW"};
  }
  for (const SettingDefinition& definition : get_setting_definitions()) {
    const SettingValue setting = TRY(context_.settings.get_setting(definition.name));
    TRY(portal.rows.add_row(context_, std::array{Value::from_string(setting.name),
                                                 Value::from_string(setting.value), Value()}));
  }
  return CommandTag{"SHOW"};
}

Result<CommandTag> StatementExecutor::execute_utility(const ast::Prepare& statement,
                                                      Portal& portal) {
  std::vector<Type> types;
  types.reserve(statement.parameter_types.size());
  TRY(transactions_.refresh_catalog());
  for (const ast::TypeName& name : statement.parameter_types) {
    const Type type = TRY(resolve_type_name(context_, name));
    types.push_back(type.is_domain() ? type : Type{type.id});
  }
  auto parsed =
      std::make_shared<ParsedStatement>(portal.statement->get_parsed().get_source(),
                                        ast::Statement{statement.query}, std::move(types));
  const std::shared_ptr<PreparedStatement> prepared = TRY(prepare_statement(std::move(parsed)));
  const ParsedStatement& command = portal.statement->get_parsed();
  TRY(statements_.add_statement(statement.name, prepared, command.get_text()));
  record_described_relations(context_, *prepared);
  if (runs_as_definer(context_)) {
    std::erase_if(definer_statements_, [](const auto& entry) { return entry.second.expired(); });
    definer_statements_[statement.name] = prepared;
  }
  return CommandTag{"PREPARE"};
}

Result<CommandTag> StatementExecutor::execute_utility(const ast::Execute& statement,
                                                      Portal& portal) {
  const std::shared_ptr<PreparedStatement> target = TRY(statements_.get_statement(statement.name));
  const ParsedStatement& parsed = target->get_parsed();
  if (!parsed.has_plan() || parsed.find_utility<ast::DeclareCursor>() != nullptr) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      R"(EXECUTE of "{}", which is not a query, is not supported)", statement.name);
  }
  const std::span<const Type> types = target->get_parameter_types();
  if (statement.arguments.size() != types.size()) {
    return make_error(ErrorCode::kSyntaxError,
                      R"(prepared statement "{}" has {} parameters, but {} were given)",
                      statement.name, types.size(), statement.arguments.size());
  }
  if (runs_as_definer(context_) && !is_superuser(*context_.catalog, context_.session_role_id)) {
    const auto entry = definer_statements_.find(statement.name);
    if (entry == definer_statements_.end() || entry->second.lock() != target) {
      return make_error(ErrorCode::kInsufficientPrivilege,
                        R"(permission denied: prepared statement "{}" belongs to another role, )"
                        "and cannot run in a SECURITY DEFINER routine",
                        statement.name);
    }
  }
  TRY(transactions_.acquire_snapshot());
  std::vector<plan::Expression> arguments = TRY(bind_arguments(statement, types, context_));
  // The arguments are a part of the statement, and read at its snapshot.
  const std::shared_ptr<const Catalog> old_catalog = context_.get_catalog();
  portal.plan = TRY(transactions_.begin_query(*target, /*may_change_columns=*/false,
                                              std::ranges::any_of(arguments, calls_routine)));
  if (context_.get_catalog() != old_catalog)
    arguments = TRY(bind_arguments(statement, types, context_));
  std::vector<Value> parameters;
  for (plan::Expression& argument : arguments) {
    // A replay would not evaluate the argument again.
    if (plan::is_volatile(argument) || calls_routine(argument))
      context_.transaction_state.replay_log.stop_recording();
    parameters.push_back(TRY(RowExpression(std::move(argument)).evaluate(context_)));
  }
  return start_query(target, parameters, portal);
}

Result<CommandTag> StatementExecutor::execute_utility(const ast::Deallocate& statement,
                                                      Portal& /*portal*/) {
  if (statement.name.empty()) {
    statements_.remove_named_statements();
    return CommandTag{"DEALLOCATE ALL"};
  }
  TRY(statements_.get_statement(statement.name));
  statements_.remove_statement(statement.name);
  return CommandTag{"DEALLOCATE"};
}

Result<CommandTag> StatementExecutor::execute_utility(const ast::Discard& statement,
                                                      Portal& portal) {
  switch (statement.kind) {
    case ast::Discard::Kind::kPlans:
      return CommandTag{"DISCARD PLANS"};
    case ast::Discard::Kind::kTemporary:
      if (context_.get_catalog()->has_temporary_objects())
        TRY(drop_all_temporary_objects("DISCARD TEMP"));
      return CommandTag{"DISCARD TEMP"};
    case ast::Discard::Kind::kSequences:
      context_.sequences.discard_values();
      return CommandTag{"DISCARD SEQUENCES"};
    case ast::Discard::Kind::kAll:
      break;
  }
  if (transactions_.get_status() != TransactionStatus::kIdle ||
      context_.transaction_state.has_other_statement) {
    return make_error(ErrorCode::kActiveSqlTransaction,
                      "DISCARD ALL cannot run inside a transaction block");
  }
  context_.sequences.discard_values();
  TRY(context_.settings.set_value("role", {}, /*is_local=*/false, /*has_snapshot=*/false));
  context_.settings.reset_all();
  // As in PostgreSQL, a later error of the pipeline does not undo the reset. The transaction
  // continues, so it keeps its modes.
  const Settings::Snapshot settings = context_.settings.get_snapshot();
  context_.settings.commit();
  context_.settings.restore_snapshot(settings);
  statements_.remove_named_statements();
  if (SessionLocks* locks = context_.find_locks()) locks->release_session_locks();
  if (context_.listener) context_.listener->remove_all_channels();
  portals_.close_named_portals();
  if (context_.temporary_objects) {
    // Only a portal that has started at its Bind can have taken a snapshot.
    if (transactions_.has_snapshot()) {
      TRY(drop_all_temporary_objects("DISCARD ALL"));
    } else {
      transactions_.discard_temporary_objects();
    }
  }
  // PostgreSQL commits here, so the next statement of a pipeline is the first of a transaction.
  if (portal.commits_at_sync && !transactions_.has_snapshot())
    context_.transaction_state.has_statement = false;
  return CommandTag{"DISCARD ALL"};
}

Result<void> StatementExecutor::drop_all_temporary_objects(std::string_view command) {
  TRY(prepare_write(command));
  std::shared_ptr<const Catalog> catalog =
      TRY(drop_temporary_objects(context_, context_.get_catalog(), /*is_commit=*/false));
  TRY(check_no_table_in_use(context_, *catalog));
  context_.set_catalog(std::move(catalog));
  return {};
}

Result<CommandTag> StatementExecutor::execute_utility(const ast::DeclareCursor& statement,
                                                      Portal& portal) {
  if (!statement.is_holdable && is_standalone_ && !context_.transaction_state.has_other_statement) {
    return make_error(ErrorCode::kNoActiveSqlTransaction,
                      "DECLARE CURSOR can only be used in transaction blocks");
  }
  if (portal.statement->get_latest_plan()->is_modifying) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "a data-modifying statement in a cursor is not supported");
  }
  const std::shared_ptr<Portal> cursor =
      TRY(portals_.create_portal(statement.name, portal.statement));
  cursor->creation_time = context_.evaluation.statement_timestamp;
  cursor->parameters = portal.parameters;
  cursor->parameter_catalog = portal.parameter_catalog;
  if (!TRY(try_defer_portal(*cursor, /*may_change_columns=*/true))) {
    cursor->starts_before_fetch = true;
    cursor->tag = TRY(start_query(cursor->statement, cursor->parameters, *cursor));
    cursor->rows.suspend_execution();
  }
  cursor->is_holdable = statement.is_holdable;
  return CommandTag{"DECLARE CURSOR"};
}

Result<CommandTag> StatementExecutor::execute_utility(const ast::Fetch& statement, Portal& portal) {
  const std::shared_ptr<Portal> cursor = TRY(portals_.get_portal(statement.cursor_name));
  if (cursor->snapshot && !cursor->tag) cursor->tag = TRY(start_deferred_query(*cursor));
  if (!cursor->tag) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      R"(FETCH from portal "{}", which has not been executed, is not supported)",
                      statement.cursor_name);
  }
  const std::uint64_t limit =
      statement.row_count.value_or(std::numeric_limits<std::uint64_t>::max());
  std::uint64_t row_count = 0;
  TRY(read_portal(*cursor, limit, [&]() -> Result<void> {
    for (; row_count < limit; ++row_count) {
      const std::optional<std::span<const Value>> row = TRY(cursor->rows.read_row());
      if (!row) break;
      if (!statement.is_move) TRY(portal.rows.add_row(context_, *row));
    }
    return {};
  }));
  return statement.is_move ? make_counted_tag("MOVE", row_count)
                           : CommandTag{.name = "FETCH", .count = CommandTag::Count::kSentRows};
}

Result<CommandTag> StatementExecutor::execute_utility(const ast::CloseCursor& statement,
                                                      Portal& /*portal*/) {
  if (statement.name.empty()) {
    portals_.close_named_portals();
    return CommandTag{"CLOSE CURSOR ALL"};
  }
  TRY(portals_.get_portal(statement.name));
  portals_.close_portal(statement.name);
  return CommandTag{"CLOSE CURSOR"};
}

Result<CommandTag> StatementExecutor::execute_utility(const ast::DoBlock& statement,
                                                      Portal& /*portal*/) {
  StatementFrame& frame = *context_.statement;
  frame.nested_access = TableAccess::kFull;
  const Result<void> result = plpgsql::execute_program(statement.body, context_);
  frame.nested_access = TableAccess::kRead;
  return result.map([] { return CommandTag{"DO"}; });
}

Result<CommandTag> StatementExecutor::execute_utility(const ast::NoOperation& statement,
                                                      Portal& /*portal*/) {
  if (!statement.tables.empty()) TRY(transactions_.refresh_catalog());
  for (const ast::QualifiedName& table : statement.tables) {
    TRY(context_.resolve_visible_relation(table.schema, table.name));
  }
  return CommandTag{statement.tag};
}

Result<CommandTag> StatementExecutor::execute_utility(const ast::Listen& statement,
                                                      Portal& /*portal*/) {
  if (!statement.is_removal) {
    if (!context_.listener) context_.listener = std::make_unique<NotificationListener>(context_);
    TRY(context_.listener->prepare_channel(statement.channel));
  }
  if (context_.listener) context_.listener->add_change(statement.channel, statement.is_removal);
  return CommandTag{statement.is_removal ? "UNLISTEN" : "LISTEN"};
}

// A replay repeats the nested query.
Result<CommandTag> StatementExecutor::execute_utility(const ast::Notify& statement,
                                                      Portal& /*portal*/) {
  TRY(context_.check_writable("NOTIFY"));
  const std::array parameters{Value::from_string(statement.channel),
                              Value::from_string(statement.payload)};
  const std::shared_ptr<ParsedStatement> query =
      TRY(context_.shared.statements.get_statement("SELECT pg_catalog.pg_notify($1, $2)", {}));
  StatementFrame& frame = *context_.statement;
  frame.nested_access = TableAccess::kFull;
  const Result<void> result = transactions_.run_with_provisional_snapshot([&]() -> Result<void> {
    TRY(context_.nested->execute_statement(
        {query, parameters}, [](std::span<const Value>) -> Result<bool> { return true; }));
    return {};
  });
  frame.nested_access = TableAccess::kRead;
  return result.map([] { return CommandTag{"NOTIFY"}; });
}

Result<CommandTag> StatementExecutor::execute_utility(const ast::LockTables& statement,
                                                      Portal& portal) {
  const bool is_only_statement = is_standalone_ && !context_.transaction_state.has_other_statement;
  // One snapshot is consistent without a lock. pg_dump takes one on each table.
  const bool only_reads_one_snapshot =
      context_.settings.is_read_only() &&
      context_.settings.get_isolation() != IsolationLevel::kReadCommitted;
  if (statement.mode < ast::LockTables::Mode::kMaintenance &&
      (is_only_statement || only_reads_one_snapshot)) {
    // The tag of that result points into the temporary statement.
    TRY(execute_utility(ast::NoOperation{statement.tables, "LOCK TABLE"}, portal));
    return CommandTag{"LOCK TABLE"};
  }
  if (is_only_statement) {
    return make_error(ErrorCode::kNoActiveSqlTransaction,
                      "LOCK TABLE can only be used in transaction blocks");
  }
  TRY(portals_.buffer_running_portals());
  TRY(lock_tables(statement, context_, transactions_));
  for (const ast::QualifiedName& name : statement.tables) {
    record_described_relation(
        context_, get_relation_id(TRY(context_.resolve_visible_relation(name.schema, name.name))));
  }
  return CommandTag{"LOCK TABLE"};
}

}  // namespace quorate
