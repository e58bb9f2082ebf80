#include "sql/session/implicit_locks.h"

#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/ddl/ddl.h"

namespace quorate {
namespace {

// kShare stands for SHARE ROW EXCLUSIVE too.
enum class Mode : std::uint8_t { kShare, kAccessExclusive };

bool excludes_writers(const ast::TableAction& action) {
  return !std::holds_alternative<ast::ValidateConstraint>(action) &&
         !std::holds_alternative<ast::SetColumnHint>(action);
}

bool has_foreign_key(const TableSchema* table, ObjectId key_id) {
  return table != nullptr && std::ranges::count(table->foreign_keys, key_id, &ForeignKey::id) > 0;
}

class LockRecorder {
 public:
  LockRecorder(SessionContext& context, const Catalog& old_catalog)
      : context_(context), old_catalog_(old_catalog) {}

  void record_named_tables(const ast::DdlStatement& statement) {
    if (const auto* body = std::get_if<ast::AlterTable>(&statement.body)) {
      if (std::ranges::any_of(body->actions, is_access_exclusive)) {
        record_named_table(body->table, Mode::kAccessExclusive);
      } else if (std::ranges::any_of(body->actions, excludes_writers)) {
        record_named_table(body->table, Mode::kShare);
      }
    }
    if (const auto* body = std::get_if<ast::CreateIndex>(&statement.body))
      record_named_table(body->table, Mode::kShare);
    if (const auto* body = std::get_if<ast::ChangeOwner>(&statement.body);
        body != nullptr && body->kind == ast::ChangeOwner::Kind::kRelation) {
      record_lock(find_table_id(old_catalog_, body->name), Mode::kAccessExclusive);
    }
    // Each query of a table locks its indexes, and REINDEX excludes that lock.
    if (const auto* body = std::get_if<ast::Reindex>(&statement.body)) {
      const auto relation = find_relation(old_catalog_, body->name);
      const auto* index = relation ? std::get_if<IndexReference>(&*relation) : nullptr;
      record_hierarchy(
          index != nullptr ? index->table->id : find_table_id(old_catalog_, body->name),
          Mode::kAccessExclusive);
    }
    if (const auto* body = std::get_if<ast::CreateTable>(&statement.body)) {
      record_related_tables(find_table_id(*context_.catalog, body->name), /*is_attachment=*/false);
      for (const ast::LikeClause& clause : body->like_clauses) {
        const ObjectId id = find_table_id(old_catalog_, clause.source);
        if (find_committed_table(id) != nullptr) context_.used_trees.record_locked_relation(id);
      }
    }
  }

  // Records the locks that follow from the change of the table table_id.
  void record_related_tables(ObjectId table_id, bool is_attachment) {
    const auto* old_table = old_catalog_.find_object<TableSchema>(table_id);
    const auto* table = context_.catalog->find_object<TableSchema>(table_id);
    if (old_table == table) return;
    if (table != nullptr) {
      for (const ForeignKey& key : table->foreign_keys) {
        if (!has_foreign_key(old_table, key.id))
          record_hierarchy(key.parent_table_id, Mode::kShare);
      }
    }
    if (old_table == nullptr) return;
    for (const ForeignKey& key : old_table->foreign_keys) {
      if (key.inherited_id == 0 && !has_foreign_key(table, key.id))
        record_hierarchy(key.parent_table_id, Mode::kAccessExclusive);
    }
    if (table == nullptr || !old_table->partitioning ||
        list_partition_ids(*old_table) == list_partition_ids(*table)) {
      return;
    }
    if (!is_attachment) record_lock(table_id, Mode::kAccessExclusive);
    record_lock(old_table->partitioning->default_table_id, Mode::kAccessExclusive);
  }

  [[nodiscard]] bool has_lock() const { return has_lock_; }

 private:
  [[nodiscard]] std::optional<Relation> find_relation(const Catalog& catalog,
                                                      const ast::QualifiedName& name) const {
    return catalog.find_relation(name.schema, name.name, context_.get_search_path());
  }

  // Returns 0 unless name is that of a table.
  [[nodiscard]] ObjectId find_table_id(const Catalog& catalog,
                                       const ast::QualifiedName& name) const {
    const std::optional<Relation> relation = find_relation(catalog, name);
    const auto* table = relation ? get_relation_as<TableSchema>(*relation) : nullptr;
    return table == nullptr ? 0 : table->id;
  }

  // Returns nullptr unless other sessions can use the table id.
  [[nodiscard]] const TableSchema* find_committed_table(ObjectId id) const {
    const Catalog& catalog = *context_.transaction_state.execution.snapshot_catalog;
    return catalog.get_shared_part().find_object<TableSchema>(id);
  }

  void record_lock(ObjectId table_id, Mode mode) {
    const TableSchema* const table = find_committed_table(table_id);
    if (table == nullptr) return;
    context_.used_trees.record_implicit_lock(*table, mode == Mode::kAccessExclusive);
    has_lock_ = true;
  }

  void record_hierarchy(ObjectId table_id, Mode mode) {
    const auto* table = old_catalog_.find_object<TableSchema>(table_id);
    if (table == nullptr) return;
    for (const TableSchema* member : list_table_hierarchy(old_catalog_, *table)) {
      record_lock(member->id, mode);
    }
  }

  void record_named_table(const ast::QualifiedName& name, Mode mode) {
    const ObjectId id = find_table_id(old_catalog_, name);
    name.is_only ? record_lock(id, mode) : record_hierarchy(id, mode);
  }

  SessionContext& context_;
  const Catalog& old_catalog_;
  bool has_lock_ = false;
};

}  // namespace

bool record_implicit_locks(SessionContext& context, const ast::DdlStatement& statement,
                           const Catalog& old_catalog) {
  LockRecorder recorder(context, old_catalog);
  recorder.record_named_tables(statement);
  const bool is_attachment = std::holds_alternative<ast::AttachPartition>(statement.body);
  for (const ObjectId id : context.used_trees.get_altered_table_ids()) {
    recorder.record_related_tables(id, is_attachment);
  }
  return recorder.has_lock();
}

bool follows_table_lock(ErrorCode code) {
  using enum ErrorCode;
  return code == kDuplicateColumn || code == kDuplicateObject || code == kDuplicateTable ||
         code == kUndefinedColumn || code == kUndefinedObject;
}

}  // namespace quorate
