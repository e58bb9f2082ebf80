#include "sql/binder/bind_merge.h"

#include <algorithm>
#include <map>

#include "sql/binder/bind_from.h"
#include "sql/binder/bind_join.h"
#include "sql/binder/bind_modify.h"
#include "sql/binder/bind_partitions.h"
#include "sql/binder/new_row.h"
#include "sql/plan/traversal.h"

namespace quorate::binder {
namespace {

using plan::Modify;

class MergeBinder {
 public:
  MergeBinder(StatementState& state, const Scope& outer, const ast::Merge& syntax,
              const TableSchema& table)
      : state_(state), outer_(outer), syntax_(syntax), table_(table) {}

  Result<BoundQuery> bind() {
    Node rows = TRY(bind_search());
    for (const ast::MergeClause& clause : syntax_.clauses) {
      TRY(bind_clause(clause));
    }
    TRY(finish_updates());
    for (Modify& action : merge_.merge_actions) {
      if (action.kind == Modify::Kind::kInsert) continue;
      action.partitions = merge_.partitions;
      TRY(bind_leaf_targets(state_, action));
    }
    return BoundQuery{.root = make_node(std::move(merge_), std::move(rows)), .returns_rows = false};
  }

 private:
  Result<Node> bind_search() {
    BoundFrom source = TRY(bind_from_clause(state_, outer_, {&syntax_.source, 1}));
    source_scope_.tables = source.tables;
    BoundFrom target = TRY(make_table_scan(state_, table_, get_target_name(syntax_.table),
                                           syntax_.table.name.is_only));
    plan::TableScan& scan = *target.root.get_if<plan::TableScan>();
    scan.is_target = true;
    first_slot_ = scan.first_slot;
    merge_.key_slot = scan.get_key_slot();
    merge_.value_slot = scan.get_value_slot();
    merge_.partitions = scan.partitions;
    // The clauses that can name the target apply only to rows that have it.
    matched_scope_.tables = source.tables;
    TRY(add_tables(target.tables, matched_scope_.tables));
    const bool needs_only_matches =
        std::ranges::all_of(syntax_.clauses, &ast::MergeClause::is_matched);
    const ast::Join join{.kind = needs_only_matches ? ast::JoinKind::kInner : ast::JoinKind::kLeft,
                         .condition = syntax_.condition};
    // FOR UPDATE in the source does not apply to the join.
    source.is_locked = false;
    return TRY(bind_join(state_, outer_, join, std::move(source), std::move(target))).root;
  }

  Result<void> bind_clause(const ast::MergeClause& syntax) {
    const Scope& scope = syntax.is_matched ? matched_scope_ : source_scope_;
    plan::MergeClause clause{.is_matched = syntax.is_matched,
                             .conjuncts = TRY(bind_conjuncts(
                                 {state_, scope, "MERGE WHEN conditions"}, syntax.condition))};
    if (!std::holds_alternative<std::monostate>(syntax.action)) {
      clause.action_index = merge_.merge_actions.size();
      const auto* insert = std::get_if<ast::Insert>(&syntax.action);
      Modify action = TRY(insert != nullptr ? bind_insertion(*insert) : bind_change(syntax));
      merge_.merge_actions.push_back(std::move(action));
    }
    merge_.merge_clauses.push_back(std::move(clause));
    return {};
  }

  Result<Modify> bind_insertion(const ast::Insert& insert) {
    BoundQuery query = TRY(bind_insert(state_, source_scope_, insert));
    if (!get_written_slots(query.root.inputs[0]).empty())
      return make_unsupported_error("an aggregate or a set-returning function in MERGE");
    return std::move(*query.root.get_if<Modify>());
  }

  // The row of an update is left to finish_updates.
  Result<Modify> bind_change(const ast::MergeClause& syntax) {
    const auto* update = std::get_if<ast::Update>(&syntax.action);
    TRY(resolve_target(state_, syntax_.table.name,
                       update != nullptr ? QueryCommand::kUpdate : QueryCommand::kDelete));
    if (update == nullptr) return Modify{.kind = Modify::Kind::kDelete, .table = &table_};
    NewRowBuilder& row =
        rows_by_action_index_.try_emplace(merge_.merge_actions.size(), state_, table_)
            .first->second;
    TRY(row.bind_set_clause({state_, matched_scope_, "UPDATE"}, update->assignments));
    return Modify{.kind = Modify::Kind::kUpdate, .table = &table_};
  }

  // As in PostgreSQL, each update counts as assigning the columns of all, for UPDATE OF triggers.
  Result<void> finish_updates() {
    std::vector<bool> updated_columns(table_.columns.size());
    for (const auto& [action_index, row] : rows_by_action_index_) {
      for (std::size_t index = 0; index < updated_columns.size(); ++index) {
        if (row.get_assigned_columns()[index]) updated_columns[index] = true;
      }
    }
    for (auto& [action_index, row] : rows_by_action_index_) {
      if (row.needs_all_columns() || row.get_assigned_columns() != updated_columns)
        row.assign_old_values(first_slot_);
      Modify& action = merge_.merge_actions[action_index];
      action.updated_columns = updated_columns;
      action.new_row = TRY(row.finish());
    }
    return {};
  }

  StatementState& state_;
  const Scope& outer_;
  const ast::Merge& syntax_;
  const TableSchema& table_;
  Scope source_scope_{.parent = &outer_};
  Scope matched_scope_{.parent = &outer_};
  // That of the target's scan.
  Slot first_slot_ = 0;
  Modify merge_{.kind = Modify::Kind::kMerge, .table = &table_};
  std::map<std::size_t, NewRowBuilder> rows_by_action_index_;
};

}  // namespace

Result<BoundQuery> bind_merge(StatementState& state, const Scope& outer, const ast::Merge& merge) {
  const TableSchema* table = TRY(resolve_target(state, merge.table.name, QueryCommand::kSelect));
  return MergeBinder(state, outer, merge, *table).bind();
}

}  // namespace quorate::binder
