#include "sql/binder/bind_routine.h"

#include <algorithm>

#include "sql/binder/bind_comparison.h"
#include "sql/binder/bind_function.h"
#include "sql/binder/bind_record.h"
#include "sql/binder/bind_variable.h"
#include "sql/binder/bind_window.h"
#include "sql/binder/coercion.h"
#include "sql/binder/collation.h"
#include "sql/catalog/extensions.h"
#include "sql/catalog/object_names.h"
#include "sql/parser/parser.h"
#include "sql/plan/code_privileges.h"
#include "types/overload.h"

namespace quorate::binder {
namespace {

// A routine whose parameters fit the number and names of the arguments of a call.
struct Candidate {
  const RoutineSchema* routine = nullptr;
  // For each argument, an index into RoutineSchema::parameters.
  std::vector<std::size_t> parameter_indexes;
  Overload overload;
  // Unlike those of overload, they include domains.
  std::vector<TypeId> declared_types;
  // The last arguments are the elements of a VARIADIC parameter.
  bool collects_arguments = false;
};

std::optional<Candidate> match_parameters(const RoutineSchema& routine,
                                          const ast::FunctionCall& call,
                                          std::size_t argument_count) {
  std::vector<std::size_t> unmatched_indexes;
  for (std::size_t index = 0; index < routine.parameters.size(); ++index) {
    if (routine.takes_argument(routine.parameters[index])) unmatched_indexes.push_back(index);
  }
  Candidate candidate{.routine = &routine, .overload = {.result_type = routine.result_type.id}};
  const std::size_t positional_count = argument_count - call.argument_names.size();
  for (std::size_t position = 0; position < argument_count; ++position) {
    const auto index = std::ranges::find_if(unmatched_indexes, [&](std::size_t other) {
      return position < positional_count ||
             routine.parameters[other].name == call.argument_names[position - positional_count];
    });
    if (index == unmatched_indexes.end()) return std::nullopt;
    const RoutineParameter& parameter = routine.parameters[*index];
    candidate.collects_arguments = parameter.mode == ParameterMode::kVariadic && !call.is_variadic;
    if (candidate.collects_arguments && !call.argument_names.empty()) return std::nullopt;
    candidate.parameter_indexes.push_back(*index);
    candidate.overload.parameter_types.push_back(parameter.type.id);
    candidate.declared_types.push_back(parameter.type.get_declared_id());
    if (candidate.collects_arguments) {
      candidate.declared_types.back() = get_scalar_type(candidate.declared_types.back());
      candidate.overload.parameter_types.back() = parameter.type.id == TypeId::kAnyArray
                                                      ? TypeId::kAnyElement
                                                      : get_scalar_type(parameter.type.id);
    }
    if (!candidate.collects_arguments || position + 1 == argument_count)
      unmatched_indexes.erase(index);
  }
  const auto lacks_default = [&](std::size_t index) {
    return routine.parameters[index].default_sql.empty();
  };
  if (std::ranges::any_of(unmatched_indexes, lacks_default)) return std::nullopt;
  return candidate;
}

// Ranks candidates that differ only in domains. As in PostgreSQL, an exact match is best, and
// otherwise the one with the most base types that are those of the arguments, or preferred.
std::size_t rank_domain_match(const Candidate& candidate, std::span<const Expression> arguments) {
  const auto get_declared_type = [](const Expression& value) {
    return value.type.get_declared_id();
  };
  if (std::ranges::equal(candidate.declared_types, arguments, {}, {}, get_declared_type))
    return arguments.size() + 1;
  std::size_t match_count = 0;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const TypeId type = candidate.declared_types[index];
    if (type == arguments[index].type.id || get_type_info(type).is_preferred) ++match_count;
  }
  return match_count;
}

// Arrays, window functions and polymorphic routines drop the domain of a value, so only a constant
// or a column of a table is known to have a base type in PostgreSQL too.
bool may_have_lost_domain(const StatementState& state, const Expression& argument) {
  if (const auto* column = argument.get_if<plan::SlotReference>();
      column != nullptr && std::ranges::any_of(state.table_slots, [&](plan::SlotRange range) {
        return range.first_slot <= column->slot && column->slot < range.end_slot;
      })) {
    return false;
  }
  const auto* parameter = argument.get_if<plan::ParameterReference>();
  return !argument.type.is_domain() && argument.type.id != TypeId::kUnknown &&
         argument.get_if<plan::Constant>() == nullptr &&
         (parameter == nullptr || !parameter->is_literal);
}

// Returns whether such an argument decides between candidates that differ only in domains.
bool depends_on_lost_domain(const StatementState& state, const Candidate& left,
                            const Candidate& right, std::span<const Expression> arguments) {
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    if (left.declared_types[index] != right.declared_types[index] &&
        may_have_lost_domain(state, arguments[index])) {
      return true;
    }
  }
  return false;
}

