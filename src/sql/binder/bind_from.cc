#include "sql/binder/bind_from.h"

#include <algorithm>
#include <map>

#include "sql/binder/bind_function.h"
#include "sql/binder/bind_index.h"
#include "sql/binder/bind_join.h"
#include "sql/binder/bind_partitions.h"
#include "sql/binder/bind_record.h"
#include "sql/binder/bind_routine.h"
#include "sql/binder/coercion.h"
#include "sql/binder/collation.h"
#include "sql/binder/column_definitions.h"
#include "sql/binder/column_name.h"
#include "sql/binder/index_time_zones.h"
#include "sql/binder/transition_tables.h"
#include "sql/binder/view_upgrade.h"
#include "sql/parser/parser.h"
#include "sql/plan/traversal.h"

namespace quorate::binder {
namespace {

std::optional<RowLock> find_row_lock(const LockRequest& request, std::string_view table_name) {
  std::optional<RowLock> lock = request.inherited_lock;
  for (const ast::LockingClause& clause : request.clauses) {
    if (clause.tables.empty() ||
        std::ranges::count(clause.tables, table_name, &ast::QualifiedName::name) != 0) {
      const RowLock other = lock.value_or(clause.lock);
      lock = {std::max(other.mode, clause.lock.mode), std::max(other.policy, clause.lock.policy),
              other.locks_keys || clause.lock.locks_keys,
              other.is_key_share && clause.lock.is_key_share};
    }
  }
  return lock;
}

Result<void> check_locked_names(const LockRequest& request, std::span<const ScopeTable> tables) {
  for (const ast::LockingClause& clause : request.clauses) {
    for (const ast::QualifiedName& name : clause.tables) {
      if (std::ranges::count(tables, name.name, &ScopeTable::name) != 0) continue;
      return locate_error(name.position,
                          make_error(ErrorCode::kUndefinedTable,
                                     "locked table \"{}\" is not in the FROM clause", name.name));
    }
  }
  return {};
}

BoundFrom make_single_table(Node root, ScopeTable table, Slot first_slot) {
  BoundFrom result{.root = std::move(root), .first_slot = first_slot};
  result.tables.push_back(std::move(table));
  return result;
}

// Returns whether a condition that the planner moves into root could meet a row that root omits.
bool can_hide_rows(const Node& root) {
  return root.get_if<plan::Filter>() != nullptr || root.get_if<plan::Join>() != nullptr ||
         root.get_if<plan::CommonTableScan>() != nullptr ||
         std::ranges::any_of(root.inputs, can_hide_rows);
}

// Binds entry if that is still to be done, and fails unless it can be read here.
Result<void> prepare_reference(const CommonTableEntry& entry) {
  using enum CommonTableEntry::State;
  switch (entry.state) {
    case kUnbound:
      return entry.bind_query();
    case kInAnchor:
      return make_error(ErrorCode::kInvalidRecursion,
                        "query \"{}\" can refer to itself only in the second term of a UNION",
                        entry.name);
    case kInUnionWithClauses:
      return make_unsupported_error("ORDER BY, LIMIT, OFFSET or locking in a recursive query");
    case kWaiting:
      return make_unsupported_error("mutual recursion between WITH queries");
    case kInRecursiveTerm:
    case kBound:
      break;
  }
  return {};
}

// Sets the bound_indexes and the leaf_scans of scan.
Result<void> bind_scan_indexes(StatementContext& context, plan::TableScan& scan) {
  const TableSchema& table = *scan.table;
  for (const IndexSchema& index : table.indexes) {
    if (!index.is_readable || !index.has_expressions()) continue;
    if (!TRY(has_current_time_zones(*context.catalog, table, index))) continue;
    scan.bound_indexes.push_back(TRY(bind_index(context, table, index, scan.first_slot)));
  }
  if (!scan.partitions || !table.partitioning) return {};
  for (const TableSchema* leaf : scan.partitions->get_leaves()) {
    if (std::ranges::none_of(leaf->indexes, [&](const IndexSchema& index) {
          return scan.partitions->is_own_index(*leaf, index);
        })) {
      continue;
    }
    TRY(bind_scan_indexes(
        context,
        scan.leaf_scans.emplace_back(plan::TableScan{
            .table = leaf, .first_slot = scan.first_slot, .partitions = scan.partitions})));
  }
  return {};
}

// Binds the items of one FROM clause.
class FromBinder {
 public:
  FromBinder(StatementState& state, const Scope& outer, const LockRequest& lock_request)
      : state_(state), outer_(outer), lock_request_(lock_request) {}

