#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "sql/catalog/extensions.h"
#include "sql/parser/convert_ddl.h"
#include "sql/parser/convert_routine.h"
#include "sql/parser/format.h"
#include "sql/parser/keywords.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

// The values of LockStmt::mode grow with the strength of the lock.
constexpr int kRowExclusiveLockMode = 3;
constexpr int kShareUpdateExclusiveLockMode = 4;
constexpr int kShareLockMode = 5;
constexpr int kAccessExclusiveLockMode = 8;

template <typename Body>
Result<ast::UtilityStatement> wrap_statement(Result<Body> body) {
  return ast::UtilityStatement{TRY(std::move(body))};
}

// Returns the argument of SET TIME ZONE INTERVAL as a literal without field restrictions.
Result<std::string> convert_zone_interval(const TypeCast& cast) {
  TRY(reject_parameter(cast.arg));
  const ast::TypeName name = TRY(convert_type_name(*cast.typeName));
  const Type type = TRY(resolve_type(name.name, name.modifiers));
  const Value offset = TRY(parse_text(type, cast_node<A_Const>(cast.arg).val.sval.sval, {}));
  return fmt::format("INTERVAL '{}'", format_value(type.id, offset, {}));
}

Result<std::string> convert_setting_argument(const Node* argument) {
  TRY(reject_parameter(argument));
  if (get_tag(argument) != T_A_Const) return convert_zone_interval(cast_node<TypeCast>(argument));
  return convert_value_to_text(&cast_node<A_Const>(argument).val.node);
}

// prefix is "default_" for the modes of later transactions.
Result<std::vector<ast::SettingAssignment>> convert_transaction_modes(const List* options,
                                                                      std::string_view prefix) {
  std::vector<ast::SettingAssignment> modes;
  for (const DefElem* option : get_elements<DefElem>(options)) {
    modes.push_back({.name = fmt::format("{}{}", prefix, option->defname),
                     .value = TRY(convert_setting_argument(option->arg))});
  }
  return modes;
}

Result<ast::UtilityStatement> convert_transaction_statement(const TransactionStmt& statement) {
  using Kind = ast::SavepointCommand::Kind;
  const auto make_savepoint_command = [&](Kind kind) {
    return ast::UtilityStatement{ast::SavepointCommand{kind, statement.savepoint_name}};
  };
  switch (statement.kind) {
    case TRANS_STMT_BEGIN:
    case TRANS_STMT_START:
      return ast::UtilityStatement{ast::BeginTransaction{
          .modes = TRY(convert_transaction_modes(statement.options, "")),
          .tag = statement.kind == TRANS_STMT_BEGIN ? "BEGIN" : "START TRANSACTION"}};
    case TRANS_STMT_COMMIT:
    case TRANS_STMT_ROLLBACK:
      return ast::UtilityStatement{ast::EndTransaction{
          .commits = statement.kind == TRANS_STMT_COMMIT, .chains = statement.chain}};
    case TRANS_STMT_SAVEPOINT:
      return make_savepoint_command(Kind::kCreate);
    case TRANS_STMT_RELEASE:
      return make_savepoint_command(Kind::kRelease);
    case TRANS_STMT_ROLLBACK_TO:
      return make_savepoint_command(Kind::kRollBack);
    default:
      return make_unsupported_error("two-phase commit");
  }
}

// The result has no value for FROM CURRENT.
Result<ast::SettingAssignment> convert_assignment(const VariableSetStmt& statement) {
  ast::SettingAssignment assignment{.name = copy_string(statement.name)};
  if (assignment.name == "session_authorization") {
    TRY(reject_unsupported({{statement.kind == VAR_SET_VALUE, "SET SESSION AUTHORIZATION"}}));
    // Only SET ROLE can have changed the user.
    assignment.name = "role";
  }
  if (statement.kind == VAR_SET_VALUE) {
    std::vector<std::string> values;
    for (const Node* argument : get_elements(statement.args)) {
      values.push_back(TRY(convert_setting_argument(argument)));
      if (assignment.name == "search_path") values.back() = quote_identifier(values.back());
    }
    assignment.value = fmt::format("{}", fmt::join(values, ", "));
  }
  return assignment;
}

