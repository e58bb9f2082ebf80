#include "sql/binder/bind_function.h"

#include <algorithm>

#include "sql/binder/bind_record.h"
#include "sql/binder/bind_routine.h"
#include "sql/binder/bind_variable.h"
#include "sql/binder/bind_window.h"
#include "sql/binder/coercion.h"
#include "sql/binder/collation.h"
#include "sql/catalog/extensions.h"
#include "types/functions/registry.h"
#include "types/overload.h"

namespace quorate::binder {
namespace {

using plan::make_expression;

Result<void> check_extension_call(StatementState& state, const AvailableExtension& available,
                                  const ast::QualifiedName& name) {
  const StatementContext& context = state.context;
  const Catalog& catalog = *context.catalog;
  const ExtensionSchema* extension = find_installed_extension(catalog, &available);
  if (extension == nullptr ||
      std::ranges::count(catalog.list_searched_namespaces(name.schema, context.get_search_path()),
                         catalog.get_namespace_id_of(extension->id)) == 0) {
    return Failure(
        Error({.code = ErrorCode::kUndefinedFunction,
               .message = fmt::format("function {} does not exist", name.name),
               .hint = fmt::format(
                   R"(Run CREATE EXTENSION "{}", and name its schema or add that to search_path.)",
                   available.name)}));
  }
  if (state.trace == nullptr) return {};
  state.trace->named_objects.push_back(extension->id);
  if (state.current_view == nullptr)
    state.trace->namespace_names[name.position] = catalog.get_namespace_of(extension->id);
  return {};
}

Result<void> check_schema(StatementState& state, const ast::QualifiedName& name) {
  if (const AvailableExtension* extension = find_extension_of(name.name))
    return check_extension_call(state, *extension, name);
  if (name.schema.empty() || name.schema == kSystemNamespace ||
      name.schema == "information_schema") {
    return {};
  }
  TRY(state.context.catalog->resolve_namespace(name.schema));
  // pg_catalog has this function too.
  if (name.name == "gen_random_uuid")
    return check_extension_call(state, *find_available_extension("pgcrypto"), name);
  return make_error(ErrorCode::kUndefinedFunction, "function {}.{} does not exist", name.schema,
                    name.name);
}

Result<void> check_built_in_call(StatementState& state, const ast::FunctionCall& call) {
  TRY(check_schema(state, call.name));
  if (!call.is_variadic && call.argument_names.empty()) return {};
  const std::string& name = call.name.name;
  if (!is_built_in_function_name(name))
    return make_error(ErrorCode::kUndefinedFunction, "function {} does not exist", name);
  return make_unsupported_error(
      fmt::format("VARIADIC or a named argument for the built-in {}", name));
}

Result<void> check_plain_call(const ast::FunctionCall& call) {
  if (!call.has_star && !call.is_distinct && call.order_by.empty() && !call.filter && !call.window)
    return {};
  return make_error(ErrorCode::kWrongObjectType,
                    "*, DISTINCT, ORDER BY, FILTER and OVER require an aggregate, which {} is not",
                    call.name.name);
}

// Returns the type of a keyword such as CURRENT_DATE, whose value is now() cast to that type.
std::optional<TypeId> find_time_keyword_type(std::string_view name) {
  if (name == "current_timestamp") return TypeId::kTimestampTz;
  if (name == "localtimestamp") return TypeId::kTimestamp;
  if (name == "current_date") return TypeId::kDate;
  return std::nullopt;
}

Result<SelectedOverload> select_system_function(std::span<const SystemFunction> functions,
                                                std::span<const TypeId> argument_types) {
  std::vector<Overload> overloads;
  for (const SystemFunction& function : functions) {
    Overload& overload = overloads.emplace_back(Overload{.result_type = function.result_type.id});
    for (const Type type : function.argument_types) {
      overload.parameter_types.push_back(type.id);
    }
  }
  return select_overload(functions[0].name, CallSyntax::kFunction, overloads, argument_types);
}

Result<Expression> make_system_call(StatementState& state,
                                    std::span<const SystemFunction> functions,
                                    std::vector<Expression> arguments) {
  const SelectedOverload selected = TRY(select_system_function(functions, get_type_ids(arguments)));
  TRY(coerce_arguments(state, arguments, selected.signature.argument_types));
  const SystemFunction& function = functions[selected.index];
  if (function.is_volatile) ++state.volatile_call_count;
  if (function.is_writing) state.plan.is_writing = true;
  if (function.name == "setval") state.plan.calls_setval = true;
  if (function.name == "pg_notify") state.plan.calls_notify = true;
  return Expression{.node = plan::SystemCall{&function},
                    .type = selected.signature.result_type,
                    .operands = std::move(arguments)};
}

// Replaces the arguments of call by one plan::SystemCall, and adds its columns.
Result<void> bind_system_set_function(StatementState& state, plan::SetFunctionCall& call) {
  Expression system_call = TRY(
      make_system_call(state, state.context.catalog->get_system_objects().find_functions(call.name),
                       std::exchange(call.arguments, {})));
  for (const RecordField& field : system_call.get_if<plan::SystemCall>()->function->output_fields) {
    call.function.columns.push_back({field.name, field.type.id});
  }
  call.arguments.push_back(std::move(system_call));
  return {};
}

// Returns whether the built-in function name returns subscripts of TG_ARGV, which start at 0.
bool returns_trigger_subscripts(const StatementState& state, std::string_view name,
                                std::span<const Expression> arguments) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"array_dims", "array_lower", "array_position",
                                       "array_positions", "array_upper", "generate_subscripts"});
  return !arguments.empty() && is_trigger_argument_array(state, arguments[0]) &&
         std::ranges::count(kNames, name) > 0;
}

