#include "sql/binder/grouping.h"

#include <algorithm>

namespace quorate::binder {
namespace {

const ScopeColumn* find_column(std::span<const ScopeColumn> columns, Slot slot) {
  for (const ScopeColumn& column : columns) {
    if (column.fields.empty() ? column.slot == slot : find_column(column.fields, slot) != nullptr) {
      return &column;
    }
  }
  return nullptr;
}

}  // namespace

Result<void> GroupingRewriter::rewrite_expression(Expression& expression) {
  for (const plan::Assignment& key : computed_keys_) {
    if (!is_equivalent(expression, key.value)) continue;
    // An untyped literal is converted later, which requires that it stays a literal.
    if (expression.type.id == TypeId::kUnknown) return {};
    expression = plan::make_expression(plan::SlotReference{key.slot}, expression.type);
    return {};
  }
  if (const auto* reference = expression.get_if<plan::SlotReference>()) {
    return locate_error(expression.position, check_slot(reference->slot));
  }
  if (const auto* subquery = expression.get_if<plan::SubqueryReference>()) {
    for (const Slot slot : subquery->outer_slots) {
      TRY(locate_error(expression.position, check_slot(slot)));
    }
  }
  return rewrite_expressions(expression.operands);
}

Result<void> GroupingRewriter::rewrite_expressions(std::span<Expression> expressions) {
  for (Expression& expression : expressions) {
    TRY(rewrite_expression(expression));
  }
  return {};
}

Result<void> GroupingRewriter::check_slot(Slot slot) {
  if (is_key(slot) || std::ranges::count(aggregation_.dependent_slots, slot) != 0) return {};
  for (const ScopeTable& table : tables_) {
    const ScopeColumn* column = find_column(table.columns, slot);
    if (column == nullptr) continue;
    if (!is_grouped_by_primary_key(table)) {
      return make_error(ErrorCode::kGroupingError,
                        "column \"{}{}{}\" must appear in GROUP BY or be used in an aggregate",
                        table.name, table.name.empty() ? "" : ".", column->name);
    }
    aggregation_.dependent_slots.push_back(slot);
    break;
  }
  return {};
}

bool GroupingRewriter::is_key(Slot slot) const {
  return std::ranges::count(aggregation_.keys, slot, &plan::Column::slot) != 0;
}

bool GroupingRewriter::is_grouped_by_primary_key(const ScopeTable& table) const {
  if (table.schema == nullptr) return false;
  const IndexSchema& index = table.schema->get_clustered_index();
  return index.is_unique() && std::ranges::all_of(index.columns, [&](const IndexColumn& column) {
           return is_key(table.columns[column.column_index].slot);
         });
}

}  // namespace quorate::binder
