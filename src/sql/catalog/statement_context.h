#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/catalog/change_buffer.h"
#include "sql/catalog/row_lock.h"
#include "sql/catalog/scan_task.h"
#include "sql/catalog/statement_frame.h"
#include "sql/catalog/table_freezes.h"
#include "sql/catalog/used_trees.h"
#include "sql/catalog/written_rows.h"
#include "sql/spill/memory_account.h"
#include "txn/transaction.h"
#include "types/evaluation_context.h"
#include "types/value.h"

namespace quorate {

class RowWaiter;
namespace plpgsql {
class RoutineMemory;
}  // namespace plpgsql

// Distinct from every other in the volume. Consecutive ones of a session are adjacent in key order.
using UniqueId = std::array<char, 13>;

enum class MemoryUse : std::uint8_t { kQuery, kSchemaChange };

// Everything that a running statement can reach. One object serves a whole session, and its
// transaction and catalog can differ between statements.
class StatementContext {
 public:
  virtual ~StatementContext() = default;

  // For hidden row ids and overflow values.
  virtual UniqueId generate_unique_id() = 0;

  [[nodiscard]] virtual MemoryLimits get_memory_limits(MemoryUse use) const = 0;

  // Gives back the values of sequence that this session has reserved but not used, if it can.
  // Returns the last value that any session has reserved, or else the first that one will.
  virtual Result<std::int64_t> prepare_sequence_change(const SequenceSchema& sequence) = 0;

  // Returns whether an explicit nextval of the current or the previous transaction may have
  // returned value. Requires has_sequence_values.
  [[nodiscard]] virtual bool is_sequence_value(std::int64_t /*value*/) const { return false; }

  // Call before the commit of a transaction that may have started new counters at its values of
  // old_sequences, which are of its snapshot's catalog. Fails with kSerializationFailure if a query
  // took such a value from a cached range, and another session has reserved a later one.
  virtual Result<void> check_replaced_sequences(
      std::span<const SequenceSchema* const> /*old_sequences*/) {
    return {};
  }

  // Call at the end of TRUNCATE, with the old definitions. May freeze those too large to lock.
  virtual Result<void> freeze_for_truncation(std::span<const TableSchema* const> /*tables*/) {
    return {};
  }
  // Waits for the outcome of a proposal that freezes a table, until timeout has passed since the
  // first call on this thread. Returns whether a write to the table must veto the proposal.
  virtual Result<bool> wait_for_freeze(const SchemaProposal& /*proposal*/, Duration /*timeout*/) {
    return true;
  }

  // Calls task in parallel with each index below work.total_count, until one fails or the statement
  // is interrupted. The workers share the memory of one schema change. Not callable from a task.
  virtual Result<void> run_scan_tasks(const ScanProgress& work, ScanTask /*task*/) {
    return make_error(ErrorCode::kInternalError, R"(only a session can start phase "{}")",
                      work.phase);
  }
  // Thread-safe.
  virtual void report_progress(const ScanProgress& /*progress*/) {}

  // For SKIP LOCKED and NOWAIT: locks a row that the transaction has read, until it ends.
  virtual Result<RowLockOutcome> try_lock_row(const TableSchema& /*table*/,
                                              std::string_view /*row_key*/, ReadMode /*mode*/) {
    return RowLockOutcome::kAcquired;
  }
  // Returns the mode in which to search a table for rows to lock with SKIP LOCKED.
  [[nodiscard]] virtual ReadMode get_skipping_read_mode() const { return ReadMode::kSnapshot; }

  // Call if a result shows which objects exist. Where READ COMMITTED keeps an old catalog, that
  // then counts as a read.
  virtual Result<void> record_catalog_read() { return {}; }

  // Runs a routine. One that returns a set appends its values to rows, which has one column.
  virtual Result<Value> call_routine(const RoutineCall& call, std::span<const Value> /*arguments*/,
                                     RowStore* /*rows*/) {
    return make_error(ErrorCode::kFeatureNotSupported, "routine {} needs a session", call.id);
  }
  // Runs a trigger function, and returns its row in the form of TriggerCall::new_row.
  virtual Result<Value> call_trigger(const TriggerCall& call) {
    return make_error(ErrorCode::kFeatureNotSupported, "trigger {} needs a session",
                      call.trigger->name);
  }

  // Returns an id for a temporary object, one of its parts or one of its trees. Can replace
  // transaction by one that also has the session's temporary trees.
  virtual Result<ObjectId> allocate_temporary_id() {
    return make_error(ErrorCode::kFeatureNotSupported, "a temporary object needs a session");
  }

  // Fails with a conflict if a query of a routine has seen a change of type that catalog lacks.
  [[nodiscard]] virtual Result<void> check_type_age(TypeId /*type*/) const { return {}; }