// Domains, defaults and VARIADIC can give several candidates the same base types. The better
// rank_domain_match then wins, then the earlier namespace, and then a routine that is not variadic.
Result<Candidate> select_candidate(const StatementState& state, const ast::FunctionCall& call,
                                   std::span<const RoutineSchema* const> routines,
                                   std::span<const Expression> arguments,
                                   std::span<const TypeId> types) {
  const Catalog& catalog = *state.context.catalog;
  std::vector<Candidate> candidates;
  std::vector<Overload> overloads;
  std::vector<bool> is_ambiguous;
  std::vector<bool> needs_domain(routines.size());
  for (const RoutineSchema* routine : routines) {
    const std::optional<Candidate> candidate = match_parameters(*routine, call, types.size());
    if (!candidate) continue;
    const std::size_t index = std::ranges::find(overloads, candidate->overload.parameter_types,
                                                &Overload::parameter_types) -
                              overloads.begin();
    if (index == candidates.size()) {
      candidates.push_back(*candidate);
      overloads.push_back(candidate->overload);
      is_ambiguous.push_back(false);
    } else if (candidate->declared_types != candidates[index].declared_types) {
      if (depends_on_lost_domain(state, *candidate, candidates[index], arguments))
        needs_domain[index] = true;
      const auto order = rank_domain_match(*candidate, arguments) <=>
                         rank_domain_match(candidates[index], arguments);
      if (std::is_lt(order)) continue;
      is_ambiguous[index] = std::is_eq(order);
      candidates[index] = *candidate;
    } else if (catalog.get_namespace_id_of(routine->id) ==
                   catalog.get_namespace_id_of(candidates[index].routine->id) &&
               (!candidate->collects_arguments || candidates[index].collects_arguments)) {
      is_ambiguous[index] = candidate->collects_arguments == candidates[index].collects_arguments;
      candidates[index] = *candidate;
    }
  }
  const std::size_t index =
      TRY(select_overload(call.name.name, CallSyntax::kFunction, overloads, types)).index;
  if (!is_ambiguous[index] && !needs_domain[index]) return candidates[index];
  Failure failure = make_error(ErrorCode::kAmbiguousFunction, "{} is not unique",
                               describe_call(call.name.name, CallSyntax::kFunction, types));
  if (needs_domain[index]) {
    failure.value()->hint =
        "The overloads differ only in domains. Cast the argument to the domain, or rename one.";
  }
  return failure;
}

// Returns the parameter types of the built-in function that the call resolves to, if there is one.
std::optional<std::vector<TypeId>> find_built_in_overload(const Catalog& catalog,
                                                          const ast::FunctionCall& call,
                                                          std::span<const TypeId> types) {
  const AvailableExtension* const extension = find_extension_of(call.name.name);
  if (call.is_procedure || call.is_variadic || !call.argument_names.empty() ||
      (extension == nullptr ? !call.name.schema.empty()
                            : find_installed_extension(catalog, extension) == nullptr)) {
    return std::nullopt;
  }
  if (const Result<Function> function = resolve_function(call.name.name, types)) {
    return std::vector(function->argument_types.begin(), function->argument_types.end());
  }
  for (const SystemFunction& function :
       catalog.get_system_objects().find_functions(call.name.name)) {
    Overload overload{.result_type = function.result_type.id};
    std::ranges::transform(function.argument_types, std::back_inserter(overload.parameter_types),
                           &Type::id);
    if (select_overload("", CallSyntax::kFunction, {&overload, 1}, types))
      return overload.parameter_types;
  }
  return std::nullopt;
}

