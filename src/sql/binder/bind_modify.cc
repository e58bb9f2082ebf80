#include "sql/binder/bind_modify.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "sql/binder/bind_index.h"
#include "sql/binder/bind_partitions.h"
#include "sql/binder/bind_record.h"
#include "sql/binder/bind_select.h"
#include "sql/binder/binder.h"
#include "sql/binder/binding_trace.h"
#include "sql/binder/new_row.h"
#include "sql/binder/transition_tables.h"
#include "sql/catalog/partitions.h"
#include "sql/parser/parser.h"

namespace quorate::binder {
namespace {

using plan::Modify;

TriggerEvent get_trigger_event(QueryCommand command) {
  if (command == QueryCommand::kInsert) return TriggerEvent::kInsert;
  return command == QueryCommand::kUpdate ? TriggerEvent::kUpdate : TriggerEvent::kDelete;
}

Result<bool> has_routine_in_condition(StatementContext& context, const TableSchema& table,
                                      const TriggerSchema& trigger) {
  if (trigger.condition_sql.empty()) return false;
  const StoredSqlScope stored_sql(context);
  BindingTrace trace;
  TRY(bind_trigger_condition(TRY(parse_expression(trigger.condition_sql)), context, table, &trace));
  return !trace.routine_positions.empty();
}

// BEFORE triggers and all WHEN conditions run between the writes of the statement.
Result<void> record_triggers(StatementState& state, const TableSchema& table, TriggerEvent event) {
  for (const ObjectId id : list_partition_ids(table)) {
    const TableSchema& partition = *state.context.catalog->find_object<TableSchema>(id);
    TRY(record_triggers(state, partition, event));
    if (event != TriggerEvent::kUpdate) continue;
    // A row moves to another partition by a deletion and an insertion.
    TRY(record_triggers(state, partition, TriggerEvent::kDelete));
    TRY(record_triggers(state, partition, TriggerEvent::kInsert));
  }
  state.plan.fires_before_triggers |= table.has_before_trigger(event);
  for (const TriggerSchema& trigger : table.triggers) {
    if (!trigger.is_enabled || !trigger.has_event(event)) continue;
    const auto* routine = state.context.catalog->find_object<RoutineSchema>(trigger.routine_id);
    const bool is_stable =
        routine != nullptr && routine->volatility != RoutineVolatility::kVolatile;
    state.plan.calls_stable_routine |= (trigger.is_before && is_stable) ||
                                       TRY(has_routine_in_condition(state.context, table, trigger));
  }
  return {};
}

// Reading a column of the target, in any clause, needs the privilege to select it.
void record_target_read(StatementState& state, const TableSchema& table, Slot first_slot,
                        const plan::SlotSet& read_slots) {
  if (plan::has_slot_in_range(read_slots, first_slot, table.columns.size())) {
    state.record_access(table.id, QueryCommand::kSelect);
  }
}

Result<BoundQuery> bind_returning(StatementState& state, const Scope& scope,
                                  std::span<const ast::SelectItem> items, Node root) {
  BoundQuery query{.root = std::move(root), .returns_rows = !items.empty()};
  if (items.empty()) return query;
  query.columns = TRY(bind_select_items({state, scope, "RETURNING"}, items));
  plan::SlotSet read_slots;
  for (const OutputColumn& column : query.columns) {
    add_read_slots(column.value, read_slots);
  }
  if (std::ranges::any_of(scope.tables[0].columns, [&](const ScopeColumn& column) {
        return read_slots.contains(column.slot);
      })) {
    state.record_access(query.root.get_if<Modify>()->table->id, QueryCommand::kSelect);
  }
  return query;
}

class InsertBinder {
 public:
  InsertBinder(StatementState& state, const Scope& outer, const ast::Insert& insert,
               const TableSchema& table)
      : state_(state), outer_(outer), insert_(insert), table_(table), row_(state, table) {}

  Result<BoundQuery> bind() {
    explicit_columns_.resize(table_.columns.size());
    Node source = TRY(bind_source());
    TRY(row_.assign_defaults());
    if (is_single_row_) row_.sort_assignments();
    if (insert_.row_filter) source = TRY(add_row_filter(std::move(source)));
    Modify modify{.kind = Modify::Kind::kInsert,
                  .table = &table_,
                  .new_row = TRY(row_.finish()),
                  .explicit_columns = explicit_columns_};
    if (insert_.on_conflict) TRY(bind_on_conflict(*insert_.on_conflict, modify));
    modify.partitions = TRY(bind_partitions(*state_.context.catalog, table_));
    TRY(bind_leaf_targets(state_, modify, insert_.on_conflict ? &*insert_.on_conflict : nullptr));
    Scope scope{.parent = &outer_};
    if (!insert_.returning.empty()) {
      scope.tables.push_back(make_scope_table(get_target_name(insert_.table),
                                              *state_.context.catalog, table_,
                                              modify.new_row.first_slot));
    }
    return bind_returning(state_, scope, insert_.returning,
                          make_node(std::move(modify), std::move(source)));
  }

