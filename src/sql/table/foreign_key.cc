#include "sql/table/foreign_key.h"

#include <algorithm>

#include "sql/table/constraint_violation.h"
#include "sql/table/index_key.h"
#include "types/comparison.h"
#include "types/storage_encoding.h"

namespace quorate {
namespace {

bool are_equal(Type type, const Value& left, const Value& right) {
  return std::is_eq(compare_values(type.id, left, right));
}

// Distinguishes equal values such as 1.0 and 1.00. Requires that left is not NULL.
bool are_identical(Type type, const Value& left, const Value& right) {
  if (!are_equal(type, left, right)) return false;
  std::string left_bytes;
  std::string right_bytes;
  append_stored(type, left, left_bytes);
  append_stored(type, right, right_bytes);
  return left_bytes == right_bytes;
}

// Returns whether a change between the rows adds or removes a reference to the key of row.
bool is_key_affected(const TableSchema& table, std::span<const std::uint16_t> column_indexes,
                     std::span<const Value> row, std::span<const Value> other_row,
                     decltype(are_equal) are_same) {
  const auto is_null = [&](std::uint16_t column_index) { return row[column_index].is_null(); };
  const auto differs = [&](std::uint16_t column_index) {
    return !are_same(table.columns[column_index].type, row[column_index], other_row[column_index]);
  };
  return std::ranges::none_of(column_indexes, is_null) &&
         (other_row.empty() || std::ranges::any_of(column_indexes, differs));
}

}  // namespace

std::vector<Value> select_values(std::span<const Value> row,
                                 std::span<const std::uint16_t> column_indexes) {
  std::vector<Value> values;
  values.reserve(column_indexes.size());
  for (const std::uint16_t column_index : column_indexes) {
    values.push_back(row[column_index]);
  }
  return values;
}

IndexReference get_parent_index(const Catalog& catalog, const ForeignKey& foreign_key) {
  const auto* parent = catalog.find_object<TableSchema>(foreign_key.parent_table_id);
  return {.table = parent, .index = parent->find_index(foreign_key.parent_index_id)};
}

Result<bool> has_parent_row(StatementContext& context, const ForeignKey& foreign_key,
                            std::span<const Value> key, ReadMode mode) {
  const auto [parent, index] = get_parent_index(*context.catalog, foreign_key);
  std::string encoded_key;
  for (std::size_t position = 0; position < key.size(); ++position) {
    append_key_column(*parent, index->columns[position], key[position], encoded_key);
  }
  return TRY(context.transaction->get(index->tree, encoded_key, mode)).has_value();
}

ReadMode get_parent_read_mode(const ForeignKey& foreign_key) {
  // A writer that has not yet applied the constraint would delete the parent without a search for
  // children. A write to the parent's leaf conflicts with that too.
  return foreign_key.is_propagated ? ReadMode::kValidated : ReadMode::kExclusive;
}

Failure make_missing_parent_violation(StatementContext& context, ForeignKeyReference constraint,
                                      std::span<const Value> key) {
  const auto [child, foreign_key] = constraint;
  return Failure(
      Error({.code = ErrorCode::kForeignKeyViolation,
             .message = fmt::format(
                 R"(insert or update on table "{}" violates foreign key constraint "{}")",
                 child->name, foreign_key->name),
             .detail = fmt::format(R"(Key {} is not present in table "{}".)",
                                   describe_key(context, *child, foreign_key->column_indexes, key),
                                   get_parent_index(*context.catalog, *foreign_key).table->name),
             .table_name = child->name,
             .constraint_name = foreign_key->name}));
}

Result<void> record_child_write(StatementContext& context, const TableSchema& table,
                                std::span<const Value> old_row, std::span<const Value> new_row) {
  for (const ForeignKey& foreign_key : table.foreign_keys) {
    if (!is_key_affected(table, foreign_key.column_indexes, new_row, old_row, are_equal)) continue;
    std::vector<Value> key = select_values(new_row, foreign_key.column_indexes);
    if (TRY(has_parent_row(context, foreign_key, key, get_parent_read_mode(foreign_key)))) continue;
    // The statement may still insert the parent.
    context.foreign_key_events.push_back(
        {.kind = ForeignKeyEvent::Kind::kChildWrite,
         .constraint = {.table = &table, .foreign_key = &foreign_key},
         .key = std::move(key)});
  }
  return {};
}

void record_parent_change(StatementContext& context,
                          std::span<const ForeignKeyReference> referencing_keys,
                          std::span<const Value> old_row, std::span<const Value> new_row) {
  for (const ForeignKeyReference& constraint : referencing_keys) {
    const auto [parent, index] = get_parent_index(*context.catalog, *constraint.foreign_key);
    const std::vector<std::uint16_t> column_indexes = index->get_column_indexes();
    if (!is_key_affected(*parent, column_indexes, old_row, new_row, are_identical)) continue;
    ForeignKeyEvent event{.kind = ForeignKeyEvent::Kind::kParentDelete,
                          .constraint = constraint,
                          .key = select_values(old_row, column_indexes)};
    if (!new_row.empty()) {
      event.kind = ForeignKeyEvent::Kind::kParentUpdate;
      event.new_key = select_values(new_row, column_indexes);
    }
    context.foreign_key_events.push_back(std::move(event));
  }
}

}  // namespace quorate