  // Returns the setting quorate.restore_mode: the statements are stored SQL from a logical backup.
  [[nodiscard]] virtual bool is_restoring() const { return false; }
  // Returns whether search_path is empty and check_function_bodies is off, as pg_dump's output
  // sets them.
  [[nodiscard]] virtual bool is_loading_dump() const { return false; }

  // Returns the namespaces of the setting search_path that exist and that the role may use.
  [[nodiscard]] virtual SearchPath get_session_search_path() const { return {kPublicNamespaceId}; }

  // The same without an implicit pg_temp. New objects go to its first namespace.
  [[nodiscard]] virtual SearchPath get_explicit_search_path() const { return get_search_path(); }
  // Returns the path that applies to the SQL being bound.
  [[nodiscard]] SearchPath get_search_path() const {
    return is_binding_stored_sql ? SearchPath{kPublicNamespaceId} : get_session_search_path();
  }

  [[nodiscard]] Result<Relation> resolve_visible_relation(std::string_view namespace_name,
                                                          std::string_view name) const {
    return catalog->resolve_relation(namespace_name, name, get_search_path());
  }

  Transaction* transaction = nullptr;
  // Null unless the transaction waits for its rows.
  RowWaiter* row_waiter = nullptr;
  // The catalog that the statement was planned with.
  const Catalog* catalog = nullptr;
  EvaluationContext evaluation;
  std::string user_name;
  ObjectId role_id = kSuperuserId;
  // Unlike those two, unaffected by SECURITY DEFINER and SET ROLE.
  std::string session_user_name;
  ObjectId session_role_id = kSuperuserId;
  // The name of the role kSuperuserId.
  std::string superuser_name;
  std::string database_name;
  std::uint8_t writer_slot = 0;
  // One transaction of an online schema change reads this many rows, which keeps its snapshot
  // recent.
  std::size_t rows_per_scan_step = 16384;
  // A table with at least twice this many rows is indexed, validated and verified in parallel
  // ranges (see sql/ddl/scan_plan.h).
  std::size_t rows_per_scan_range = 250'000;
  // An index build of up to this many ranges takes seconds. It keeps its runs in memory if they
  // fit, and cannot be resumed.
  std::size_t max_memory_run_count = 64;
  // A commit locks at most about this many leaves, and freezes the tables that exceed that (see
  // sql/ddl/schema_proposal.h). It is compared with an estimate, so it must be well below the
  // 32,768 pages that a retry can reserve.
  std::size_t max_locked_leaf_count = 8192;

  StatementFrame outermost_statement;
  // The innermost running statement.
  StatementFrame* statement = &outermost_statement;
  // Those of that statement. Filled by TableWriter, and drained at its end.
  ForeignKeyEvents foreign_key_events;
  // That of the innermost running plan that has one. Each change is recorded in it and in those
  // that enclose it.
  StatementSnapshot* active_snapshot = nullptr;
  // Owned by the running routines.
  std::weak_ptr<plpgsql::RoutineMemory> routine_memory;
  bool has_sequence_values = false;
  // See StoredSqlScope.
  bool is_binding_stored_sql = false;
  WrittenRows written_rows;
  ChangeBuffer changes;
  UsedTrees used_trees;
  TableFreezes freezes;
  // The arguments of pg_get_publication_tables in this transaction. See check_initial_copy.
  std::vector<std::string> listed_publication_names;
};

// Makes context resolve names by kStoredSearchPath for as long as it lives.
class StoredSqlScope {
 public:
  explicit StoredSqlScope(StatementContext& context)
      : context_(context), old_value_(std::exchange(context.is_binding_stored_sql, true)) {}
  StoredSqlScope(const StoredSqlScope&) = delete;
  StoredSqlScope& operator=(const StoredSqlScope&) = delete;
  ~StoredSqlScope() { context_.is_binding_stored_sql = old_value_; }

 private:
  StatementContext& context_;
  bool old_value_;
};

// Gives context another transaction and catalog for as long as it lives.
class ContextScope {
 public:
  ContextScope(StatementContext& context, Transaction& transaction, const Catalog& catalog)
      : context_(context),
        old_transaction_(std::exchange(context.transaction, &transaction)),
        old_catalog_(std::exchange(context.catalog, &catalog)) {}
  ContextScope(const ContextScope&) = delete;
  ContextScope& operator=(const ContextScope&) = delete;
  ~ContextScope() {
    context_.transaction = old_transaction_;
    context_.catalog = old_catalog_;
  }

 private:
  StatementContext& context_;
  Transaction* old_transaction_;
  const Catalog* old_catalog_;
};

}  // namespace quorate
