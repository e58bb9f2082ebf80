#include "sql/catalog/schema.h"

#include <algorithm>

namespace quorate {

std::vector<std::uint16_t> IndexSchema::get_column_indexes() const {
  std::vector<std::uint16_t> column_indexes(columns.size());
  std::ranges::transform(columns, column_indexes.begin(), &IndexColumn::column_index);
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

}  // namespace quorate
