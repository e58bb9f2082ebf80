#include "sql/binder/coercion.h"

#include <algorithm>
#include <cstdlib>

#include "sql/binder/bind_record.h"
#include "sql/binder/collation.h"
#include "sql/catalog/object_names.h"
#include "types/array.h"
#include "types/comparison.h"
#include "types/enum_type.h"
#include "types/key_encoding.h"
#include "types/wire_format.h"

namespace quorate::binder {
namespace {

// See StatementState::count_steps.
constexpr std::size_t kBytesPerStep = 32;

bool is_constant(const Expression& expression) {
  return expression.get_if<plan::Constant>() != nullptr;
}

// A failing call is left to the executor, since it can be in a branch that is never taken. So is
// a call with a large result, because only the executor limits the memory of a statement.
void fold_call(StatementState& state, const Function& function, Expression& call) {
  if (function.volatility != Volatility::kImmutable ||
      !std::ranges::all_of(call.operands, is_constant)) {
    return;
  }
  // The text of a regtype depends on the search path, which is not the reader's while a view is
  // bound. The cast counts as immutable, because stored indexes can contain it.
  if (state.current_view != nullptr &&
      std::ranges::any_of(call.operands, [](const Expression& operand) {
        return get_scalar_type(operand.type.id) == TypeId::kRegtype;
      })) {
    return;
  }
  std::vector<Value> arguments;
  arguments.reserve(call.operands.size());
  for (const Expression& operand : call.operands) {
    arguments.push_back(operand.get_if<plan::Constant>()->value);
  }
  Result<Value> result = function.evaluate(arguments, state.context.evaluation);
  const std::size_t argument_bytes = get_memory_size(arguments);
  const std::size_t result_bytes = result ? result->get_heap_size() : 0;
  state.count_steps((argument_bytes + result_bytes) / kBytesPerStep);
  if (!result || (result_bytes > argument_bytes &&
                  !state.reserve_folded_bytes(result_bytes - argument_bytes))) {
    return;
  }
  call.operands.clear();
  call.node = plan::Constant{std::move(*result)};
}

Expression make_converted_call(StatementState& state, std::string name, Function function,
                               std::vector<Expression> arguments) {
  if (function.volatility == Volatility::kVolatile) ++state.volatile_call_count;
  const plan::Collation collation = derive_collation(arguments);
  apply_collation(collation, function);
  const auto shared_function = std::make_shared<const Function>(std::move(function));
  Expression call{.node = plan::FunctionCall{shared_function, std::move(name)},
                  .type = shared_function->result_type,
                  .operands = std::move(arguments),
                  .collation = collation};
  fold_call(state, *shared_function, call);
  return call;
}

Expression apply_conversion(StatementState& state, Function conversion, Expression value) {
  std::vector<Expression> arguments;
  arguments.push_back(std::move(value));
  return make_converted_call(state, "", std::move(conversion), std::move(arguments));
}

Result<void> infer_parameter_type(StatementState& state, plan::ParameterReference parameter,
                                  TypeId type) {
  TypeId& inferred = state.plan.parameter_types[parameter.index].id;
  if (inferred != TypeId::kUnknown && inferred != type) {
    return make_error(ErrorCode::kAmbiguousParameter,
                      "inconsistent types deduced for parameter ${}: {} and {}",
                      parameter.index + 1, format_type({inferred}), format_type({type}));
  }
  inferred = type;
  return {};
}

// Appends the objects that value names to BindingTrace::named_objects.
Result<void> trace_named_objects(StatementState& state, TypeId type, const Value& value) {
  if (value.is_null()) return {};
  std::vector<ObjectId>& ids = state.trace->named_objects;
  if (is_array_type(type)) {
    for (const Value& element : value.get_array()) {
      TRY(trace_named_objects(state, get_element_type(type), element));
    }
  } else if (type == TypeId::kRegclass ||
             (type == TypeId::kRegnamespace && !is_system_namespace(value.get_integer()))) {
    ids.push_back(value.get_integer());
  } else if (type == TypeId::kRegtype) {
    const auto named_type = static_cast<TypeId>(value.get_integer());
    TRY(check_not_row_type(*state.context.catalog, named_type));
    if (const CatalogObject* object = state.context.catalog->find_type_object(named_type))
      ids.push_back(get_object_id(*object));
  } else if (is_composite_type(type) && !check_not_row_type(*state.context.catalog, type)) {
    // The literal fills the columns of that table or view by position.
    const CatalogObject& object = *state.context.catalog->find_type_object(type);
    for (const ColumnSchema& column : get_object_columns(object)) {
      state.trace->used_fields.push_back({get_object_id(object), column.id, column.type});
    }
  }
  return {};
}

int get_time_precision_rank(TypeId type) {
  if (type == TypeId::kTimestampTz) return 3;
  if (type == TypeId::kTimestamp) return 2;
  return type == TypeId::kDate ? 1 : 0;
}

// Returns a spelling of the timestamptz literal text with its own local time and UTC offset. A date
// or timestamp ignores the offset, and so reads the same value from both.
Result<std::string> format_with_own_offset(StatementContext& context, std::string_view text) {
  const Value local_time = TRY(parse_text({TypeId::kTimestamp}, text, context.evaluation));
  const Value instant = TRY(parse_text({TypeId::kTimestampTz}, text, context.evaluation));
  const StoredSqlScope scope(context);
  std::string local_text = format_value(TypeId::kTimestamp, local_time, context.evaluation);
  if (local_text.ends_with("infinity")) return local_text;
  const std::int64_t offset_seconds =
      (local_time.get_integer() - instant.get_integer()) / 1'000'000;
  const std::int64_t seconds = std::abs(offset_seconds);
  return fmt::format("{} {}{:02}:{:02}:{:02}", local_text, offset_seconds < 0 ? '-' : '+',
                     seconds / 3600, seconds / 60 % 60, seconds % 60);
}

// Returns the text of value for stored SQL, which the session's extra_float_digits must not round.
std::string format_stored_literal(StatementContext& context, TypeId type, const Value& value) {
  const StoredSqlScope scope(context);
  EvaluationContext evaluation = context.evaluation;
  evaluation.extra_float_digits = 1;
  return format_value(type, value, evaluation);
}

Result<void> trace_literal(StatementState& state, int position, const Value& text, Type type,
                           const Value& value, bool depends_on_session) {
  if (state.trace == nullptr || value.is_null()) return {};
  const std::size_t object_count = state.trace->named_objects.size();
  TRY(trace_named_objects(state, type.id, value));
  if (state.current_view != nullptr || position == 0) return {};
  BindingTrace::Literal& literal = state.trace->literals[position];
  // BETWEEN and IN can read one literal in several types. The text of the most precise serves all.
  const int old_rank = get_time_precision_rank(literal.type.id);
  const int rank = get_time_precision_rank(type.id);
  const bool was_zoned = literal.type.id == TypeId::kTimestampTz;
  if (old_rank > 0 && rank > 0 && was_zoned != (type.id == TypeId::kTimestampTz)) {
    literal = {.type = {TypeId::kTimestampTz},
               .absolute_text = TRY(format_with_own_offset(state.context, text.get_string()))};
    return {};
  }
  if (was_zoned || old_rank > rank) return {};
  literal = {.type = type.get_base_type()};
  if (type.id == TypeId::kRegclass) literal.relation_id = value.get_integer();
  if (type.id == TypeId::kRegtype) literal.named_type = static_cast<TypeId>(value.get_integer());
  const bool depends_on_search_path =
      (type.id == TypeId::kRegclass || type.id == TypeId::kRegtype) &&
      !std::ranges::equal(state.context.get_search_path(), kStoredSearchPath);
  const bool is_name_array =
      is_array_type(type.id) && state.trace->named_objects.size() > object_count;
  // The stored cast is to the base type, which reads the elements of an array without their typmod.
  if (depends_on_session || depends_on_search_path || is_name_array || type.is_domain())
    literal.absolute_text = format_stored_literal(state.context, type.id, value);
  return {};
}

// Converts an untyped literal now, as PostgreSQL does, so that 'today' in a prepared statement is
// the day of its preparation.
Result<Value> convert_literal(StatementState& state, const Value& literal, int position,
                              const Cast& cast, Type type) {
  Value value = TRY(cast.apply(literal, state.context.evaluation));
  // An object name depends only on the catalog, as the plan does.
  const bool is_object_name = type.id == TypeId::kRegclass;
  const bool depends_on_session =
      !is_object_name && cast.get_volatility() != Volatility::kImmutable && !literal.is_null();
  // A stored literal keeps the digits that the precision of type rounds, because type can change.
  const bool is_rounded = state.trace != nullptr && depends_on_session && type.typmod != kNoTypmod;
  TRY(trace_literal(state, position, literal, type,
                    is_rounded
                        ? TRY(parse_text({type.id}, literal.get_string(), state.context.evaluation))
                        : value,
                    depends_on_session));
  return value;
}

// Moves cast ahead of the execution if expression stands for a literal, which would have been
// converted during binding.
void hoist_literal_cast(Plan& plan, Expression& expression, Cast& cast, Type target) {
  auto* parameter = std::get_if<plan::ParameterReference>(&expression.node);
  if (parameter == nullptr || !parameter->is_literal || cast.steps.empty() ||
      (expression.type.id != TypeId::kUnknown && cast.get_volatility() != Volatility::kImmutable)) {
    return;
  }
  plan.literal_casts.push_back({parameter->index, std::exchange(cast, {})});
  parameter->index = plan.parameter_types.size();
  plan.parameter_types.push_back(target);
}

Result<Expression> apply_cast(StatementState& state, Expression expression, Type target,
                              CastContext cast_context) {
  if (can_convert_fields(state, expression, target.id)) {
    return convert_fields(state, std::move(expression), target.id, cast_context);
  }
  std::optional<Cast> cast = find_cast(expression.type, target, cast_context);
  if (!cast) {
    return make_error(ErrorCode::kCannotCoerce, "cannot cast type {} to {}",
                      format_type({expression.type.id}), format_type({target.id}));
  }
  if (expression.type.id == TypeId::kUnknown && is_constant(expression)) {
    Value& literal = std::get<plan::Constant>(expression.node).value;
    literal = TRY(convert_literal(state, literal, expression.position, *cast, target));
    cast->steps.clear();
  }
  hoist_literal_cast(state.plan, expression, *cast, target);
  // The collation of the type name outlasts a cast that has no step.
  expression.collation = derive_collation(expression);
  for (Function& step : cast->steps) {
    expression = apply_conversion(state, std::move(step), std::move(expression));
  }
  expression.type = target;
  return expression;
}

Result<Value> check_domain(const Call& call) {
  TRY(call.context.object_names->check_domain(call.signature.result_type.domain,
                                              call.arguments[0]));
  return call.arguments[0];
}

// Returns whether a view of syntax version 1 has value, a literal that type would read differently.
bool ignores_typmod(StatementState& state, const Expression& value, Type type) {
  const auto* constant = value.get_if<plan::Constant>();
  if (state.get_view() == nullptr || constant == nullptr || constant->value.is_null()) return false;
  EvaluationContext& context = state.context.evaluation;
  const auto read_as = [&](Type target) {
    const std::optional<Cast> cast = find_cast(value.type, target, CastContext::kImplicit);
    const Result<Value> result = cast ? cast->apply(constant->value, context) : Value();
    return result && !result->is_null() ? format_value(type.id, *result, context) : "";
  };
  return read_as(type) != read_as({type.id}) && state.uses_first_syntax_version();
}

// Releases up to 0.4.0 truncated the elements of a literal that was cast to an array of a domain.
// Returns whether expression is a literal that only their stored definitions can have.
bool is_legacy_overlong_literal(const StatementState& state, const Expression& expression,
                                Type domain, CastContext cast_context) {
  const StatementContext& context = state.context;
  const auto* constant = expression.get_if<plan::Constant>();
  const bool is_definition = state.trace != nullptr || state.get_view() != nullptr;
  const bool is_stored = context.is_binding_stored_sql ||
                         (is_definition && (context.is_restoring() || context.is_loading_dump()));
  if (!is_stored || constant == nullptr || constant->value.is_null() ||
      expression.type.id != TypeId::kUnknown || cast_context != CastContext::kExplicit) {
    return false;
  }
  const Result<Value> value =
      parse_text(domain.get_base_type(), constant->value.get_string(), context.evaluation);
  return !value && value.error()->code == ErrorCode::kStringDataRightTruncation;
}

// PostgreSQL reads an untyped parameter, and the elements in the text of an array, with the input
// function of the domain. That knows the fields of an interval, and never truncates a string.
Result<Expression> coerce_to_base_type(StatementState& state, Expression expression, Type domain,
                                       CastContext cast_context) {
  const TypeId source = expression.type.id;
  if (is_untyped_parameter(expression)) {
    cast_context = CastContext::kAssignment;
    Type& inferred =
        state.plan.parameter_types[expression.get_if<plan::ParameterReference>()->index];
    if (inferred.id == TypeId::kUnknown && get_scalar_type(domain.id) == TypeId::kInterval)
      inferred = domain.get_base_type();
  } else if (domain.typmod != kNoTypmod && find_element_domain(state, domain) &&
             (source == TypeId::kUnknown ||
              get_type_info(source).category == TypeCategory::kString) &&
             !is_legacy_overlong_literal(state, expression, domain, cast_context) &&
             !(get_scalar_type(domain.id) == TypeId::kInterval &&
               ignores_typmod(state, expression, domain))) {
    const int position = expression.position;
    return locate_error(position, apply_cast(state, std::move(expression), domain, cast_context));
  }
  return coerce_expression(state, std::move(expression), domain.get_base_type(), cast_context);
}

// An assignment or explicit cast checks even a value that already has the domain, because an outer
// join or an empty subquery can have made it NULL.
Result<Expression> coerce_to_domain(StatementState& state, Expression expression, Type domain,
                                    CastContext cast_context) {
  const auto* call = expression.get_if<plan::FunctionCall>();
  const bool is_checked = call != nullptr && call->function->implementation == check_domain;
  if (expression.type == domain && (is_checked || cast_context == CastContext::kImplicit))
    return expression;
  const int position = expression.position;
  expression = apply_conversion(
      state, {{{domain.id}, domain}, check_domain, /*is_strict=*/false, Volatility::kStable},
      TRY(coerce_to_base_type(state, std::move(expression), domain, cast_context)));
  expression.position = position;
  return expression;
}

// Returns the array of a domain with a typmod that type is, or that it is a domain over.
std::optional<Type> find_domain_array(const StatementState& state, Type type) {
  if (type.typmod == kNoTypmod) return std::nullopt;
  const std::optional<Type> element = find_element_domain(state, type);
  if (!element) return std::nullopt;
  return Type{type.id, type.typmod, *find_array_type(element->domain)};
}

// Reads value with the typmod of domain, if it is untyped. The result has the base type.
Result<void> read_as_domain(StatementState& state, Expression& value, Type domain) {
  if (value.type.id != TypeId::kUnknown || ignores_typmod(state, value, domain)) return {};
  // A literal remains a constant, as an index or generated column requires.
  value = TRY(is_untyped_parameter(value)
                  ? coerce_expression(state, std::move(value), domain)
                  : coerce_to_base_type(state, std::move(value), domain, CastContext::kImplicit));
  value.type = {domain.id};
  // A stored expression casts the literal to that type, so its text must have the typmod applied.
  const auto* constant = value.get_if<plan::Constant>();
  if (constant != nullptr && state.trace != nullptr && state.get_view() == nullptr &&
      domain.id != TypeId::kInterval && state.trace->literals.contains(value.position)) {
    state.trace->literals[value.position].absolute_text =
        format_stored_literal(state.context, domain.id, constant->value);
  }
  return {};
}

// Returns the comparison that function performs, if the executor can do it without a call. Only
// these comparisons can use an index or a hash table.
std::optional<plan::Comparison> find_comparison(std::string_view name, const Function& function) {
  const std::vector<TypeId>& types = function.argument_types;
  if (types.size() != 2 || !is_comparable(types[0]) ||
      (types[0] != types[1] && !have_same_key_encoding(types[0], types[1]))) {
    return std::nullopt;
  }
  using enum plan::ComparisonOperator;
  for (const auto comparison :
       {kEqual, kLess, kLessOrEqual, kGreater, kGreaterOrEqual, kNotEqual}) {
    if (name == get_operator_name(comparison)) return plan::Comparison{comparison, types[0]};
  }
  return std::nullopt;
}

}  // namespace

bool is_untyped_parameter(const Expression& expression) {
  const auto* parameter = expression.get_if<plan::ParameterReference>();
  return expression.type.id == TypeId::kUnknown && parameter != nullptr && !parameter->is_literal;
}

std::optional<Type> find_element_domain(const StatementState& state, Type type) {
  while (is_array_type(type.id) && type.is_domain()) {
    if (is_array_type(type.domain))
      return Type{get_element_type(type.id), type.typmod, get_element_type(type.domain)};
    const auto* domain =
        std::get_if<TypeSchema>(state.context.catalog->find_type_object(type.domain));
    if (domain == nullptr) break;
    type = domain->base_type;
  }
  return std::nullopt;
}

std::vector<TypeId> get_type_ids(std::span<const Expression> expressions) {
  std::vector<TypeId> types;
  types.reserve(expressions.size());
  for (const Expression& expression : expressions) {
    types.push_back(expression.type.id);
  }
  return types;
}

Result<Expression> coerce_expression(StatementState& state, Expression expression, Type target,
                                     CastContext cast_context) {
  if (target.is_domain())
    return coerce_to_domain(state, std::move(expression), target, cast_context);
  expression.type = expression.type.get_base_type();
  const int position = expression.position;
  const auto* parameter = expression.get_if<plan::ParameterReference>();
  if (parameter != nullptr && !parameter->is_literal && expression.type.id == TypeId::kUnknown) {
    TRY(locate_error(position, infer_parameter_type(state, *parameter, target.id)));
    expression.type.id = target.id;
  }
  if (state.trace != nullptr && cast_context == CastContext::kImplicit) {
    state.trace->implicit_casts[position].emplace(expression.type.id, target.id);
  }
  if (expression.type == target || Type{expression.type.id} == target) return expression;
  TRY(state.check_for_interrupt());
  expression =
      TRY(locate_error(position, apply_cast(state, std::move(expression), target, cast_context)));
  expression.position = position;
  return expression;
}

Result<Expression> coerce_assignment(StatementState& state, Expression expression, Type target,
                                     std::string_view subject) {
  if (!can_cast(expression.type.id, target.id, CastContext::kAssignment) &&
      !can_convert_fields(state, expression, target.id)) {
    return locate_error(
        expression.position,
        make_error(ErrorCode::kDatatypeMismatch, "{} has type {}, but the expression has type {}",
                   subject, format_type({target.id}), format_type({expression.type.id})));
  }
  return coerce_expression(state, std::move(expression), target, CastContext::kAssignment);
}

Result<void> resolve_unknown_type(StatementState& state, Expression& expression) {
  if (expression.type.id != TypeId::kUnknown) return {};
  expression = TRY(coerce_expression(state, std::move(expression), {TypeId::kText}));
  return {};
}

Result<void> coerce_arguments(StatementState& state, std::span<Expression> arguments,
                              std::span<const TypeId> types) {
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    arguments[index] = TRY(coerce_expression(state, std::move(arguments[index]), {types[index]}));
  }
  return {};
}