  // lateral adds the preceding items to the outer scope.
  Result<BoundFrom> bind_item(const ast::FromItem& item, const Scope& lateral) {
    const StatementState::NestingGuard guard(state_, 1);
    TRY(guard.check_depth());
    if (!std::holds_alternative<ast::Join>(item.source)) TRY(state_.count_relation());
    column_alias_count_ = item.alias.column_names.size();
    BoundFrom result = TRY(std::visit(
        [&](const auto& source) { return bind_source(source, item.alias.name, lateral); },
        item.source));
    if (!item.alias.name.empty()) {
      result.tables[0].name = item.alias.name;
      TRY(rename_columns(item.alias, result.tables[0].columns));
      if (state_.trace != nullptr && state_.trace->omits_alias_uses) return result;
      for (std::size_t index = 0; index < item.alias.column_names.size(); ++index) {
        state_.record_column_use(result.tables[0].columns[index].slot);
      }
    }
    return result;
  }

  // Binds item as the right side of a join, where it can refer to left.
  Result<BoundFrom> bind_right_item(const ast::FromItem& item, const Scope& lateral,
                                    BoundFrom& left) {
    Scope scope{.parent = &lateral,
                .tables = std::move(left.tables),
                .shares_parent_level = &lateral != &outer_};
    Result<BoundFrom> right = bind_item(item, scope);
    left.tables = std::move(scope.tables);
    return right;
  }

 private:
  Result<BoundFrom> bind_source(const ast::QualifiedName& name, const std::string& alias,
                                const Scope& /*lateral*/) {
    CommonTableEntry* entry = name.schema.empty() ? find_common_table(outer_, name.name) : nullptr;
    if (entry != nullptr) return locate_error(name.position, bind_common_table_scan(*entry));
    if (std::optional<plan::SetFunctionCall> call = bind_transition_table(state_, name)) {
      const Slot first_slot = call->first_slot;
      ScopeTable table{.name = name.name, .columns = list_function_columns(*call, name.name)};
      plan::FunctionScan scan;
      scan.calls.push_back(std::move(*call));
      Node root = materialize_rows(make_node(std::move(scan)), table);
      return make_single_table(std::move(root), std::move(table), first_slot);
    }
    return locate_error(name.position, bind_relation(name, alias));
  }

  Result<BoundFrom> bind_source(const ast::DerivedTable& table, const std::string& alias,
                                const Scope& lateral) {
    return bind_derived_table(*table.query, table.is_lateral ? lateral : outer_, alias);
  }

  Result<BoundFrom> bind_source(const ast::TableFunction& function, const std::string& alias,
                                const Scope& lateral) {
    // The arguments belong to this query, even if no item precedes the function.
    const Scope scope{.parent = &lateral, .shares_parent_level = &lateral != &outer_};
    if (const std::optional<ast::TableFunction> source = find_json_source(state_, function)) {
      const std::string name = alias.empty() ? choose_column_name(function.calls[0]) : alias;
      return expand_json_records({state_, scope, "functions in FROM"}, function,
                                 TRY(bind_source(*source, name, lateral)));
    }
    BoundFrom result = TRY(bind_table_function(function, alias, scope));
    if (!function.columns.empty()) TRY(define_result_columns(state_, function.columns, result));
    const plan::SlotSet field_slots = list_field_slots(result.root);
    if (has_volatile_expression(result.root) && get_outer_slots(result.root).empty()) {
      result.root = materialize_rows(std::move(result.root), result.tables[0]);
    }
    return expand_record_columns(std::move(result), field_slots);
  }