// pgbouncer sends exactly this to restore the reported default after another client's DateStyle.
constexpr std::string_view kPoolerDateStyleReset = "SET DateStyle='ISO, MDY'";

Result<ast::SetSettings> convert_set(const VariableSetStmt& statement, std::string_view text) {
  const bool is_reset = statement.kind == VAR_RESET || statement.kind == VAR_RESET_ALL;
  ast::SetSettings result{.is_local = statement.is_local,
                          .may_restore_date_style = text == kPoolerDateStyleReset,
                          .tag = is_reset ? "RESET" : "SET"};
  const std::string name = copy_string(statement.name);
  TRY(reject_unsupported({{statement.kind == VAR_SET_CURRENT, "SET FROM CURRENT"}}));
  if (name == "TRANSACTION SNAPSHOT") {
    result.snapshot_name = TRY(convert_setting_argument(get_elements(statement.args)[0]));
  } else if (statement.kind == VAR_SET_MULTI) {
    result.is_local = result.is_local || name == "TRANSACTION";
    result.assignments =
        TRY(convert_transaction_modes(statement.args, name == "TRANSACTION" ? "" : "default_"));
  } else {
    result.assignments.push_back(TRY(convert_assignment(statement)));
  }
  return result;
}

// role and database_name can be null.
Result<ast::SetInitialSetting> convert_initial_setting(const RoleSpec* role,
                                                       const char* database_name,
                                                       const VariableSetStmt& statement,
                                                       std::string tag) {
  TRY(reject_unsupported({{statement.kind == VAR_SET_MULTI, tag + " with transaction modes"}}));
  ast::SetInitialSetting result{.database_name = copy_string(database_name),
                                .assignment = TRY(convert_assignment(statement)),
                                .copies_current_value = statement.kind == VAR_SET_CURRENT,
                                .tag = std::move(tag)};
  if (role != nullptr) result.role_name = convert_role_name(*role);
  return result;
}

Result<ast::Prepare> convert_prepare(const PrepareStmt& statement) {
  ast::Prepare result{.name = statement.name, .query = TRY(convert_query(statement.query))};
  for (const TypeName* type : get_elements<TypeName>(statement.argtypes)) {
    result.parameter_types.push_back(TRY(convert_type_name(*type)));
  }
  return result;
}

ast::Discard convert_discard(const DiscardStmt& statement) {
  switch (statement.target) {
    case DISCARD_ALL:
      return {ast::Discard::Kind::kAll};
    case DISCARD_PLANS:
      return {ast::Discard::Kind::kPlans};
    case DISCARD_SEQUENCES:
      return {ast::Discard::Kind::kSequences};
    default:
      return {ast::Discard::Kind::kTemporary};
  }
}

Result<ast::DeclareCursor> convert_declare_cursor(const DeclareCursorStmt& statement) {
  const auto has_option = [&](unsigned option) {
    return (static_cast<unsigned>(statement.options) & option) != 0;
  };
  TRY(reject_unsupported({{has_option(CURSOR_OPT_BINARY), "a BINARY cursor"},
                          {has_option(CURSOR_OPT_SCROLL), "a SCROLL cursor"}}));
  return ast::DeclareCursor{.name = statement.portalname,
                            .query = TRY(convert_query(statement.query)),
                            .is_holdable = has_option(CURSOR_OPT_HOLD)};
}

Result<ast::Fetch> convert_fetch(const FetchStmt& statement) {
  TRY(reject_unsupported({{statement.direction != FETCH_FORWARD || statement.howMany <= 0,
                           "moving a cursor other than forward"}}));
  ast::Fetch result{.cursor_name = statement.portalname, .is_move = statement.ismove};
  if (statement.howMany != FETCH_ALL) result.row_count = statement.howMany;
  return result;
}

