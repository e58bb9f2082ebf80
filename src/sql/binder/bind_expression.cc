#include "sql/binder/bind_expression.h"

#include <algorithm>
#include <utility>

#include "sql/binder/bind_comparison.h"
#include "sql/binder/bind_function.h"
#include "sql/binder/bind_record.h"
#include "sql/binder/bind_subquery.h"
#include "sql/binder/bind_variable.h"
#include "sql/binder/binder.h"
#include "sql/binder/coercion.h"
#include "sql/binder/column_tracing.h"
#include "sql/catalog/object_names.h"
#include "sql/parser/literal_scanner.h"
#include "types/enum_type.h"
#include "types/wire_format.h"

namespace quorate::binder {
namespace {

using plan::Construct;
using plan::kBooleanType;
using plan::make_expression;

Expression make_constant(Value value, TypeId type) {
  return make_expression(plan::Constant{std::move(value)}, {type});
}

Result<Expression> bind_number(const std::string& text, const EvaluationContext& context) {
  const TypeId type = get_number_type(text);
  return make_constant(TRY(parse_text({type}, text, context)), type);
}

bool is_oid_vector_constructor(const ast::Expression& syntax) {
  const auto* cast = std::get_if<ast::Cast>(&syntax.node);
  return cast != nullptr && cast->type.name == "oidvector" &&
         syntax.operands[0].is(ast::Construct::kArray);
}

Result<Value> convert_to_oid_vector(const Call& call) {
  const Value& array = call.arguments.front();
  if (array.get_array().empty() || std::ranges::any_of(array.get_array(), &Value::is_null)) {
    return make_error(ErrorCode::kDatatypeMismatch, "array is not a valid oidvector");
  }
  return array;
}

// Binds each kind of syntax node.
class ExpressionBinder {
 public:
  ExpressionBinder(const Clause& clause, const ast::Expression& expression)
      : clause_(clause),
        state_(clause.state),
        operands_(expression.operands),
        position_(expression.position) {}

  Result<Expression> operator()(const ast::Literal& literal) const {
    switch (literal.kind) {
      case ast::Literal::Kind::kBoolean:
        return make_constant(Value::from_integer(literal.integer), TypeId::kBool);
      case ast::Literal::Kind::kInteger:
        return make_constant(Value::from_integer(literal.integer), TypeId::kInt4);
      case ast::Literal::Kind::kNumber:
        return bind_number(literal.text, state_.context.evaluation);
      case ast::Literal::Kind::kString:
        return make_constant(Value::from_string(literal.text), TypeId::kUnknown);
      case ast::Literal::Kind::kBitString:
        return make_constant(
            TRY(parse_text({TypeId::kBit}, literal.text, state_.context.evaluation)), TypeId::kBit);
      case ast::Literal::Kind::kNull:
        break;
    }
    return make_constant(Value(), TypeId::kUnknown);
  }

  Result<Expression> operator()(const ast::ColumnReference& reference) const {
    if (auto variable = TRY(bind_variable(clause_, reference))) return std::move(*variable);
    // A column needs a qualifier there, so a later one called old or new does not hide the row.
    if (state_.is_trigger_condition && reference.table.empty()) {
      const auto row = std::ranges::find(clause_.scope.tables, reference.column, &ScopeTable::name);
      if (row != clause_.scope.tables.end()) return bind_whole_row(clause_, *row);
    }
    if (const ScopeTable* table = find_whole_row(clause_.scope, reference)) {
      if (!table->is_scalar) return bind_whole_row(clause_, *table);
    }
    const ScopeColumn& column = *TRY(resolve_column(clause_.scope, reference));
    state_.record_reference(reference, column.slot);
    trace_column_reference(state_, clause_.scope, position_, {&column, 1});
    return column.make_reference();
  }

  Result<Expression> operator()(ast::Parameter parameter) const {
    const StatementFrame& frame = *state_.context.statement;
    const int max_number = frame.named_parameters == nullptr || frame.is_enforcing_foreign_keys
                               ? ast::kMaxParameterCount
                               : frame.named_parameters->argument_count;
    if (!clause_.allows_subqueries_and_parameters || state_.current_view != nullptr ||
        parameter.number < 1 || parameter.number > max_number) {
      return make_error(ErrorCode::kUndefinedParameter, "there is no parameter ${}",
                        parameter.number);
    }
    const auto index = static_cast<std::uint32_t>(parameter.number - 1);
    if (frame.named_parameters != nullptr && !frame.is_enforcing_foreign_keys &&
        frame.named_parameters->declared_types.at(index).is_domain()) {
      return Expression{.node = plan::ParameterReference{index},
                        .type = frame.named_parameters->declared_types[index],
                        .collation = get_variable_collation(state_)};
    }
    std::vector<Type>& types = state_.plan.parameter_types;
    if (index >= types.size()) types.resize(index + 1);
    const bool is_untyped = parameter.is_literal && types[index].id == TypeId::kText;
    const Type type = is_untyped ? Type{TypeId::kUnknown} : types[index];
    Expression reference = make_expression(plan::ParameterReference{index, parameter.is_literal},
                                           type.get_base_type());
    reference.collation = get_variable_collation(state_);
    // The value was read as the base type.
    if (type.is_domain()) return coerce_expression(state_, std::move(reference), type);
    return reference;
  }