  // Returns the columns of the calls that have several, which are already the fields of a result.
  static plan::SlotSet list_field_slots(const Node& root) {
    plan::SlotSet slots;
    const auto* scan = root.get_if<plan::FunctionScan>();
    if (scan == nullptr) return slots;
    for (const plan::SetFunctionCall& call : scan->calls) {
      const std::size_t column_count = call.function.columns.size();
      for (Slot offset = 0; column_count > 1 && offset < column_count; ++offset) {
        slots.insert(call.first_slot + offset);
      }
    }
    return slots;
  }

  // A function in FROM that returns a record has one column for each field.
  Result<BoundFrom> expand_record_columns(BoundFrom function, const plan::SlotSet& field_slots) {
    const ScopeTable& table = function.tables[0];
    const auto is_record = [&](const ScopeColumn& column) {
      return is_record_type(column.type.id) &&
             (!field_slots.contains(column.slot) || state_.uses_first_syntax_version());
    };
    if (std::ranges::none_of(table.columns, is_record)) return function;
    BoundQuery query{.root = std::move(function.root), .first_slot = function.first_slot};
    // By the index of its first column, each table or view whose row is expanded.
    std::map<std::size_t, const CatalogObject*, std::greater<>> relations;
    for (const ScopeColumn& column : table.columns) {
      if (!is_record(column)) {
        query.columns.push_back({column.name, column.make_reference()});
        continue;
      }
      const std::size_t traced_count =
          state_.trace == nullptr ? 0 : state_.trace->used_fields.size();
      const std::size_t first_index = query.columns.size();
      std::ranges::move(TRY(expand_fields(state_, column.make_reference())),
                        std::back_inserter(query.columns));
      const CatalogObject* const object = state_.context.catalog->find_type_object(column.type.id);
      // In a dump, the alias of a following column would name a new field.
      if (object == nullptr || std::holds_alternative<TypeSchema>(*object) ||
          (&column != &table.columns.back() && column_alias_count_ > query.columns.size())) {
        continue;
      }
      relations[first_index] = object;
      if (state_.trace != nullptr) state_.trace->used_fields.resize(traced_count);
    }
    BoundFrom result = TRY(make_derived_table(state_, std::move(query), table.name));
    if (table.columns.size() == 1 && !table.columns[0].type.is_domain())
      result.tables[0].result_type = table.columns[0].type.id;
    for (const auto& [first_index, relation] : relations) {
      read_as_relation(*relation, first_index, result.tables[0]);
    }
    return result;
  }

  // Treats the columns of function from first_index on like those of a scan of relation: a view
  // uses only the ones that it names, and does not see later ones.
  void read_as_relation(const CatalogObject& relation, std::size_t first_index,
                        ScopeTable& function) const {
    const ObjectId id = get_object_id(relation);
    const std::span<const ColumnSchema> schema = get_object_columns(relation);
    if (schema.empty()) return;
    const auto first = function.columns.begin() + static_cast<std::ptrdiff_t>(first_index);
    if (state_.trace != nullptr) state_.trace->tables.push_back({id, first->slot});
    const auto end = first + std::ssize(schema);
    ScopeTable fields{.columns = {first, end}};
    move_later_columns(id, schema, fields);
    function.columns.erase(first + std::ssize(fields.columns), end);
    if (function.result_type != TypeId::kRecord)
      function.later_columns = std::move(fields.later_columns);
  }

  // Makes root a common table, so that it is evaluated once however often it is restarted.
  Node materialize_rows(Node root, const ScopeTable& scope_table) {
    const auto index = static_cast<std::uint32_t>(state_.plan.common_tables.size());
    plan::CommonTable& table = state_.plan.common_tables.emplace_back();
    table.name = scope_table.name;
    table.query.root = std::move(root);
    plan::CommonTableScan scan{.index = index};
    for (const ScopeColumn& column : scope_table.columns) {
      table.query.outputs.push_back(column.make_reference());
      scan.slots.push_back(column.slot);
    }
    return make_node(plan::With{{index}}, make_node(std::move(scan)));
  }

