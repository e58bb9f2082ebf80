#include "sql/binder/bind_join.h"

#include <algorithm>

#include "sql/binder/bind_expression.h"
#include "sql/binder/coercion.h"
#include "sql/binder/collation.h"
#include "sql/plan/traversal.h"

namespace quorate::binder {
namespace {

// The effects of a USING clause.
struct MergedColumns {
  std::vector<Expression> conjuncts;
  std::vector<plan::Assignment> assignments;
  // The merged columns, then the other columns of both sides.
  ScopeTable table;
};

std::vector<std::string> list_common_names(const std::vector<ScopeColumn>& left,
                                           const std::vector<ScopeColumn>& right) {
  std::vector<std::string> names;
  for (const ScopeColumn& column : left) {
    if (std::ranges::count(right, column.name, &ScopeColumn::name) != 0) {
      names.push_back(column.name);
    }
  }
  return names;
}

// Removes the column called name from columns.
Result<Expression> take_using_column(const StatementState& state, const std::string& name,
                                     std::string_view side, std::vector<ScopeColumn>& columns) {
  const auto match_count = std::ranges::count(columns, name, &ScopeColumn::name);
  if (match_count != 1) {
    return make_error(match_count == 0 ? ErrorCode::kUndefinedColumn : ErrorCode::kAmbiguousColumn,
                      "the {} table has {} columns called \"{}\" for USING, expected 1", side,
                      match_count, name);
  }
  const auto column = std::ranges::find(columns, name, &ScopeColumn::name);
  state.record_column_use(column->slot);
  Expression reference = column->make_reference();
  columns.erase(column);
  return reference;
}

Result<MergedColumns> merge_columns(StatementState& state, const ast::Join& syntax,
                                    const BoundFrom& left, const BoundFrom& right) {
  std::vector<ScopeColumn> left_columns = list_visible_columns(left.tables);
  std::vector<ScopeColumn> right_columns = list_visible_columns(right.tables);
  MergedColumns merged;
  for (const std::string& name :
       syntax.is_natural ? list_common_names(left_columns, right_columns) : syntax.using_columns) {
    if (std::ranges::count(merged.table.columns, name, &ScopeColumn::name) != 0) {
      return make_error(ErrorCode::kDuplicateColumn, "USING names column \"{}\" twice", name);
    }
    std::vector<Expression> sides;
    sides.push_back(TRY(take_using_column(state, name, "left", left_columns)));
    sides.push_back(TRY(take_using_column(state, name, "right", right_columns)));
    Expression value{.node = plan::Construct::kCoalesce, .operands = sides};
    value.type = TRY(coerce_to_common_type(state, value.operands, "JOIN/USING"));
    // Equal values can differ, as 1 and 1.00 do. An inner join prefers a side without a cast.
    const bool uses_right_side = syntax.kind == ast::JoinKind::kRight ||
                                 (syntax.kind == ast::JoinKind::kInner &&
                                  sides[0].type != value.type && sides[1].type == value.type);
    merged.conjuncts.push_back(TRY(make_operator(state, "=", std::move(sides))));
    if (syntax.kind != ast::JoinKind::kFull) {
      value = Expression(std::move(value.operands[uses_right_side ? 1 : 0]));
    }
    const Slot slot = assign_slot(state, value, left.first_slot, merged.assignments);
    merged.table.columns.push_back({.name = name,
                                    .slot = slot,
                                    .type = value.type,
                                    .collation = derive_column_collation(value)});
  }
  std::ranges::move(left_columns, std::back_inserter(merged.table.columns));
  std::ranges::move(right_columns, std::back_inserter(merged.table.columns));
  return merged;
}

// Marks the tables of the nullable sides, and checks what those sides may contain.
Result<void> prepare_outer_join(ast::JoinKind kind, BoundFrom& left, BoundFrom& right) {
  const bool is_left_nullable = kind == ast::JoinKind::kRight || kind == ast::JoinKind::kFull;
  const bool is_right_nullable = kind == ast::JoinKind::kLeft || kind == ast::JoinKind::kFull;
  for (ScopeTable& table : left.tables) {
    table.is_nullable |= is_left_nullable;
  }
  for (ScopeTable& table : right.tables) {
    table.is_nullable |= is_right_nullable;
  }
  if ((is_left_nullable && left.is_locked) || (is_right_nullable && right.is_locked)) {
    return make_unsupported_error("row locking on the nullable side of an outer join");
  }
  if (is_left_nullable &&
      plan::has_intersection(get_outer_slots(right.root), get_written_slots(left.root))) {
    return make_error(ErrorCode::kInvalidColumnReference,
                      "a lateral reference requires an INNER or LEFT join");
  }
  return {};
}

}  // namespace

Result<BoundFrom> bind_join(StatementState& state, const Scope& outer, const ast::Join& syntax,
                            BoundFrom left, BoundFrom right) {
  TRY(prepare_outer_join(syntax.kind, left, right));
  const bool merges_columns = syntax.is_natural || !syntax.using_columns.empty();
  MergedColumns merged;
  if (merges_columns) merged = TRY(merge_columns(state, syntax, left, right));
  BoundFrom result = TRY(make_cross_join(std::move(left), std::move(right)));

  plan::Join& join = *result.root.get_if<plan::Join>();
  if (merges_columns) {
    join.conjuncts = std::move(merged.conjuncts);
    std::erase_if(result.tables, [](const ScopeTable& table) { return table.name.empty(); });
    for (ScopeTable& table : result.tables) {
      table.requires_qualifier = true;
    }
    result.tables.push_back(std::move(merged.table));
  } else {
    Scope scope{.parent = &outer, .tables = std::move(result.tables)};
    join.conjuncts = TRY(bind_conjuncts({state, scope, "JOIN conditions"}, syntax.condition));
    result.tables = std::move(scope.tables);
  }

  if (syntax.kind != ast::JoinKind::kInner) {
    join.kind = syntax.kind == ast::JoinKind::kFull ? plan::JoinKind::kFull : plan::JoinKind::kLeft;
  }
  if (syntax.kind == ast::JoinKind::kRight) std::swap(result.root.inputs[0], result.root.inputs[1]);
  result.root = add_projection(std::move(result.root), std::move(merged.assignments));
  return result;
}

}  // namespace quorate::binder