Result<Expression> make_scalar_call(StatementState& state, const std::string& name,
                                    std::vector<Expression> arguments) {
  if (const std::optional<TypeId> type = find_time_keyword_type(name); type && arguments.empty()) {
    return coerce_expression(state, TRY(make_scalar_call(state, "now", {})), {*type},
                             CastContext::kExplicit);
  }
  // Any other function would receive the argument as text, or as the base type of its domain.
  if (name == "pg_typeof" && arguments.size() == 1 &&
      (arguments[0].type.is_domain() || arguments[0].get_if<plan::Constant>() != nullptr)) {
    return make_expression(
        plan::Constant{Value::from_integer(get_oid(arguments[0].type.get_declared_id()))},
        {TypeId::kRegtype});
  }
  Result<Function> function = resolve_function(name, get_type_ids(arguments));
  if (function) {
    const bool is_zero_based = returns_trigger_subscripts(state, name, arguments);
    if (is_zero_based && function->result_type.id != TypeId::kInt4)
      return make_unsupported_error(fmt::format("{} of TG_ARGV", name));
    Expression call = TRY(make_call(state, name, std::move(*function), std::move(arguments)));
    if (is_zero_based) return shift_trigger_subscript(state, std::move(call), -1);
    return call;
  }

  const auto system_functions = state.context.catalog->get_system_objects().find_functions(name);
  if (!system_functions.empty()) {
    return make_system_call(state, system_functions, std::move(arguments));
  }
  // These are functions of bit, to which bit varying is converted implicitly.
  if ((name == "int4" || name == "int8") && arguments.size() == 1 &&
      arguments[0].type.id == TypeId::kVarbit) {
    arguments[0] = TRY(coerce_expression(state, std::move(arguments[0]), {TypeId::kBit}));
  }
  // A type name can be called to cast, as in date(booked_at).
  if (const Result<Type> type = resolve_type(name);
      type && arguments.size() == 1 &&
      can_cast(arguments[0].type.id, type->id, CastContext::kExplicit)) {
    return coerce_expression(state, std::move(arguments[0]), *type, CastContext::kExplicit);
  }
  return Failure(std::move(function.error()));
}

plan::SlotSet get_input_slots(const plan::AggregateCall& call, bool is_ordered_set) {
  plan::SlotSet slots;
  // The fraction of a percentile is no input.
  if (!is_ordered_set) add_read_slots(call.arguments, slots);
  add_read_slots(call.sort_values, slots);
  if (call.filter) add_read_slots(*call.filter, slots);
  return slots;
}