  Result<BoundFrom> bind_table_function(const ast::TableFunction& function,
                                        const std::string& alias, const Scope& lateral) {
    const Clause clause{state_, lateral, "functions in FROM"};
    const Slot first_slot = state_.get_next_slot();
    ScopeTable table{.name = alias.empty() ? choose_column_name(function.calls[0]) : alias};
    const auto* first_call = std::get_if<ast::FunctionCall>(&function.calls[0].node);
    if (function.calls.size() == 1 && !function.has_ordinality &&
        (first_call == nullptr || first_call->is_procedure ||
         (!is_built_in_set_function(state_, first_call->name.name) &&
          !may_call_set_routine(state_, *first_call)))) {
      BoundQuery query{.root = plan::make_single_row(), .first_slot = first_slot};
      query.columns.push_back({table.name, TRY(bind_expression(clause, function.calls[0]))});
      if (const RoutineSchema* routine = find_called_routine(state_, query.columns[0].value);
          routine != nullptr && !get_result_column_name(*routine).empty()) {
        query.columns[0].name = get_result_column_name(*routine);
      }
      BoundFrom result = TRY(make_derived_table(state_, std::move(query), table.name));
      result.tables[0].is_scalar = true;
      if (auto* project = result.root.get_if<plan::Project>()) project->is_table_function = true;
      return result;
    }
    plan::FunctionScan scan;
    for (const ast::Expression& call : function.calls) {
      TRY(locate_error(call.position, append_set_functions(clause, call, scan.calls)));
    }
    for (const plan::SetFunctionCall& call : scan.calls) {
      std::ranges::move(
          list_function_columns(call, scan.calls.size() == 1 ? table.name : call.name),
          std::back_inserter(table.columns));
    }
    if (function.has_ordinality) {
      scan.ordinality_slot = state_.allocate_slots();
      table.columns.push_back({"ordinality", *scan.ordinality_slot, {TypeId::kInt8}});
    }
    table.is_scalar = table.columns.size() == 1;
    return make_single_table(make_node(std::move(scan)), std::move(table), first_slot);
  }

  Result<BoundFrom> bind_source(const ast::Join& join, const std::string& alias,
                                const Scope& lateral) {
    BoundFrom left = TRY(bind_item(join.inputs[0], lateral));
    BoundFrom right = TRY(bind_right_item(join.inputs[1], lateral, left));
    BoundFrom result = TRY(bind_join(state_, outer_, join, std::move(left), std::move(right)));
    if (!alias.empty()) result.tables = {{.columns = list_visible_columns(result.tables)}};
    return result;
  }

  // unnest(a, b) stands for unnest(a) and unnest(b).
  static Result<void> append_set_functions(const Clause& clause, const ast::Expression& expression,
                                           std::vector<plan::SetFunctionCall>& calls) {
    const auto* call = std::get_if<ast::FunctionCall>(&expression.node);
    if (call == nullptr || (!is_built_in_set_function(clause.state, call->name.name) &&
                            list_candidate_routines(clause.state, *call).empty())) {
      return make_unsupported_error("a scalar function in ROWS FROM or with ORDINALITY");
    }
    if (call->name.name != "unnest" || expression.operands.empty()) {
      calls.push_back(TRY(bind_set_function(clause, *call, expression.operands)));
      return {};
    }
    for (const ast::Expression& array : expression.operands) {
      calls.push_back(TRY(bind_set_function(clause, *call, std::span(&array, 1))));
    }
    return {};
  }

  Result<BoundFrom> bind_derived_table(const ast::Query& query, const Scope& scope,
                                       const std::string& name) {
    const std::optional<RowLock> lock = find_row_lock(lock_request_, name);
    const Slot first_slot = state_.get_next_slot();
    BoundFrom result = TRY(make_derived_table(
        state_, TRY(bind_query(state_, scope, query, {.inherited_lock = lock})), name));
    state_.plan.derived_table_slots.push_back({first_slot, state_.get_next_slot()});
    result.is_locked = lock.has_value();
    return result;
  }