// Returns the types of arguments, after each row is converted to the type of its parameter.
std::vector<TypeId> list_converted_types(const StatementState& state, const Candidate& candidate,
                                         std::span<const Expression> arguments) {
  std::vector<TypeId> types = get_type_ids(arguments);
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const TypeId target = candidate.overload.parameter_types[index];
    if (can_convert_fields(state, arguments[index], target)) types[index] = target;
  }
  return types;
}

// Like an untyped literal, an anonymous record can be converted to the type of its parameter.
// The row of a partition converts to that of each table above it.
Result<Candidate> select_converting_candidate(const StatementState& state,
                                              const ast::FunctionCall& call,
                                              std::span<const RoutineSchema* const> routines,
                                              std::span<const Expression> arguments) {
  std::vector<TypeId> types = get_type_ids(arguments);
  std::ranges::replace(types, TypeId::kRecord, TypeId::kUnknown);
  Result<Candidate> original = select_candidate(state, call, routines, arguments, types);
  for (bool has_parent = !original; std::exchange(has_parent, false);) {
    for (TypeId& type : types) {
      const std::optional<TypeId> parent = find_parent_row_type(state, type);
      has_parent |= parent.has_value();
      type = parent.value_or(type);
    }
    if (!has_parent) break;
    Result<Candidate> candidate = select_candidate(state, call, routines, arguments, types);
    if (candidate) return candidate;
  }
  if (original) return original;
  // An unattached partition has no order of ancestors, so only one routine may accept its row.
  std::vector<Candidate> candidates;
  for (const RoutineSchema* const& routine : routines) {
    const std::optional<Candidate> match = match_parameters(*routine, call, arguments.size());
    if (!match) continue;
    if (const Result<Candidate> candidate = select_candidate(
            state, call, {&routine, 1}, arguments, list_converted_types(state, *match, arguments)))
      candidates.push_back(*candidate);
  }
  const auto omits_fields = [&](const Candidate& candidate) {
    return !std::ranges::equal(arguments, candidate.overload.parameter_types,
                               [&](const Expression& argument, TypeId type) {
                                 return !has_added_fields(state, argument.type.id, type);
                               });
  };
  if (candidates.size() > 1) std::erase_if(candidates, omits_fields);
  return candidates.size() == 1 ? candidates.front() : original;
}

// Returns what a polymorphic type stands for in the call, and any other type itself.
Result<Type> instantiate_type(Type type, Overload overload,
                              std::span<const TypeId> argument_types) {
  if (!is_polymorphic_type(type.id)) return type;
  overload.result_type = type.id;
  return TRY(select_overload("", CallSyntax::kFunction, {&overload, 1}, argument_types))
      .signature.result_type;
}

std::size_t count_nodes(const ast::Expression& expression) {
  std::size_t node_count = 1;
  for (const ast::Expression& operand : expression.operands) {
    node_count += count_nodes(operand);
  }
  return node_count;
}

Result<Expression> bind_default(StatementState& state, const RoutineParameter& parameter) {
  // A default can call its own routine, and each level takes the stack of many expressions.
  constexpr int kLevelCount = 50;
  const StatementState::NestingGuard guard(state, kLevelCount);
  TRY(guard.check_depth());
  // A long literal is only one node.
  constexpr std::size_t kBytesPerNode = 64;
  const ast::Expression syntax = TRY(parse_expression(parameter.default_sql));
  const std::size_t node_count =
      count_nodes(syntax) + (parameter.default_sql.size() / kBytesPerNode);
  TRY(state.count_expanded_nodes(node_count));
  state.count_steps(node_count);
  const StoredSqlScope stored_sql(state.context);
  // The positions are not in the traced statement.
  BindingTrace* const trace = std::exchange(state.trace, nullptr);
  Result<Expression> value = bind_expression({.state = state,
                                              .scope = Scope(),
                                              .name = "DEFAULT expressions",
                                              .allows_subqueries_and_parameters = false},
                                             syntax);
  state.trace = trace;
  return value;
}

