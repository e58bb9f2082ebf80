#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <memory>
#include <optional>

#include "protocol/clock_step_delay.h"
#include "sql/catalog/catalog_cache.h"
#include "sql/catalog/statement_context.h"
#include "sql/context/cursor_description.h"
#include "sql/context/name_resolver.h"
#include "sql/context/nested_executor.h"
#include "sql/context/result_sink.h"
#include "sql/context/sequence_cache.h"
#include "sql/context/session_locks.h"
#include "sql/context/sql_metrics.h"
#include "sql/context/table_freezer.h"
#include "sql/context/transaction_state.h"
#include "sql/context/unique_id_generator.h"
#include "sql/context/writer_state.h"
#include "sql/plan_cache/query_template.h"
#include "sql/plan_cache/statement_cache.h"
#include "sql/settings/settings.h"

namespace quorate {

using PreparedStatementMap = absl::flat_hash_map<std::string, std::shared_ptr<PreparedStatement>>;

class SlotSession;
class TemporaryObjects;
class NotificationListener;
class NotificationPoller;

namespace plpgsql {
class RoutineCache;
}

// What the sessions on one thread of a writer share.
struct SharedState {
  EventLoop& loop;
  TransactionManager& transaction_manager;
  TemporaryStorage* temporary_storage;
  WriterState& writer;
  SystemObjects system_objects{};
  CatalogCache catalogs{system_objects};
  StatementCache statements{};
  QueryTemplateCache query_templates{};
  // Null until the first call of a routine.
  std::shared_ptr<plpgsql::RoutineCache> routines{};
  // Null until the first LISTEN.
  std::shared_ptr<NotificationPoller> notification_poller{};
  SqlMetricsRecorder metrics{};
  // In the representation of timestamptz.
  std::int64_t start_timestamp = 0;
  ClockStepDelay clock_step_delay{};
  OutcomeLog& outcomes = writer.outcomes;
  StatementRecorder& statement_recorder = writer.statement_statistics.add_recorder();
  // Of the last session. The connections of a pool then keep one copy in the processor's cache.
  std::shared_ptr<const SettingValues> initial_settings{};
  // For each size, the named statements of the last session that reached it.
  std::array<std::weak_ptr<PreparedStatementMap>, 128> statement_maps_by_size{};
  // For the cleanup after a session has been destroyed.
  FiberGroup background_fibers{loop, /*stack_bytes=*/std::size_t{256} << 10U};
  // See parallel_tasks.h. A task evaluates expressions of any depth.
  FiberGroup task_fibers{loop, /*stack_bytes=*/std::size_t{8} << 20U};
};

// The state of a session that its statements and functions can use.
class SessionContext final : public StatementContext, private RoleSwitch {
 public:
  SessionContext(SharedState& shared_state, ResultSink& result_sink, const SessionOptions& options);
  SessionContext(const SessionContext&) = delete;
  SessionContext& operator=(const SessionContext&) = delete;
  ~SessionContext() override;

  UniqueId generate_unique_id() override;
  [[nodiscard]] MemoryLimits get_memory_limits(MemoryUse use) const override;
  [[nodiscard]] Result<void> check_type_age(TypeId type) const override;
  // Fails with a conflict if a query of a routine has seen a schema change that catalog lacks.
  [[nodiscard]] Result<void> check_catalog_age() const;
  [[nodiscard]] bool is_restoring() const override { return settings.get_values().is_restoring; }
  [[nodiscard]] bool is_loading_dump() const override;
  [[nodiscard]] SearchPath get_session_search_path() const override {
    if (settings.get_values().has_default_search_path && catalog->has_only_public_namespace())
        [[likely]] {
      return {kPublicNamespaceId};
    }
    return resolve_search_path();
  }
  [[nodiscard]] SearchPath get_explicit_search_path() const override;
  Result<ObjectId> allocate_temporary_id() override;
  Result<std::int64_t> prepare_sequence_change(const SequenceSchema& sequence) override {
    return sequences.prepare_change(sequence);
  }
  [[nodiscard]] bool is_sequence_value(std::int64_t value) const override {
    return sequences.is_recent_value(value);
  }
  Result<void> check_replaced_sequences(
      std::span<const SequenceSchema* const> old_sequences) override {
    return sequences.check_replaced_sequences(old_sequences);
  }
  Result<void> freeze_for_truncation(std::span<const TableSchema* const> tables) override {
    return freezer.freeze_for_truncation(tables);
  }
  Result<bool> wait_for_freeze(const SchemaProposal& proposal, Duration timeout) override {
    return freezer.wait_for_freeze(proposal, timeout);
  }
  Result<void> run_scan_tasks(const ScanProgress& work, ScanTask task) override;
  void report_progress(const ScanProgress& progress) override;
  Result<RowLockOutcome> try_lock_row(const TableSchema& table, std::string_view row_key,
                                      ReadMode mode) override;
  Result<Value> call_routine(const RoutineCall& call, std::span<const Value> arguments,
                             RowStore* rows) override;
  Result<Value> call_trigger(const TriggerCall& call) override;
  [[nodiscard]] ReadMode get_skipping_read_mode() const override;

