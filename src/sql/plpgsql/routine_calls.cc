#include "sql/plpgsql/routine_calls.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <iterator>

#include "sql/context/role_scope.h"
#include "sql/plan/code_privileges.h"
#include "sql/plan/privileges.h"
#include "sql/plpgsql/interpreter.h"
#include "sql/plpgsql/routine_cache.h"
#include "sql/system/table_builder.h"
#include "types/record.h"
#include "types/wire_format.h"

namespace quorate::plpgsql {
namespace {

// Applies SECURITY DEFINER and the SET clauses of a routine for as long as it lives.
class RoutineScope {
 public:
  RoutineScope(SessionContext& context, const RoutineSchema& routine)
      : context_(context), routine_(routine) {
    if (routine.is_security_definer) {
      // The superuser owns every such routine.
      role_.emplace(context, kSuperuserId);
      ++context.definer_depth;
    } else if (context.has_fixed_role || (context.role_id != context.session_role_id &&
                                          find_owner_id(*context.catalog, routine.id))) {
      // Also restores a fixed role, which the end of a SET role clause replaces.
      role_.emplace(context, context.role_id);
    }
  }
  RoutineScope(const RoutineScope&) = delete;
  RoutineScope& operator=(const RoutineScope&) = delete;
  ~RoutineScope() {
    if (context_.client_settings == &old_settings_) context_.client_settings = nullptr;
    if (!routine_.settings.empty()) restore_settings();
    if (routine_.is_security_definer) --context_.definer_depth;
  }

  Result<void> apply_settings() {
    if (routine_.settings.empty()) return {};
    Settings& settings = context_.settings;
    old_settings_ = settings.get_snapshot();
    if (context_.client_settings == nullptr) context_.client_settings = &old_settings_;
    // The clause of a superuser's routine is not the code of the calling role.
    const bool may_set_role =
        context_.definer_depth == 0 && !find_owner_id(*context_.catalog, routine_.id);
    const absl::Cleanup restore_restriction =
        [this, had_fixed_role = std::exchange(context_.has_fixed_role,
                                              context_.has_fixed_role && !may_set_role)] {
          context_.has_fixed_role = had_fixed_role;
        };
    for (const auto& [name, value] : routine_.settings) {
      TRY(settings.set_clause_value(name, value));
      // A fixed role can differ from the setting, which the clause then need not have changed.
      if (role_ && absl::EqualsIgnoreCase(name, "role"))
        role_->switch_role(settings.get_values().role_id.value_or(context_.session_role_id));
    }
    applied_settings_ = settings.get_snapshot();
    return {};
  }

 private:
  // The body can have changed other settings, which keep their values.
  void restore_settings() {
    Settings& settings = context_.settings;
    if (settings.get_snapshot().current == applied_settings_.current) {
      settings.roll_back_to(old_settings_);
      return;
    }
    std::vector<std::string_view> names;
    std::ranges::transform(routine_.settings, std::back_inserter(names), &RoutineSetting::name);
    settings.restore_clause_values(names, *old_settings_.current);
  }