 private:
  // Returns the column that receives each of value_count values.
  [[nodiscard]] Result<std::vector<std::uint16_t>> resolve_columns(std::size_t value_count) const {
    std::vector<std::uint16_t> indexes;
    for (const ast::ColumnName& column : insert_.columns) {
      const std::uint16_t index = TRY(row_.resolve_column(column));
      if (std::ranges::count(indexes, index) != 0) {
        return locate_error(column.position,
                            make_error(ErrorCode::kDuplicateColumn,
                                       "column \"{}\" specified more than once", column.name));
      }
      indexes.push_back(index);
    }
    if (indexes.empty()) {
      indexes.resize(std::min(value_count, table_.columns.size()));
      std::iota(indexes.begin(), indexes.end(), 0);
    }
    if (indexes.size() == value_count) return indexes;
    return make_error(ErrorCode::kSyntaxError, "INSERT has {} values for {} columns", value_count,
                      indexes.size());
  }

  Result<Expression> convert_value(std::uint16_t column_index, Expression value) {
    using Overriding = ast::Insert::Overriding;
    value = TRY(row_.convert_value(column_index, std::move(value),
                                   insert_.overriding != Overriding::kNone));
    const bool is_ignored = insert_.overriding == Overriding::kUserValue &&
                            table_.columns[column_index].identity != IdentityKind::kNone;
    if (is_ignored) return row_.bind_default(column_index);
    explicit_columns_[column_index] = true;
    return value;
  }

  // The conversions come last, so that a column's type has the lowest priority for a parameter.
  Result<std::vector<Expression>> bind_values_row(std::span<const ast::Expression> syntax,
                                                  std::span<const std::uint16_t> columns) {
    std::vector<Expression> row(syntax.size());
    for (std::size_t index = 0; index < row.size(); ++index) {
      if (syntax[index].is(ast::Construct::kDefault)) continue;
      row[index] = TRY(bind_expression({state_, outer_, "VALUES"}, syntax[index]));
    }
    for (std::size_t index = 0; index < row.size(); ++index) {
      TRY(state_.check_for_interrupt());
      row[index] = TRY(syntax[index].is(ast::Construct::kDefault)
                           ? row_.bind_default(columns[index])
                           : convert_value(columns[index], std::move(row[index])));
    }
    return row;
  }

  // Unlike in other VALUES lists, each value is converted directly to its column's type.
  Result<Node> bind_values(const ast::Values& values) {
    TRY(check_row_lengths(values));
    const std::vector<std::uint16_t> columns = TRY(resolve_columns(values.rows[0].size()));
    // PostgreSQL evaluates one row together with the defaults, and several rows before them.
    is_single_row_ = values.rows.size() == 1;
    if (is_single_row_) {
      std::vector<Expression> row = TRY(bind_values_row(values.rows[0], columns));
      for (std::size_t index = 0; index < row.size(); ++index) {
        row_.assign_column(columns[index], std::move(row[index]));
      }
      return plan::make_single_row();
    }
    plan::ValuesScan scan;
    for (const std::uint16_t column : columns) {
      row_.mark_assigned(column);
      scan.slots.push_back(row_.get_slot(column));
    }
    scan.rows.reserve(values.rows.size());
    for (const std::vector<ast::Expression>& syntax : values.rows) {
      scan.rows.push_back(TRY(bind_values_row(syntax, columns)));
    }
    return make_node(std::move(scan));
  }

  Result<Node> bind_source() {
    if (!insert_.source) return plan::make_single_row();
    const auto* values = std::get_if<ast::Values>(&insert_.source->body);
    if (values == nullptr || !insert_.source->has_only_body())
      return bind_query_source(*insert_.source);
    if (std::ranges::none_of(std::views::join(values->rows), is_wildcard))
      return bind_values(*values);
    if (values->rows.size() > 1) return bind_query_source(*insert_.source);
    // A select list expands NEW.* to its fields.
    ast::Select select;
    for (const ast::Expression& value : values->rows[0]) {
      select.items.push_back({.expression = value});
    }
    return bind_query_source({.body = std::move(select)});
  }

  Result<Node> bind_query_source(const ast::Query& source) {
    BoundQuery query = TRY(bind_query(state_, outer_, source));
    const std::vector<std::uint16_t> columns = TRY(resolve_columns(query.columns.size()));
    for (std::size_t index = 0; index < columns.size(); ++index) {
      row_.assign_column(columns[index],
                         TRY(convert_value(columns[index], std::move(query.columns[index].value))));
    }
    return std::move(query.root);
  }

