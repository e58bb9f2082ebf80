#include "sql/parser/convert_routine.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "sql/parser/convert_ddl.h"

namespace quorate {
namespace {

using OptionalStatement = std::optional<ast::DdlStatement>;

bool is_routine_type(ObjectType type) {
  return type == OBJECT_FUNCTION || type == OBJECT_PROCEDURE || type == OBJECT_ROUTINE;
}

std::string make_tag(std::string_view verb, ObjectType type) {
  if (type == OBJECT_ROUTINE) return fmt::format("{} ROUTINE", verb);
  return fmt::format("{} {}", verb, type == OBJECT_FUNCTION ? "FUNCTION" : "PROCEDURE");
}

// Splits [schema.]table.member into the table and the member.
Result<std::pair<ast::QualifiedName, std::string>> convert_member_name(const List* names) {
  const std::vector<std::string> parts = convert_strings(names);
  if (parts.size() < 2) return make_syntax_error("the name must be qualified by its table");
  TRY(reject_unsupported({{parts.size() > 3, "a database-qualified name"}}));
  return std::pair(ast::QualifiedName{parts.size() == 3 ? parts[0] : "", parts[parts.size() - 2]},
                   parts.back());
}

Result<ast::ParameterType> convert_parameter_type(TypeName type) {
  type.setof = false;
  if (!type.pct_type) return ast::ParameterType{.name = TRY(convert_type_name(type))};
  auto [table, column] = TRY(convert_member_name(type.names));
  return ast::ParameterType{{.schema = table.schema, .name = table.name}, std::move(column)};
}

Result<ast::RoutineName> convert_routine_name(const void* node, ObjectType type) {
  const auto& object = cast_node<ObjectWithArgs>(node);
  ast::RoutineName name{.name = TRY(convert_qualified_name(object.objname))};
  if (type != OBJECT_ROUTINE) name.is_procedure = type == OBJECT_PROCEDURE;
  if (object.args_unspecified) return name;
  std::vector<ast::ParameterType>& types = name.input_types.emplace();
  for (const TypeName* argument : get_elements<TypeName>(object.objargs)) {
    types.push_back(TRY(convert_parameter_type(*argument)));
  }
  return name;
}

Result<std::uint32_t> convert_estimate(const DefElem& option) {
  constexpr double kMaxEstimate = 1e9;
  double value = 0;
  if (!absl::SimpleAtod(convert_value_to_text(option.arg), &value) || value <= 0) {
    return make_error(ErrorCode::kInvalidParameterValue, "{} must be positive", option.defname);
  }
  return static_cast<std::uint32_t>(std::ceil(std::min(value, kMaxEstimate)));
}

Result<void> convert_option(const DefElem& option, ast::RoutineOptions& options) {
  const std::string_view name = option.defname;
  if (name == "volatility") {
    options.volatility = static_cast<RoutineVolatility>(get_string(option.arg).front());
  } else if (name == "strict") {
    options.is_strict = TRY(convert_boolean_option(option));
  } else if (name == "security") {
    options.is_security_definer = TRY(convert_boolean_option(option));
  } else if (name == "leakproof") {
    options.is_leakproof = TRY(convert_boolean_option(option));
  } else if (name == "parallel") {
    const std::string_view safety = get_string(option.arg);
    if (safety != "safe" && safety != "restricted" && safety != "unsafe") {
      return make_syntax_error("PARALLEL must be SAFE, RESTRICTED or UNSAFE", option.location);
    }
    options.parallel_safety = safety;
  } else if (name == "cost" || name == "rows") {
    (name == "cost" ? options.cost : options.row_count) = TRY(convert_estimate(option));
  } else if (name == "set") {
    // Each clause copies all settings of the session at each call.
    constexpr std::size_t kMaxSettingCount = 256;
    if (options.settings.size() == kMaxSettingCount) {
      return make_error(ErrorCode::kProgramLimitExceeded,
                        "a routine definition can have at most {} SET clauses", kMaxSettingCount);
    }
    options.settings.push_back(
        TRY(convert_routine_setting(cast_node<VariableSetStmt>(option.arg))));
  } else if (name != "as" && name != "language") {
    return make_unsupported_error(fmt::format(R"(the routine option "{}")", name), option.location);
  }
  return {};
}

Result<ast::RoutineOptions> convert_options(const List* list) {
  ast::RoutineOptions options;
  std::set<std::string_view> names;
  for (const DefElem* option : get_elements<DefElem>(list)) {
    const std::string_view name = option->defname;
    if (name != "set" && !names.insert(name).second) {
      return make_syntax_error("conflicting or redundant options", option->location);
    }
    TRY(convert_option(*option, options));
  }
  return options;
}

Result<void> convert_body(const CreateFunctionStmt& statement, ast::CreateRoutine& routine) {
  TRY(reject_unsupported(
      {{statement.sql_body != nullptr, "a routine body with RETURN or BEGIN ATOMIC"}}));
  std::string_view language;
  std::vector<std::string> sources;
  for (const DefElem* option : get_elements<DefElem>(statement.options)) {
    const std::string_view name = option->defname;
    if (name == "language") language = get_string(option->arg);
    if (name == "as") sources = convert_strings(&cast_node<List>(option->arg));
  }
  if (!language.empty() && language != "sql" && language != "plpgsql") {
    return make_unsupported_error(fmt::format(R"(language "{}")", language));
  }
  if (language.empty() || sources.size() != 1) {
    return make_error(kInvalidFunctionDefinition, "a routine needs a language and one body");
  }
  routine.language = language == "sql" ? RoutineLanguage::kSql : RoutineLanguage::kPlpgsql;
  routine.source = std::move(sources.front());
  return {};
}

Result<OptionalStatement> convert_creation(const CreateFunctionStmt& statement) {
  ast::CreateRoutine routine{.name = TRY(convert_qualified_name(statement.funcname)),
                             .replaces = statement.replace,
                             .is_procedure = statement.is_procedure};
  routine.options = TRY(convert_options(statement.options));
  TRY(convert_body(statement, routine));
  for (const auto* node : get_elements<FunctionParameter>(statement.parameters)) {
    ast::CreateRoutine::Parameter& parameter = routine.parameters.emplace_back();
    parameter.name = copy_string(node->name);
    parameter.type = TRY(convert_parameter_type(*node->argType));
    if (node->argType->setof)
      return make_error(kInvalidFunctionDefinition, "a parameter cannot be a set");
    if (node->mode != FUNC_PARAM_DEFAULT) parameter.mode = static_cast<ParameterMode>(node->mode);
    parameter.default_value = TRY(convert_optional_expression(node->defexpr));
  }
  if (statement.returnType != nullptr) {
    routine.result_type = TRY(convert_parameter_type(*statement.returnType));
    routine.returns_set = statement.returnType->setof;
  }
  return ast::DdlStatement{
      std::move(routine),
      make_tag("CREATE", statement.is_procedure ? OBJECT_PROCEDURE : OBJECT_FUNCTION)};
}

Result<OptionalStatement> make_alteration(const void* name, ObjectType type,
                                          ast::RoutineOptions options) {
  if (!is_routine_type(type)) return std::nullopt;
  std::string tag = options.comment ? "COMMENT" : make_tag("ALTER", type);
  return ast::DdlStatement{
      ast::AlterRoutine{TRY(convert_routine_name(name, type)), std::move(options)}, std::move(tag)};
}

// name is a list of the table's name and the trigger's.
Result<OptionalStatement> make_trigger_change(const void* name, ast::ChangeTrigger change,
                                              const char* tag) {
  std::tie(change.table, change.name) = TRY(convert_member_name(&cast_node<List>(name)));
  return ast::DdlStatement{std::move(change), tag};
}

Result<OptionalStatement> convert_trigger(const CreateTrigStmt& statement) {
  // The bits of pg_trigger.tgtype. Those of the events follow in the order of TriggerEvent.
  constexpr int kBeforeBit = 2;
  constexpr unsigned kInsertBit = 4;
  TRY(reject_unsupported(
      {{statement.timing > kBeforeBit, "an INSTEAD OF trigger"},
       {statement.constrrel != nullptr, "FROM in a constraint trigger"},
       {statement.replace && statement.isconstraint, "CREATE OR REPLACE CONSTRAINT TRIGGER"}}));
  ast::CreateTrigger result{.replaces = statement.replace,
                            .trigger = {.name = statement.trigname,
                                        .is_before = statement.timing == kBeforeBit,
                                        .is_for_each_row = statement.row,
                                        .arguments = convert_strings(statement.args),
                                        .is_constraint = statement.isconstraint},
                            .columns = convert_strings(statement.columns)};
  result.table = TRY(convert_table_name(*statement.relation));
  result.routine = TRY(convert_qualified_name(statement.funcname));
  result.condition = TRY(convert_optional_expression(statement.whenClause));
  using enum TriggerEvent;
  for (const TriggerEvent event : {kInsert, kDelete, kUpdate, kTruncate}) {
    if ((static_cast<unsigned>(statement.events) & (kInsertBit << static_cast<unsigned>(event))) !=
        0) {
      result.trigger.events.push_back(event);
    }
  }
  for (const auto* transition : get_elements<TriggerTransition>(statement.transitionRels)) {
    TRY(reject_unsupported({{!transition->isTable, "REFERENCING a row"}}));
    std::string& name =
        transition->isNew ? result.trigger.new_table_name : result.trigger.old_table_name;
    if (!std::exchange(name, transition->name).empty()) {
      return make_error(ErrorCode::kInvalidObjectDefinition,
                        "{} TABLE cannot be specified multiple times",
                        transition->isNew ? "NEW" : "OLD");
    }
  }
  if (statement.deferrable) {
    result.trigger.timing = statement.initdeferred ? ConstraintTiming::kInitiallyDeferred
                                                   : ConstraintTiming::kInitiallyImmediate;
  }
  return ast::DdlStatement{std::move(result), "CREATE TRIGGER"};
}

Result<OptionalStatement> convert_drop(const DropStmt& statement) {
  if (statement.removeType == OBJECT_TRIGGER) {
    return make_trigger_change(get_elements(statement.objects).front(),
                               {.if_exists = statement.missing_ok}, "DROP TRIGGER");
  }
  if (!is_routine_type(statement.removeType)) return std::nullopt;
  return ast::DdlStatement{
      ast::DropRoutines{TRY(convert_routine_names(statement.objects, statement.removeType)),
                        statement.missing_ok, statement.behavior == DROP_CASCADE},
      make_tag("DROP", statement.removeType)};
}

Result<OptionalStatement> convert_rename(const RenameStmt& statement) {
  if (statement.renameType != OBJECT_TRIGGER) {
    return make_alteration(statement.object, statement.renameType,
                           {.new_name = copy_string(statement.newname)});
  }
  return ast::DdlStatement{ast::ChangeTrigger{.table = TRY(convert_table_name(*statement.relation)),
                                              .name = statement.subname,
                                              .new_name = statement.newname},
                           "ALTER TRIGGER"};
}

Result<OptionalStatement> convert_comment(const CommentStmt& statement) {
  const std::string text = copy_string(statement.comment);
  return statement.objtype == OBJECT_TRIGGER
             ? make_trigger_change(statement.object, {.comment = text}, "COMMENT")
             : make_alteration(statement.object, statement.objtype, {.comment = text});
}

}  // namespace

Result<OptionalStatement> convert_routine_statement(const Node* node) {
  switch (get_tag(node)) {
    case T_CreateFunctionStmt:
      return convert_creation(cast_node<CreateFunctionStmt>(node));
    case T_AlterFunctionStmt: {
      const auto& statement = cast_node<AlterFunctionStmt>(node);
      return make_alteration(statement.func, statement.objtype,
                             TRY(convert_options(statement.actions)));
    }
    case T_AlterOwnerStmt: {
      const auto& statement = cast_node<AlterOwnerStmt>(node);
      return make_alteration(statement.object, statement.objectType,
                             {.owner_name = convert_role_name(*statement.newowner)});
    }
    case T_CreateTrigStmt:
      return convert_trigger(cast_node<CreateTrigStmt>(node));
    case T_DropStmt:
      return convert_drop(cast_node<DropStmt>(node));
    case T_RenameStmt:
      return convert_rename(cast_node<RenameStmt>(node));
    case T_CommentStmt:
      return convert_comment(cast_node<CommentStmt>(node));
    default:
      return std::nullopt;
  }
}

Result<std::vector<ast::RoutineName>> convert_routine_names(const List* names, ObjectType type) {
  std::vector<ast::RoutineName> result;
  for (const Node* name : get_elements(names)) {
    result.push_back(TRY(convert_routine_name(name, type)));
  }
  return result;
}

Result<ast::QueryPointer> convert_call(const CallStmt& statement) {
  ast::Expression call = TRY(convert_expression(&cast_node<Node>(statement.funccall)));
  std::get<ast::FunctionCall>(call.node).is_procedure = true;
  ast::Select select{.items = {{.expression = {.node = ast::ColumnReference()}}},
                     .from = {{.source = ast::TableFunction{.calls = {std::move(call)}}}}};
  return std::make_shared<const ast::Query>(ast::Query{.body = std::move(select)});
}

}  // namespace quorate
