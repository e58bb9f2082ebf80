#include "sql/ddl/routines.h"

#include <algorithm>
#include <set>

#include "sql/binder/bind_routine.h"
#include "sql/binder/binder.h"
#include "sql/catalog/object_names.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/role_commands.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/views.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxParameterCount = 100;

Failure make_definition_error(std::string_view message) {
  return make_error(kInvalidFunctionDefinition, "{}", message);
}

Result<Type> resolve_column_type(const StatementContext& context, const ast::ParameterType& type) {
  const Relation relation = TRY(context.resolve_visible_relation(type.name.schema, type.name.name));
  if (const CatalogObject* object = context.catalog->find_any_object(get_relation_id(relation))) {
    for (const ColumnSchema& column : get_object_columns(*object)) {
      if (column.name == type.column) return column.type;
    }
  }
  return make_error(ErrorCode::kUndefinedColumn, "{}.{}%TYPE names no column", type.name.name,
                    type.column);
}

// As in PostgreSQL, a signature ignores type modifiers.
Result<Type> resolve_parameter_type(const StatementContext& context,
                                    const ast::ParameterType& syntax) {
  const std::span<const TypeInfo> types = get_all_types();
  const auto info = std::ranges::find(types, syntax.name.name, &TypeInfo::name);
  if (info != types.end() && info->name.starts_with("any") && info->id != TypeId::kAny)
    return Type{info->id};
  const Type type = TRY(syntax.column.empty() ? resolve_type_name(context, syntax.name)
                                              : resolve_column_type(context, syntax));
  return type.is_domain() ? type : Type{type.id};
}

// pg_dump casts a literal default to the type of its parameter, and stored SQL cannot name a
// polymorphic type or the row type of a table.
ast::Expression remove_literal_cast(const StatementContext& context,
                                    const ast::Expression& expression, Type type) {
  const auto* cast = std::get_if<ast::Cast>(&expression.node);
  if (cast == nullptr ||
      (!is_polymorphic_type(type.id) && check_not_row_type(*context.catalog, type.id))) {
    return expression;
  }
  const auto* literal = std::get_if<ast::Literal>(&expression.operands.front().node);
  const bool is_redundant =
      literal != nullptr &&
      (literal->kind == ast::Literal::Kind::kNull ||
       (literal->kind == ast::Literal::Kind::kString && !is_polymorphic_type(type.id))) &&
      resolve_parameter_type(context, {.name = cast->type}).value_or(Type()) == type;
  return is_redundant ? expression.operands.front() : expression;
}

Result<void> add_parameter(StatementContext& context, const ast::CreateRoutine::Parameter& syntax,
                           RoutineSchema& routine) {
  RoutineParameter parameter{.name = syntax.name, .mode = syntax.mode};
  parameter.type = TRY(resolve_parameter_type(context, syntax.type));
  const TypeId type = parameter.type.id;
  if (syntax.default_value) {
    if (!parameter.is_input())
      return make_definition_error("only an input parameter can have a default");
    parameter.default_sql =
        TRY(format_default(context, is_polymorphic_type(type) ? Type() : parameter.type,
                           remove_literal_cast(context, *syntax.default_value, parameter.type)));
    // Unlike a column, a parameter without a default is a required one.
    if (parameter.default_sql.empty()) parameter.default_sql = "NULL";
  }
  if (parameter.mode == ParameterMode::kVariadic && !is_array_type(type) &&
      type != TypeId::kAnyArray) {
    return make_definition_error("a VARIADIC parameter must be an array");
  }
  for (const RoutineParameter& earlier : routine.parameters) {
    if (!parameter.name.empty() && earlier.name == parameter.name &&
        ((earlier.is_input() && parameter.is_input()) ||
         (earlier.is_output() && parameter.is_output()) ||
         routine.language == RoutineLanguage::kPlpgsql)) {
      return make_error(kInvalidFunctionDefinition, R"(parameter name "{}" used more than once)",
                        parameter.name);
    }
    if (!routine.takes_argument(parameter)) continue;
    if (earlier.mode == ParameterMode::kVariadic)
      return make_definition_error("a VARIADIC parameter must be the last");
    // Release 0.4.0 discarded DEFAULT NULL, and so stored such signatures.
    if (!earlier.default_sql.empty() && !syntax.default_value &&
        !(parameter.is_input() && (context.is_restoring() || context.is_loading_dump()))) {
      return make_definition_error("each parameter after one with a default needs a default too");
    }
  }
  routine.parameters.push_back(std::move(parameter));
  return {};
}