bool has_any_column(const Scope& scope, const plan::SlotSet& slots) {
  return std::ranges::any_of(scope.tables, [&](const ScopeTable& table) {
    return std::ranges::any_of(slots,
                               [&](Slot slot) { return find_column(table, slot) != nullptr; });
  });
}

// An aggregate or GROUPING belongs to the innermost query whose columns it reads. Returns the calls
// of that query, if the part of it that contains clause allows aggregates.
Result<ExtractedCalls*> find_owning_calls(const Clause& clause, const plan::SlotSet& input_slots) {
  const Scope* owner = &clause.scope;
  for (const Scope* scope = owner; scope != nullptr; scope = scope->parent) {
    if (scope->calls != nullptr && scope->calls->has_group_result(input_slots)) {
      return make_error(ErrorCode::kGroupingError, "aggregate function calls cannot be nested");
    }
    if (!has_any_column(*scope, input_slots)) continue;
    owner = scope;
    break;
  }
  std::vector<const Clause*> clauses = clause.state.enclosing_clauses;
  clauses.push_back(&clause);
  const auto match =
      std::ranges::find(clauses, owner, [](const Clause* part) { return &part->scope; });
  if (match != clauses.end() && (*match)->allows_aggregates) return (*match)->calls;
  return make_error(ErrorCode::kGroupingError,
                    "aggregate functions and GROUPING are not allowed in {}",
                    match != clauses.end() ? (*match)->name : "the FROM clause of their own query");
}

Expression make_result_reference(const Clause& clause, const ExtractedCalls& owner, Slot slot,
                                 Type type, plan::Collation collation = plan::Collation::kDefault) {
  if (&owner != clause.scope.calls) clause.state.outer_call_slots.insert(slot);
  return plan::make_slot_reference(slot, type, collation);
}

// Binds f(fraction) WITHIN GROUP (ORDER BY value) as _f_agg(value, fraction ORDER BY value).
Result<plan::AggregateCall> bind_ordered_set_call(
    const Clause& clause, ast::FunctionCall syntax,
    std::span<const ast::Expression> direct_arguments) {
  const std::string name =
      std::exchange(syntax.name.name, fmt::format("_{}_agg", syntax.name.name));
  if (!is_aggregate_name(syntax.name.name) || syntax.order_by.size() != 1) {
    return make_unsupported_error(fmt::format("this use of WITHIN GROUP with {}", name));
  }
  const ast::SortItem item = std::exchange(syntax.order_by, {}).front();
  std::vector<ast::Expression> arguments{item.expression};
  arguments.insert(arguments.end(), direct_arguments.begin(), direct_arguments.end());
  Result<plan::AggregateCall> call = bind_aggregate_call(clause, syntax, arguments);
  if (!call && call.error()->code == ErrorCode::kUndefinedFunction) {
    return make_unsupported_error(fmt::format("{} with these arguments", name));
  }
  if (!call) return call;
  TRY(check_comparable(call->arguments[0].type.id));
  call->sort_values.push_back(TRY(clause.state.copy_expression(call->arguments[0])));
  call->sort_orders.push_back({item.direction.is_descending, item.direction.are_nulls_first});
  return call;
}

// Passes over a scope that adds no name, such as that of the arguments of a first FROM item.
const ExtractedCalls* find_adjacent_calls(const Scope& scope) {
  const bool is_empty =
      scope.calls == nullptr && scope.tables.empty() && scope.common_tables.empty();
  return is_empty && scope.parent != nullptr ? scope.parent->calls : scope.calls;
}