Result<ast::NoOperation> convert_vacuum(const VacuumStmt& statement) {
  ast::NoOperation result{.tag = statement.is_vacuumcmd ? "VACUUM" : "ANALYZE"};
  for (const VacuumRelation* relation : get_elements<VacuumRelation>(statement.rels)) {
    result.tables.push_back(TRY(convert_table_name(*relation->relation)));
  }
  return result;
}

// It is always installed, and a dump of PostgreSQL creates it.
constexpr std::string_view kBuiltInExtension = "pg_stat_statements";

Result<void> check_extension_name(std::string_view name) {
  if (name == kBuiltInExtension || find_available_extension(name) != nullptr) return {};
  return make_unsupported_error(fmt::format("CREATE EXTENSION {}", name));
}

Result<ast::UtilityStatement> convert_create_extension(const CreateExtensionStmt& statement) {
  constexpr const char* kTag = "CREATE EXTENSION";
  TRY(check_extension_name(statement.extname));
  if (statement.extname == kBuiltInExtension)
    return ast::UtilityStatement{ast::NoOperation{.tag = kTag}};
  ast::CreateExtension result{.name = {.name = statement.extname},
                              .if_not_exists = statement.if_not_exists};
  for (const DefElem* option : get_elements<DefElem>(statement.options)) {
    const std::string_view name = option->defname;
    if (name == "schema") result.name.schema = get_string(option->arg);
    if (name == "new_version" &&
        get_string(option->arg) != find_available_extension(statement.extname)->version) {
      return make_unsupported_error(
          fmt::format("version {} of {}", get_string(option->arg), statement.extname));
    }
  }
  return ast::UtilityStatement{ast::DdlStatement{std::move(result), kTag}};
}

Result<ast::NoOperation> convert_alter_view(const AlterTableStmt& statement) {
  for (const AlterTableCmd* command : get_elements<AlterTableCmd>(statement.cmds)) {
    TRY(reject_unsupported({{command->subtype != AT_SetRelOptions, "this form of ALTER VIEW"}}));
    for (const DefElem* option : get_elements<DefElem>(&cast_node<List>(command->def))) {
      TRY(check_security_option(*option));
    }
  }
  ast::NoOperation result{.tag = "ALTER VIEW"};
  if (!statement.missing_ok) result.tables.push_back(TRY(convert_table_name(*statement.relation)));
  return result;
}

Result<ast::UtilityStatement> convert_lock(const LockStmt& statement) {
  using Mode = ast::LockTables::Mode;
  ast::LockTables lock{.tables = TRY(convert_table_names(statement.relations)),
                       .is_conditional = statement.nowait};
  if (statement.mode < kRowExclusiveLockMode) lock.mode = Mode::kRowShare;
  if (statement.mode == kRowExclusiveLockMode) lock.mode = Mode::kRowExclusive;
  if (statement.mode == kShareUpdateExclusiveLockMode) lock.mode = Mode::kMaintenance;
  if (statement.mode == kShareLockMode) lock.mode = Mode::kShare;
  if (statement.mode == kAccessExclusiveLockMode) lock.mode = Mode::kAccessExclusive;
  return ast::UtilityStatement{std::move(lock)};
}

}  // namespace