  Result<BoundFrom> bind_relation(const ast::QualifiedName& name,
                                  const std::string& explicit_alias) {
    const std::string& alias = explicit_alias.empty() ? name.name : explicit_alias;
    const Relation relation = TRY(state_.context.resolve_visible_relation(name.schema, name.name));
    if (state_.trace != nullptr && state_.current_view == nullptr) {
      state_.trace->relation_names.push_back(
          {get_relation_id(relation), name.position, !explicit_alias.empty()});
      state_.trace->namespace_names[name.position] =
          state_.context.catalog->get_namespace_of(relation);
    }
    if (const auto* table = std::get_if<const TableSchema*>(&relation)) {
      return bind_table(**table, alias, name.is_only);
    }
    if (const auto* view = std::get_if<const ViewSchema*>(&relation)) {
      return bind_view(**view, alias);
    }
    if (const auto* table = std::get_if<const VirtualTable*>(&relation)) {
      return bind_virtual_table(**table, alias);
    }
    if (std::holds_alternative<IndexReference>(relation)) {
      return make_error(ErrorCode::kWrongObjectType, "\"{}\" is an index", name.name);
    }
    return bind_sequence(*std::get<const SequenceSchema*>(relation), alias);
  }

  BoundFrom bind_virtual_table(const VirtualTable& table, const std::string& name) {
    const Slot first_slot = state_.allocate_slots(table.columns.size());
    const Slot oid_slot = state_.allocate_slots();
    state_.plan.has_virtual_scan = true;
    ScopeTable scope_table = make_scope_table(name, table.columns, first_slot);
    scope_table.is_system_table = true;
    scope_table.system_columns.push_back({"tableoid", oid_slot, {TypeId::kOid}});
    std::vector<plan::Assignment> assignments;
    assignments.push_back(
        {oid_slot,
         plan::make_expression(plan::Constant{Value::from_integer(table.id)}, {TypeId::kOid})});
    for (const auto& [column_name, function_name] : table.functions_by_column) {
      ScopeColumn& column =
          *std::ranges::find(scope_table.columns, column_name, &ScopeColumn::name);
      const SystemObjects& objects = state_.context.catalog->get_system_objects();
      Expression call = plan::make_expression(
          plan::SystemCall{objects.find_functions(function_name).data()}, column.type);
      call.operands.push_back(scope_table.columns.front().make_reference());
      column.slot = state_.allocate_slots();
      assignments.push_back({column.slot, std::move(call)});
    }
    if (state_.trace != nullptr && state_.current_view == nullptr) {
      std::erase_if(scope_table.columns, [&](const ScopeColumn& column) {
        return std::ranges::count(state_.trace->hidden_system_columns,
                                  fmt::format("{}.{}", table.name, column.name)) > 0;
      });
    }
    return make_single_table(
        add_projection(make_node(plan::VirtualScan{&table, first_slot}), std::move(assignments)),
        std::move(scope_table), first_slot);
  }

  Result<BoundFrom> bind_sequence(const SequenceSchema& sequence, const std::string& name) {
    if (find_row_lock(lock_request_, name)) {
      return make_error(ErrorCode::kWrongObjectType, "cannot lock rows in sequence \"{}\"",
                        sequence.name);
    }
    if (state_.new_view != nullptr) return make_unsupported_error("a sequence in FROM of a view");
    state_.record_access(sequence.id, QueryCommand::kSelect);
    const ast::QueryPointer query = TRY(
        parse_query(fmt::format("SELECT quorate_sequence_counter({0}) AS last_value, 0::bigint AS "
                                "log_cnt, pg_sequence_last_value({0}) IS NOT NULL AS is_called",
                                sequence.id)));
    return bind_derived_table(*query, Scope(), name);
  }

  Result<BoundFrom> bind_table(const TableSchema& table, const std::string& name, bool is_only) {
    state_.record_access(table.id, QueryCommand::kSelect);
    BoundFrom result = TRY(make_table_scan(state_, table, name, is_only));
    if (state_.trace != nullptr) state_.trace->tables.push_back({table.id, result.first_slot});
    hide_new_columns(table.id, table.columns, result.tables[0].columns);
    if (const std::optional<RowLock> lock = find_row_lock(lock_request_, name)) {
      state_.record_access(table.id, QueryCommand::kUpdate);
      auto& scan = *result.root.get_if<plan::TableScan>();
      scan.skips_locked_rows = lock->policy == RowLockPolicy::kSkipLocked;
      result.locked_tables.push_back({&table, scan.get_key_slot(), *lock, scan.partitions});
      result.is_locked = true;
    }
    return result;
  }

