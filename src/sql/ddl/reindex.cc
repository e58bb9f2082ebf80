#include "sql/ddl/reindex.h"

#include <algorithm>

#include "sql/catalog/partitions.h"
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
    const Result<void> result = transaction.verify_tree(*tree, {});
    if (result) continue;
    if (result.error()->code != ErrorCode::kDataCorrupted) return Failure(result.error());
    editor.add_notice(ErrorCode::kDataCorrupted, R"(rebuilding a tree of table "{}": {})",
                      table.name, result.error()->message);
    TRY(transaction.drop_tree(std::exchange(*tree, TRY(transaction.salvage_tree(*tree)))));
    is_salvaged = true;
  }
  return is_salvaged;
}

Result<void> rebuild_index(CatalogEditor& editor, const TableSchema& table, IndexSchema& index,
                           ExistingRows existing_rows) {
  TRY(editor.get_transaction().drop_tree(index.tree));
  index.tree = TRY(create_table_tree(editor.get_context(), table.id));
  index.is_maintained = index.is_readable = true;
  return fill_index(editor.get_context(), table, index, prepare_scan(editor, table, existing_rows));
}

// Returns whether an expression of index reads a regtype column, or may have a cast to regtype.
bool may_convert_type_names(const TableSchema& table, const IndexSchema& index) {
  const auto has_cast = [](std::string_view sql) {
    return sql.find("regtype") != std::string_view::npos;
  };
  return has_cast(index.predicate_sql) ||
         std::ranges::any_of(index.columns,
                             [&](const IndexColumn& column) {
                               return column.expression && has_cast(column.expression->sql);
                             }) ||
         std::ranges::any_of(index.expression_inputs, [&](std::uint16_t column_index) {
           return get_scalar_type(table.columns[column_index].type.id) == TypeId::kRegtype;
         });
}

// Rebuilds the counterparts of target, or all indexes if it is null.
Result<void> reindex_partitions(CatalogEditor& editor, const TableSchema& table,
                                const IndexReference* target, bool is_standalone) {
  for (const ObjectId id : list_partition_ids(table)) {
    const TableSchema& partition = editor.get_table(id);
    ast::Reindex statement{
        .name = {std::string(editor.get_catalog().get_namespace_of(id)), partition.name}};
    if (target != nullptr) {
      const IndexSchema* index = find_inheriting_index(partition, target->index->id);
      if (index == nullptr) continue;
      statement.kind = ast::ObjectKind::kIndex;
      statement.name.name = index->name;
    }
    TRY(reindex_relation(editor, statement, is_standalone));
  }
  return {};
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
  if (table.partitioning) return reindex_partitions(editor, table, target, is_standalone);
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
    TRY(rebuild_index(editor, table, index, existing_rows));
  }
  return editor.put_object(std::move(table));
}

Result<void> rebuild_type_name_indexes(CatalogEditor& editor) {
  for (const TableSchema* old_table : editor.get_catalog().list_objects<TableSchema>()) {
    for (std::size_t position = 0; position < old_table->indexes.size(); ++position) {
      const IndexSchema& index = old_table->indexes[position];
      if (!may_convert_type_names(*old_table, index)) continue;
      if (!index.is_readable) {
        return make_error(
            ErrorCode::kObjectNotInPrerequisiteState,
            R"(types cannot change while index "{}", which reads their names, is incomplete)",
            index.name);
      }
      TableSchema table = editor.get_table(old_table->id);
      TRY(rebuild_index(editor, table, table.indexes[position],
                        TRY(choose_existing_rows(editor, table, /*is_standalone=*/false))));
      TRY(editor.put_object(std::move(table)));
    }
  }
  return {};
}

Result<ObjectId> add_index_copy(CatalogEditor& editor, TableSchema table, ObjectId index_id) {
  IndexSchema copy = *table.find_index(index_id);
  const ObjectId copy_id = copy.id = editor.allocate_id();
  copy.name = editor.generate_name({.id = table.id, .name = copy.name}, "", "ccnew");
  if (copy.is_constraint()) copy.kind = IndexKind::kUnique;
  copy.tree = TRY(editor.get_transaction().create_tree());
  copy.inherited_id = 0;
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