Result<Expression> extract_aggregate(const Clause& clause, const ast::FunctionCall& syntax,
                                     std::span<const ast::Expression> arguments) {
  const Clause argument_clause{clause.state, clause.scope, "arguments of an aggregate"};
  StatementState& state = clause.state;
  const int volatile_call_count = state.volatile_call_count;
  const std::size_t subquery_count = state.plan.subqueries.size();
  plan::AggregateCall call =
      TRY(syntax.is_within_group ? bind_ordered_set_call(argument_clause, syntax, arguments)
                                 : bind_aggregate_call(argument_clause, syntax, arguments));
  ExtractedCalls& owner =
      *TRY(find_owning_calls(clause, get_input_slots(call, syntax.is_within_group)));
  if (syntax.is_within_group &&
      (state.volatile_call_count != volatile_call_count ||
       (call.arguments.size() > 1 &&
        plan::has_slot_in_range(get_read_slots(call.arguments[1]), owner.first_slot,
                                state.get_next_slot())))) {
    return make_unsupported_error(
        fmt::format("{} with a volatile argument or a column as its fraction", syntax.name.name));
  }
  // The subquery could read a common table that the enclosing query does not have.
  if (&owner != find_adjacent_calls(clause.scope) &&
      state.plan.subqueries.size() != subquery_count) {
    return make_unsupported_error("a subquery in an aggregate that belongs to an enclosing query");
  }
  const Type type = call.aggregate.result_type;
  const plan::Collation collation = derive_collation(call.arguments);
  const Slot slot =
      owner.add_aggregate(state, std::move(call), state.volatile_call_count != volatile_call_count);
  return make_result_reference(clause, owner, slot, type, collation);
}

Result<Expression> extract_grouping_call(const Clause& clause,
                                         std::span<const ast::Expression> arguments) {
  constexpr std::size_t kMaxArgumentCount = 31;
  if (arguments.size() > kMaxArgumentCount) {
    return make_error(ErrorCode::kTooManyArguments, "GROUPING takes at most {} arguments",
                      kMaxArgumentCount);
  }
  std::vector<Expression> values =
      TRY(bind_expressions({clause.state, clause.scope, "GROUPING"}, arguments));
  plan::SlotSet input_slots;
  add_read_slots(values, input_slots);
  ExtractedCalls& owner = *TRY(find_owning_calls(clause, input_slots));
  return make_result_reference(
      clause, owner, owner.add_grouping_call(clause.state, std::move(values)), {TypeId::kInt4});
}

Result<void> check_distinct_aggregate(const plan::AggregateCall& call) {
  for (const Expression& argument : call.arguments) {
    TRY(check_comparable(argument.type.id));
  }
  for (const Expression& value : call.sort_values) {
    if (std::ranges::none_of(call.arguments, [&](const Expression& argument) {
          return is_equivalent(argument, value);
        })) {
      return make_error(ErrorCode::kInvalidColumnReference,
                        "with DISTINCT, each ORDER BY expression of {} must be an argument",
                        call.name);
    }
  }
  return {};
}

Failure make_set_function_error(const Clause& clause) {
  return make_unsupported_error(fmt::format("a set-returning function in {}", clause.name));
}

// The column of a routine keeps its domain.
Type get_column_type(const plan::SetFunctionCall& call, std::size_t column_index) {
  if (call.function.create_generator != nullptr) return {call.function.columns[column_index].type};
  const Expression& routine_call = call.arguments.front();
  const SystemFunction& function = *routine_call.get_if<plan::SystemCall>()->function;
  const std::vector<RecordField>& fields =
      function.routine ? function.routine->output_fields : function.output_fields;
  const bool is_whole_row = fields.empty() || call.function.columns.size() < fields.size();
  return is_whole_row ? routine_call.type : fields[column_index].type;
}

std::vector<ScopeColumn> add_set_function(const Clause& clause, plan::SetFunctionCall call,
                                          bool is_volatile) {
  std::vector<ScopeColumn> columns = list_function_columns(call, call.name);
  Slot slot = clause.calls->add_set_function(clause.state, std::move(call), is_volatile);
  for (ScopeColumn& column : columns) {
    column.slot = slot++;
  }
  return columns;
}

// Returns the current row of a built-in set-returning call as one value. All its columns are NULL
// only once the call has ended, which another call of the select list can outlast.
Expression make_row_value(StatementState& state, std::span<const ScopeColumn> columns) {
  if (columns.size() == 1) return columns[0].make_reference();
  std::vector<OutputColumn> fields;
  fields.reserve(columns.size());
  Expression has_ended = make_expression(plan::Construct::kAnd, plan::kBooleanType);
  for (const ScopeColumn& column : columns) {
    fields.push_back({column.name, column.make_reference()});
    has_ended.operands.push_back(
        make_expression(plan::Construct::kIsNull, plan::kBooleanType, column.make_reference()));
  }
  Expression row = make_record_constructor(state, std::move(fields));
  const Type type = row.type;
  return make_expression(plan::Construct::kCase, type, std::move(has_ended),
                         make_expression(plan::Constant{}, type), std::move(row));
}

