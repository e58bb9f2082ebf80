#include "sql/binder/bind_with.h"

#include <algorithm>

#include "sql/binder/bind_from.h"
#include "sql/binder/coercion.h"
#include "sql/plan/traversal.h"

namespace quorate::binder {
namespace {

using State = CommonTableEntry::State;

bool is_modification(const ast::Query& query) {
  return std::holds_alternative<ast::Insert>(query.body) ||
         std::holds_alternative<ast::Update>(query.body) ||
         std::holds_alternative<ast::Delete>(query.body);
}

// An untyped column is described as text.
Result<void> describe_columns(const BoundQuery& query, const ast::Alias& alias,
                              CommonTableEntry& entry) {
  entry.columns.clear();
  for (const OutputColumn& column : query.columns) {
    const bool is_unknown = column.value.type.id == TypeId::kUnknown;
    entry.columns.push_back(
        {.name = column.name, .type = is_unknown ? Type{TypeId::kText} : column.value.type});
  }
  return rename_columns(alias, entry.columns);
}

// Turns the UNION of an anchor and a term that reads the working table into a RecursiveUnion.
Result<void> make_recursive(const CommonTableEntry& entry, bool is_all, BoundQuery& query) {
  if (entry.self_reference_count > 1) {
    return make_error(ErrorCode::kInvalidRecursion, "query \"{}\" refers to itself more than once",
                      entry.name);
  }
  for (std::size_t index = 0; index < query.columns.size(); ++index) {
    const Type type = query.columns[index].value.type;
    if (type != entry.columns[index].type) {
      return make_error(ErrorCode::kDatatypeMismatch,
                        "column {} of recursive query \"{}\" has type {} in the non-recursive "
                        "term, but type {} overall",
                        index + 1, entry.name, format_type(entry.columns[index].type),
                        format_type(type));
    }
  }
  if (!is_all) query.root = Node(std::move(query.root.inputs[0]));
  query.root.get_operation() = plan::RecursiveUnion{.common_table_index = entry.index,
                                                    .is_all = is_all,
                                                    .columns = list_slot_columns(query),
                                                    .iteration_slot = entry.outer_slots[0]};
  return {};
}

// Binds a query of WITH RECURSIVE, which need not refer to itself.
Result<BoundQuery> bind_recursive_query(StatementState& state, const Scope& scope,
                                        const ast::CommonTableExpression& syntax,
                                        CommonTableEntry& entry) {
  entry.state = State::kInAnchor;
  const auto* operation = std::get_if<ast::SetOperation>(&syntax.query->body);
  if (operation == nullptr || operation->set_operator != ast::SetOperator::kUnion ||
      !syntax.query->has_only_body()) {
    return bind_query(state, scope, *syntax.query);
  }
  BoundQuery anchor = TRY(bind_query(state, scope, *operation->left));
  TRY(describe_columns(anchor, syntax.alias, entry));
  entry.state = State::kInRecursiveTerm;
  entry.outer_slots = {state.allocate_slots()};
  BoundQuery term = TRY(bind_query(state, scope, *operation->right));
  BoundQuery query = TRY(make_set_operation(state, *operation, std::move(anchor), std::move(term)));
  if (entry.self_reference_count > 0) TRY(make_recursive(entry, operation->is_all, query));
  return query;
}

// Adds entry to scope.
Result<void> bind_common_table(StatementState& state, Scope& scope,
                               const ast::CommonTableExpression& syntax, bool is_recursive,
                               CommonTableEntry& entry) {
  TRY(state.count_relation());
  entry.name = syntax.alias.name;
  if (std::ranges::count(scope.common_tables, entry.name, &CommonTableEntry::name) != 0) {
    return make_error(ErrorCode::kDuplicateAlias, "WITH query name \"{}\" specified more than once",
                      entry.name);
  }
  entry.index = static_cast<std::uint32_t>(state.plan.common_tables.size());
  state.plan.common_tables.emplace_back();

  const int initial_volatile_call_count = state.volatile_call_count;
  if (is_recursive) scope.common_tables.push_back(&entry);
  BoundQuery query = TRY(is_recursive ? bind_recursive_query(state, scope, syntax, entry)
                                      : bind_query(state, scope, *syntax.query));
  if (!is_recursive) scope.common_tables.push_back(&entry);
  TRY(describe_columns(query, syntax.alias, entry));
  entry.state = State::kBound;
  entry.returns_rows = query.returns_rows;

  plan::CommonTable& table = state.plan.common_tables[entry.index];
  table.name = entry.name;
  table.query = TRY(finish_query(state, std::move(query)));
  table.is_modifying = is_modification(*syntax.query);
  table.is_inlinable = !table.is_modifying && !syntax.is_materialized &&
                       entry.self_reference_count == 0 &&
                       state.volatile_call_count == initial_volatile_call_count;
  const plan::SlotSet outer_slots = get_outer_slots(table.query.root, table.query.outputs);
  entry.outer_slots.assign(outer_slots.begin(), outer_slots.end());
  return {};
}

}  // namespace

Result<BoundQuery> bind_with_clause(StatementState& state, const Scope& outer,
                                    const ast::Query& query, bool allows_modification,
                                    absl::FunctionRef<Result<BoundQuery>(const Scope&)> bind_body) {
  Scope scope{.parent = &outer};
  std::vector<CommonTableEntry> entries(query.with.size());
  plan::With with;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const ast::CommonTableExpression& syntax = query.with[index];
    if (!allows_modification && is_modification(*syntax.query)) {
      return locate_error(syntax.position,
                          make_unsupported_error("a data-modifying WITH below the top level"));
    }
    Result<void> result;
    entries[index].depth = state.measure_depth([&] {
      result = bind_common_table(state, scope, syntax, query.is_recursive, entries[index]);
    });
    TRY(locate_error(syntax.position, std::move(result)));
    with.common_table_indexes.push_back(entries[index].index);
  }
  BoundQuery body = TRY(bind_body(scope));
  body.root = make_node(std::move(with), std::move(body.root));
  return body;
}

}  // namespace quorate::binder