// The arguments are the id of the routine, and whether its default can change the role.
Result<Value> check_default_owner(StatementContext& context, std::span<const Value> arguments) {
  const auto id = static_cast<ObjectId>(arguments[0].get_integer());
  const auto* routine = context.catalog->find_object<RoutineSchema>(id);
  const std::string name = routine == nullptr ? std::to_string(id) : routine->name;
  TRY(check_code_owner(context, id, "routine", name));
  if (arguments[1].get_bool()) TRY(check_role_change(context, id, "a default of routine", name));
  return Value::from_bool(true);
}

// Makes the default of a role's routine check the role first. The call itself does so only after
// its arguments, and a plan can run under several roles.
Expression guard_default(const Catalog& catalog, const RoutineSchema& routine, Expression value) {
  if (value.get_if<plan::Constant>() != nullptr || !find_owner_id(catalog, routine.id))
    return value;
  // Two calls are equal only if they share the function object.
  static const SystemFunction kGuard{.name = "check_owner",
                                     .argument_types = {{TypeId::kOid}, plan::kBooleanType},
                                     .result_type = plan::kBooleanType,
                                     .evaluate = check_default_owner};
  Expression guard = plan::make_expression(
      plan::SystemCall{&kGuard}, plan::kBooleanType,
      plan::make_expression(plan::Constant{Value::from_integer(routine.id)}, {TypeId::kOid}),
      plan::make_expression(plan::Constant{Value::from_bool(may_change_role(value))},
                            plan::kBooleanType));
  const Type type = value.type;
  return plan::make_expression(plan::Construct::kCase, type, std::move(guard), std::move(value),
                               plan::make_expression(plan::Constant{}, type));
}

// Takes the value of one parameter from arguments, or else from its default.
Result<Expression> take_argument(StatementState& state, const Candidate& candidate,
                                 std::size_t parameter_index, Type type,
                                 std::vector<Expression>& arguments) {
  const RoutineParameter& parameter = candidate.routine->parameters[parameter_index];
  const bool is_collected =
      candidate.collects_arguments && parameter.mode == ParameterMode::kVariadic;
  const Type value_type = is_collected ? Type{get_scalar_type(type.id)} : type;
  std::vector<Expression> values;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    if (candidate.parameter_indexes[index] != parameter_index) continue;
    values.push_back(TRY(coerce_expression(state, std::move(arguments[index]), value_type)));
  }
  if (!parameter.is_input()) return plan::make_expression(plan::Constant{}, type);
  if (is_collected) return make_array(value_type, std::move(values));
  if (!values.empty()) return std::move(values.front());
  return guard_default(
      *state.context.catalog, *candidate.routine,
      TRY(coerce_assignment(state, TRY(bind_default(state, parameter)), type, "the parameter")));
}

void record_call_outputs(StatementState& state, const Candidate& candidate,
                         std::span<const Expression> arguments) {
  auto& outputs = state.plan.call_outputs.emplace();
  for (std::size_t index = 0; index < candidate.routine->parameters.size(); ++index) {
    if (!candidate.routine->parameters[index].is_output()) continue;
    const std::size_t position =
        std::ranges::find(candidate.parameter_indexes, index) - candidate.parameter_indexes.begin();
    outputs.push_back(position < arguments.size()
                          ? find_variable_parameter(state, arguments[position])
                          : std::nullopt);
  }
}

void record_call(StatementState& state, const RoutineSchema& routine, int position) {
  if (routine.volatility == RoutineVolatility::kVolatile) {
    ++state.volatile_call_count;
    state.plan.calls_volatile_routine = true;
  } else {
    state.plan.calls_stable_routine = true;
  }
  if (state.trace == nullptr) return;
  state.trace->named_objects.push_back(routine.id);
  const auto record_row_type = [&](Type type) {
    const CatalogObject* const object = state.context.catalog->find_type_object(type.id);
    if (object != nullptr && !std::holds_alternative<TypeSchema>(*object))
      state.trace->named_objects.push_back(get_object_id(*object));
  };
  record_row_type(routine.result_type);
  std::ranges::for_each(routine.parameters, record_row_type, &RoutineParameter::type);
  if (state.current_view != nullptr) return;
  state.trace->namespace_names[position] = state.context.catalog->get_namespace_of(routine.id);
  state.trace->routine_positions.insert(position);
}

