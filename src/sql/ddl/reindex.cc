#include "sql/ddl/reindex.h"

#include <algorithm>

#include "sql/ddl/constraints.h"
#include "sql/ddl/index_build.h"
#include "sql/ddl/table_verification.h"
#include "txn/conflict_error.h"

namespace quorate {
namespace {

// No later write can refer to such a chunk, so the snapshot decides.
Result<void> erase_unreferenced_chunks(StatementContext& context, const TableSchema& table) {
  return count_chunk_references(
      context, table, [&](std::string_view key, std::uint64_t reference_count) -> Result<void> {
        if (reference_count == 0) TRY(context.transaction->erase(table.overflow_tree, key));
        return {};
      });
}

// Replaces the trees of the rows and of the overflow values if they are damaged. Returns whether
// one was.
Result<bool> salvage_damaged_trees(CatalogEditor& editor, TableSchema& table) {
  Transaction& transaction = editor.get_transaction();
  bool is_salvaged = false;
  for (TreeId* tree : {&table.indexes.front().tree, &table.overflow_tree}) {
    const Result<void> result = transaction.verify_tree(*tree);
    if (result) continue;
    if (result.error()->code != ErrorCode::kDataCorrupted) return Failure(result.error());
    editor.add_notice(ErrorCode::kDataCorrupted, R"(rebuilding a tree of table "{}": {})",
                      table.name, result.error()->message);
    TRY(transaction.drop_tree(std::exchange(*tree, TRY(transaction.salvage_tree(*tree)))));
    is_salvaged = true;
  }
  return is_salvaged;
}

}  // namespace

Result<void> reindex_relation(CatalogEditor& editor, const ast::Reindex& statement,
                              bool is_standalone) {
  if (statement.is_concurrent && !is_standalone) {
    return make_error(ErrorCode::kActiveSqlTransaction,
                      "REINDEX CONCURRENTLY cannot run inside a transaction block");
  }
  const Relation relation = *TRY(editor.resolve_relation(statement.name, /*if_exists=*/false));
  TRY(check_kind(relation, statement.name.name, statement.kind));
  const auto* target = std::get_if<IndexReference>(&relation);
  TableSchema table = target != nullptr ? *target->table : *get_relation_as<TableSchema>(relation);
  const bool is_salvaged = target == nullptr && TRY(salvage_damaged_trees(editor, table));
  if (target == nullptr) TRY(erase_unreferenced_chunks(editor.get_context(), table));
  // Salvaged rows commit first, so that a duplicate key among them can then be corrected.
  const ExistingRows existing_rows = is_salvaged && is_standalone
                                         ? ExistingRows::kOnline
                                         : TRY(choose_existing_rows(editor, table, is_standalone));
  for (IndexSchema& index : std::span(table.indexes).subspan(1)) {
    if (target != nullptr ? index.id != target->index->id : !index.is_readable) continue;
    if (existing_rows == ExistingRows::kOnline) {
      editor.get_result().tasks.push_back(
          {.kind = PostCommitTask::Kind::kRebuildIndex, .constraint = {table.id, index.id}});
      continue;
    }
    TRY(editor.get_transaction().drop_tree(index.tree));
    index.tree = TRY(editor.get_transaction().create_tree());
    index.is_maintained = index.is_readable = true;
    TRY(fill_index(editor.get_context(), table, index, prepare_scan(editor, table, existing_rows)));
  }
  return editor.put_object(std::move(table));
}

Result<ObjectId> add_index_copy(CatalogEditor& editor, TableSchema table, ObjectId index_id) {
  IndexSchema copy = *table.find_index(index_id);
  const ObjectId copy_id = copy.id = editor.allocate_id();
  copy.name = editor.generate_name({.id = table.id, .name = copy.name}, "", "ccnew");
  if (copy.is_constraint()) copy.kind = IndexKind::kUnique;
  copy.tree = TRY(editor.get_transaction().create_tree());
  copy.is_maintained = copy.is_readable = false;
  table.indexes.push_back(std::move(copy));
  TRY(editor.put_object(std::move(table)));
  return copy_id;
}

Result<void> adopt_index_copy(CatalogEditor& editor, TableSchema table, ObjectId index_id,
                              ObjectId copy_id) {
  // The original keeps its id, to which foreign keys refer. Meanwhile, it may have been dropped, or
  // have become the primary key, whose tree holds the rows.
  const std::span<IndexSchema> indexes = std::span(table.indexes).subspan(1);
  const auto index = std::ranges::find(indexes, index_id, &IndexSchema::id);
  const auto copy = std::ranges::find(indexes, copy_id, &IndexSchema::id);
  if (copy == indexes.end() || copy->is_readable || table.find_index(index_id) == nullptr) {
    return make_conflict_error("a concurrent schema change of the index or its copy");
  }
  if (index == indexes.end()) return {};
  editor.get_transaction().mark_schema_change(index->tree);
  std::swap(index->tree, copy->tree);
  index->is_maintained = index->is_readable = true;
  return editor.put_object(std::move(table));
}

}  // namespace quorate
