#include "sql/session/lock_tables.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>

#include "sql/catalog/partitions.h"
#include "sql/catalog/relation_uses.h"
#include "sql/context/auxiliary_commit.h"
#include "sql/ddl/table_lock.h"
#include "sql/plan/privileges.h"
#include "txn/conflict_error.h"
#include "txn/internal_trees.h"
#include "txn/waiting/waiting_statement.h"
#include "writer/schema_tracker.h"

namespace quorate {
namespace {

using Mode = ast::LockTables::Mode;

Result<void> check_lock_privilege(const SessionContext& context, ObjectId table_id, Mode mode) {
  if ((mode == Mode::kRowShare && check_privilege(context, {table_id, Privilege::kSelect})) ||
      (mode <= Mode::kRowExclusive && check_privilege(context, {table_id, Privilege::kInsert}))) {
    return {};
  }
  for (const Privilege privilege : {Privilege::kDelete, Privilege::kTruncate}) {
    if (check_privilege(context, {table_id, privilege})) return {};
  }
  return check_privilege(context, {table_id, Privilege::kUpdate});
}

// Adds the tables that statement names without ONLY to hierarchy_ids.
Result<std::vector<ObjectId>> resolve_table_ids(const ast::LockTables& statement,
                                                const SessionContext& context,
                                                std::set<ObjectId>& hierarchy_ids) {
  std::vector<ObjectId> ids;
  for (const ast::QualifiedName& name : statement.tables) {
    const Relation relation = TRY(context.resolve_visible_relation(name.schema, name.name));
    if (get_relation_as<ViewSchema>(relation) != nullptr ||
        get_relation_as<VirtualTable>(relation) != nullptr) {
      if (statement.mode < Mode::kMaintenance) continue;
      return make_error(ErrorCode::kFeatureNotSupported,
                        "LOCK TABLE on a view or system table is not supported in this mode");
    }
    const auto* table = get_relation_as<TableSchema>(relation);
    if (table == nullptr)
      return make_error(ErrorCode::kWrongObjectType, R"("{}" is not a table)", name.name);
    TRY(check_lock_privilege(context, table->id, statement.mode));
    if (is_temporary_id(table->id)) continue;
    if (!name.is_only) hierarchy_ids.insert(table->id);
    for (const TableSchema* member : list_table_hierarchy(*context.catalog, *table)) {
      if (member == table || !name.is_only) ids.push_back(member->id);
    }
  }
  return ids;
}

Result<void> acquire_named_locks(const ast::LockTables& statement, SessionContext& context,
                                 std::span<const ObjectId> table_ids) {
  // ROW EXCLUSIVE must exclude SHARE, so only one of them can be shared.
  const LockMode mode = statement.mode == Mode::kShare || statement.mode == Mode::kRowShare
                            ? LockMode::kShared
                            : LockMode::kExclusive;
  for (const ObjectId id : table_ids) {
    if (TRY(context.get_locks().acquire_advisory_lock({.kind = LockKind::kTable, .relation_id = id},
                                                      mode, LockScope::kTransaction,
                                                      statement.is_conditional)))
      continue;
    return make_error(ErrorCode::kLockNotAvailable, R"(could not obtain lock on relation "{}")",
                      context.catalog->find_object<TableSchema>(id)->name);
  }
  return {};
}

Result<void> read_all_rows(SessionContext& context, const TableSchema& table, ReadMode mode) {
  const IndexSchema& index = table.get_clustered_index();
  context.used_trees.record_read(table, index);
  const std::unique_ptr<Cursor> cursor =
      context.transaction->scan(index.tree, {}, ScanDirection::kForward, mode);
  while (TRY(cursor->advance())) {
  }
  return {};
}

// Requires that both catalogs have the table.
bool has_same_partitions(const Catalog& old_catalog, const Catalog& catalog, ObjectId table_id) {
  return std::ranges::equal(
      list_table_hierarchy(old_catalog, *old_catalog.find_object<TableSchema>(table_id)),
      list_table_hierarchy(catalog, *catalog.find_object<TableSchema>(table_id)), {},
      &TableSchema::id, &TableSchema::id);
}

// Reads the tables of the earlier LOCK statements, which have used old_catalog, at a new snapshot.
Result<void> repeat_table_locks(SessionContext& context, const Catalog& old_catalog) {
  const ExecutionState& execution = context.transaction_state.execution;
  for (const auto [id, is_shared] : execution.is_shared_by_locked_table) {
    if (!has_same_definition(old_catalog, *context.catalog, id) ||
        (execution.locked_hierarchy_ids.contains(id) &&
         !has_same_partitions(old_catalog, *context.catalog, id))) {
      return make_conflict_error("a concurrent schema change");
    }
    TRY(read_all_rows(context, *context.catalog->find_object<TableSchema>(id),
                      is_shared ? ReadMode::kValidated : ReadMode::kExclusive));
  }
  return {};
}

// Aborts the open transactions that PostgreSQL's lock of the table would have excluded.
// fences_readers includes the READ COMMITTED ones that write, and have only searched the table.
void fence_table(Transaction& transaction, ObjectId table_id, TreeId tree, bool is_access_exclusive,
                 bool fences_readers) {
  transaction.mark_schema_change(get_fence_id(tree));
  if (fences_readers || is_access_exclusive)
    transaction.mark_schema_change(get_fence_id(get_table_guard_tree(table_id)));
  if (is_access_exclusive) transaction.mark_schema_change(get_exclusive_lock_id(table_id));
}

}  // namespace

Result<void> lock_tables(const ast::LockTables& statement, SessionContext& context,
                         TransactionController& transactions) {
  // A read-only transaction validates nothing at its commit.
  if (statement.mode >= Mode::kMaintenance) TRY(context.check_writable("LOCK TABLE"));
  TRY(transactions.acquire_snapshot());
  const std::shared_ptr<const Catalog> old_catalog = context.get_catalog();
  bool has_new_snapshot = false;
  std::vector<ObjectId> locked_ids;
  std::set<ObjectId> hierarchy_ids;
  // A name can stand for another table at the snapshot that follows the wait.
  for (std::vector<ObjectId> ids;
       (ids = TRY(resolve_table_ids(statement, context, hierarchy_ids))) != locked_ids;) {
    TRY(acquire_named_locks(statement, context, ids));
    locked_ids = std::move(ids);
    const bool has_new_lock = context.transaction_state.execution.has_new_lock;
    if (statement.mode <= Mode::kMaintenance) {
      if (has_new_lock) TRY(transactions.handle_new_lock());
      TRY(transactions.begin_weak_table_lock());
    } else {
      if (has_new_lock) has_new_snapshot |= TRY(transactions.handle_new_table_lock());
      TRY(transactions.begin_table_lock());
    }
  }
  if (statement.mode <= Mode::kMaintenance) {
    if (context.settings.get_isolation() != IsolationLevel::kReadCommitted) return {};
    for (const ObjectId id : locked_ids)
      context.used_trees.record_locked_relation(id);
    return {};
  }
  WaitingStatement::declare_table_lock(context.get_shared_transaction());
  if (has_new_snapshot) TRY(repeat_table_locks(context, *old_catalog));
  context.transaction_state.execution.locked_hierarchy_ids.merge(hierarchy_ids);
  for (const ObjectId id : locked_ids) {
    const bool is_shared = statement.mode == Mode::kShare;
    TRY(read_all_rows(context, *context.catalog->find_object<TableSchema>(id),
                      is_shared ? ReadMode::kValidated : ReadMode::kExclusive));
    context.transaction_state.execution.is_shared_by_locked_table.try_emplace(id, is_shared)
        .first->second &= is_shared;
    if (statement.mode == Mode::kAccessExclusive)
      context.transaction_state.execution.access_exclusive_table_ids.insert(id);
  }
  return {};
}

Result<void> fence_locked_tables(SessionContext& context) {
  const ExecutionState& execution = context.transaction_state.execution;
  std::map<ObjectId, TreeId> trees;
  for (const ObjectId id : std::views::keys(execution.is_shared_by_locked_table)) {
    if (const auto* table = execution.snapshot_catalog->find_object<TableSchema>(id))
      trees.emplace(id, table->get_clustered_index().tree);
  }
  if (trees.empty()) return {};
  TransactionRunner& runner = *context.independent_runner;
  TRY(convert_unknown_outcome(runner.run_one_shot({}, [&](Transaction& transaction) {
    for (const auto [id, tree] : trees) {
      fence_table(transaction, id, tree, execution.access_exclusive_table_ids.contains(id),
                  /*fences_readers=*/false);
    }
    transaction.mark_schema_change(kTableLockFenceTree);
    return Result<void>();
  })));
  const std::unique_ptr<Transaction> later = TRY(runner.begin({.is_strong = true}));
  const std::shared_ptr<const Catalog> catalog = TRY(context.shared.catalogs.get_catalog(*later));
  context.transaction->limit_visible_writes(0);
  const absl::Cleanup show_writes = [&] {
    context.transaction->limit_visible_writes(std::nullopt);
  };
  for (const auto [id, tree] : trees) {
    const auto* table = catalog->find_object<TableSchema>(id);
    if (table == nullptr || table->get_clustered_index().tree != tree ||
        TRY(has_changed_rows(*context.transaction, *later, tree))) {
      return make_conflict_error("a concurrent write of a locked table");
    }
  }
  return {};
}

void fence_altered_tables(const SessionContext& context, Transaction& transaction,
                          bool is_rollback) {
  const Catalog& committed_catalog = *context.transaction_state.execution.snapshot_catalog;
  for (const ObjectId id : context.used_trees.get_altered_table_ids()) {
    const auto* table = committed_catalog.find_object<TableSchema>(id);
    if (table == nullptr || is_temporary_id(id)) continue;
    if (!is_rollback && table != context.catalog->find_object<TableSchema>(id)) continue;
    // The fence of a tree would exempt the writes of this commit from earlier fences (C1).
    if (is_rollback || !context.used_trees.has_written(*table))
      transaction.mark_schema_change(get_fence_id(table->get_clustered_index().tree));
    transaction.mark_schema_change(get_fence_id(get_table_guard_tree(id)));
    transaction.mark_schema_change(get_exclusive_lock_id(id));
  }
}

Result<void> fence_implicit_locks(const SessionContext& context, Transaction& transaction,
                                  bool is_rollback) {
  const ExecutionState& execution = context.transaction_state.execution;
  const bool has_writes =
      !is_rollback && (context.used_trees.has_writes() || context.has_changed_shared_catalog());
  bool has_fence = false;
  bool follows_use = !execution.is_shared_by_locked_table.empty();
  for (const auto& [id, lock] : context.used_trees.get_implicit_locks()) {
    const auto* old_table = execution.snapshot_catalog->find_object<TableSchema>(id);
    // A schema change of the table fails the holder. A catalog write conflicts with it anyway.
    if (has_writes && !context.has_changed_shared_catalog())
      TRY(transaction.contains(get_table_guard_tree(id), "", ReadMode::kValidated));
    if (!lock.precedes_query || old_table == nullptr) continue;
    // A committed change of the definition marks the trees itself.
    const auto* table = context.catalog->find_object<TableSchema>(id);
    if (!is_rollback && table != old_table &&
        (table == nullptr || !table->partitioning ||
         !differ_only_in_partitions(*old_table, *table))) {
      if (lock.is_access_exclusive) transaction.mark_schema_change(get_exclusive_lock_id(id));
      continue;
    }
    fence_table(transaction, id, old_table->get_clustered_index().tree, lock.is_access_exclusive,
                /*fences_readers=*/has_writes);
    has_fence = true;
    follows_use |= lock.follows_use;
  }
  if (!has_fence) return {};
  // These fences exempt the commit from earlier ones (C1), which is right only if it validates each
  // use of the tables. Otherwise it must lose to every holder that ends first, by mark or by page.
  if (follows_use && !is_rollback) {
    TRY(transaction.contains(kTableLockFenceTree, "", ReadMode::kExclusive));
  } else {
    transaction.mark_schema_change(kTableLockFenceTree);
  }
  return {};
}

Result<void> exclude_open_writes(SessionContext& context) {
  const auto& locked_tables = context.transaction_state.execution.is_shared_by_locked_table;
  if (locked_tables.empty()) return {};
  const bool has_writes = context.used_trees.has_writes() || context.has_changed_shared_catalog();
  // Such holders lock no leaves, which would make them fail each other. After a query under an
  // implicit lock, fence_implicit_locks would lose to the commit of fence_locked_tables.
  const bool is_shared_reader =
      !has_writes && !context.used_trees.has_query_under_lock() &&
      std::ranges::all_of(std::views::values(locked_tables), std::identity());
  if (is_shared_reader) TRY(fence_locked_tables(context));
  for (const ObjectId id : std::views::keys(locked_tables)) {
    const TableSchema* const table = context.catalog->find_object<TableSchema>(id);
    if (table == nullptr) continue;
    // A writer that has not applied the commit must lose its votes. A rollback to a savepoint may
    // have released the first read.
    if (!is_shared_reader) TRY(read_all_rows(context, *table, ReadMode::kExclusive));
    // The fence below exempts the commit from each earlier fence of the table (C1), so a write of
    // the table depends on a tree that only fences mark.
    if (!is_shared_reader && context.used_trees.has_written(*table))
      TRY(context.transaction->contains(kTableLockFenceTree, "", ReadMode::kValidated));
    fence_table(*context.transaction, id, table->get_clustered_index().tree,
                context.transaction_state.execution.access_exclusive_table_ids.contains(id),
                /*fences_readers=*/has_writes);
  }
  return {};
}

}  // namespace quorate