std::vector<RecordField> list_output_fields(const RoutineSchema& routine, const RoutineCall& call) {
  std::vector<RecordField> fields;
  for (std::size_t index = 0; index < routine.parameters.size(); ++index) {
    const RoutineParameter& parameter = routine.parameters[index];
    if (!parameter.is_output()) continue;
    fields.push_back(
        {parameter.name.empty() ? fmt::format("column{}", fields.size() + 1) : parameter.name,
         call.parameter_types[index]});
  }
  return fields;
}

// A cast from a string keeps the collation of its operand, also if its result has the type name.
plan::Collation derive_argument_collation(const Expression& argument) {
  const plan::Collation collation = derive_collation(argument);
  const auto* call = argument.get_if<plan::FunctionCall>();
  if (collation != plan::Collation::kC || call == nullptr || !call->name.empty() ||
      argument.operands.size() != 1 ||
      get_type_info(argument.operands.front().type.id).category != TypeCategory::kString) {
    return collation;
  }
  return derive_argument_collation(argument.operands.front());
}

// As in PostgreSQL, only the written arguments count, with their collations before the conversion.
// An untyped literal has that of its parameter.
plan::Collation derive_call_collation(const Candidate& candidate,
                                      std::span<const Expression> arguments) {
  plan::Collation collation = plan::Collation::kDefault;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    collation = std::max(collation, derive_argument_collation(arguments[index]));
    const Type type = candidate.routine->parameters[candidate.parameter_indexes[index]].type;
    if (arguments[index].type.id == TypeId::kUnknown && get_scalar_type(type.id) == TypeId::kName)
      collation = std::max(collation, plan::Collation::kC);
  }
  return collation;
}

Result<Expression> make_routine_call(StatementState& state, const Candidate& candidate,
                                     std::vector<Expression>& arguments) {
  const RoutineSchema& routine = *candidate.routine;
  const std::vector<TypeId> types = list_converted_types(state, candidate, arguments);
  // Only a polymorphic parameter gets the domain of another argument.
  std::vector<TypeId> polymorphic_types;
  for (const TypeId type : candidate.overload.parameter_types) {
    polymorphic_types.push_back(is_polymorphic_type(type)
                                    ? TRY(instantiate_type({type}, candidate.overload, types)).id
                                    : TypeId::kNone);
  }
  TRY(read_domain_operands(state, arguments, polymorphic_types));
  RoutineCall call{.id = routine.id};
  call.result_type = TRY(instantiate_type(routine.result_type, candidate.overload, types));
  Expression result{.type = call.result_type,
                    .collation = derive_call_collation(candidate, arguments)};
  for (std::size_t index = 0; index < routine.parameters.size(); ++index) {
    const Type type =
        TRY(instantiate_type(routine.parameters[index].type, candidate.overload, types));
    call.parameter_types.push_back(type);
    if (!routine.takes_argument(routine.parameters[index])) continue;
    result.operands.push_back(TRY(take_argument(state, candidate, index, type, arguments)));
  }
  call.has_c_collation =
      result.collation == plan::Collation::kC || result.collation == plan::Collation::kExplicitC;
  if (routine.has_output_record()) {
    call.output_fields = list_output_fields(routine, call);
    result.type = make_record_type(state, call.output_fields);
  }
  const auto function = std::make_shared<const SystemFunction>(SystemFunction{
      .name =
          format_qualified_name(state.context.catalog->get_namespace_of(routine.id), routine.name),
      .is_strict = routine.is_strict,
      .is_volatile = routine.volatility == RoutineVolatility::kVolatile,
      .routine = std::move(call)});
  result.node = plan::SystemCall{function.get(), function};
  return result;
}

Result<void> check_callable(const RoutineSchema& routine, const ast::FunctionCall& call) {
  if (routine.kind == RoutineKind::kTriggerFunction) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "trigger function {} can only be called by a trigger", routine.name);
  }
  if (call.is_procedure == (routine.kind == RoutineKind::kProcedure)) return {};
  return make_error(ErrorCode::kWrongObjectType, "{} is a {}; use {}", routine.name,
                    routine.get_kind_name(), call.is_procedure ? "SELECT" : "CALL");
}

}  // namespace

