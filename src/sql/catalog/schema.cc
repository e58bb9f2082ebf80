#include "sql/catalog/schema.h"

#include <algorithm>
#include <array>

namespace quorate {

bool IndexSchema::has_expressions() const {
  return !predicate_sql.empty() ||
         std::ranges::count(columns, IndexColumn::kExpression, &IndexColumn::column_index) > 0;
}

std::vector<std::uint16_t> IndexSchema::get_column_indexes() const {
  std::vector<std::uint16_t> column_indexes;
  for (const IndexColumn& column : columns) {
    if (!column.expression) column_indexes.push_back(column.column_index);
  }
  column_indexes.insert(column_indexes.end(), expression_inputs.begin(), expression_inputs.end());
  return column_indexes;
}

std::optional<std::uint16_t> TableSchema::find_column(std::string_view column_name) const {
  const auto column = std::ranges::find(columns, column_name, &ColumnSchema::name);
  if (column == columns.end()) return std::nullopt;
  return static_cast<std::uint16_t>(column - columns.begin());
}

const IndexSchema* TableSchema::find_index(ObjectId index_id) const {
  const auto index = std::ranges::find(indexes, index_id, &IndexSchema::id);
  return index == indexes.end() ? nullptr : &*index;
}

bool TableSchema::is_sharded_by_default(const IndexSchema& index) const {
  if (index.kind != IndexKind::kNonUnique || is_temporary_id(id)) return false;
  const TypeId type = get_key_column(index.columns.front()).type.id;
  return type == TypeId::kTimestamp || type == TypeId::kTimestampTz || type == TypeId::kDate;
}

std::string_view get_event_name(TriggerEvent event) {
  constexpr std::array<std::string_view, 4> kNames = {"INSERT", "DELETE", "UPDATE", "TRUNCATE"};
  return kNames.at(static_cast<std::size_t>(event));
}

bool TriggerSchema::has_event(TriggerEvent event) const {
  return std::ranges::count(events, event) > 0;
}

bool TableSchema::has_before_trigger(TriggerEvent event) const {
  return std::ranges::any_of(triggers, [&](const TriggerSchema& trigger) {
    return trigger.is_enabled && trigger.is_before && trigger.has_event(event);
  });
}

}  // namespace quorate