Result<void> read_domain_operands(StatementState& state, std::span<Expression> operands,
                                  std::span<const TypeId> types) {
  std::optional<Type> array;
  for (std::size_t index = 0; !array && index < operands.size(); ++index) {
    if (types[index] == operands[index].type.id)
      array = find_domain_array(state, operands[index].type);
  }
  if (!array) return {};
  const Type array_type = *array;
  const Type element_type = find_element_domain(state, array_type).value_or(Type());
  const auto has_other_type = [&](const Expression& operand) {
    return (operand.type.id == array_type.id && find_domain_array(state, operand.type) != array) ||
           (operand.type.id == element_type.id && operand.type != element_type);
  };
  if (std::ranges::any_of(operands, has_other_type)) return {};
  for (std::size_t index = 0; index < operands.size(); ++index) {
    for (const Type type : {array_type, element_type}) {
      if (types[index] == type.id) TRY(read_as_domain(state, operands[index], type));
    }
  }
  return {};
}

Result<void> coerce_compared_value(StatementState& state, Expression& value, TypeId type) {
  if (std::optional<Function> conversion = find_comparison_conversion(value.type.id, type)) {
    value = apply_conversion(state, std::move(*conversion), std::move(value));
  } else {
    value = TRY(coerce_expression(state, std::move(value), {type}));
  }
  return {};
}