  // Returns nullptr if the session holds no lock, and its transaction has not called get_locks.
  [[nodiscard]] SessionLocks* find_locks() const { return locks_.get(); }
  SessionLocks& get_locks();
  void release_transaction_locks() {
    if (!locks_) return;
    locks_->end_transaction();
    if (locks_->is_unused()) locks_.reset();
  }

  // Returns whether the current execution can be discarded and repeated.
  [[nodiscard]] bool is_one_shot() const {
    return transaction_state.execution.kind != ExecutionKind::kInteractive;
  }

  // Returns whether a query that starts now must be recorded, because no recorded one repeats it.
  [[nodiscard]] bool needs_replay_entry() const {
    return transaction_state.replay_log.is_recording() && !statement->is_running_plan;
  }

  // Returns the owner of catalog.
  [[nodiscard]] const std::shared_ptr<const Catalog>& get_catalog() const { return catalog_; }
  void set_catalog(std::shared_ptr<const Catalog> new_catalog);
  // Calls set_catalog with the committed catalog of source, and the committed temporary objects.
  Result<void> load_catalog(Transaction& source);
  // Returns whether the transaction has changed an object that is not temporary.
  [[nodiscard]] bool has_changed_shared_catalog() const {
    const std::shared_ptr<const Catalog>& old_catalog =
        transaction_state.execution.snapshot_catalog;
    return catalog_ != old_catalog &&
           (!old_catalog || &catalog_->get_shared_part() != &old_catalog->get_shared_part());
  }
  // Resets temporary_objects, whose rows are then freed in the background.
  void release_temporary_objects();
  // Assigns transaction, with the temporary trees added. new_transaction may be null.
  void set_transaction(Transaction* new_transaction);
  // Returns transaction without the temporary trees, as the runner needs it.
  [[nodiscard]] Transaction& get_shared_transaction() const;
  // Returns to the catalog of an earlier point of the transaction.
  void restore_catalog(const std::shared_ptr<const Catalog>& old_catalog) {
    if (catalog_ == old_catalog) return;
    set_catalog(old_catalog);
    sequences.forget_missing_sequences();
  }

  // Returns the current time in the representation of timestamptz.
  [[nodiscard]] std::int64_t read_clock() const;

  // Sends notice unless client_min_messages suppresses it.
  void add_notice(NoticeSeverity severity, const ErrorFields& notice);
  void add_warning(ErrorCode code, std::string message);

  Result<void> record_catalog_read() override;

  // Fails with kReadOnlySqlTransaction in a read-only transaction.
  [[nodiscard]] Result<void> check_writable(std::string_view command) const;

  // Applies to both runners.
  void set_interrupt(const std::optional<Error>& error);
  // For work outside a transaction. Fails with the error that set_interrupt has set.
  [[nodiscard]] Result<void> check_session_interrupt() const;

  SharedState& shared;
  ResultSink& sink;
  const std::int32_t process_id;
  // Runs the session's transactions.
  const std::unique_ptr<TransactionRunner> runner;
  // Runs the transactions that nextval, pg_xact_status and locks need in the middle of those.
  const std::unique_ptr<TransactionRunner> independent_runner;
  Settings settings{evaluation, *this};
  SequenceCache sequences{*this};
  TableFreezer freezer{*this};
  TransactionState transaction_state;
  // Set while catalog can be the earlier one of a cursor, instead of get_catalog().
  bool is_reading_portal = false;
  // While is_reading_portal: the session's own transaction, and the cursor's limit of its writes.
  Transaction* portal_outer_transaction = nullptr;
  std::optional<std::size_t> portal_write_count;
  // See SessionOptions.
  const std::function<void(const Error&)> close_connection;
  const std::function<void()> announce_notifications;
  // Null unless the session has temporary objects, or its transaction has created one.
  std::unique_ptr<TemporaryObjects> temporary_objects;
  // Null until the first LISTEN.
  std::unique_ptr<NotificationListener> listener;
  std::function<std::vector<CursorDescription>()> list_cursors;
  NestedExecutor* nested = nullptr;
  // Null until the session first uses a replication slot. See sql/replication/slot_session.h.
  std::shared_ptr<SlotSession> slot_session;
  // The number of running SECURITY DEFINER routines.
  int definer_depth = 0;
  // See RoleScope.
  bool has_fixed_role = false;
  // While a routine with SET clauses runs: the settings before the outermost one.
  const Settings::Snapshot* client_settings = nullptr;
  // The number of running triggers.
  int trigger_depth = 0;

 private:
  [[nodiscard]] SearchPath resolve_search_path() const;
  [[nodiscard]] Result<Role> resolve_role(std::string_view name) const override;
  void apply_role(const SettingValues& values) override;

  std::shared_ptr<const Catalog> catalog_;
  std::unique_ptr<SessionLocks> locks_;
  CatalogNameResolver name_resolver_{*this};
  UniqueIdGenerator id_generator_;
  std::optional<Error> interrupt_;
};

}  // namespace quorate
