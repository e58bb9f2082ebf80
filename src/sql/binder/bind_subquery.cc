#include "sql/binder/bind_subquery.h"

#include <absl/cleanup/cleanup.h>

#include "sql/binder/bind_comparison.h"
#include "sql/binder/bind_query.h"
#include "sql/binder/bind_record.h"
#include "sql/binder/binder.h"
#include "sql/binder/coercion.h"
#include "sql/binder/collation.h"
#include "sql/binder/subquery_equality.h"
#include "sql/plan/traversal.h"

namespace quorate::binder {
namespace {

using Kind = plan::SubqueryReference::Kind;

struct BoundSubquery {
  plan::Query query;
  bool is_volatile = false;
  // Has no syntax for one column of a multiple-column assignment.
  SubquerySource source;
};

Result<BoundSubquery> bind_inner_query(const Clause& clause, const ast::Query& syntax) {
  if (!clause.allows_subqueries_and_parameters) {
    return make_unsupported_error(fmt::format("a subquery in {}", clause.name));
  }
  const int initial_volatile_call_count = clause.state.volatile_call_count;
  const Slot first_slot = clause.state.get_next_slot();
  clause.state.enclosing_clauses.push_back(&clause);
  const absl::Cleanup leave_clause = [&] { clause.state.enclosing_clauses.pop_back(); };
  BoundQuery bound = TRY(bind_query(clause.state, clause.scope, syntax));
  if (!bound.columns.empty()) clause.state.subquery_names[&syntax] = bound.columns[0].name;
  plan::Query query = TRY(finish_query(clause.state, std::move(bound)));
  return BoundSubquery{std::move(query),
                       clause.state.volatile_call_count != initial_volatile_call_count,
                       {.first_slot = first_slot}};
}

// Returns the index of the first subquery of the SELECT that is equal to source.
std::uint32_t find_original_index(const Clause& clause, const SubquerySource& source) {
  if (clause.scope.calls == nullptr || !source.syntax) return source.index;
  std::vector<SubquerySource>& originals = clause.scope.calls->subqueries;
  clause.state.count_steps(originals.size());
  for (const SubquerySource& original : originals) {
    if (is_same_subquery(clause.state, original, source)) return original.index;
  }
  // The select list is bound first, and the limit keeps the time for other clauses linear.
  if (originals.size() < kMaxResultColumnCount) originals.push_back(source);
  return source.index;
}

Expression add_subquery(const Clause& clause, BoundSubquery subquery,
                        plan::SubqueryReference reference, Type type) {
  StatementState& state = clause.state;
  const plan::SlotSet outer_slots = get_outer_slots(subquery.query.root, subquery.query.outputs);
  reference.index = static_cast<std::uint32_t>(state.plan.subqueries.size());
  reference.outer_slots.assign(outer_slots.begin(), outer_slots.end());
  reference.has_volatile_call = subquery.is_volatile;
  subquery.source.index = reference.index;
  // The planner takes equal expressions that are not volatile to have one value.
  reference.original_index = subquery.is_volatile && outer_slots.empty()
                                 ? reference.index
                                 : find_original_index(clause, subquery.source);
  state.plan.subqueries.push_back(std::move(subquery.query));
  return plan::make_expression(std::move(reference), type);
}

// ORDER BY, DISTINCT and a plain GROUP BY do not change whether a query has a row, but their keys
// could fail it. Requires that no expression of root is volatile.
void remove_ordering(plan::Node& root, bool may_remove_grouping) {
  const auto* aggregation = root.get_if<plan::Aggregation>();
  const bool is_plain_grouping =
      aggregation != nullptr && !aggregation->keys.empty() && may_remove_grouping;
  if (!plan::is_any_of<plan::Sort, plan::Distinct>(root) && !is_plain_grouping) return;
  root = plan::Node(std::move(root.inputs[0]));
  // These compute the keys, or the columns of a subquery, which nothing reads any more.
  for (const auto* project = root.get_if<plan::Project>();
       project != nullptr && !project->is_table_function && !project->is_security_barrier;
       project = root.get_if<plan::Project>()) {
    root = plan::Node(std::move(root.inputs[0]));
  }
  remove_ordering(root, may_remove_grouping && !is_plain_grouping);
}

// Such a limit does not change whether a query has a row, but would keep EXISTS from being a join.
void remove_positive_limit(const ast::Query& syntax, plan::Node& root) {
  const auto* count = syntax.limit ? std::get_if<ast::Literal>(&syntax.limit->node) : nullptr;
  if (count != nullptr && count->kind == ast::Literal::Kind::kInteger && count->integer > 0 &&
      !syntax.offset && root.get_if<plan::Limit>() != nullptr &&
      root.inputs[0].get_if<plan::Filter>() != nullptr) {
    root = plan::Node(std::move(root.inputs[0]));
  }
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
    TRY(check_record_comparison(clause.state, value.type, output.type));
    if (value.type.id == TypeId::kUnknown) {
      std::array operands{std::move(value), Expression{.type = output.type}};
      TRY(read_domain_operands(clause.state, operands,
                               std::array{resolved.left_type, resolved.right_type}));
      value = std::move(operands[0]);
    }
    TRY(coerce_compared_value(clause.state, value, resolved.left_type));
    TRY(coerce_compared_value(clause.state, output, resolved.right_type));
    apply_collation(std::max(derive_collation(value), derive_column_collation(output)),
                    resolved.predicate);
    reference.predicates.push_back(std::move(resolved.predicate));
  }
  Expression result =
      add_subquery(clause, std::move(subquery), std::move(reference), plan::kBooleanType);
  result.operands = std::move(values);
  return is_negated ? make_negation(std::move(result)) : std::move(result);
}

}  // namespace

