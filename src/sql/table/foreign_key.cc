#include "sql/table/foreign_key.h"

#include <algorithm>

#include "sql/catalog/object_names.h"
#include "sql/table/constraint_violation.h"
#include "sql/table/index_key.h"
#include "sql/table/row_turn_requests.h"
#include "types/comparison.h"
#include "types/storage_encoding.h"

namespace quorate {
namespace {

using Kind = ForeignKeyEvent::Kind;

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

bool has_null_column(std::span<const std::uint16_t> column_indexes, std::span<const Value> row) {
  return std::ranges::any_of(
      column_indexes, [&](std::uint16_t column_index) { return row[column_index].is_null(); });
}

// Returns whether a change between the rows adds or removes a reference to the key of row.
bool is_key_affected(const TableSchema& table, std::span<const std::uint16_t> column_indexes,
                     std::span<const Value> row, std::span<const Value> other_row,
                     decltype(are_equal) are_same) {
  const auto differs = [&](std::uint16_t column_index) {
    return !are_same(table.columns[column_index].type, row[column_index], other_row[column_index]);
  };
  return !has_null_column(column_indexes, row) &&
         (other_row.empty() || std::ranges::any_of(column_indexes, differs));
}

bool can_lose_parent(const StatementContext& context, const ChildWrite& write) {
  return write.can_lose_parent || context.statement->is_enforcing_foreign_keys;
}

// The pending check of an enclosing statement finds its row only by the old row key.
bool can_escape_enclosing_check(const StatementContext& context, const ChildWrite& write) {
  if (write.row_key == write.old_row_key) return false;
  for (const StatementFrame* frame = context.statement; frame != nullptr; frame = frame->caller) {
    if (frame->suspended_events.get_event_count() > 0) return true;
  }
  return false;
}

// Returns nullopt if write needs no check of foreign_key.
std::optional<Kind> choose_child_check(StatementContext& context, const TableSchema& table,
                                       const ForeignKey& foreign_key, const ChildWrite& write) {
  if (is_key_affected(table, foreign_key.column_indexes, write.row, write.old_row, are_equal)) {
    return Kind::kChildWrite;
  }
  const bool can_be_orphan = foreign_key.admits_orphans() || can_lose_parent(context, write) ||
                             can_escape_enclosing_check(context, write);
  if (can_be_orphan && !has_null_column(foreign_key.column_indexes, write.row) &&
      context.written_rows.has_row(table.id, write.old_row_key)) {
    return Kind::kChildRewrite;
  }
  return std::nullopt;
}

// One search of the partitioned table finds the children in all partitions, and lets an action move
// them. A deferred search would miss a partition that the transaction detaches before it.
bool is_enforced_through_partitioned_table(const ForeignKey& key, bool is_delete) {
  return key.inherited_id != 0 &&
         (key.timing == ConstraintTiming::kNotDeferrable ||
          (is_delete ? key.on_delete : key.on_update) != ReferentialAction::kNoAction);
}

std::string encode_parent_key(IndexReference parent, std::span<const Value> key) {
  std::string encoded_key;
  for (std::size_t position = 0; position < key.size(); ++position) {
    append_key_column(*parent.table, parent.index->columns[position], key[position], encoded_key);
  }
  return encoded_key;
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
  context.used_trees.record_read(*parent, *index);
  const std::string encoded_key = encode_parent_key({parent, index}, key);
  if (mode >= ReadMode::kValidated) {
    context.transaction->record_row_lock(index->tree, encoded_key, RowLockKind::kKeyShare);
    request_row_turn(context, *parent, *index, encoded_key,
                     mode == ReadMode::kExclusive ? RowMode::kNoKeyUpdate : RowMode::kKeyShare);
  }
  return context.transaction->contains(index->tree, encoded_key, mode);
}

Result<bool> is_orphan(StatementContext& context, const ForeignKey& foreign_key,
                       std::span<const Value> row, ReadMode mode) {
  return !has_null_column(foreign_key.column_indexes, row) &&
         !TRY(has_parent_row(context, foreign_key, select_values(row, foreign_key.column_indexes),
                             mode));
}

bool refers_to_key(ForeignKeyReference constraint, std::span<const Value> row,
                   std::span<const Value> key) {
  return std::ranges::equal(
      constraint.foreign_key->column_indexes, key, [&](std::uint16_t index, const Value& value) {
        return are_equal(constraint.table->columns[index].type, row[index], value);
      });
}

Result<bool> has_child_row(StatementContext& context, ForeignKeyReference constraint,
                           std::string_view row_key, std::span<const Value> key) {
  const std::optional<std::vector<Value>> row =
      TRY(fetch_row(context, *constraint.table, constraint.foreign_key->column_indexes, row_key,
                    ReadMode::kSnapshot));
  return row && refers_to_key(constraint, *row, key);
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
             .detail = fmt::format(R"({} is not present in table "{}".)",
                                   describe_key(context, *child, foreign_key->column_indexes, key),
                                   get_parent_index(*context.catalog, *foreign_key).table->name),
             .table_name = format_qualified_name(*context.catalog, child),
             .constraint_name = foreign_key->name}));
}