Result<ast::UtilityStatement> convert_utility_statement(const Node* node,
                                                        std::string_view statement_text) {
  using Statement = ast::UtilityStatement;
  if (auto definition = TRY(convert_routine_statement(node)))
    return Statement{std::move(*definition)};
  if (auto definition = TRY(convert_publication_statement(node)))
    return Statement{std::move(*definition)};
  if (std::optional<ast::DdlStatement> change = TRY(convert_owner_change(node, statement_text))) {
    return Statement{std::move(*change)};
  }
  if (get_tag(node) == T_AlterTableStmt && cast_node<AlterTableStmt>(node).objtype == OBJECT_VIEW) {
    return wrap_statement(convert_alter_view(cast_node<AlterTableStmt>(node)));
  }
  if (get_tag(node) == T_CommentStmt && cast_node<CommentStmt>(node).objtype == OBJECT_EXTENSION) {
    // A dump repeats the fixed comment of each extension.
    TRY(check_extension_name(get_string(cast_node<CommentStmt>(node).object)));
    return Statement{ast::NoOperation{.tag = "COMMENT"}};
  }
  switch (get_tag(node)) {
    case T_TransactionStmt:
      return convert_transaction_statement(cast_node<TransactionStmt>(node));
    case T_VariableSetStmt:
      return wrap_statement(convert_set(cast_node<VariableSetStmt>(node), statement_text));
    case T_AlterRoleSetStmt: {
      const auto& statement = cast_node<AlterRoleSetStmt>(node);
      return wrap_statement(convert_initial_setting(statement.role, statement.database,
                                                    *statement.setstmt, "ALTER ROLE"));
    }
    case T_AlterDatabaseSetStmt: {
      const auto& statement = cast_node<AlterDatabaseSetStmt>(node);
      return wrap_statement(
          convert_initial_setting(nullptr, statement.dbname, *statement.setstmt, "ALTER DATABASE"));
    }
    case T_VariableShowStmt: {
      const std::string name = cast_node<VariableShowStmt>(node).name;
      return Statement{ast::ShowSetting{name == "all" ? "" : name}};
    }
    case T_PrepareStmt:
      return wrap_statement(convert_prepare(cast_node<PrepareStmt>(node)));
    case T_ExecuteStmt:
      return Statement{ast::Execute{cast_node<ExecuteStmt>(node).name,
                                    TRY(convert_expressions(cast_node<ExecuteStmt>(node).params))}};
    case T_DeallocateStmt:
      return Statement{ast::Deallocate{copy_string(cast_node<DeallocateStmt>(node).name)}};
    case T_DiscardStmt:
      return Statement{convert_discard(cast_node<DiscardStmt>(node))};
    case T_DeclareCursorStmt:
      return wrap_statement(convert_declare_cursor(cast_node<DeclareCursorStmt>(node)));
    case T_FetchStmt:
      return wrap_statement(convert_fetch(cast_node<FetchStmt>(node)));
    case T_ClosePortalStmt:
      return Statement{ast::CloseCursor{copy_string(cast_node<ClosePortalStmt>(node).portalname)}};
    case T_ConstraintsSetStmt: {
      const auto& statement = cast_node<ConstraintsSetStmt>(node);
      return Statement{
          ast::SetConstraints{TRY(convert_table_names(statement.constraints)), statement.deferred}};
    }
    case T_VacuumStmt:
      return wrap_statement(convert_vacuum(cast_node<VacuumStmt>(node)));
    case T_LockStmt:
      return convert_lock(cast_node<LockStmt>(node));
    case T_CreateExtensionStmt:
      return convert_create_extension(cast_node<CreateExtensionStmt>(node));
    case T_CheckPointStmt:
      return Statement{ast::NoOperation{.tag = "CHECKPOINT"}};
    case T_UnlistenStmt:
      return Statement{ast::Listen{
          .channel = copy_string(cast_node<UnlistenStmt>(node).conditionname), .is_removal = true}};
    case T_ListenStmt:
      return Statement{ast::Listen{.channel = cast_node<ListenStmt>(node).conditionname}};
    case T_NotifyStmt:
      return Statement{ast::Notify{cast_node<NotifyStmt>(node).conditionname,
                                   copy_string(cast_node<NotifyStmt>(node).payload)}};
    default:
      std::optional<ast::DdlStatement> ddl = TRY(convert_ddl_statement(node, statement_text));
      if (!ddl) return make_unsupported_error(get_command_name(statement_text));
      return Statement{std::move(*ddl)};
  }
}

Result<ast::RoutineOptions::Setting> convert_routine_setting(const VariableSetStmt& statement) {
  TRY(reject_unsupported({{statement.kind == VAR_SET_CURRENT, "SET FROM CURRENT"},
                          {statement.kind == VAR_SET_MULTI, "a routine with transaction modes"}}));
  auto [name, value] = TRY(convert_assignment(statement));
  return ast::RoutineOptions::Setting{std::move(name), std::move(value)};
}

}  // namespace quorate
