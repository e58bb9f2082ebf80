#include "sql/binder/bind_with.h"

#include <algorithm>
#include <deque>

#include "sql/binder/bind_from.h"
#include "sql/binder/coercion.h"
#include "sql/binder/collation.h"
#include "sql/plan/traversal.h"

namespace quorate::binder {
namespace {

using State = CommonTableEntry::State;

// An untyped column is described as text.
Result<void> describe_columns(const BoundQuery& query, const ast::Alias& alias,
                              CommonTableEntry& entry) {
  entry.columns.clear();
  for (const OutputColumn& column : query.columns) {
    const bool is_unknown = column.value.type.id == TypeId::kUnknown;
    entry.columns.push_back({.name = column.name,
                             .type = is_unknown ? Type{TypeId::kText} : column.value.type,
                             .collation = derive_column_collation(column.value)});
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

Result<BoundQuery> bind_union_terms(StatementState& state, const Scope& scope,
                                    const ast::SetOperation& operation, const ast::Alias& alias,
                                    CommonTableEntry& entry) {
  BoundQuery anchor = TRY(bind_query(state, scope, *operation.left));
  TRY(describe_columns(anchor, alias, entry));
  entry.state = State::kInRecursiveTerm;
  entry.outer_slots = {state.allocate_slots()};
  BoundQuery term = TRY(bind_query(state, scope, *operation.right));
  BoundQuery query = TRY(make_set_operation(state, operation, std::move(anchor), std::move(term)));
  if (entry.self_reference_count > 0) TRY(make_recursive(entry, operation.is_all, query));
  return query;
}

// Binds a query of WITH RECURSIVE, which need not refer to itself.
Result<BoundQuery> bind_recursive_query(StatementState& state, const Scope& scope,
                                        const ast::CommonTableExpression& syntax,
                                        CommonTableEntry& entry) {
  entry.state = State::kInAnchor;
  const ast::Query& query = *syntax.query;
  const auto* operation = std::get_if<ast::SetOperation>(&query.body);
  if (operation == nullptr || operation->set_operator != ast::SetOperator::kUnion) {
    return bind_query(state, scope, query);
  }
  if (query.has_result_clauses()) {
    entry.state = State::kInUnionWithClauses;
    return bind_query(state, scope, query);
  }
  const auto bind_terms = [&](const Scope& term_scope) {
    return bind_union_terms(state, term_scope, *operation, syntax.alias, entry);
  };
  if (query.with.empty()) return bind_terms(scope);
  return bind_with_clause(state, scope, query, /*allows_modification=*/false, bind_terms);
}

Result<void> bind_common_table(StatementState& state, const Scope& scope,
                               const ast::CommonTableExpression& syntax, bool is_recursive,
                               CommonTableEntry& entry) {
  entry.index = static_cast<std::uint32_t>(state.plan.common_tables.size());
  state.plan.common_tables.emplace_back();

  const int initial_volatile_call_count = state.volatile_call_count;
  const int initial_locking_query_count = state.locking_query_count;
  BoundQuery query = TRY(is_recursive ? bind_recursive_query(state, scope, syntax, entry)
                                      : bind_query(state, scope, *syntax.query));
  TRY(describe_columns(query, syntax.alias, entry));
  entry.state = State::kBound;
  entry.returns_rows = query.returns_rows;

  plan::CommonTable& table = state.plan.common_tables[entry.index];
  table.name = entry.name;
  table.query = TRY(finish_query(state, std::move(query)));
  table.is_modifying = syntax.query->is_modification();
  table.is_inlinable = !table.is_modifying && !syntax.is_materialized &&
                       entry.self_reference_count == 0 &&
                       state.volatile_call_count == initial_volatile_call_count &&
                       state.locking_query_count == initial_locking_query_count;
  const plan::SlotSet outer_slots = get_outer_slots(table.query.root, table.query.outputs);
  entry.outer_slots.assign(outer_slots.begin(), outer_slots.end());
  table.is_correlated = !outer_slots.empty();
  return {};
}

// Binds the tables of one WITH clause. Under RECURSIVE each can name any other, so a table is bound
// when it is first named, if that is before its turn.
class WithBinder {
 public:
  WithBinder(StatementState& state, const Scope& outer, const ast::Query& query)
      : state_(state), query_(query), scope_{.parent = &outer} {}

  Result<void> declare_tables(bool allows_modification) {
    for (const ast::CommonTableExpression& syntax : query_.with) {
      TRY(locate_error(syntax.position, declare_table(syntax, allows_modification)));
    }
    return {};
  }

  Result<BoundQuery> bind_query(absl::FunctionRef<Result<BoundQuery>(const Scope&)> bind_body) {
    for (CommonTableEntry& entry : entries_) {
      if (entry.state == State::kUnbound) TRY(entry.bind_query());
      if (!query_.is_recursive) scope_.common_tables.push_back(&entry);
    }
    BoundQuery body = TRY(bind_body(scope_));
    body.root = make_node(std::move(with_), std::move(body.root));
    return body;
  }

 private:
  Result<void> declare_table(const ast::CommonTableExpression& syntax, bool allows_modification) {
    TRY(state_.count_relation());
    if (!allows_modification && syntax.query->is_modification()) {
      return make_unsupported_error("a data-modifying WITH below the top level");
    }
    if (std::ranges::count(entries_, syntax.alias.name, &CommonTableEntry::name) != 0) {
      return make_error(ErrorCode::kDuplicateAlias,
                        "WITH query name \"{}\" specified more than once", syntax.alias.name);
    }
    CommonTableEntry& entry = entries_.emplace_back(CommonTableEntry{.name = syntax.alias.name});
    entry.bind_query = [this, &syntax, &entry] { return bind_table(syntax, entry); };
    if (query_.is_recursive) scope_.common_tables.push_back(&entry);
    return {};
  }

  Result<void> bind_table(const ast::CommonTableExpression& syntax, CommonTableEntry& entry) {
    CommonTableEntry* const referrer = std::exchange(current_entry_, &entry);
    const State referrer_state =
        referrer == nullptr ? State::kBound : std::exchange(referrer->state, State::kWaiting);
    Result<void> result;
    entry.depth = state_.measure_depth(
        [&] { result = bind_common_table(state_, scope_, syntax, query_.is_recursive, entry); });
    with_.common_table_indexes.push_back(entry.index);
    if (referrer != nullptr) referrer->state = referrer_state;
    current_entry_ = referrer;
    return locate_error(syntax.position, std::move(result));
  }

  StatementState& state_;
  const ast::Query& query_;
  Scope scope_;
  std::deque<CommonTableEntry> entries_;
  // The innermost of entries_ that is being bound.
  CommonTableEntry* current_entry_ = nullptr;
  plan::With with_;
};

}  // namespace

Result<BoundQuery> bind_with_clause(StatementState& state, const Scope& outer,
                                    const ast::Query& query, bool allows_modification,
                                    absl::FunctionRef<Result<BoundQuery>(const Scope&)> bind_body) {
  WithBinder binder(state, outer, query);
  TRY(binder.declare_tables(allows_modification));
  return binder.bind_query(bind_body);
}

}  // namespace quorate::binder
