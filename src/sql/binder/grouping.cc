#include "sql/binder/grouping.h"

#include <algorithm>

#include "sql/binder/collation.h"

namespace quorate::binder {

Result<void> GroupingRewriter::rewrite_expression(Expression& expression) {
  if (const auto key = find_group_key(computed_keys_, expression, &plan::Assignment::value);
      key != computed_keys_.end()) {
    // An untyped literal is converted later, which requires that it stays a literal.
    if (expression.type.id == TypeId::kUnknown) return {};
    expression =
        plan::make_slot_reference(key->slot, expression.type, derive_collation(expression));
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
    const ScopeColumn* column = find_column(table, slot);
    if (column == nullptr) continue;
    if (restore_key(slot)) break;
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

bool GroupingRewriter::restore_key(Slot slot) {
  if (std::ranges::count(restored_keys_, slot, &plan::Assignment::slot) != 0) return true;
  const auto key = std::ranges::find_if(computed_keys_, [&](const plan::Assignment& candidate) {
    const auto* reference = candidate.value.get_if<plan::SlotReference>();
    return reference != nullptr && reference->slot == slot;
  });
  if (key == computed_keys_.end()) return false;
  restored_keys_.push_back(
      {slot, plan::make_expression(plan::SlotReference{key->slot}, key->value.type)});
  return true;
}

bool GroupingRewriter::is_key(Slot slot) const {
  return std::ranges::count(aggregation_.keys, slot, &plan::Column::slot) != 0;
}

bool GroupingRewriter::is_grouped_by_primary_key(const ScopeTable& table) const {
  if (table.schema == nullptr) return false;
  const IndexSchema& index = table.schema->get_clustered_index();
  return index.is_unique() && std::ranges::all_of(index.columns, [&](const IndexColumn& column) {
           return common_key_slots_.contains(table.columns[column.column_index].slot);
         });
}

}  // namespace quorate::binder