  Result<Expression> operator()(const ast::OperatorCall& call) const {
    if (operands_.size() == 2 && operands_[0].is(ast::Construct::kRow)) {
      return bind_row_comparison(clause_, call.name, operands_[0], operands_[1]);
    }
    if (operands_.size() == 2 && call.name == "=" &&
        std::ranges::any_of(operands_, is_oid_vector_constructor)) {
      Expression left = TRY(bind_compared_oid_vector(operands_[0]));
      Expression right = TRY(bind_compared_oid_vector(operands_[1]));
      return make_operator(state_, call.name, std::move(left), std::move(right));
    }
    return make_operator(state_, call.name, TRY(bind_expressions(clause_, operands_)));
  }

  Result<Expression> operator()(const ast::ArrayComparison& comparison) const {
    Expression value = TRY(bind_expression(clause_, operands_[0]));
    Expression array = TRY(bind_expression(clause_, operands_[1]));
    return make_array_comparison(state_, comparison, std::move(value), std::move(array));
  }

  Result<Expression> operator()(const ast::FunctionCall& call) const {
    return bind_function_call(clause_, call, operands_);
  }

  Result<Expression> operator()(const ast::Cast& cast) const {
    const Type type = TRY(bind_type_name(state_, cast.type));
    const std::optional<TypeId> element_type = get_type_info(type.id).element_type;
    BindingTrace* const trace = state_.trace;
    const bool had_version_dependent_value = trace != nullptr && trace->has_version_dependent_value;
    Expression operand =
        element_type && operands_[0].is(ast::Construct::kArray)
            ? TRY(bind_array(
                  operands_[0].operands,
                  find_element_domain(state_, type).value_or(Type{*element_type, type.typmod})))
            : TRY(bind_expression(clause_, operands_[0]));
    // The syntax version decides the field names of a whole row, which its text does not have.
    if (trace != nullptr && std::holds_alternative<ast::ColumnReference>(operands_[0].node) &&
        get_type_info(type.id).category == TypeCategory::kString) {
      trace->has_version_dependent_value = had_version_dependent_value;
    }
    operand = TRY(coerce_expression(state_, std::move(operand), type, CastContext::kExplicit));
    operand.type = type;
    return operand;
  }

  Result<Expression> operator()(ast::Case syntax) const {
    if (!syntax.has_subject) return bind_case(operands_, nullptr);
    Expression subject = TRY(bind_expression(get_conditional_clause("CASE"), operands_[0]));
    TRY(resolve_unknown_type(state_, subject));
    return share_subject(std::move(subject), [&](const Expression& reference) {
      return bind_case(operands_.subspan(1), &reference);
    });
  }

  Result<Expression> operator()(const ast::Subquery& subquery) const {
    return bind_subquery(clause_, subquery, operands_);
  }

  Result<Expression> operator()(const ast::FieldSelection& selection) const {
    if (selection.name.empty())
      return make_unsupported_error("(record).* outside a select list or row constructor");
    Expression record = TRY(bind_expression(clause_, operands_[0]));
    const auto* reference = std::get_if<ast::ColumnReference>(&operands_[0].node);
    const ScopeTable* const table =
        reference == nullptr ? nullptr : find_whole_row(clause_.scope, *reference);
    return select_field(
        state_, std::move(record),
        table == nullptr ? selection.name : resolve_field_alias(state_, *table, selection.name));
  }