Result<Expression> bind_subquery(const Clause& clause, const ast::Subquery& syntax,
                                 std::span<const ast::Expression> operands) {
  using SyntaxKind = ast::Subquery::Kind;
  BoundSubquery subquery = TRY(bind_inner_query(clause, *syntax.query));
  subquery.source.syntax = syntax;
  if (syntax.kind == SyntaxKind::kAny || syntax.kind == SyntaxKind::kAll) {
    return bind_quantified_comparison(clause, syntax, operands[0], std::move(subquery));
  }
  if (syntax.kind == SyntaxKind::kExists) {
    // The planner can turn it into a join.
    TRY(clause.state.count_relation());
    subquery.query.outputs.clear();
    if (const auto* select = std::get_if<ast::Select>(&syntax.query->body);
        select != nullptr && !subquery.is_volatile) {
      remove_ordering(subquery.query.root,
                      !select->group_by.empty() && select->grouping_sets.empty());
    }
    remove_positive_limit(*syntax.query, subquery.query.root);
    return add_subquery(clause, std::move(subquery), {.kind = Kind::kExists}, plan::kBooleanType);
  }
  TRY(check_column_count(subquery, 1));
  Type type = subquery.query.outputs[0].type;
  const bool is_array = syntax.kind == SyntaxKind::kArray;
  if (is_array) {
    type.id = TRY(find_array_type(type.id));
    if (type.is_domain()) type.domain = TRY(find_array_type(type.domain));
  }
  const plan::Collation collation = derive_column_collation(subquery.query.outputs[0]);
  Expression result = add_subquery(clause, std::move(subquery),
                                   {.kind = is_array ? Kind::kArray : Kind::kScalar}, type);
  result.collation = collation;
  return result;
}

Result<std::vector<Expression>> bind_row_subquery(const Clause& clause, const ast::Query& query) {
  BoundSubquery subquery = TRY(bind_inner_query(clause, query));
  std::vector<Expression> columns;
  for (const Expression& output : subquery.query.outputs) {
    columns.push_back({.type = output.type});
  }
  auto reference =
      std::get<plan::SubqueryReference>(add_subquery(clause, std::move(subquery), {}, {}).node);
  for (Expression& column : columns) {
    column.node = reference;
    ++reference.column_index;
  }
  return columns;
}

}  // namespace quorate::binder