  SessionContext& context_;
  const RoutineSchema& routine_;
  std::optional<RoleScope> role_;
  Settings::Snapshot old_settings_;
  Settings::Snapshot applied_settings_;
};

// Declares the parameters. Those beyond arguments are NULL.
Result<void> define_parameters(const RoutineSchema& routine, const RoutineCall& call,
                               std::span<const Value> arguments, const Program& program,
                               Variables& variables) {
  for (std::size_t index = 0; index < routine.parameters.size(); ++index) {
    TypedValue value{.type = call.parameter_types[index]};
    if (routine.takes_argument(routine.parameters[index]) && !arguments.empty()) {
      value.value = arguments.front();
      arguments = arguments.subspan(1);
    }
    TRY(variables.define_variable(program.parameter_variables[index], value));
  }
  return {};
}

Result<void> define_trigger_variables(const Catalog& catalog, const TriggerCall& call,
                                      Type row_type, const Program& program, Variables& variables) {
  using enum TypeId;
  auto index = program.parameter_variables.begin();
  for (const Value* row : {&call.new_row, &call.old_row}) {
    const Target target{.variable = *index++};
    TRY(variables.declare_variable(target.variable, row_type));
    if (!row->is_null())
      TRY(variables.assign_row({&target, 1}, variables.get_variable(target.variable).columns,
                               row->get_array()));
  }
  const TriggerSchema& trigger = *call.trigger;
  const std::array<TypedValue, kTriggerVariableNames.size() - 2> values = {{
      {make_value(trigger.name), {kName}},
      {make_value(trigger.is_before ? "BEFORE" : "AFTER"), {kText}},
      {make_value(trigger.is_for_each_row ? "ROW" : "STATEMENT"), {kText}},
      {make_value(get_event_name(call.event)), {kText}},
      {make_value(call.table->id), {kOid}},
      {make_value(call.table->name), {kName}},
      {make_value(call.table->name), {kName}},
      {make_value(catalog.get_namespace_of(call.table->id)), {kName}},
      {make_value(trigger.arguments.size()), {kInt4}},
      {trigger.arguments.empty() ? Value() : make_value(trigger.arguments), {kTextArray}},
  }};
  for (const TypedValue& value : values) {
    TRY(variables.define_variable(*index++, value));
  }
  return {};
}

struct Invocation {
  const RoutineCall& call;
  std::span<const Value> arguments;
  RowStore* rows = nullptr;
  const TriggerCall* trigger = nullptr;
};

Result<Value> run_body(SessionContext& context, const RoutineSchema& routine,
                       const Invocation& invocation) {
  // The body can replace the routine.
  const std::shared_ptr<const Catalog> catalog = context.get_catalog();
  const auto& [call, arguments, rows, trigger] = invocation;
  std::shared_ptr<RoutineCache>& cache = context.shared.routines;
  if (!cache) cache = std::make_shared<RoutineCache>();
  const std::shared_ptr<CompiledProgram> compiled = TRY(cache->get_program(
      catalog, routine, trigger == nullptr ? 0 : trigger->table->id, call.has_c_collation));
  const Program& program = compiled->program;
  context.statement->trigger_call = trigger;
  RoutineScope scope(context, routine);
  TRY(scope.apply_settings());
  Variables variables(context, program, compiled->types);
  TRY(trigger == nullptr
          ? define_parameters(routine, call, arguments, program, variables)
          : define_trigger_variables(*catalog, *trigger, call.result_type, program, variables));
  const bool is_sql = routine.language == RoutineLanguage::kSql;
  ResultBuilder result(variables, call, rows, is_sql);
  for (std::size_t index = 0; index < routine.parameters.size(); ++index) {
    if (!is_sql && routine.parameters[index].is_output())
      result.output_variables.push_back(program.parameter_variables[index]);
  }
  const std::optional<TypedValue> value = TRY(run_program(context, *compiled, variables, result));
  if (routine.returns_set) return Value();
  if (!is_sql && !value && program.signature.returns_value) {
    return make_error(ErrorCode{pack_sqlstate("2F005")}, "function {} has ended without RETURN",
                      routine.name);
  }
  if (trigger != nullptr && !(trigger->trigger->is_before && trigger->trigger->is_for_each_row))
    return Value();
  TRY(value ? result.add_value(*value) : result.add_outputs());
  return result.take_value();
}

Result<Value> invoke_routine(SessionContext& context, const Invocation& invocation) {
  const auto* routine = context.catalog->find_object<RoutineSchema>(invocation.call.id);
  if (routine == nullptr) {
    return make_error(ErrorCode::kUndefinedFunction, "the function with OID {} does not exist",
                      invocation.call.id);
  }
  TRY(check_code_owner(context, routine->id, "routine", routine->name));
  return context.nested->run_routine_body(routine->volatility == RoutineVolatility::kVolatile,
                                          [&] { return run_body(context, *routine, invocation); });
}

Result<void> plan_sql_body(SessionContext& context, const RoutineSchema& routine,
                           CompiledProgram& compiled) {
  RoutineCall call{.result_type = routine.result_type};
  for (const RoutineParameter& parameter : routine.parameters) {
    call.parameter_types.push_back(parameter.type);
    if (parameter.is_output() && routine.has_output_record())
      call.output_fields.push_back({parameter.name, parameter.type});
  }
  Variables variables(context, compiled.program, compiled.types);
  TRY(define_parameters(routine, call, {}, compiled.program, variables));
  SqlRunner sql(context, compiled, variables);
  for (const Statement& statement : std::get<Block>(compiled.program.body.body).body) {
    TRY(context.nested->check_for_interrupt());
    if (const auto* command = std::get_if<Command>(&statement.body)) {
      TRY(sql.plan_sql(command->query.sql));
    } else {
      const auto plan = TRY(sql.plan_sql(std::get<ReturnQuery>(statement.body).query.sql));
      TRY(ResultBuilder(variables, call, nullptr, /*converts_columns=*/true)
              .check_columns(plan->columns));
    }
  }
  return {};
}

}  // namespace

Result<Value> call_routine(SessionContext& context, const RoutineCall& call,
                           std::span<const Value> arguments, RowStore* rows) {
  if (context.role_id != kSuperuserId)
    TRY(check_privilege(context, {call.id, Privilege::kExecute}));
  return invoke_routine(context, {call, arguments, rows});
}

Result<Value> call_trigger(SessionContext& context, const TriggerCall& call) {
  const RoutineCall routine{
      .id = call.trigger->routine_id,
      .result_type = {make_user_type(UserTypeKind::kComposite, call.table->id)}};
  ++context.trigger_depth;
  const Result<Value> result = invoke_routine(context, {.call = routine, .trigger = &call});
  --context.trigger_depth;
  if (TRY(result).is_null()) return Value();
  const std::span<const Value> fields = RecordView(*result).get_fields();
  std::vector<Value> row(fields.size());
  for (std::size_t index = 0; index < row.size(); ++index) {
    if (!call.table->columns[index].is_generated()) row[index] = fields[index];
  }
  return Value::from_array(std::move(row));
}

Result<void> validate_routine(SessionContext& context, const RoutineSchema& routine) {
  const auto checks_bodies = [&]() -> Result<bool> {
    const SettingValue setting = TRY(context.settings.get_setting("check_function_bodies"));
    return TRY(parse_text({TypeId::kBool}, setting.value, context.evaluation)).get_bool();
  };
  RoutineSchema checked_routine = routine;
  if (!TRY(checks_bodies())) {
    // A restore creates the roles last. Each call checks the clause again.
    std::erase_if(checked_routine.settings, [&](const RoutineSetting& setting) {
      return absl::EqualsIgnoreCase(setting.name, "role") &&
             context.catalog->find_role(setting.value) == nullptr;
    });
  }
  RoutineScope scope(context, checked_routine);
  TRY(scope.apply_settings());
  if (!TRY(checks_bodies())) return {};
  CompiledProgram compiled{.program = TRY(compile_routine(routine))};
  if (routine.language != RoutineLanguage::kSql || compiled.program.signature.is_polymorphic)
    return {};
  Result<void> result = plan_sql_body(context, routine, compiled);
  if (!result) result.error()->position = 0;
  return result;
}

}  // namespace quorate::plpgsql