  Result<Expression> operator()(ast::Construct construct) const {
    using enum ast::Construct;
    switch (construct) {
      case kAnd:
        return bind_boolean_operator(Construct::kAnd, "AND");
      case kOr:
        return bind_boolean_operator(Construct::kOr, "OR");
      case kNot:
        return bind_boolean_operator(Construct::kNot, "NOT");
      case kIsTrue:
        return bind_boolean_operator(Construct::kIsTrue, "IS TRUE");
      case kIsFalse:
        return make_expression(Construct::kIsTrue, kBooleanType,
                               TRY(bind_boolean_operator(Construct::kNot, "IS FALSE")));
      case kIsUnknown:
        return bind_boolean_operator(Construct::kIsNull, "IS UNKNOWN");
      case kIsNull:
      case kIsNotNull:
        return bind_null_test(clause_, operands_[0], construct == kIsNotNull);
      case kIsDistinct:
        return bind_distinct_test(clause_, operands_[0], operands_[1]);
      case kIn:
        return bind_in_list(clause_, operands_[0], operands_.subspan(1));
      case kBetween:
      case kBetweenSymmetric:
        return bind_between(clause_, operands_, construct == kBetweenSymmetric);
      case kCoalesce:
        return bind_choice(get_conditional_clause("COALESCE"), Construct::kCoalesce, "COALESCE");
      case kGreatest:
        return bind_choice(clause_, Construct::kGreatest, "GREATEST");
      case kLeast:
        return bind_choice(clause_, Construct::kLeast, "LEAST");
      case kNullIf:
        return bind_null_if();
      case kArray:
        return bind_array(operands_, std::nullopt);
      case kSubscript:
        return bind_subscript("array_subscript");
      case kSlice:
        return bind_subscript("array_slice");
      case kCollate:
        return bind_collate(plan::Collation::kExplicitC);
      case kCollateDefault:
        return bind_collate(plan::Collation::kExplicitDefault);
      case kDefault:
        return make_error(ErrorCode::kSyntaxError, "DEFAULT is not allowed in this context");
      case kRow:
        break;
    }
    return bind_row_constructor(clause_, operands_);
  }

 private:
  // A set-returning function is evaluated before the construct, so it cannot be conditional.
  [[nodiscard]] Clause get_conditional_clause(std::string_view construct) const {
    Clause clause = clause_;
    if (std::exchange(clause.allows_set_functions, false)) clause.name = construct;
    return clause;
  }

  [[nodiscard]] Result<Expression> bind_boolean_operator(Construct construct,
                                                         std::string_view name) const {
    Expression result = make_expression(construct, kBooleanType);
    result.operands.reserve(operands_.size());
    for (const ast::Expression& operand : operands_) {
      result.operands.push_back(TRY(bind_condition(clause_, operand, name)));
    }
    return result;
  }

  Result<Expression> bind_case(std::span<const ast::Expression> parts,
                               const Expression* subject) const {
    const Clause clause = get_conditional_clause("CASE");
    Expression result{.node = Construct::kCase, .operands = TRY(bind_expressions(clause, parts))};
    // ELSE has the highest priority in the choice of the type.
    std::vector<Expression*> values{&result.operands.back()};
    for (std::size_t index = 0; index + 1 < parts.size(); index += 2) {
      Expression& condition = result.operands[index];
      if (subject != nullptr) {
        condition = TRY(make_operator(state_, "=", *subject, std::move(condition)));
      }
      condition = TRY(coerce_assignment(state_, std::move(condition), kBooleanType, "WHEN"));
      values.push_back(&result.operands[index + 1]);
    }
    result.type = TRY(coerce_to_common_type(state_, values, "CASE"));
    return result;
  }

  // Binds a construct that returns one of its operands.
  [[nodiscard]] Result<Expression> bind_choice(const Clause& clause, Construct construct,
                                               std::string_view name) const {
    Expression result{.node = construct, .operands = TRY(bind_expressions(clause, operands_))};
    result.type = TRY(coerce_to_common_type(state_, result.operands, name));
    if (construct != Construct::kCoalesce) TRY(check_comparable(result.type.id));
    return result;
  }

  [[nodiscard]] Result<Expression> bind_null_if() const {
    std::vector<Expression> operands = TRY(bind_expressions(clause_, operands_));
    const ResolvedPredicate equality =
        TRY(resolve_predicate("=", operands[0].type.id, operands[1].type.id));
    TRY(read_domain_operands(state_, operands,
                             std::array{equality.left_type, equality.right_type}));
    Expression subject = std::move(operands[0]);
    bool keeps_type = find_comparison_conversion(subject.type.id, equality.left_type).has_value();
    if (keeps_type && state_.trace != nullptr && state_.trace->widens_null_if &&
        state_.current_view == nullptr) {
      state_.trace->widened_calls[position_] = format_type({equality.left_type});
      keeps_type = false;
    }
    if (!keeps_type) {
      subject = TRY(coerce_expression(state_, std::move(subject), {equality.left_type}));
    }
    return share_subject(std::move(subject), [&](const Expression& value) -> Result<Expression> {
      return make_expression(Construct::kCase, value.type,
                             TRY(make_operator(state_, "=", value, std::move(operands[1]))),
                             make_constant(Value(), value.type.id), value);
    });
  }