Result<void> set_result_type(const StatementContext& context, const ast::CreateRoutine& statement,
                             RoutineSchema& routine) {
  const std::optional<ast::ParameterType>& declared = statement.result_type;
  if (declared && declared->name.name == "trigger" && declared->column.empty()) {
    if (routine.language == RoutineLanguage::kSql || !routine.parameters.empty() ||
        routine.returns_set) {
      return make_definition_error(
          "a trigger function must be in PL/pgSQL, and have no parameters or SETOF");
    }
    routine.kind = RoutineKind::kTriggerFunction;
    routine.result_type = {TypeId::kRecord};
    return {};
  }
  routine.result_type =
      declared ? TRY(resolve_parameter_type(context, *declared)) : Type{TypeId::kVoid};
  const auto output = std::ranges::find_if(routine.parameters, &RoutineParameter::is_output);
  if (output == routine.parameters.end()) {
    if (declared || statement.is_procedure) return {};
    return make_definition_error("a function needs a result type");
  }
  const Type output_type = routine.has_output_record() ? Type{TypeId::kRecord} : output->type;
  if (std::exchange(routine.result_type, output_type) == output_type || !declared) return {};
  return make_definition_error("the result type must be that of the output parameters");
}

Result<void> check_polymorphic_types(const RoutineSchema& routine) {
  const auto is_polymorphic = [](Type type) { return is_polymorphic_type(type.id); };
  if (std::ranges::any_of(routine.list_input_types(), is_polymorphic) ||
      (!is_polymorphic(routine.result_type) &&
       std::ranges::none_of(routine.parameters, is_polymorphic, &RoutineParameter::type))) {
    return {};
  }
  return make_definition_error("a polymorphic result needs a polymorphic input parameter");
}

void apply_options(const ast::RoutineOptions& options, RoutineSchema& routine) {
  routine.volatility = options.volatility.value_or(routine.volatility);
  routine.is_strict = options.is_strict.value_or(routine.is_strict);
  routine.is_security_definer = options.is_security_definer.value_or(routine.is_security_definer);
  routine.is_leakproof = options.is_leakproof.value_or(routine.is_leakproof);
  routine.parallel_safety = options.parallel_safety.value_or(routine.parallel_safety);
  routine.cost = options.cost.value_or(routine.cost);
  routine.row_count = options.row_count.value_or(routine.row_count);
  routine.name = options.new_name.value_or(routine.name);
  routine.comment = options.comment.value_or(routine.comment);
  for (const ast::RoutineOptions::Setting& setting : options.settings) {
    std::erase_if(routine.settings, [&](const RoutineSetting& old) {
      return setting.name.empty() || old.name == setting.name;
    });
    if (setting.value) routine.settings.push_back({setting.name, *setting.value});
  }
}

// The callers of old, such as views, must keep their meaning.
Result<void> check_replacement(const RoutineSchema& old, const RoutineSchema& routine) {
  if ((old.kind == RoutineKind::kProcedure) != (routine.kind == RoutineKind::kProcedure)) {
    return make_error(ErrorCode::kWrongObjectType, "{} is a {}", old.name, old.get_kind_name());
  }
  const auto select_parameters = [](const RoutineSchema& source,
                                    bool (RoutineParameter::*is_selected)() const) {
    std::vector<RoutineParameter> parameters;
    std::ranges::copy_if(source.parameters, std::back_inserter(parameters), is_selected);
    return parameters;
  };
  const auto is_same_field = [](const RoutineParameter& left, const RoutineParameter& right) {
    return left.name == right.name && left.type == right.type;
  };
  if (old.kind != routine.kind || old.result_type != routine.result_type ||
      old.returns_set != routine.returns_set ||
      (old.result_type.id == TypeId::kRecord &&
       !std::ranges::equal(select_parameters(old, &RoutineParameter::is_output),
                           select_parameters(routine, &RoutineParameter::is_output),
                           is_same_field))) {
    return make_definition_error(
        "cannot change the result type of an existing routine; drop it first");
  }
  const auto is_preserved = [](const RoutineParameter& before, const RoutineParameter& after) {
    return (before.name.empty() || before.name == after.name) &&
           (before.default_sql.empty() || !after.default_sql.empty()) &&
           (before.mode == ParameterMode::kVariadic) == (after.mode == ParameterMode::kVariadic);
  };
  if (std::ranges::equal(select_parameters(old, &RoutineParameter::is_input),
                         select_parameters(routine, &RoutineParameter::is_input), is_preserved))
    return {};
  return make_definition_error(
      "cannot rename an input parameter, remove its default or change VARIADIC; drop the routine "
      "first");
}