Result<Type> coerce_to_common_type(StatementState& state, std::span<Expression* const> expressions,
                                   std::string_view construct) {
  std::vector<Type> types;
  types.reserve(expressions.size());
  for (const Expression* expression : expressions) {
    TRY(state.check_for_interrupt());
    types.push_back(expression->type);
  }
  const Type common_type = TRY(select_common_type(types, construct));
  // If all typed inputs are arrays of one domain, the others are read with its typmod.
  std::erase(types, Type{TypeId::kUnknown});
  const bool has_one_type =
      !types.empty() && std::ranges::count(types, types.front()) == std::ssize(types);
  const std::optional<Type> array =
      has_one_type ? find_domain_array(state, types.front()) : std::nullopt;
  for (Expression* expression : expressions) {
    if (array) TRY(read_as_domain(state, *expression, *array));
    *expression = TRY(coerce_expression(state, std::move(*expression), common_type));
  }
  return common_type;
}

Result<Type> coerce_to_common_type(StatementState& state, std::span<Expression> expressions,
                                   std::string_view construct) {
  std::vector<Expression*> pointers;
  pointers.reserve(expressions.size());
  for (Expression& expression : expressions) {
    pointers.push_back(&expression);
  }
  return coerce_to_common_type(state, pointers, construct);
}