  // An enclosing cast supplies element_type. Its typmod takes part in reading an interval literal.
  [[nodiscard]] Result<Expression> bind_array(std::span<const ast::Expression> syntax,
                                              std::optional<Type> element_type) const {
    std::vector<Expression> elements = TRY(bind_expressions(clause_, syntax));
    if (std::ranges::any_of(get_type_ids(elements), is_array_type)) {
      return make_unsupported_error("a multidimensional array");
    }
    if (element_type) {
      for (Expression& element : elements) {
        // The cast of the array checks a domain, but only the domain can read a parameter.
        const Type type =
            is_untyped_parameter(element) ? *element_type : element_type->get_base_type();
        element = TRY(coerce_expression(state_, std::move(element), type, CastContext::kExplicit));
      }
      return make_array(*element_type, std::move(elements));
    }
    if (elements.empty()) {
      return make_error(ErrorCode::kIndeterminateDatatype, "cannot determine type of empty array");
    }
    const Type common_type = TRY(coerce_to_common_type(state_, elements, "ARRAY"));
    return make_array(common_type, std::move(elements));
  }

  // In PostgreSQL, ARRAY[...]::oidvector starts at index 1, which an oidvector cannot represent
  // here. So it is accepted only in an equality of two oidvectors, which ignores the lower bound.
  [[nodiscard]] Result<Expression> bind_compared_oid_vector(const ast::Expression& syntax) const {
    const Type type{TypeId::kOidVector};
    if (!is_oid_vector_constructor(syntax) ||
        TRY(resolve_type_name(state_.context, std::get<ast::Cast>(syntax.node).type)) != type) {
      return coerce_expression(state_, TRY(bind_expression(clause_, syntax)), type);
    }
    std::vector<Expression> arguments;
    arguments.push_back(TRY(bind_array(syntax.operands[0].operands, Type{TypeId::kOid})));
    Function conversion{{.argument_types = {arguments[0].type.id}, .result_type = type},
                        convert_to_oid_vector};
    return make_call(state_, "oidvector", std::move(conversion), std::move(arguments));
  }

  [[nodiscard]] Result<Expression> bind_subscript(const char* function_name) const {
    std::vector<Expression> operands = TRY(bind_expressions(clause_, operands_));
    const Type type = operands[0].type;
    if (type.id == TypeId::kJsonb) return bind_jsonb_subscript(std::move(operands));
    const bool is_name_byte = type.id == TypeId::kName && operands.size() == 2;
    if (!is_array_type(type.id) && !is_name_byte) {
      return make_error(ErrorCode::kDatatypeMismatch, "cannot subscript type {}",
                        format_type(type));
    }
    for (Expression& index : std::span(operands).subspan(1)) {
      index = TRY(coerce_assignment(state_, std::move(index), {TypeId::kInt4}, "array subscript"));
    }
    if (is_trigger_argument_array(state_, operands[0])) {
      for (Expression& index : std::span(operands).subspan(1)) {
        index = TRY(shift_trigger_subscript(state_, std::move(index), 1));
      }
    }
    Function function = TRY(resolve_function(function_name, get_type_ids(operands)));
    Expression result =
        TRY(make_call(state_, function_name, std::move(function), std::move(operands)));
    result.type.typmod = type.typmod;
    return result;
  }

  // As in a path, an integer can be a key and text can be an array index.
  [[nodiscard]] Result<Expression> bind_jsonb_subscript(std::vector<Expression> operands) const {
    const auto has_type = [&](TypeId type) {
      return can_cast(operands[1].type.id, type, CastContext::kImplicit);
    };
    if (operands.size() != 2 || (!has_type(TypeId::kText) && !has_type(TypeId::kInt4))) {
      return make_error(ErrorCode::kDatatypeMismatch,
                        "a subscript of jsonb must be one text or integer");
    }
    operands[1] = TRY(
        coerce_expression(state_, std::move(operands[1]), {TypeId::kText}, CastContext::kExplicit));
    constexpr const char* kFunctionName = "jsonb_extract_path";
    Function function = TRY(resolve_function(kFunctionName, get_type_ids(operands)));
    return make_call(state_, kFunctionName, std::move(function), std::move(operands));
  }

