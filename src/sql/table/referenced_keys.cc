#include "sql/table/referenced_keys.h"

#include "sql/table/index_key.h"
#include "sql/table/row_decoder.h"
#include "sql/table/row_turn_requests.h"

namespace quorate {
namespace {

bool is_referenceable(const IndexSchema& index) {
  return index.is_unique() && !index.has_expressions();
}

// Calls visit for each key of the row with row_key that a foreign key references.
Result<void> visit_referenced_keys(
    StatementContext& context, const TableSchema& table, std::string_view row_key,
    absl::FunctionRef<Result<void>(const IndexSchema& index, std::string_view key)> visit) {
  const auto references = context.catalog->get_referencing_keys(table.id);
  for (const IndexSchema& index : table.indexes) {
    const auto uses_index = [&](const ForeignKeyReference& reference) {
      return reference.foreign_key->parent_index_id == index.id;
    };
    if (std::ranges::none_of(references, uses_index)) continue;
    std::string key(row_key);
    if (!index.is_clustered()) {
      const auto row =
          TRY(fetch_row(context, table, index.get_column_indexes(), row_key, ReadMode::kSnapshot));
      const bool has_null = !row || encode_key_columns(table, index, *row, key);
      if (has_null) continue;
    }
    TRY(visit(index, key));
  }
  return {};
}

}  // namespace

Result<void> lock_referenced_keys(StatementContext& context, const TableSchema& table,
                                  std::string_view row_key) {
  const auto lock_key = [&](const IndexSchema& index, std::string_view key) {
    request_row_turn(context, table, index, key, RowMode::kUpdate);
    return context.transaction->lock_key(index.tree, key);
  };
  return visit_referenced_keys(context, table, row_key, lock_key);
}

Result<bool> try_request_referenced_keys(StatementContext& context, const TableSchema& table,
                                         std::string_view row_key) {
  bool is_granted = true;
  const auto request_key = [&](const IndexSchema& index, std::string_view key) -> Result<void> {
    is_granted = is_granted && TRY(context.row_waiter->try_request_row(table.id, index.tree, key,
                                                                       RowMode::kUpdate));
    return {};
  };
  TRY(visit_referenced_keys(context, table, row_key, request_key));
  return is_granted;
}

bool has_referenceable_column(const TableSchema& table, const std::vector<bool>& columns) {
  return std::ranges::any_of(table.indexes, [&](const IndexSchema& index) {
    return is_referenceable(index) &&
           std::ranges::any_of(index.columns, [&](const IndexColumn& column) {
             return column.column_index < columns.size() && columns[column.column_index];
           });
  });
}

bool locks_other_keys(const TableSchema& table, const IndexSchema& index,
                      std::span<const ForeignKeyReference> references,
                      std::span<const Value> old_row, std::span<const Value> new_row) {
  const auto uses_index = [&](const ForeignKeyReference& reference) {
    return reference.foreign_key->parent_index_id == index.id;
  };
  if (!is_referenceable(index) || std::ranges::all_of(references, uses_index)) {
    return false;
  }
  std::string old_key;
  std::string new_key;
  encode_key_columns(table, index, old_row, old_key);
  encode_key_columns(table, index, new_row, new_key);
  return old_key != new_key;
}

}  // namespace quorate