// JDBC declares the parameter for a result as void. As in PostgreSQL, it is no argument of a
// function, and an untyped one of a procedure.
Result<std::vector<Expression>> bind_arguments(const Clause& clause, const ast::FunctionCall& call,
                                               std::span<const ast::Expression> arguments) {
  std::vector<Expression> values;
  values.reserve(arguments.size());
  for (const ast::Expression& argument : arguments) {
    Expression value = TRY(bind_expression(clause, argument));
    const auto* parameter = value.get_if<plan::ParameterReference>();
    const bool is_named = std::cmp_less_equal(arguments.data() + arguments.size() - &argument,
                                              call.argument_names.size());
    if (parameter != nullptr && value.type.id == TypeId::kVoid &&
        (call.is_procedure || !is_named)) {
      if (!call.is_procedure) continue;
      value.type = clause.state.plan.parameter_types[parameter->index] = {TypeId::kUnknown};
    }
    values.push_back(std::move(value));
  }
  return values;
}

// Binds a call of a name that a routine has, and a built-in function may have too.
Result<Expression> bind_routine_name(const Clause& clause, const ast::FunctionCall& call,
                                     std::span<const ast::Expression> arguments) {
  TRY(check_plain_call(call));
  Clause argument_clause = clause;
  argument_clause.allows_set_functions &= !may_call_set_routine(clause.state, call);
  std::vector<Expression> values = TRY(bind_arguments(argument_clause, call, arguments));
  std::optional<Expression> result = TRY(try_bind_routine_call(clause.state, call, values));
  if (!result) {
    TRY(check_built_in_call(clause.state, call));
    return make_scalar_call(clause.state, call.name.name, std::move(values));
  }
  if (!find_called_routine(clause.state, *result)->returns_set) return std::move(*result);
  if (!clause.allows_set_functions) return make_set_function_error(clause);
  const bool is_volatile = plan::is_volatile(*result);
  const Type type = result->type;
  plan::SetFunctionCall set_call = make_set_routine_call(clause.state, std::move(*result));
  // One column has the whole row, which is NULL once the call has ended.
  set_call.function.columns = {{"", type.id}};
  return add_set_function(clause, std::move(set_call), is_volatile)[0].make_reference();
}

}  // namespace

Result<Expression> bind_key(const Clause& clause, const ast::Expression& expression) {
  Expression key = TRY(bind_expression(clause, expression));
  TRY(resolve_unknown_type(clause.state, key));
  TRY(locate_error(expression.position, check_comparable(key.type.id)));
  return key;
}

Result<void> bind_sort_items(const Clause& clause, std::span<const ast::SortItem> items,
                             std::vector<Expression>& values, std::vector<KeyOrder>& orders) {
  for (const ast::SortItem& item : items) {
    values.push_back(TRY(bind_key(clause, item.expression)));
    orders.push_back({item.direction.is_descending, item.direction.are_nulls_first});
  }
  return {};
}

Result<plan::AggregateCall> bind_aggregate_call(const Clause& clause, const ast::FunctionCall& call,
                                                std::span<const ast::Expression> arguments) {
  plan::AggregateCall result{.name = call.name.name,
                             .arguments = TRY(bind_expressions(clause, arguments)),
                             .is_distinct = call.is_distinct};
  result.aggregate = TRY(resolve_aggregate(result.name, get_type_ids(result.arguments)));
  if (arguments.empty() && !call.has_star) {
    return make_error(ErrorCode::kWrongObjectType, "{0}() must be written {0}(*)", result.name);
  }
  TRY(coerce_arguments(clause.state, result.arguments, result.aggregate.argument_types));
  TRY(bind_sort_items(clause, call.order_by, result.sort_values, result.sort_orders));
  if (call.filter) result.filter = TRY(bind_condition(clause, *call.filter, "FILTER"));
  if (!call.is_distinct) return result;
  TRY(check_distinct_aggregate(result));
  // PostgreSQL removes duplicates by sorting, and applications rely on the order that results.
  if (result.collects_input()) {
    std::ranges::copy(result.arguments, std::back_inserter(result.sort_values));
    result.sort_orders.resize(result.sort_values.size());
  }
  return result;
}