  [[nodiscard]] Result<Expression> bind_collate(plan::Collation collation) const {
    Expression operand = TRY(bind_expression(clause_, operands_[0]));
    const TypeId type = get_scalar_type(operand.type.id);
    if (type == TypeId::kUnknown || get_type_info(type).category == TypeCategory::kString) {
      operand.collation = collation;
      return operand;
    }
    return make_error(ErrorCode::kDatatypeMismatch, "type {} has no collation",
                      format_type({type}));
  }

  const Clause& clause_;
  StatementState& state_;
  std::span<const ast::Expression> operands_;
  int position_;
};

}  // namespace

Result<Expression> bind_expression(const Clause& clause, const ast::Expression& expression) {
  const StatementState::NestingGuard guard(clause.state, 1);
  TRY(guard.check_depth());
  TRY(clause.state.check_for_interrupt());
  const StatementContext& context = clause.state.context;
  if (is_legacy_row_literal(*context.catalog, expression) &&
      (context.is_binding_stored_sql || context.is_restoring())) {
    return bind_expression(clause, expression.operands[0]);
  }
  Result<Expression> result = std::visit(ExpressionBinder(clause, expression), expression.node);
  if (result) result->position = expression.position;
  return locate_error(expression.position, std::move(result));
}

Result<std::vector<Expression>> bind_expressions(const Clause& clause,
                                                 std::span<const ast::Expression> expressions) {
  std::vector<Expression> results;
  results.reserve(expressions.size());
  for (const ast::Expression& expression : expressions) {
    results.push_back(TRY(bind_expression(clause, expression)));
  }
  return results;
}

Result<void> check_returns_no_set(const Clause& clause, const Expression& argument,
                                  std::string_view construct) {
  // Earlier releases stored views with such arguments.
  if (clause.calls == nullptr || clause.calls->set_functions.empty() ||
      clause.state.current_view != nullptr) {
    return {};
  }
  const plan::SlotSet slots = get_read_slots(argument);
  if (std::ranges::none_of(clause.calls->set_functions, [&](const plan::SetFunctionCall& call) {
        return slots.contains(call.first_slot);
      })) {
    return {};
  }
  return make_error(ErrorCode::kDatatypeMismatch, "argument of {} must not return a set",
                    construct);
}

Result<Expression> bind_condition(const Clause& clause, const ast::Expression& expression,
                                  std::string_view construct) {
  Expression condition = TRY(bind_expression(clause, expression));
  TRY(check_returns_no_set(clause, condition, construct));
  if (condition.type.id == TypeId::kBool) return condition;
  return coerce_assignment(clause.state, std::move(condition), kBooleanType,
                           fmt::format("argument of {}", construct));
}

Result<std::vector<Expression>> bind_conjuncts(const Clause& clause,
                                               const std::optional<ast::Expression>& condition) {
  std::vector<Expression> conjuncts;
  if (condition) append_conjuncts(TRY(bind_condition(clause, *condition, clause.name)), conjuncts);
  return conjuncts;
}

Result<std::optional<Expression>> bind_row_count(const Clause& clause,
                                                 const std::optional<ast::Expression>& count,
                                                 Slot first_slot) {
  if (!count) return std::nullopt;
  Expression result = TRY(coerce_assignment(clause.state, TRY(bind_expression(clause, *count)),
                                            {TypeId::kInt8}, clause.name));
  if (std::ranges::none_of(get_read_slots(result), [&](Slot slot) {
        return clause.state.is_local_slot(slot, first_slot);
      })) {
    return result;
  }
  return locate_error(count->position,
                      make_error(ErrorCode::kInvalidColumnReference,
                                 "argument of {} must not refer to columns", clause.name));
}

Result<Expression> share_subject(
    Expression subject, absl::FunctionRef<Result<Expression>(const Expression&)> make_body) {
  if (subject.operands.empty() && !is_volatile(subject)) return make_body(subject);
  Expression body = TRY(make_body(make_expression(Construct::kSubject, subject.type)));
  const Type type = body.type;
  return make_expression(Construct::kLet, type, std::move(subject), std::move(body));
}

Result<Type> bind_type_name(StatementState& state, const ast::TypeName& name) {
  const Type type = TRY(locate_error(name.position, resolve_type_name(state.context, name)));
  if (state.trace != nullptr && is_user_type(type.get_declared_id())) {
    TRY(check_not_row_type(*state.context.catalog, type.id));
    const ObjectId id =
        get_object_id(*state.context.catalog->find_type_object(type.get_declared_id()));
    state.trace->named_objects.push_back(id);
    if (state.current_view == nullptr) {
      state.trace->namespace_names[name.position] = state.context.catalog->get_namespace_of(id);
    }
  }
  return type;
}

}  // namespace quorate::binder
