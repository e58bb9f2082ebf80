#include "sql/binder/bind_subquery.h"

#include "sql/binder/bind_comparison.h"
#include "sql/binder/bind_query.h"
#include "sql/binder/coercion.h"
#include "sql/plan/traversal.h"

namespace quorate::binder {
namespace {

using Kind = plan::SubqueryReference::Kind;

struct BoundSubquery {
  plan::Query query;
  bool is_volatile = false;
};

Result<BoundSubquery> bind_inner_query(const Clause& clause, const ast::Query& syntax) {
  if (!clause.allows_subqueries_and_parameters) {
    return make_unsupported_error(fmt::format("a subquery in {}", clause.name));
  }
  const int initial_volatile_call_count = clause.state.volatile_call_count;
  BoundQuery bound = TRY(bind_query(clause.state, clause.scope, syntax));
  if (!bound.columns.empty()) clause.state.subquery_names[&syntax] = bound.columns[0].name;
  plan::Query query = TRY(finish_query(clause.state, std::move(bound)));
  return BoundSubquery{std::move(query),
                       clause.state.volatile_call_count != initial_volatile_call_count};
}

Expression add_subquery(StatementState& state, BoundSubquery subquery,
                        plan::SubqueryReference reference, Type type) {
  const plan::SlotSet outer_slots = get_outer_slots(subquery.query.root, subquery.query.outputs);
  reference.index = static_cast<std::uint32_t>(state.plan.subqueries.size());
  reference.outer_slots.assign(outer_slots.begin(), outer_slots.end());
  reference.is_volatile = subquery.is_volatile && !outer_slots.empty();
  state.plan.subqueries.push_back(std::move(subquery.query));
  return plan::make_expression(std::move(reference), type);
}

Result<void> check_column_count(const BoundSubquery& subquery, std::size_t expected_count) {
  if (subquery.query.outputs.size() == expected_count) return {};
  return make_error(ErrorCode::kSyntaxError, "subquery returns {} columns, expected {}",
                    subquery.query.outputs.size(), expected_count);
}

Result<Expression> bind_quantified_comparison(const Clause& clause, const ast::Subquery& syntax,
                                              const ast::Expression& left, BoundSubquery subquery) {
  std::vector<Expression> values = TRY(bind_row(clause, left));
  TRY(check_column_count(subquery, values.size()));
  // `<> ALL` is the negation of `= ANY`, which can be hashed.
  const bool is_all = syntax.kind == ast::Subquery::Kind::kAll;
  const bool is_negated = syntax.operator_name == "<>" && (is_all || values.size() > 1);
  const std::string_view name = is_negated ? "=" : std::string_view(syntax.operator_name);
  if (values.size() > 1 && name != "=") {
    return make_unsupported_error(fmt::format("operator {} between a row and a subquery", name));
  }
  plan::SubqueryReference reference{.kind = is_all != is_negated ? Kind::kAll : Kind::kAny};
  for (std::size_t index = 0; index < values.size(); ++index) {
    Expression& value = values[index];
    Expression& output = subquery.query.outputs[index];
    ResolvedPredicate resolved = TRY(resolve_predicate(name, value.type.id, output.type.id));
    value = TRY(coerce_expression(clause.state, std::move(value), {resolved.left_type}));
    output = TRY(coerce_expression(clause.state, std::move(output), {resolved.right_type}));
    reference.predicates.push_back(std::move(resolved.predicate));
  }
  Expression result =
      add_subquery(clause.state, std::move(subquery), std::move(reference), plan::kBooleanType);
  result.operands = std::move(values);
  return is_negated ? make_negation(std::move(result)) : std::move(result);
}

}  // namespace

Result<Expression> bind_subquery(const Clause& clause, const ast::Subquery& syntax,
                                 std::span<const ast::Expression> operands) {
  using SyntaxKind = ast::Subquery::Kind;
  BoundSubquery subquery = TRY(bind_inner_query(clause, *syntax.query));
  if (syntax.kind == SyntaxKind::kAny || syntax.kind == SyntaxKind::kAll) {
    return bind_quantified_comparison(clause, syntax, operands[0], std::move(subquery));
  }
  if (syntax.kind == SyntaxKind::kExists) {
    // The planner can turn it into a join.
    TRY(clause.state.count_relation());
    subquery.query.outputs.clear();
    return add_subquery(clause.state, std::move(subquery), {.kind = Kind::kExists},
                        plan::kBooleanType);
  }
  TRY(check_column_count(subquery, 1));
  Type type = subquery.query.outputs[0].type;
  const bool is_array = syntax.kind == SyntaxKind::kArray;
  if (is_array) type.id = TRY(find_array_type(type.id));
  return add_subquery(clause.state, std::move(subquery),
                      {.kind = is_array ? Kind::kArray : Kind::kScalar}, type);
}

Result<std::vector<Expression>> bind_row_subquery(const Clause& clause, const ast::Query& query) {
  std::vector<Expression> columns;
  for (std::size_t column_count = 1; columns.size() < column_count;) {
    BoundSubquery subquery = TRY(bind_inner_query(clause, query));
    std::vector<Expression>& outputs = subquery.query.outputs;
    column_count = outputs.size();
    if (column_count == 0) break;
    // Each column runs the query again, so the runs must agree.
    if (subquery.is_volatile) {
      return make_unsupported_error("a volatile subquery in a multiple-column assignment");
    }
    outputs = {Expression(outputs[columns.size()])};
    const Type type = outputs[0].type;
    columns.push_back(add_subquery(clause.state, std::move(subquery), {}, type));
  }
  return columns;
}

}  // namespace quorate::binder
