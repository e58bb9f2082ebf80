#include "sql/binder/bind_query.h"

#include "sql/binder/bind_expression.h"
#include "sql/binder/bind_from.h"
#include "sql/binder/bind_merge.h"
#include "sql/binder/bind_modify.h"
#include "sql/binder/bind_record.h"
#include "sql/binder/bind_select.h"
#include "sql/binder/bind_with.h"
#include "sql/binder/binder.h"
#include "sql/binder/coercion.h"
#include "sql/binder/collation.h"

namespace quorate::binder {
namespace {

Failure make_row_length_error(std::span<const ast::Expression> row) {
  return locate_error(row[0].position, make_error(ErrorCode::kSyntaxError,
                                                  "VALUES lists must all be the same length"));
}

Result<BoundQuery> bind_values(StatementState& state, const Scope& outer,
                               const ast::Values& values) {
  BoundQuery result{.first_slot = state.get_next_slot()};
  plan::ValuesScan scan;
  const Scope scope{.parent = &outer};
  for (const std::vector<ast::Expression>& row : values.rows) {
    const Clause clause{state, scope, "VALUES"};
    const bool expands =
        std::ranges::any_of(row, is_wildcard) && !state.uses_first_syntax_version();
    scan.rows.push_back(
        TRY(expands ? bind_row_elements(clause, row) : bind_expressions(clause, row)));
    if (scan.rows.back().size() != scan.rows[0].size()) return make_row_length_error(row);
    if (expands && scan.rows.back().size() > kMaxResultColumnCount) {
      return make_error(ErrorCode::kTooManyColumns, "VALUES can have at most {} columns",
                        kMaxResultColumnCount);
    }
  }
  for (std::size_t index = 0; index < scan.rows[0].size(); ++index) {
    std::vector<Expression*> cells;
    cells.reserve(scan.rows.size());
    for (std::vector<Expression>& row : scan.rows) {
      cells.push_back(&row[index]);
    }
    const Type type = TRY(coerce_to_common_type(state, cells, "VALUES"));
    plan::Collation collation = plan::Collation::kDefault;
    for (const Expression* cell : cells) {
      collation = std::max(collation, derive_collation(*cell));
    }
    scan.slots.push_back(state.allocate_slots());
    result.columns.push_back({fmt::format("column{}", index + 1),
                              plan::make_slot_reference(scan.slots.back(), type, collation)});
  }
  result.root = make_node(std::move(scan));
  return result;
}

// Binds a VALUES or set operation without its ORDER BY and LIMIT.
Result<BoundQuery> bind_row_source(StatementState& state, const Scope& scope,
                                   const ast::Query& query) {
  const auto* operation = std::get_if<ast::SetOperation>(&query.body);
  if (operation == nullptr) return bind_values(state, scope, std::get<ast::Values>(query.body));
  BoundQuery left = TRY(bind_query(state, scope, *operation->left));
  BoundQuery right = TRY(bind_query(state, scope, *operation->right));
  return make_set_operation(state, *operation, std::move(left), std::move(right));
}

Result<BoundQuery> bind_body(StatementState& state, const Scope& scope, const ast::Query& query,
                             const QueryOptions& options) {
  if (const auto* select = std::get_if<ast::Select>(&query.body)) {
    const LockRequest lock_request{query.locking, options.inherited_lock};
    return bind_select(state, scope, query, *select,
                       TRY(bind_from_clause(state, scope, select->from, lock_request)));
  }
  if (const auto* insert = std::get_if<ast::Insert>(&query.body)) {
    return bind_insert(state, scope, *insert);
  }
  if (const auto* update = std::get_if<ast::Update>(&query.body)) {
    return bind_update(state, scope, *update);
  }
  if (const auto* deletion = std::get_if<ast::Delete>(&query.body)) {
    return bind_delete(state, scope, *deletion);
  }
  if (const auto* merge = std::get_if<ast::Merge>(&query.body)) {
    return bind_merge(state, scope, *merge);
  }
  if (!query.locking.empty() ||
      (options.inherited_lock && std::holds_alternative<ast::SetOperation>(query.body))) {
    return make_unsupported_error("row locking with VALUES, UNION, INTERSECT or EXCEPT");
  }
  BoundQuery source = TRY(bind_row_source(state, scope, query));
  if (!query.has_result_clauses()) return source;
  const ast::Select select_all{.items = {{.expression = {.node = ast::ColumnReference{}}}}};
  return bind_select(state, scope, query, select_all,
                     TRY(make_derived_table(state, std::move(source), {})));
}

std::string_view get_operator_name(ast::SetOperator set_operator) {
  if (set_operator == ast::SetOperator::kUnion) return "UNION";
  return set_operator == ast::SetOperator::kIntersect ? "INTERSECT" : "EXCEPT";
}

}  // namespace

Result<BoundQuery> bind_query(StatementState& state, const Scope& outer, const ast::Query& query,
                              const QueryOptions& options) {
  // The weights are about the numbers of plan nodes that can result.
  const bool is_plain_set_operation =
      std::holds_alternative<ast::SetOperation>(query.body) && query.has_only_body();
  const StatementState::NestingGuard guard(state, is_plain_set_operation ? 2 : 8);
  TRY(guard.check_depth());
  if (query.with.empty()) return bind_body(state, outer, query, options);
  return bind_with_clause(state, outer, query, options.is_statement, [&](const Scope& scope) {
    return bind_body(state, scope, query, options);
  });
}

Result<plan::Query> finish_query(StatementState& state, BoundQuery query) {
  plan::Query result{.root = std::move(query.root)};
  result.outputs.reserve(query.columns.size());
  for (OutputColumn& column : query.columns) {
    TRY(resolve_unknown_type(state, column.value));
    result.outputs.push_back(std::move(column.value));
  }
  return result;
}

Slot assign_slot(StatementState& state, Expression& value, Slot first_slot,
                 std::vector<plan::Assignment>& assignments) {
  const auto* reference = value.get_if<plan::SlotReference>();
  if (reference != nullptr && state.is_local_slot(reference->slot, first_slot)) {
    return reference->slot;
  }
  const Slot slot = state.allocate_slots();
  Expression replacement = plan::make_slot_reference(slot, value.type, derive_collation(value));
  assignments.push_back({slot, std::exchange(value, std::move(replacement))});
  return slot;
}

Node project_columns(BoundQuery query, Slot first_slot) {
  std::vector<plan::Assignment> assignments;
  assignments.reserve(query.columns.size());
  for (OutputColumn& column : query.columns) {
    assignments.push_back({first_slot++, std::move(column.value)});
  }
  return make_node(plan::Project{std::move(assignments)}, std::move(query.root));
}

Result<BoundQuery> make_set_operation(StatementState& state, const ast::SetOperation& syntax,
                                      BoundQuery left, BoundQuery right) {
  const std::string_view name = get_operator_name(syntax.set_operator);
  const bool is_union = syntax.set_operator == ast::SetOperator::kUnion;
  if (left.columns.size() != right.columns.size()) {
    return make_error(ErrorCode::kSyntaxError, "the queries of {} have {} and {} columns", name,
                      left.columns.size(), right.columns.size());
  }
  BoundQuery result{.first_slot = left.first_slot};
  const Slot first_slot = state.get_next_slot();
  for (std::size_t index = 0; index < left.columns.size(); ++index) {
    const Type type = TRY(coerce_to_common_type(
        state, std::array{&left.columns[index].value, &right.columns[index].value}, name));
    if (!is_union || !syntax.is_all) TRY(check_comparable(type.id));
    const plan::Collation collation = std::max(derive_collation(left.columns[index].value),
                                               derive_collation(right.columns[index].value));
    result.columns.push_back({left.columns[index].name,
                              plan::make_slot_reference(state.allocate_slots(), type, collation)});
  }
  result.root = make_node(plan::Append{}, project_columns(std::move(left), first_slot),
                          project_columns(std::move(right), first_slot));
  if (!is_union) {
    result.root.get_operation() =
        plan::SetOperation{syntax.set_operator == ast::SetOperator::kIntersect, syntax.is_all,
                           list_slot_columns(result)};
  } else if (!syntax.is_all) {
    result.root =
        make_node(plan::Distinct{.keys = list_slot_columns(result)}, std::move(result.root));
  }
  return result;
}

std::vector<plan::Column> list_slot_columns(const BoundQuery& query) {
  std::vector<plan::Column> columns;
  columns.reserve(query.columns.size());
  for (const OutputColumn& column : query.columns) {
    columns.push_back(
        {std::get<plan::SlotReference>(column.value.node).slot, column.value.type.id});
  }
  return columns;
}

Result<void> check_row_lengths(const ast::Values& values) {
  for (const std::vector<ast::Expression>& row : values.rows) {
    if (row.size() != values.rows[0].size()) return make_row_length_error(row);
  }
  return {};
}

}  // namespace quorate::binder