std::vector<const RoutineSchema*> list_candidate_routines(const StatementState& state,
                                                          const ast::FunctionCall& call) {
  const std::string& schema = call.name.schema;
  const std::string& name = call.name.name;
  std::vector<const RoutineSchema*> routines =
      state.context.catalog->list_routines(schema, name, state.context.get_search_path());
  if (!routines.empty() && schema.empty() && !call.is_procedure &&
      (is_aggregate_name(name) || is_window_function_name(name) ||
       is_built_in_set_function(state, name))) {
    routines.clear();
  }
  return routines;
}

bool may_call_set_routine(const StatementState& state, const ast::FunctionCall& call) {
  return std::ranges::any_of(list_candidate_routines(state, call), &RoutineSchema::returns_set);
}

Result<std::optional<Expression>> try_bind_routine_call(StatementState& state,
                                                        const ast::FunctionCall& call,
                                                        std::vector<Expression>& arguments) {
  const std::vector<const RoutineSchema*> routines = list_candidate_routines(state, call);
  if (routines.empty() && !call.is_procedure) return std::nullopt;
  const Catalog& catalog = *state.context.catalog;
  const std::vector<TypeId> types = get_type_ids(arguments);
  Result<Candidate> candidate = select_candidate(state, call, routines, arguments, types);
  if (!candidate) candidate = select_converting_candidate(state, call, routines, arguments);
  // A new routine must not capture a call in stored SQL, such as that of an index.
  if (const auto built_in_types = find_built_in_overload(catalog, call, types)) {
    if (!candidate || state.context.is_binding_stored_sql || state.context.is_restoring())
      return std::nullopt;
    const std::array overloads{Overload{*built_in_types, TypeId::kVoid}, candidate->overload};
    const auto selected = select_overload("", CallSyntax::kFunction, overloads, types);
    if (!selected || selected->index == 0) return std::nullopt;
    return make_unsupported_error(fmt::format(
        "calling {} without its schema, although a built-in function accepts the arguments,",
        call.name.name));
  }
  // A type name can be called to cast.
  if (!candidate && !call.is_procedure && is_built_in_type_name(call.name.name))
    return std::nullopt;
  if (!candidate) return Failure(candidate.error());
  TRY(check_callable(*candidate->routine, call));
  record_call(state, *candidate->routine, call.name.position);
  if (call.is_procedure) record_call_outputs(state, *candidate, arguments);
  return make_routine_call(state, *candidate, arguments);
}

const RoutineSchema* find_called_routine(const StatementState& state,
                                         const Expression& expression) {
  const auto* call = expression.get_if<plan::SystemCall>();
  if (call == nullptr) return nullptr;
  const std::optional<RoutineCall>& routine = call->function->routine;
  return routine ? state.context.catalog->find_object<RoutineSchema>(routine->id) : nullptr;
}

plan::SetFunctionCall make_set_routine_call(StatementState& state, Expression call) {
  const RoutineSchema& routine = *find_called_routine(state, call);
  plan::SetFunctionCall result{.name = routine.name};
  apply_collation(derive_collation(call), result.function);
  std::vector<SetFunctionColumn>& columns = result.function.columns;
  if (const std::optional<RoutineCall>& bound =
          call.get_if<plan::SystemCall>()->function->routine) {
    for (const RecordField& field : bound->output_fields) {
      columns.push_back({field.name, field.type.id});
    }
  }
  if (columns.empty()) columns.push_back({get_result_column_name(routine), call.type.id});
  result.first_slot = state.allocate_slots(columns.size());
  result.arguments.push_back(std::move(call));
  return result;
}

std::string_view get_result_column_name(const RoutineSchema& routine) {
  const auto output = std::ranges::find_if(routine.parameters, &RoutineParameter::is_output);
  return output == routine.parameters.end() || routine.has_output_record() ? std::string_view()
                                                                           : output->name;
}

}  // namespace quorate::binder