Result<void> check_comparable(TypeId type) {
  if (is_comparable(type)) return {};
  return make_error(ErrorCode::kUndefinedFunction, "type {} has no equality or ordering operator",
                    format_type({type}));
}

Result<Expression> make_call(StatementState& state, std::string name, Function function,
                             std::vector<Expression> arguments) {
  TRY(read_domain_operands(state, arguments, function.argument_types));
  TRY(coerce_arguments(state, arguments, function.argument_types));
  return make_converted_call(state, std::move(name), std::move(function), std::move(arguments));
}

Result<Expression> make_operator(StatementState& state, std::string_view name,
                                 std::vector<Expression> operands) {
  Function function = TRY(resolve_operator(name, get_type_ids(operands)));
  if (operands.size() == 2 && is_record_type(function.argument_types[0])) {
    TRY(check_record_comparison(state, operands[0].type, operands[1].type));
  }
  const std::optional<plan::Comparison> comparison = find_comparison(name, function);
  if (!comparison) {
    return make_call(state, std::string(name), std::move(function), std::move(operands));
  }
  TRY(read_domain_operands(state, operands, function.argument_types));
  TRY(coerce_compared_value(state, operands[0], function.argument_types[0]));
  TRY(coerce_compared_value(state, operands[1], function.argument_types[1]));
  return Expression{
      .node = *comparison, .type = plan::kBooleanType, .operands = std::move(operands)};
}

Result<Expression> make_operator(StatementState& state, std::string_view name, Expression left,
                                 Expression right) {
  std::vector<Expression> operands;
  operands.reserve(2);
  operands.push_back(std::move(left));
  operands.push_back(std::move(right));
  return make_operator(state, name, std::move(operands));
}

Result<ResolvedPredicate> resolve_predicate(std::string_view name, TypeId left_type,
                                            TypeId right_type) {
  Function function = TRY(resolve_operator(name, std::array{left_type, right_type}));
  if (function.result_type.id != TypeId::kBool) {
    return make_error(ErrorCode::kWrongObjectType, "operator {} must return boolean, not {}", name,
                      format_type(function.result_type));
  }
  ResolvedPredicate resolved{.left_type = function.argument_types[0],
                             .right_type = function.argument_types[1]};
  if (const std::optional<plan::Comparison> comparison = find_comparison(name, function)) {
    resolved.predicate = *comparison;
  } else {
    resolved.predicate = plan::FunctionCall{std::make_shared<const Function>(std::move(function)),
                                            std::string(name)};
  }
  return resolved;
}

}  // namespace quorate::binder