  static bool has_view_columns(const BoundFrom& query, const ViewSchema& view) {
    return std::ranges::equal(query.tables[0].columns, view.columns, {}, &ScopeColumn::type,
                              &ColumnSchema::type);
  }

  Result<BoundFrom> bind_view_query(const ViewSchema& view, std::string_view sql,
                                    const std::string& name) {
    const ast::QueryPointer query = TRY(parse_query(sql));
    const StoredSqlScope stored_sql(state_.context);
    const ViewSchema* outer_view = std::exchange(state_.current_view, &view);
    Result<BoundFrom> result = bind_derived_table(*query, Scope(), name);
    state_.current_view = outer_view;
    return result;
  }

  Result<BoundFrom> bind_view(const ViewSchema& view, const std::string& name) {
    state_.record_access(view.id, QueryCommand::kSelect);
    if (find_row_lock(lock_request_, name)) state_.record_access(view.id, QueryCommand::kUpdate);
    // A failed binding cannot be repeated, and a new system column can make a name ambiguous.
    const bool needs_test =
        may_read_system_table(view) && (state_.trace == nullptr || !state_.trace->is_upgrade_test);
    Result<BoundFrom> result =
        bind_view_query(view, needs_test ? upgrade_view_sql(state_.context, view) : view.sql, name);
    if (result && !has_view_columns(*result, view)) {
      result = bind_view_query(view, upgrade_view_sql(state_.context, view), name);
    }
    if (!result) {
      // The position is in the text of the view.
      result.error()->position = 0;
      return result;
    }
    if (name == view.name)
      result->tables[0].namespace_name = state_.context.catalog->get_namespace_of(view.id);
    std::vector<ScopeColumn>& columns = result->tables[0].columns;
    if (!has_view_columns(*result, view)) {
      return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                        "the columns of view \"{}\" have changed since it was created", view.name);
    }
    for (std::size_t index = 0; index < columns.size(); ++index) {
      columns[index].name = view.columns[index].name;
    }
    move_later_columns(view.id, view.columns, result->tables[0]);
    result->tables[0].row_type = view.columns;
    result->tables[0].relation_id = view.id;
    if (can_hide_rows(result->root)) {
      result->root = make_node(plan::Project{.is_security_barrier = true}, std::move(result->root));
    }
    return result;
  }

  // Like hide_new_columns, but the whole row of table keeps them.
  void move_later_columns(ObjectId relation_id, std::span<const ColumnSchema> schema,
                          ScopeTable& table) const {
    const std::vector<ScopeColumn> all_columns = table.columns;
    hide_new_columns(relation_id, schema, table.columns);
    table.later_columns.assign(all_columns.begin() + std::ssize(table.columns), all_columns.end());
  }

  // Inside a view, `*` and names keep the meaning that they had when the view was created.
  void hide_new_columns(ObjectId relation_id, std::span<const ColumnSchema> schema,
                        std::vector<ScopeColumn>& columns) const {
    const ViewSchema* view = state_.get_view();
    for (std::size_t index = 0; view != nullptr && index < view->dependencies.size(); ++index) {
      if (view->dependencies[index] != relation_id) continue;
      columns.resize(std::ranges::count_if(schema, [&](const ColumnSchema& column) {
        return column.id < view->column_id_limits[index];
      }));
    }
  }

  Result<BoundFrom> bind_common_table_scan(CommonTableEntry& entry) {
    TRY(prepare_reference(entry));
    if (!entry.returns_rows) {
      return make_error(ErrorCode::kFeatureNotSupported,
                        "WITH query \"{}\" has no RETURNING clause", entry.name);
    }
    TRY(StatementState::NestingGuard(state_, entry.depth).check_depth());
    plan::CommonTableScan scan{
        .index = entry.index,
        .reads_working_table = entry.state == CommonTableEntry::State::kInRecursiveTerm,
        .outer_slots = entry.outer_slots};
    if (scan.reads_working_table) {
      ++entry.self_reference_count;
    } else {
      ++state_.plan.common_tables[entry.index].scan_count;
    }
    const Slot first_slot = state_.get_next_slot();
    ScopeTable table{.name = entry.name, .columns = entry.columns};
    for (ScopeColumn& column : table.columns) {
      column.slot = scan.slots.emplace_back(state_.allocate_slots());
    }
    return make_single_table(make_node(std::move(scan)), std::move(table), first_slot);
  }

