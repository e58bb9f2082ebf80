#include "sql/catalog/relation_uses.h"

#include <set>

#include "sql/catalog/system_trees.h"

namespace quorate {
namespace {

TreeId get_guard_tree(ObjectId view_id) {
  return get_system_tree(kFirstViewGuardTreeIndex + view_id % kViewGuardTreeCount);
}

}  // namespace

TreeId get_table_guard_tree(ObjectId table_id) {
  return get_system_tree(kFirstTableGuardTreeIndex + table_id % kTableGuardTreeCount);
}

Result<void> lock_view_guard(Transaction& transaction, ObjectId view_id) {
  transaction.mark_schema_change(get_guard_tree(view_id));
  TRY(transaction.contains(get_guard_tree(view_id), "", ReadMode::kExclusive));
  return {};
}

Result<void> record_relation_read(StatementContext& context, ObjectId relation_id,
                                  std::optional<ReadMode> guard_mode, bool reads_table_guards) {
  std::set<ObjectId> visited_view_ids;
  for (absl::InlinedVector<ObjectId, 8> pending_ids = {relation_id}; !pending_ids.empty();) {
    const CatalogObject* object = context.catalog->find_any_object(pending_ids.back());
    pending_ids.pop_back();
    if (const auto* table = std::get_if<TableSchema>(object)) {
      context.used_trees.record_read(*table, table->get_clustered_index());
      if (guard_mode && reads_table_guards)
        TRY(context.transaction->contains(get_table_guard_tree(table->id), "", *guard_mode));
    }
    const auto* view = std::get_if<ViewSchema>(object);
    if (view == nullptr || !visited_view_ids.insert(view->id).second) continue;
    if (guard_mode) TRY(context.transaction->contains(get_guard_tree(view->id), "", *guard_mode));
    pending_ids.insert(pending_ids.end(), view->dependencies.begin(), view->dependencies.end());
  }
  return {};
}

}  // namespace quorate