  Result<Node> add_row_filter(Node source) {
    const Scope scope{.tables = {make_scope_table(table_.name, *state_.context.catalog, table_,
                                                  row_.get_slot(0))}};
    std::vector<Expression> conjuncts =
        TRY(bind_conjuncts({state_, scope, "WHERE"}, insert_.row_filter));
    for (const Expression& conjunct : conjuncts) {
      for (const Slot slot : get_read_slots(conjunct)) {
        if (!table_.columns[slot - row_.get_slot(0)].is_generated()) continue;
        return make_unsupported_error("a generated column in the WHERE clause of COPY");
      }
    }
    // The planner moves no condition below a Limit, so a skipped row evaluates its defaults too.
    return add_filter(
        make_node(plan::Limit{}, add_projection(std::move(source), row_.take_assignments())),
        std::move(conjuncts));
  }

  Result<void> bind_on_conflict(const ast::OnConflict& syntax, Modify& modify) {
    plan::OnConflict& clause = modify.on_conflict.emplace();
    clause.arbiters =
        TRY(find_arbiters(state_.context, table_, get_target_name(insert_.table), syntax));
    if (syntax.assignments.empty()) return {};

    state_.record_access(table_.id, QueryCommand::kSelect);
    state_.record_access(table_.id, QueryCommand::kUpdate);
    TRY(record_triggers(state_, table_, TriggerEvent::kUpdate));
    clause.old_first_slot = state_.allocate_slots(table_.columns.size());
    Scope scope{.parent = &outer_};
    TRY(add_tables(
        {make_scope_table(get_target_name(insert_.table), *state_.context.catalog, table_,
                          clause.old_first_slot),
         make_scope_table("excluded", *state_.context.catalog, table_, modify.new_row.first_slot)},
        scope.tables));
    NewRowBuilder updated_row(state_, table_);
    TRY(updated_row.bind_set_clause({state_, scope, "UPDATE"}, syntax.assignments));
    clause.conjuncts = TRY(bind_conjuncts({state_, scope, "WHERE"}, syntax.where));
    modify.updated_columns = updated_row.get_assigned_columns();
    updated_row.assign_old_values(clause.old_first_slot);
    clause.updated_row = TRY(updated_row.finish());
    return {};
  }