  StatementState& state_;
  const Scope& outer_;
  const LockRequest& lock_request_;
  // Of the innermost item that is being bound.
  std::size_t column_alias_count_ = 0;
};

}  // namespace

Result<BoundFrom> bind_from_clause(StatementState& state, const Scope& outer,
                                   std::span<const ast::FromItem> items,
                                   const LockRequest& lock_request) {
  FromBinder binder(state, outer, lock_request);
  BoundFrom result = items.empty() ? BoundFrom{.root = plan::make_single_row(),
                                               .first_slot = state.get_next_slot()}
                                   : TRY(binder.bind_item(items[0], outer));
  for (std::size_t index = 1; index < items.size(); ++index) {
    BoundFrom right = TRY(binder.bind_right_item(items[index], outer, result));
    result = TRY(make_cross_join(std::move(result), std::move(right)));
  }
  TRY(check_locked_names(lock_request, result.tables));
  result.is_locked = result.is_locked || !lock_request.clauses.empty();
  return result;
}

Result<BoundFrom> make_table_scan(StatementState& state, const TableSchema& stored_table,
                                  std::string name, bool is_only) {
  const Slot first_slot = state.get_next_slot();
  plan::TableScan scan{.first_slot = first_slot};
  if (!is_only) scan.partitions = TRY(bind_partitions(*state.context.catalog, stored_table));
  const TableSchema& table = scan.partitions ? scan.partitions->get_table() : stored_table;
  scan.table = &table;
  TRY(bind_scan_indexes(state.context, scan));
  state.allocate_slots(scan.get_slot_count());
  state.table_slots.push_back({first_slot, state.get_next_slot()});
  ScopeTable scope_table =
      make_scope_table(std::move(name), *state.context.catalog, table, first_slot);
  scope_table.schema = &table;
  if (scan.partitions)
    scope_table.system_columns.push_back({"tableoid", scan.get_table_id_slot(), {TypeId::kOid}});
  return make_single_table(make_node(std::move(scan)), std::move(scope_table), first_slot);
}

Result<BoundFrom> make_derived_table(StatementState& state, BoundQuery query, std::string name) {
  ScopeTable table{.name = std::move(name)};
  std::vector<plan::Assignment> assignments;
  plan::SlotSet used_slots;
  for (OutputColumn& output : query.columns) {
    ScopeColumn& column = table.columns.emplace_back(ScopeColumn{.name = std::move(output.name)});
    TRY(resolve_unknown_type(state, output.value));
    column.type = output.value.type;
    column.collation = derive_column_collation(output.value);
    // A repeated column gets its own slot, because a grouping set can have only one of the two.
    const auto* reference = output.value.get_if<plan::SlotReference>();
    const bool is_repeated = reference != nullptr && !used_slots.insert(reference->slot).second;
    column.slot = assign_slot(state, output.value,
                              is_repeated ? state.get_next_slot() : query.first_slot, assignments);
  }
  return make_single_table(add_projection(std::move(query.root), std::move(assignments)),
                           std::move(table), query.first_slot);
}

Result<BoundFrom> make_cross_join(BoundFrom left, BoundFrom right) {
  TRY(add_tables(std::move(right.tables), left.tables));
  left.root = make_node(plan::Join{}, std::move(left.root), std::move(right.root));
  std::ranges::copy(right.locked_tables, std::back_inserter(left.locked_tables));
  left.is_locked = left.is_locked || right.is_locked;
  return left;
}

Result<void> rename_columns(const ast::Alias& alias, std::vector<ScopeColumn>& columns) {
  if (alias.column_names.size() > columns.size()) {
    return make_error(ErrorCode::kInvalidColumnReference,
                      "\"{}\" has {} columns, but {} column names are specified", alias.name,
                      columns.size(), alias.column_names.size());
  }
  for (std::size_t index = 0; index < alias.column_names.size(); ++index) {
    columns[index].name = alias.column_names[index];
  }
  return {};
}

}  // namespace quorate::binder
