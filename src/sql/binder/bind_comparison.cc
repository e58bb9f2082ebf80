#include "sql/binder/bind_comparison.h"

#include <algorithm>

#include "runtime/background.h"
#include "sql/binder/bind_record.h"
#include "sql/binder/coercion.h"
#include "sql/binder/collation.h"
#include "sql/binder/extracted_calls.h"
#include "sql/plan/vector_operations.h"
#include "types/comparison.h"

namespace quorate::binder {
namespace {

using plan::Construct;
using plan::kBooleanType;
using plan::make_expression;
using Row = std::vector<Expression>;

constexpr std::size_t kMaxForegroundSortSize = 10'000;

// Combines terms with kAnd or kOr.
Expression combine_terms(Construct construct, std::vector<Expression> terms) {
  if (terms.size() == 1) return std::move(terms[0]);
  return {.node = construct, .type = kBooleanType, .operands = std::move(terms)};
}

Result<void> check_row_sizes(const Row& left, const Row& right) {
  if (left.size() == right.size()) return {};
  return make_error(ErrorCode::kSyntaxError, "cannot compare a row of {} values with a row of {}",
                    left.size(), right.size());
}

Result<Expression> compare_copies(StatementState& state, std::string_view operator_name,
                                  const Expression& left, const Expression& right) {
  Expression left_copy = TRY(state.copy_expression(left));
  Expression right_copy = TRY(state.copy_expression(right));
  // The comparison of an earlier copy can have inferred the type of a parameter.
  for (Expression* operand : {&left_copy, &right_copy}) {
    const auto* parameter = operand->get_if<plan::ParameterReference>();
    if (parameter != nullptr && !parameter->is_literal && operand->type.id == TypeId::kUnknown) {
      operand->type = state.plan.parameter_types[parameter->index];
    }
  }
  return make_operator(state, operator_name, std::move(left_copy), std::move(right_copy));
}

// Returns one comparison for each of the first count columns.
Result<std::vector<Expression>> compare_columns(StatementState& state,
                                                std::string_view operator_name, const Row& left,
                                                const Row& right, std::size_t count) {
  std::vector<Expression> terms;
  terms.reserve(count);
  for (std::size_t index = 0; index < count; ++index) {
    terms.push_back(TRY(compare_copies(state, operator_name, left[index], right[index])));
  }
  return terms;
}

// (a, b) < (x, y) becomes a <= x AND (a < x OR a = x AND b < y). An index can use the first term.
Result<Expression> order_rows(StatementState& state, std::string_view operator_name,
                              const Row& left, const Row& right) {
  const std::string_view strict_name = operator_name.substr(0, 1);
  Expression bound = TRY(compare_copies(state, fmt::format("{}=", strict_name), left[0], right[0]));
  std::vector<Expression> alternatives;
  for (std::size_t index = 0; index < left.size(); ++index) {
    std::vector<Expression> terms = TRY(compare_columns(state, "=", left, right, index));
    const std::string_view name = index + 1 == left.size() ? operator_name : strict_name;
    terms.push_back(TRY(compare_copies(state, name, left[index], right[index])));
    alternatives.push_back(combine_terms(Construct::kAnd, std::move(terms)));
  }
  return make_expression(Construct::kAnd, kBooleanType, std::move(bound),
                         combine_terms(Construct::kOr, std::move(alternatives)));
}

Result<Expression> compare_rows(StatementState& state, std::string_view name, const Row& left,
                                const Row& right) {
  TRY(check_row_sizes(left, right));
  if (left.size() == 1) return compare_copies(state, name, left[0], right[0]);
  if (name == "=" || name == "<>") {
    return combine_terms(name == "=" ? Construct::kAnd : Construct::kOr,
                         TRY(compare_columns(state, name, left, right, left.size())));
  }
  if (name != "<" && name != "<=" && name != ">" && name != ">=") {
    return make_unsupported_error(fmt::format("operator {} on rows", name));
  }
  if (std::ranges::any_of(left, plan::is_volatile) ||
      std::ranges::any_of(right, plan::is_volatile)) {
    return make_unsupported_error("a volatile function in an ordering comparison of rows");
  }
  return order_rows(state, name, left, right);
}

Result<Expression> make_distinct_test(StatementState& state, Expression left, Expression right) {
  const auto is_null_literal = [](const Expression& operand) {
    const auto* constant = operand.get_if<plan::Constant>();
    return constant != nullptr && constant->value.is_null() && operand.type.id == TypeId::kUnknown;
  };
  if (is_null_literal(left)) std::swap(left, right);
  if (is_null_literal(right)) {
    return make_negation(make_expression(Construct::kIsNull, kBooleanType, std::move(left)));
  }
  const ResolvedPredicate equality = TRY(resolve_predicate("=", left.type.id, right.type.id));
  TRY(check_record_comparison(state, left.type, right.type));
  Expression test =
      make_expression(Construct::kIsDistinct, kBooleanType, std::move(left), std::move(right));
  TRY(read_domain_operands(state, test.operands,
                           std::array{equality.left_type, equality.right_type}));
  TRY(coerce_compared_value(state, test.operands[0], equality.left_type));
  TRY(coerce_compared_value(state, test.operands[1], equality.right_type));
  if (get_equality(equality.predicate) == nullptr && !is_record_type(equality.left_type)) {
    TRY(check_comparable(TRY(coerce_to_common_type(state, test.operands, "IS DISTINCT FROM")).id));
  }
  return test;
}

// Returns the type of an array that can replace values in an IN list, if there is one.
std::optional<Type> find_list_type(const Expression& subject,
                                   const std::vector<Expression>& values) {
  if (values.size() < 2) return std::nullopt;
  std::vector<Type> types{subject.type};
  for (const Expression& value : values) {
    types.push_back(value.type);
  }
  const Result<Type> type = select_common_type(types, "IN");
  if (!type || type->id == TypeId::kRecord || !find_array_type(type->id)) return std::nullopt;
  return Type{type->id};
}

bool is_outer_column(const Scope& scope, plan::Slot slot) {
  if (scope.shares_parent_level) return is_outer_column(*scope.parent, slot);
  for (const Scope* outer = scope.parent; outer != nullptr; outer = outer->parent) {
    if (outer->calls != nullptr && outer->calls->has_group_result({slot})) return true;
    for (const ScopeTable& table : outer->tables) {
      if (find_column(table, slot) != nullptr) return true;
    }
  }
  return false;
}

// Returns whether expression reads no column of the query that has scope, not even in the arguments
// of an aggregate, window or set-returning function.
bool is_free_of_own_columns(const Scope& scope, const Expression& expression) {
  const auto is_free = [&](const Expression& input) {
    return is_free_of_own_columns(scope, input);
  };
  return std::ranges::all_of(get_read_slots(expression), [&](plan::Slot slot) {
    if (is_outer_column(scope, slot)) return true;
    if (scope.calls == nullptr) return false;
    const auto is_free_call = [&](const plan::AggregateCall& call) {
      return call.slot == slot && std::ranges::all_of(call.arguments, is_free) &&
             std::ranges::all_of(call.sort_values, is_free) &&
             (!call.filter || is_free(*call.filter));
    };
    const auto has_free_call = [&](const WindowGroup& group) {
      return std::ranges::any_of(group.calls, is_free_call, &plan::WindowCall::call);
    };
    const auto is_free_set_function = [&](const plan::SetFunctionCall& call) {
      return call.first_slot == slot && std::ranges::all_of(call.arguments, is_free);
    };
    return std::ranges::any_of(scope.calls->aggregates, is_free_call) ||
           std::ranges::any_of(scope.calls->windows, has_free_call) ||
           std::ranges::any_of(scope.calls->set_functions, is_free_set_function);
  });
}

// As in PostgreSQL, the elements that read no column of their own query get the same type as
// constants.
Result<void> unify_outer_elements(const Clause& clause, const Expression& subject,
                                  std::vector<Expression>& list) {
  const auto is_outer_or_constant = [&](const Expression& element) {
    return is_free_of_own_columns(clause.scope, element);
  };
  if (std::ranges::none_of(list, [&](const Expression& element) {
        return !get_read_slots(element).empty() && is_outer_or_constant(element);
      })) {
    return {};
  }
  std::vector<Expression> values = plan::take_elements(list, is_outer_or_constant);
  if (const std::optional<Type> type = find_list_type(subject, values)) {
    for (Expression& value : values) {
      value = TRY(coerce_expression(clause.state, std::move(value), *type));
    }
  }
  plan::append_elements(std::move(values), list);
  return {};
}

// PostgreSQL compares the subject with an array of the elements that read no column of their own
// query, if they have a common type. Any other comparison must not return a set.
Result<void> check_list_returns_no_set(const Clause& clause, const Expression& subject,
                                       std::span<const Expression> list) {
  if (clause.calls == nullptr || clause.calls->set_functions.empty()) return {};
  std::vector<Expression> compared_elements(list.begin(), list.end());
  std::vector<Expression> array_elements = plan::take_elements(
      compared_elements,
      [&](const Expression& element) { return is_free_of_own_columns(clause.scope, element); });
  if (!find_list_type(subject, array_elements)) {
    plan::append_elements(std::move(array_elements), compared_elements);
  }
  for (const Expression& element : compared_elements) {
    TRY(check_returns_no_set(clause, element, "IN"));
  }
  return compared_elements.empty() ? Result<void>() : check_returns_no_set(clause, subject, "IN");
}

// The elements that read no column become one array, which an index can search for.
Result<Expression> make_in_list(const Clause& clause, const Expression& subject,
                                std::vector<Expression> list) {
  StatementState& state = clause.state;
  TRY(unify_outer_elements(clause, subject, list));
  std::vector<Expression> values = plan::take_elements(
      list, [](const Expression& element) { return get_read_slots(element).empty(); });
  std::vector<Expression> terms;
  if (const std::optional<Type> type = find_list_type(subject, values)) {
    for (Expression& value : values) {
      value = TRY(coerce_expression(state, std::move(value), *type));
    }
    terms.push_back(TRY(make_array_comparison(state, {.operator_name = "="}, subject,
                                              TRY(make_array(*type, std::move(values))))));
  } else {
    plan::append_elements(std::move(values), list);
  }
  for (Expression& element : list) {
    terms.push_back(TRY(make_operator(state, "=", subject, std::move(element))));
  }
  return combine_terms(Construct::kOr, std::move(terms));
}

// The operands of one comparison of BETWEEN.
struct Bound {
  Row subject;
  Row value;
};

Result<Expression> make_range_test(StatementState& state, const Bound& lower, const Bound& upper) {
  Expression lower_test = TRY(compare_rows(state, ">=", lower.subject, lower.value));
  Expression upper_test = TRY(compare_rows(state, "<=", upper.subject, upper.value));
  return make_expression(Construct::kAnd, kBooleanType, std::move(lower_test),
                         std::move(upper_test));
}

// Allows a binary search if the array of a membership test is a constant.
void sort_constant_array(plan::ArrayComparison& comparison, Expression& array) {
  const std::optional<TypeId> type = comparison.get_membership_type();
  auto* constant = std::get_if<plan::Constant>(&array.node);
  if (!type || constant == nullptr || constant->value.is_null()) return;
  const std::span<const Value> unsorted = constant->value.get_array();
  std::vector<Value> elements(unsorted.begin(), unsorted.end());
  call_in_background_if(elements.size() > kMaxForegroundSortSize, [&] {
    std::ranges::sort(elements, [&](const Value& left, const Value& right) {
      return std::is_lt(compare_values(*type, left, right));
    });
  });
  constant->value = Value::from_array(std::move(elements));
  comparison.is_sorted = true;
}

}  // namespace

Result<Row> bind_row(const Clause& clause, const ast::Expression& operand) {
  if (!operand.is(ast::Construct::kRow)) return bind_expressions(clause, std::span(&operand, 1));
  Row row = TRY(bind_row_elements(clause, operand.operands));
  if (row.empty()) return make_unsupported_error("an empty row constructor");
  return row;
}

Result<Expression> bind_row_comparison(const Clause& clause, std::string_view operator_name,
                                       const ast::Expression& left, const ast::Expression& right) {
  if (std::holds_alternative<ast::Subquery>(right.node) &&
      std::get<ast::Subquery>(right.node).kind == ast::Subquery::Kind::kScalar) {
    return make_unsupported_error("comparison of a row constructor with a subquery");
  }
  if (!right.is(ast::Construct::kRow)) {
    Expression record = TRY(bind_expression(clause, left));
    return make_operator(clause.state, operator_name, std::move(record),
                         TRY(bind_expression(clause, right)));
  }
  const Row left_row = TRY(bind_row(clause, left));
  return compare_rows(clause.state, operator_name, left_row, TRY(bind_row(clause, right)));
}

Result<Expression> bind_null_test(const Clause& clause, const ast::Expression& operand,
                                  bool is_negated) {
  Row terms = TRY(bind_row(clause, operand));
  if (!operand.is(ast::Construct::kRow) && is_record_type(terms[0].type.id)) {
    return make_record_null_test(std::move(terms[0]), is_negated);
  }
  for (Expression& term : terms) {
    term = make_expression(Construct::kIsNull, kBooleanType, std::move(term));
    if (is_negated) term = make_negation(std::move(term));
  }
  return combine_terms(Construct::kAnd, std::move(terms));
}

Result<Expression> bind_distinct_test(const Clause& clause, const ast::Expression& left,
                                      const ast::Expression& right) {
  if (!left.is(ast::Construct::kRow) || !right.is(ast::Construct::kRow)) {
    Expression left_value = TRY(bind_expression(clause, left));
    return make_distinct_test(clause.state, std::move(left_value),
                              TRY(bind_expression(clause, right)));
  }
  Row terms = TRY(bind_row(clause, left));
  Row right_row = TRY(bind_row(clause, right));
  TRY(check_row_sizes(terms, right_row));
  for (std::size_t index = 0; index < terms.size(); ++index) {
    terms[index] =
        TRY(make_distinct_test(clause.state, std::move(terms[index]), std::move(right_row[index])));
  }
  return combine_terms(Construct::kOr, std::move(terms));
}

Result<Expression> bind_in_list(const Clause& clause, const ast::Expression& subject,
                                std::span<const ast::Expression> list) {
  Row subject_row = TRY(bind_row(clause, subject));
  if (!subject.is(ast::Construct::kRow)) {
    std::vector<Expression> elements = TRY(bind_expressions(clause, list));
    TRY(check_list_returns_no_set(clause, subject_row[0], elements));
    return share_subject(std::move(subject_row[0]),
                         [&](const Expression& value) -> Result<Expression> {
                           return make_in_list(clause, value, std::move(elements));
                         });
  }
  std::vector<Expression> terms;
  for (const ast::Expression& element : list) {
    terms.push_back(
        TRY(element.is(ast::Construct::kRow)
                ? compare_rows(clause.state, "=", subject_row, TRY(bind_row(clause, element)))
                : bind_row_comparison(clause, "=", subject, element)));
    TRY(check_returns_no_set(clause, terms.back(), "IN"));
  }
  return combine_terms(Construct::kOr, std::move(terms));
}

Result<Expression> bind_between(const Clause& clause, std::span<const ast::Expression> operands,
                                bool is_symmetric) {
  const Row subject = TRY(bind_row(clause, operands[0]));
  const auto bind_bound = [&](const ast::Expression& syntax) -> Result<Bound> {
    Bound bound{subject, TRY(bind_row(clause, syntax))};
    const bool is_subject_row = operands[0].is(ast::Construct::kRow);
    if (is_subject_row == syntax.is(ast::Construct::kRow)) return bound;
    // A row constructor is compared with a composite value as a whole. Stored definitions can also
    // compare one of a single field with a value like that field.
    Row& row = is_subject_row ? bound.subject : bound.value;
    const Row& other = is_subject_row ? bound.value : bound.subject;
    if (!is_record_type(other[0].type.id) || (row.size() == 1 && row[0].type == other[0].type))
      return bound;
    Expression record = make_anonymous_record(clause.state, row);
    if (row.size() != 1 || !is_record_type(row[0].type.id) ||
        check_record_comparison(clause.state, record.type, other[0].type)) {
      row = {std::move(record)};
    }
    return bound;
  };
  const Bound lower = TRY(bind_bound(operands[1]));
  const Bound upper = TRY(bind_bound(operands[2]));
  Expression test = TRY(make_range_test(clause.state, lower, upper));
  if (!is_symmetric) return test;
  return make_expression(Construct::kOr, kBooleanType, std::move(test),
                         // NOLINTNEXTLINE(readability-suspicious-call-argument)
                         TRY(make_range_test(clause.state, upper, lower)));
}

Result<Expression> make_array(Type element_type, std::vector<Expression> elements) {
  const Type type{TRY(find_array_type(element_type.id)),
                  element_type.id == TypeId::kRecord ? kNoTypmod : element_type.typmod};
  std::vector<Value> values;
  for (const Expression& element : elements) {
    const auto* constant = element.get_if<plan::Constant>();
    if (constant == nullptr) {
      return Expression{.node = Construct::kArray, .type = type, .operands = std::move(elements)};
    }
    values.push_back(constant->value);
  }
  return Expression{.node = plan::Constant{Value::from_array(std::move(values))},
                    .type = type,
                    .collation = derive_collation(elements)};
}

Result<Expression> make_array_comparison(StatementState& state, const ast::ArrayComparison& syntax,
                                         Expression value, Expression array) {
  if (array.type.id != TypeId::kUnknown && !is_array_type(array.type.id)) {
    return make_error(ErrorCode::kWrongObjectType, "ANY and ALL require an array, not type {}",
                      format_type(array.type));
  }
  const TypeId element_type = get_type_info(array.type.id).element_type.value_or(TypeId::kUnknown);
  ResolvedPredicate resolved =
      TRY(resolve_predicate(syntax.operator_name, value.type.id, element_type));
  TRY(check_record_comparison(state, value.type, array.type));
  TRY(coerce_compared_value(state, value, resolved.left_type));
  if (resolved.right_type != element_type) {
    TRY(coerce_compared_value(state, array, TRY(find_array_type(resolved.right_type))));
  }
  apply_collation(std::max(derive_collation(value), derive_collation(array)), resolved.predicate);
  plan::ArrayComparison comparison{std::move(resolved.predicate), syntax.is_all};
  sort_constant_array(comparison, array);
  return make_expression(std::move(comparison), kBooleanType, std::move(value), std::move(array));
}

}  // namespace quorate::binder
