#include "sql/catalog/relation_uses.h"

#include <set>

#include "sql/catalog/partitions.h"
#include "sql/catalog/system_trees.h"
#include "txn/conflict_error.h"

namespace quorate {
namespace {

TreeId get_guard_tree(ObjectId view_id) {
  return get_system_tree(kFirstViewGuardTreeIndex + view_id % kViewGuardTreeCount);
}

// The renaming of a sequence or type rewrites a default, and waits for no reader of its table.
bool are_columns_equal(const ColumnSchema& left, const ColumnSchema& right) {
  return left.id == right.id && left.name == right.name && left.type == right.type &&
         left.is_not_null == right.is_not_null;
}

bool has_changed_relation(const StatementContext& context, TransactionRunner& runner,
                          const Catalog& old_catalog, std::uint64_t old_schema_version) {
  return std::ranges::any_of(context.used_trees.get_locked_relation_ids(), [&](ObjectId id) {
    return !has_same_definition(old_catalog, *context.catalog, id) ||
           runner.has_tree_changed_since(get_exclusive_lock_id(id), old_schema_version);
  });
}

Failure make_relation_conflict_error() {
  return make_conflict_error(
      "a schema change or lock of a relation that this transaction has read");
}

}  // namespace

bool has_same_definition(const Catalog& old_catalog, const Catalog& catalog, ObjectId id) {
  const CatalogObject* const old_object = old_catalog.find_any_object(id);
  const CatalogObject* const object = catalog.find_any_object(id);
  if (old_object == nullptr || object == nullptr ||
      get_object_name(*old_object) != get_object_name(*object) ||
      old_catalog.get_namespace_of(id) != catalog.get_namespace_of(id)) {
    return false;
  }
  if (const auto* view = std::get_if<ViewSchema>(object))
    return view->sql == std::get<ViewSchema>(*old_object).sql;
  const auto& old_table = std::get<TableSchema>(*old_object);
  const auto& table = std::get<TableSchema>(*object);
  // From the parent upward. An attachment appends to them, and a detachment removes some.
  const auto old_ancestors = list_partition_ancestors(old_catalog, old_table);
  const auto ancestors = list_partition_ancestors(catalog, table);
  return table.get_clustered_index().tree == old_table.get_clustered_index().tree &&
         std::ranges::mismatch(old_ancestors, ancestors, {}, &TableSchema::id, &TableSchema::id)
                 .in1 == old_ancestors.end() &&
         std::ranges::equal(old_table.columns, table.columns, are_columns_equal) &&
         std::ranges::equal(old_table.checks, table.checks, {}, &CheckConstraint::name,
                            &CheckConstraint::name);
}

TreeId get_table_guard_tree(ObjectId table_id) {
  return get_system_tree(kFirstTableGuardTreeIndex + table_id % kTableGuardTreeCount);
}

TreeId get_exclusive_lock_id(ObjectId table_id) {
  return TreeId{std::uint64_t{1} << 61U | table_id};
}

Result<void> lock_view_guard(Transaction& transaction, ObjectId view_id) {
  transaction.mark_schema_change(get_guard_tree(view_id));
  TRY(transaction.contains(get_guard_tree(view_id), "", ReadMode::kExclusive));
  return {};
}

Result<void> record_relation_read(StatementContext& context, ObjectId relation_id,
                                  std::optional<ReadMode> guard_mode) {
  std::set<ObjectId> visited_view_ids;
  for (absl::InlinedVector<ObjectId, 8> pending_ids = {relation_id}; !pending_ids.empty();) {
    const CatalogObject* object = context.catalog->find_any_object(pending_ids.back());
    pending_ids.pop_back();
    if (const auto* table = std::get_if<TableSchema>(object)) {
      context.used_trees.record_read(*table, table->get_clustered_index());
      if (!is_temporary_id(table->id)) context.used_trees.record_relation(table->id);
    }
    const auto* view = std::get_if<ViewSchema>(object);
    if (view == nullptr || !visited_view_ids.insert(view->id).second) continue;
    pending_ids.insert(pending_ids.end(), view->dependencies.begin(), view->dependencies.end());
    if (is_temporary_id(view->id)) continue;
    context.used_trees.record_relation(view->id);
    if (guard_mode) TRY(context.transaction->contains(get_guard_tree(view->id), "", *guard_mode));
  }
  return {};
}

void record_catalog_move(StatementContext& context, TransactionRunner& runner,
                         const Catalog& old_catalog, std::uint64_t old_schema_version) {
  UsedTrees& used_trees = context.used_trees;
  used_trees.update_trees(old_catalog, *context.catalog);
  if (has_changed_relation(context, runner, old_catalog, old_schema_version))
    used_trees.record_outdated_relation();
}

Result<void> check_relation_moves(const StatementContext& context) {
  if (!context.used_trees.has_outdated_relation()) return {};
  return make_relation_conflict_error();
}

Result<void> check_relation_changes(const StatementContext& context, TransactionRunner& runner,
                                    const Catalog& old_catalog, std::uint64_t old_schema_version) {
  if (!has_changed_relation(context, runner, old_catalog, old_schema_version)) return {};
  return make_relation_conflict_error();
}

Result<void> validate_relation_reads(StatementContext& context, bool keeps_all_writes) {
  const UsedTrees& used_trees = context.used_trees;
  TRY(check_relation_moves(context));
  for (const ObjectId id : used_trees.get_locked_relation_ids()) {
    const auto* table = context.catalog->find_object<TableSchema>(id);
    // C1 already applies to a tree that the commit writes.
    if (table != nullptr && keeps_all_writes && used_trees.has_written(*table)) continue;
    const bool is_view = context.catalog->find_object<ViewSchema>(id) != nullptr;
    TRY(context.transaction->contains(is_view ? get_guard_tree(id) : get_table_guard_tree(id), "",
                                      ReadMode::kValidated));
  }
  return {};
}

}  // namespace quorate