Result<void> record_child_write(StatementContext& context, const TableSchema& table,
                                const ChildWrite& write) {
  bool has_pending_check = false;
  for (const ForeignKey& foreign_key : table.foreign_keys) {
    const std::optional<Kind> kind = choose_child_check(context, table, foreign_key, write);
    if (!kind) continue;
    std::vector<Value> key = select_values(write.row, foreign_key.column_indexes);
    // The write that gave the row its key has validated the parent, or its check will.
    const ReadMode mode =
        kind == Kind::kChildRewrite ? ReadMode::kSnapshot : get_parent_read_mode(foreign_key);
    // As in PostgreSQL, a deferred check must not yet wait for the parent.
    const bool may_lock_later =
        context.row_waiter != nullptr && foreign_key.timing != ConstraintTiming::kNotDeferrable;
    if (!may_lock_later && !can_lose_parent(context, write) &&
        TRY(has_parent_row(context, foreign_key, key, mode))) {
      continue;
    }
    TRY(context.foreign_key_events.add_event(
        context, {.kind = *kind,
                  .constraint = {.table = &table, .foreign_key = &foreign_key},
                  .key = std::move(key),
                  .child_row_key = std::string(write.row_key)}));
    has_pending_check = true;
  }
  context.written_rows.add_row(table.id, write.row_key, has_pending_check);
  return {};
}

Result<void> record_parent_change(StatementContext& context,
                                  std::span<const ForeignKeyReference> referencing_keys,
                                  std::span<const Value> old_row, std::span<const Value> new_row) {
  const IndexSchema* invalidated_index = nullptr;
  for (const ForeignKeyReference& constraint : referencing_keys) {
    if (is_enforced_through_partitioned_table(*constraint.foreign_key, new_row.empty())) continue;
    const auto [parent, index] = get_parent_index(*context.catalog, *constraint.foreign_key);
    const std::vector<std::uint16_t> column_indexes = index->get_column_indexes();
    if (!is_key_affected(*parent, column_indexes, old_row, new_row, are_identical)) continue;
    ForeignKeyEvent event{.kind = Kind::kParentDelete,
                          .constraint = constraint,
                          .key = select_values(old_row, column_indexes)};
    if (!new_row.empty()) {
      event.kind = Kind::kParentUpdate;
      event.new_key = select_values(new_row, column_indexes);
    }
    if (std::exchange(invalidated_index, index) != index) {
      const std::string key = encode_parent_key({parent, index}, event.key);
      request_row_turn(context, *parent, *index, key, RowMode::kUpdate);
      TRY(context.transaction->lock_key(index->tree, key));
    }
    TRY(context.foreign_key_events.add_event(context, std::move(event)));
  }
  return {};
}

}  // namespace quorate