bool is_built_in_set_function(const StatementState& state, std::string_view name) {
  if (is_set_function_name(name)) return true;
  const auto functions = state.context.catalog->get_system_objects().find_functions(name);
  return !functions.empty() && functions.front().append_rows;
}

Result<plan::SetFunctionCall> bind_set_function(const Clause& clause, const ast::FunctionCall& call,
                                                std::span<const ast::Expression> arguments) {
  TRY(check_plain_call(call));
  if (!list_candidate_routines(clause.state, call).empty()) {
    std::vector<Expression> values = TRY(bind_arguments(clause, call, arguments));
    std::optional<Expression> routine = TRY(try_bind_routine_call(clause.state, call, values));
    if (routine) return make_set_routine_call(clause.state, std::move(*routine));
    return make_unsupported_error(
        fmt::format("calling the built-in {} without pg_catalog here", call.name.name));
  }
  TRY(check_built_in_call(clause.state, call));
  plan::SetFunctionCall result{.name = call.name.name,
                               .arguments = TRY(bind_arguments(clause, call, arguments))};
  if (returns_trigger_subscripts(clause.state, result.name, result.arguments))
    return make_unsupported_error(fmt::format("{} of TG_ARGV", result.name));
  if (is_set_function_name(result.name)) {
    result.function = TRY(resolve_set_function(result.name, get_type_ids(result.arguments)));
    TRY(coerce_arguments(clause.state, result.arguments, result.function.argument_types));
    apply_collation(derive_collation(result.arguments), result.function);
  } else {
    TRY(bind_system_set_function(clause.state, result));
  }
  result.first_slot = clause.state.allocate_slots(result.function.columns.size());
  return result;
}

std::vector<ScopeColumn> list_function_columns(const plan::SetFunctionCall& call,
                                               std::string_view default_name) {
  std::vector<ScopeColumn> columns;
  Slot slot = call.first_slot;
  columns.reserve(call.function.columns.size());
  for (const SetFunctionColumn& column : call.function.columns) {
    columns.push_back({.name = std::string(column.name.empty() ? default_name : column.name),
                       .slot = slot++,
                       .type = get_column_type(call, columns.size()),
                       .collation = call.function.has_c_collation ? plan::Collation::kC
                                                                  : plan::Collation::kDefault});
  }
  return columns;
}

Result<std::vector<ScopeColumn>> extract_set_function(const Clause& clause,
                                                      const ast::FunctionCall& call,
                                                      std::span<const ast::Expression> arguments) {
  if (!clause.allows_set_functions || call.window) return make_set_function_error(clause);
  Clause argument_clause = clause;
  argument_clause.name = "arguments of a set-returning function";
  argument_clause.allows_set_functions = false;
  const int volatile_call_count = clause.state.volatile_call_count;
  plan::SetFunctionCall bound = TRY(bind_set_function(argument_clause, call, arguments));
  return add_set_function(clause, std::move(bound),
                          clause.state.volatile_call_count != volatile_call_count);
}

Result<Expression> bind_function_call(const Clause& clause, const ast::FunctionCall& call,
                                      std::span<const ast::Expression> arguments) {
  if (call.is_procedure || !list_candidate_routines(clause.state, call).empty()) {
    return bind_routine_name(clause, call, arguments);
  }
  TRY(check_built_in_call(clause.state, call));
  const std::string& name = call.name.name;
  if (call.window) return extract_window_call(clause, call, arguments);
  if (call.is_within_group || is_aggregate_name(name)) {
    return extract_aggregate(clause, call, arguments);
  }
  if (name == "grouping") return extract_grouping_call(clause, arguments);
  if (is_window_function_name(name)) {
    return make_error(ErrorCode::kWrongObjectType, "window function {} requires OVER", name);
  }
  if (is_built_in_set_function(clause.state, name))
    return make_row_value(clause.state, TRY(extract_set_function(clause, call, arguments)));
  Expression result =
      TRY(make_scalar_call(clause.state, name, TRY(bind_arguments(clause, call, arguments))));
  TRY(check_plain_call(call));
  return result;
}

}  // namespace quorate::binder
