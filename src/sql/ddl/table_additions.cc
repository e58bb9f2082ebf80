#include "sql/ddl/table_additions.h"

#include <algorithm>

#include "sql/table/foreign_key.h"
#include "sql/table/row_validator.h"

namespace quorate {
namespace {

template <typename Constraint>
bool is_newly_validated(const Constraint& constraint,
                        const std::vector<Constraint>& old_constraints) {
  return constraint.is_validated &&
         std::ranges::none_of(old_constraints, [&](const Constraint& old) {
           return old.id == constraint.id && old.is_validated;
         });
}

}  // namespace

const TableSchema* find_committed_table(const Catalog& old_catalog, const TableSchema& table) {
  if (!is_index_committed(old_catalog, {&table, &table.get_clustered_index()})) return nullptr;
  return old_catalog.find_object<TableSchema>(table.id);
}

bool is_index_committed(const Catalog& old_catalog, IndexReference index) {
  const auto* old_table = old_catalog.find_object<TableSchema>(index.table->id);
  return old_table != nullptr &&
         std::ranges::count(old_table->indexes, index.index->tree, &IndexSchema::tree) > 0;
}

const ForeignKey* find_equivalent_key(const Catalog& old_catalog, const Catalog& catalog,
                                      ForeignKeyReference constraint) {
  const TableSchema* old_table = find_committed_table(old_catalog, *constraint.table);
  if (old_table == nullptr) return nullptr;
  const auto is_same_column = [&](std::uint16_t old_index, std::uint16_t index) {
    return old_table->columns[old_index].id == constraint.table->columns[index].id;
  };
  const ForeignKey& key = *constraint.foreign_key;
  for (const ForeignKey& old_key : old_table->foreign_keys) {
    if (get_parent_index(old_catalog, old_key).index->tree ==
            get_parent_index(catalog, key).index->tree &&
        std::ranges::equal(old_key.column_indexes, key.column_indexes, is_same_column)) {
      return &old_key;
    }
  }
  return nullptr;
}

TableSchema remove_additions(const Catalog& old_catalog, const TableSchema& table) {
  TableSchema result = remove_row_constraints(table);
  const auto removed = std::ranges::remove_if(
      result.indexes.begin() + 1, result.indexes.end(), [&](const IndexSchema& index) {
        return !index.is_readable || !is_index_committed(old_catalog, {&table, &index});
      });
  result.indexes.erase(removed.begin(), removed.end());
  return result;
}

TableAdditions find_additions(const Catalog& old_catalog, const TableSchema& table) {
  const TableSchema empty_table;
  const auto* stored_table = old_catalog.find_object<TableSchema>(table.id);
  const TableSchema& old_table = stored_table != nullptr ? *stored_table : empty_table;
  TableAdditions additions{.table = remove_additions(old_catalog, table)};
  for (const IndexSchema& index : std::span(table.indexes).subspan(1)) {
    if (!index.is_readable || is_index_committed(old_catalog, {&table, &index})) continue;
    additions.table.indexes.emplace_back(index).is_readable = false;
  }
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    const ColumnSchema& column = table.columns[index];
    const auto old_column = std::ranges::find(old_table.columns, column.id, &ColumnSchema::id);
    additions.table.columns[index].is_not_null =
        column.is_not_null &&
        (old_column == old_table.columns.end() ? !column.initial_value : !old_column->is_not_null);
  }
  for (const CheckConstraint& check : table.checks) {
    if (is_newly_validated(check, old_table.checks)) additions.table.checks.push_back(check);
  }
  const auto is_new_and_null = [&](std::uint16_t index) {
    return table.columns[index].id >= old_table.next_column_id &&
           !table.columns[index].initial_value;
  };
  for (const ForeignKey& key : table.foreign_keys) {
    if (!is_newly_validated(key, old_table.foreign_keys)) continue;
    if (std::ranges::any_of(key.column_indexes, is_new_and_null)) {
      additions.keys_on_new_columns.push_back(key);
    } else {
      additions.table.foreign_keys.push_back(key);
    }
  }
  return additions;
}

}  // namespace quorate