  StatementState& state_;
  const Scope& outer_;
  const ast::Insert& insert_;
  const TableSchema& table_;
  NewRowBuilder row_;
  std::vector<bool> explicit_columns_;
  bool is_single_row_ = false;
};

// The rows that an UPDATE or DELETE changes.
struct Search {
  // The first table is the target.
  Scope scope;
  Node root;
  Modify modify;
  Slot first_slot = 0;
  plan::SlotSet read_slots;
};

template <typename Statement>
Result<Search> bind_search(StatementState& state, const Scope& outer, const Statement& statement,
                           Modify::Kind kind, QueryCommand command) {
  const TableSchema* table = TRY(resolve_target(state, statement.table.name, command));
  BoundFrom from = TRY(make_table_scan(state, *table, get_target_name(statement.table),
                                       statement.table.name.is_only));
  plan::TableScan& scan = *from.root.get_if<plan::TableScan>();
  scan.is_target = true;
  Search search{.scope = {.parent = &outer},
                .modify = {.kind = kind,
                           .table = table,
                           .key_slot = scan.get_key_slot(),
                           .value_slot = scan.get_value_slot(),
                           .partitions = scan.partitions},
                .first_slot = scan.first_slot};
  if (!statement.from.empty()) {
    from =
        TRY(make_cross_join(std::move(from), TRY(bind_from_clause(state, outer, statement.from))));
  }
  search.scope.tables = std::move(from.tables);
  std::vector<Expression> conjuncts =
      TRY(bind_conjuncts({state, search.scope, "WHERE"}, statement.where));
  for (const Expression& conjunct : conjuncts) {
    add_read_slots(conjunct, search.read_slots);
  }
  search.root = add_filter(std::move(from.root), std::move(conjuncts));
  return search;
}

Result<BoundQuery> finish_search(StatementState& state, Search search,
                                 std::span<const ast::SelectItem> returning) {
  TRY(bind_leaf_targets(state, search.modify));
  record_target_read(state, *search.modify.table, search.first_slot, search.read_slots);
  return bind_returning(state, search.scope, returning,
                        make_node(std::move(search.modify), std::move(search.root)));
}

bool has_before_row_trigger(const Catalog& catalog, const TableSchema& table, TriggerEvent event) {
  const auto precedes_event = [&](const TriggerSchema& trigger) {
    return trigger.is_before && trigger.is_for_each_row && trigger.has_event(event);
  };
  return std::ranges::any_of(list_table_hierarchy(catalog, table), [&](const TableSchema* member) {
    return std::ranges::any_of(member->triggers, precedes_event);
  });
}

// As in PostgreSQL, an UPDATE assigns a generated column only if it names it or one of its inputs,
// or if a trigger can change an input.
void keep_unaffected_generated_columns(const Catalog& catalog, const ast::Update& update,
                                       Slot old_first_slot, Modify& modify) {
  const TableSchema& table = *modify.table;
  if (std::ranges::none_of(table.columns, &ColumnSchema::is_generated) ||
      has_before_row_trigger(catalog, table, TriggerEvent::kUpdate)) {
    return;
  }
  const Slot first_slot = modify.new_row.first_slot;
  plan::SlotSet named_slots;
  for (const ast::Assignment& assignment : update.assignments) {
    for (const ast::ColumnName& column : assignment.columns) {
      if (const auto index = table.find_column(column.name))
        named_slots.insert(first_slot + *index);
    }
  }
  const auto is_named = [&](Slot slot) { return named_slots.contains(slot); };
  // A row that moves is inserted, and so is computed again after the triggers of its new partition.
  const bool has_insert_trigger =
      table.partitioning && has_before_row_trigger(catalog, table, TriggerEvent::kInsert);
  for (plan::Assignment& assignment : modify.new_row.assignments) {
    const Slot index = assignment.slot - first_slot;
    if (!table.columns[index].is_generated()) continue;
    modify.updated_columns[index] = is_named(assignment.slot) ||
                                    std::ranges::any_of(get_read_slots(assignment.value), is_named);
    if (modify.updated_columns[index] || has_insert_trigger) continue;
    assignment.value = plan::make_expression(plan::SlotReference{old_first_slot + index},
                                             table.columns[index].type);
  }
}

}  // namespace

Result<const TableSchema*> resolve_target(StatementState& state, const ast::QualifiedName& name,
                                          QueryCommand command) {
  if (is_transition_table(state, name))
    return make_unsupported_error(fmt::format("changing the transition table \"{}\"", name.name));
  const Relation relation = TRY(
      locate_error(name.position, state.context.resolve_visible_relation(name.schema, name.name)));
  if (std::holds_alternative<const ViewSchema*>(relation) ||
      std::holds_alternative<const VirtualTable*>(relation)) {
    return make_unsupported_error(
        fmt::format("changing the view or system table \"{}\"", name.name));
  }
  const auto* table = std::get_if<const TableSchema*>(&relation);
  if (table == nullptr) {
    return make_error(ErrorCode::kWrongObjectType, "\"{}\" is not a table", name.name);
  }
  state.record_access((*table)->id, command);
  state.plan.is_modifying = true;
  if (command != QueryCommand::kSelect)
    TRY(record_triggers(state, **table, get_trigger_event(command)));
  state.plan.changed_tables.push_back(*table);
  state.plan.is_writing = true;
  return *table;
}

const std::string& get_target_name(const ast::TargetTable& target) {
  return target.alias.empty() ? target.name.name : target.alias;
}

Result<BoundQuery> bind_insert(StatementState& state, const Scope& outer,
                               const ast::Insert& insert) {
  const TableSchema* table = TRY(resolve_target(state, insert.table.name, QueryCommand::kInsert));
  return InsertBinder(state, outer, insert, *table).bind();
}

Result<BoundQuery> bind_update(StatementState& state, const Scope& outer,
                               const ast::Update& update) {
  Search search =
      TRY(bind_search(state, outer, update, Modify::Kind::kUpdate, QueryCommand::kUpdate));
  Modify& modify = search.modify;
  NewRowBuilder row(state, *modify.table);
  TRY(row.bind_set_clause({state, search.scope, "UPDATE"}, update.assignments));
  modify.updated_columns = row.get_assigned_columns();
  if (row.needs_all_columns()) row.assign_old_values(search.first_slot);
  modify.new_row = TRY(row.finish());

  // RETURNING sees the new values, and the scan knows only the old partition of a row.
  search.scope.tables[0].system_columns.clear();
  for (const plan::Assignment& assignment : modify.new_row.assignments) {
    const Slot column_index = assignment.slot - modify.new_row.first_slot;
    search.scope.tables[0].columns[column_index].slot = assignment.slot;
    if (modify.updated_columns[column_index]) add_read_slots(assignment.value, search.read_slots);
  }
  keep_unaffected_generated_columns(*state.context.catalog, update, search.first_slot, modify);
  return finish_search(state, std::move(search), update.returning);
}

Result<BoundQuery> bind_delete(StatementState& state, const Scope& outer,
                               const ast::Delete& deletion) {
  return finish_search(
      state, TRY(bind_search(state, outer, deletion, Modify::Kind::kDelete, QueryCommand::kDelete)),
      deletion.returning);
}

}  // namespace quorate::binder