// Returns whether stored SQL, which is resolved at each use, calls one of routine_ids by name.
Result<bool> is_named_by_stored_sql(StatementContext& context,
                                    const std::set<ObjectId>& routine_ids) {
  if (routine_ids.empty()) return false;
  for (const Dependency& dependency : TRY(list_dependencies(*context.catalog))) {
    if (routine_ids.contains(dependency.referenced_id) &&
        TRY(is_exact_dependency(context, dependency)))
      return true;
  }
  return std::ranges::any_of(
      context.catalog->list_objects<ViewSchema>(), [&](const ViewSchema* view) {
        return std::ranges::any_of(view->dependencies,
                                   [&](ObjectId id) { return routine_ids.contains(id); });
      });
}

const RoutineSchema* find_same_signature(const Catalog& catalog, ObjectId namespace_id,
                                         const RoutineSchema& routine) {
  const auto overloads =
      catalog.list_routines(catalog.get_namespace_name(namespace_id), routine.name);
  const auto match =
      std::ranges::find(overloads, routine.list_input_types(), &RoutineSchema::list_input_types);
  return match == overloads.end() ? nullptr : *match;
}

Failure make_duplicate_error(const RoutineSchema& routine) {
  return make_error(ErrorCode{pack_sqlstate("42723")},
                    R"({} "{}" already exists with the same argument types)",
                    routine.get_kind_name(), routine.name);
}

// Returns the routines whose calls routine could take over. old is its previous version, or null.
std::set<ObjectId> list_rival_ids(const Catalog& catalog, ObjectId namespace_id,
                                  const RoutineSchema& routine, const RoutineSchema* old) {
  std::set<ObjectId> rival_ids;
  for (const RoutineSchema* other :
       catalog.list_routines(catalog.get_namespace_name(namespace_id), routine.name)) {
    bool competes = false;
    for (std::size_t count = 0; count <= kMaxParameterCount; ++count) {
      competes |= routine.accepts_argument_count(count) && other->accepts_argument_count(count) &&
                  (old == nullptr || !old->accepts_argument_count(count));
    }
    if (competes && other->kind != RoutineKind::kTriggerFunction) rival_ids.insert(other->id);
  }
  return rival_ids;
}

Failure make_capture_error(std::string_view name) {
  return make_error(ErrorCode::kFeatureNotSupported,
                    "overloading {} with as many arguments is not supported while a view, "
                    "default or constraint calls it",
                    name);
}

// Returns the objects that each stored call of one of routine_ids resolves to, or nullopt for a
// definition that does not bind.
Result<std::vector<std::optional<std::vector<ObjectId>>>> resolve_stored_calls(
    StatementContext& context, const Catalog& catalog, const std::set<ObjectId>& routine_ids) {
  std::vector<std::optional<std::vector<ObjectId>>> resolutions;
  const auto add_resolution = [&](const Result<BindingTrace>& trace) {
    resolutions.push_back(trace ? std::optional(trace->named_objects) : std::nullopt);
  };
  const auto is_selected = [&](ObjectId id) { return routine_ids.contains(id); };
  for (const Dependency& dependency : TRY(list_dependencies(catalog))) {
    if (is_selected(dependency.referenced_id))
      add_resolution(trace_dependency(context, dependency));
  }
  for (const ViewSchema* view : catalog.list_objects<ViewSchema>()) {
    if (std::ranges::any_of(view->dependencies, is_selected))
      add_resolution(trace_view(context, *view));
  }
  TRY(context.transaction->check_for_interrupt());
  return resolutions;
}

// PostgreSQL's dump can create an overload after a definition that calls another. Fails only if
// that call then resolves differently.
Result<void> put_dumped_overload(CatalogEditor& editor, RoutineSchema routine,
                                 const std::set<ObjectId>& rival_ids) {
  const Catalog& old_catalog = editor.get_catalog();
  const auto old_calls = TRY(resolve_stored_calls(editor.get_context(), old_catalog, rival_ids));
  const std::string name = routine.name;
  TRY(editor.put_object(std::move(routine)));
  if (TRY(resolve_stored_calls(editor.get_context(), old_catalog, rival_ids)) == old_calls)
    return {};
  return make_capture_error(name);
}

}  // namespace

Result<const RoutineSchema*> resolve_routine(const StatementContext& context,
                                             const ast::RoutineName& name) {
  if (!name.name.schema.empty()) TRY(context.catalog->resolve_namespace(name.name.schema));
  std::vector<const RoutineSchema*> routines =
      context.catalog->list_routines(name.name.schema, name.name.name, context.get_search_path());
  const auto has_other_kind = [&](const RoutineSchema* routine) {
    return name.is_procedure == (routine->kind != RoutineKind::kProcedure);
  };
  if (name.input_types) {
    std::vector<Type> types;
    for (const ast::ParameterType& type : *name.input_types) {
      types.push_back(TRY(resolve_parameter_type(context, type)));
    }
    std::erase_if(routines, [&](const RoutineSchema* routine) {
      return routine->list_input_types() != types &&
             !(routine->kind == RoutineKind::kProcedure &&
               std::ranges::equal(routine->parameters, types, {}, &RoutineParameter::type));
    });
  } else {
    std::erase_if(routines, has_other_kind);
  }
  if (routines.size() != 1) {
    return make_error(
        routines.empty() ? ErrorCode::kUndefinedFunction : ErrorCode::kAmbiguousFunction,
        "function {} {}", name.name.name, routines.empty() ? "does not exist" : "is not unique");
  }
  const RoutineSchema* const routine = routines.front();
  if (!has_other_kind(routine)) return routine;
  return make_error(ErrorCode::kWrongObjectType, "{} is a {}", routine->name,
                    routine->get_kind_name());
}

Result<void> create_routine(CatalogEditor& editor, const ast::CreateRoutine& statement) {
  const ObjectId namespace_id = TRY(editor.resolve_creation_namespace(statement.name.schema));
  if (statement.parameters.size() > kMaxParameterCount) {
    return make_error(ErrorCode::kTooManyArguments, "a routine can have at most {} parameters",
                      kMaxParameterCount);
  }
  RoutineSchema routine{
      .name = statement.name.name,
      .kind = statement.is_procedure ? RoutineKind::kProcedure : RoutineKind::kFunction,
      .language = statement.language,
      .returns_set = statement.returns_set,
      .source = statement.source};
  for (const ast::CreateRoutine::Parameter& parameter : statement.parameters) {
    TRY(add_parameter(editor.get_context(), parameter, routine));
  }
  TRY(set_result_type(editor.get_context(), statement, routine));
  TRY(check_polymorphic_types(routine));
  apply_options(statement.options, routine);
  const RoutineSchema* const old = find_same_signature(editor.get_catalog(), namespace_id, routine);
  if (old != nullptr) {
    if (!statement.replaces) return make_duplicate_error(*old);
    TRY(check_replacement(*old, routine));
    routine.is_public = old->is_public;
    routine.comment = old->comment;
  }
  const std::set<ObjectId> rival_ids =
      list_rival_ids(editor.get_catalog(), namespace_id, routine, old);
  const bool may_capture_call = TRY(is_named_by_stored_sql(editor.get_context(), rival_ids));
  if (may_capture_call && (old != nullptr || !editor.get_context().is_loading_dump()))
    return make_capture_error(routine.name);
  routine.id = old != nullptr ? old->id : TRY(editor.allocate_member_id(namespace_id));
  editor.get_result().routine_id = routine.id;
  if (may_capture_call) return put_dumped_overload(editor, std::move(routine), rival_ids);
  if (old != nullptr &&
      binder::get_result_column_name(*old) != binder::get_result_column_name(routine))
    return put_renamed_object(editor, old->id, std::move(routine));
  return editor.put_object(std::move(routine));
}

Result<void> alter_routine(CatalogEditor& editor, const ast::AlterRoutine& statement) {
  const Catalog& catalog = editor.get_catalog();
  RoutineSchema routine = *TRY(resolve_routine(editor.get_context(), statement.name));
  if (statement.options.owner_name) return check_owner(editor, *statement.options.owner_name);
  apply_options(statement.options, routine);
  if (statement.options.new_name) {
    const ObjectId namespace_id = catalog.get_namespace_id_of(routine.id);
    if (find_same_signature(catalog, namespace_id, routine) != nullptr)
      return make_duplicate_error(routine);
    if (TRY(is_named_by_stored_sql(editor.get_context(),
                                   list_rival_ids(catalog, namespace_id, routine, nullptr))))
      return make_capture_error(routine.name);
    if (routine.kind != RoutineKind::kTriggerFunction &&
        TRY(is_named_by_stored_sql(editor.get_context(), {routine.id}))) {
      return make_error(
          ErrorCode::kFeatureNotSupported,
          "renaming a function that a view, default or constraint calls is not supported");
    }
  }
  if (!statement.options.settings.empty()) editor.get_result().routine_id = routine.id;
  return editor.put_object(std::move(routine));
}

Result<void> drop_routines(CatalogEditor& editor, const ast::DropRoutines& statement) {
  std::vector<ObjectId> ids;
  for (const ast::RoutineName& name : statement.names) {
    const Result<const RoutineSchema*> routine = resolve_routine(editor.get_context(), name);
    if (!routine && statement.if_exists && routine.error()->code != ErrorCode::kAmbiguousFunction &&
        routine.error()->code != ErrorCode::kWrongObjectType) {
      editor.add_notice(ErrorCode::kSuccessfulCompletion, "{}, skipping", routine.error()->message);
    } else {
      ids.push_back(TRY(routine)->id);
    }
  }
  return drop_objects(editor, ids, statement.cascades);
}

}  // namespace quorate
