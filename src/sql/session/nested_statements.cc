#include "sql/session/nested_statements.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <bit>

#include "sql/catalog/relation_uses.h"
#include "sql/catalog/row_conversion.h"
#include "sql/catalog/temporary_transaction.h"
#include "sql/context/temporary_objects.h"
#include "sql/plan/privileges.h"
#include "sql/plan_cache/plan_properties.h"
#include "sql/plpgsql/routine_calls.h"
#include "txn/conflict_error.h"
#include "txn/waiting/row_waiter.h"
#include "types/representation.h"

namespace quorate {
namespace {

// Leaves most of a connection's stack to the innermost statement, which can have expressions of
// kMaxNestingDepth.
constexpr std::uintptr_t kMaxNestedStackBytes = std::uintptr_t{2} << 20U;

// A routine that reads tables for this long may be polling for the commit of another transaction.
constexpr Duration kMaxSnapshotAge = std::chrono::milliseconds(500);

// These would end the transaction, talk to the client, or leave state that a re-execution keeps.
std::optional<std::string_view> find_unsupported_command(const ParsedStatement& statement) {
  const std::optional<ast::Statement>& syntax = statement.get_syntax();
  if (syntax && std::holds_alternative<ast::CopyStatement>(syntax->body)) return "COPY";
  if (statement.is_any_utility<ast::BeginTransaction, ast::EndTransaction, ast::SavepointCommand>())
    return "transaction control";
  if (statement.is_any_utility<ast::DeclareCursor, ast::Fetch, ast::CloseCursor>())
    return "a cursor";
  if (statement.is_any_utility<ast::Discard>()) return "DISCARD";
  return std::nullopt;
}

bool is_catchable(ErrorCode code) {
  return is_data_error(code) && code != ErrorCode::kConnectionFailure &&
         code != ErrorCode::kOutcomeUnknown && code != ErrorCode::kDataCorrupted &&
         code != ErrorCode::kTransactionRollback;
}

// A volatile routine sees the writes before the FETCH, unlike the cursor that calls it.
Result<Value> run_at_fetch_time(SessionContext& context, absl::FunctionRef<Result<Value>()> body) {
  Transaction& cursor_transaction = *context.transaction;
  const ContextScope scope(context, *context.portal_outer_transaction, *context.get_catalog());
  const std::optional<std::size_t> write_count = std::exchange(context.portal_write_count, {});
  cursor_transaction.limit_visible_writes(std::nullopt);
  Result<Value> result = body();
  cursor_transaction.limit_visible_writes(context.portal_write_count = write_count);
  return result;
}

// Includes the search of an UPDATE, a DELETE or a locking clause.
bool reads_rows(const Plan& plan) {
  return plan.calls_stable_routine ||
         std::ranges::any_of(plan.accesses, [](const RelationAccess& access) {
           return access.command != QueryCommand::kInsert;
         });
}

// With waiting, a refused NOWAIT repeats the enclosing statement once its row has changed.
bool has_own_retry(const SessionContext& context, const Plan& plan) {
  return context.row_waiter != nullptr && context.statement->has_open_scans &&
         has_nowait_lock(plan);
}

// Returns whether a field of a row type of old_catalog has another index in catalog.
template <typename Schema>
bool has_moved_fields(const Catalog& old_catalog, const Catalog& catalog) {
  return std::ranges::any_of(old_catalog.list_objects<Schema>(), [&](const Schema* old_schema) {
    const auto* schema = catalog.find_object<Schema>(old_schema->id);
    if (schema == nullptr || schema == old_schema) return false;
    const auto [old_column, column] = std::ranges::mismatch(
        old_schema->columns, schema->columns, {}, &ColumnSchema::id, &ColumnSchema::id);
    return old_column != old_schema->columns.end() && column != schema->columns.end();
  });
}

// Returns the types of the parameters, and of the row variables that are passed as their fields.
std::vector<Type> list_input_types(const NestedStatement& statement, const Portal& portal) {
  const std::span<const Type> parameter_types = portal.statement->get_parameter_types();
  std::vector<Type> types(parameter_types.begin(), parameter_types.end());
  if (statement.names == nullptr) return types;
  for (const NamedParameter& entry : statement.names->entries) {
    if (entry.row_type != TypeId::kRecord) types.push_back({entry.row_type});
  }
  return types;
}

// Makes the context use another snapshot, and increments depth, until it is destroyed.
class SnapshotScope {
 public:
  SnapshotScope(SessionContext& context, std::unique_ptr<Transaction> snapshot, int& depth)
      : context_(context),
        depth_(++depth),
        old_catalog_(context.get_catalog()),
        snapshot_(std::move(snapshot)),
        temporary_snapshot_(
            context.temporary_objects
                ? add_temporary_trees(*snapshot_, context.temporary_objects->get_trees())
                : nullptr),
        scope_(context, temporary_snapshot_ ? *temporary_snapshot_ : *snapshot_, *context.catalog) {
  }
  SnapshotScope(const SnapshotScope&) = delete;
  SnapshotScope& operator=(const SnapshotScope&) = delete;
  ~SnapshotScope() {
    context_.set_catalog(std::move(old_catalog_));
    --depth_;
  }

  // Returns false if the snapshot has the schema version of the transaction.
  Result<bool> load_newer_catalog() {
    ExecutionState& execution = context_.transaction_state.execution;
    if (snapshot_->get_schema_version() == execution.snapshot_schema_version) return false;
    TRY(context_.load_catalog(*snapshot_));
    TRY(check_relation_changes(context_, *context_.runner, *execution.snapshot_catalog,
                               execution.snapshot_schema_version));
    // The variables, arguments and result of the routine keep the row types of the older catalog.
    const Catalog& old_catalog = old_catalog_->get_shared_part();
    const Catalog& catalog = context_.catalog->get_shared_part();
    if (old_catalog.get_change_count() != catalog.get_change_count() &&
        (has_moved_fields<TableSchema>(old_catalog, catalog) ||
         has_moved_fields<ViewSchema>(old_catalog, catalog) ||
         has_moved_fields<TypeSchema>(old_catalog, catalog))) {
      return make_conflict_error("a concurrent change of a row type");
    }
    if (catalog.get_change_count() > old_catalog.get_change_count())
      execution.nested_catalog = context_.get_catalog();
    return true;
  }

  // The caller has built the parameters of plan, and interprets its rows, with the older catalog.
  [[nodiscard]] Result<void> check_exchanged_types(const Plan& plan,
                                                   std::span<const Type> parameter_types) const {
    const Catalog& old_catalog = old_catalog_->get_shared_part();
    const Catalog& catalog = context_.catalog->get_shared_part();
    std::vector<TypeId> visited_types;
    const auto may_have_changed = [&](const Type& type) {
      return may_type_differ(type, old_catalog, catalog, visited_types);
    };
    // An OID can name an object that the older catalog lacks, or has under another name.
    const auto has_oid_type = [](const ResultColumn& column) {
      return is_oid_type(get_scalar_type(column.type.id));
    };
    if (old_catalog.get_change_count() == catalog.get_change_count() ||
        (std::ranges::none_of(plan.columns, may_have_changed, &ResultColumn::type) &&
         std::ranges::none_of(plan.columns, has_oid_type) &&
         std::ranges::none_of(parameter_types, may_have_changed))) {
      return {};
    }
    return make_conflict_error("a concurrent schema change");
  }

 private:
  SessionContext& context_;
  int& depth_;
  std::shared_ptr<const Catalog> old_catalog_;
  std::unique_ptr<Transaction> snapshot_;
  std::unique_ptr<Transaction> temporary_snapshot_;
  ContextScope scope_;
};

// A statement that calls a volatile routine counts as a writing one before it has written anything.
bool precedes_first_write(const SessionContext& context,
                          const TransactionController& transactions) {
  return !transactions.has_locking_statement() &&
         context.settings.get_isolation() == IsolationLevel::kReadCommitted &&
         !context.is_one_shot() && !context.used_trees.has_writes() &&
         context.transaction->get_write_count() == 0 &&
         context.get_catalog() == context.transaction_state.execution.snapshot_catalog;
}

}  // namespace

TableAccess NestedStatementExecutor::get_nested_access() const {
  const StatementFrame& frame = *context_.statement;
  // A read-only transaction would take a new snapshot under an open scan.
  if (frame.is_reading_ahead || context_.is_reading_portal ||
      (frame.has_open_scans && transactions_.renews_snapshot())) {
    return TableAccess::kRead;
  }
  return std::min(frame.nested_access, frame.access_limit);
}

auto NestedStatementExecutor::push_frame(StatementFrame& frame) {
  StatementFrame& caller = *context_.statement;
  frame.caller = &caller;
  frame.access_limit = get_nested_access();
  frame.snapshot = caller.snapshot;
  frame.has_open_scans = caller.has_open_scans;
  frame.forbids_schema_changes = caller.forbids_schema_changes;
  frame.is_reading_ahead = caller.is_reading_ahead;
  frame.probes_routines = caller.probes_routines;
  frame.is_running_plan = caller.is_running_plan;
  context_.statement = &frame;
  context_.foreign_key_events.swap_events(frame.suspended_events);
  return absl::Cleanup([this, &frame] {
    context_.statement = frame.caller;
    context_.foreign_key_events.swap_events(frame.suspended_events);
  });
}

auto NestedStatementExecutor::enter_atomic_scope(bool is_atomic) {
  return absl::Cleanup(
      [this, depth = std::exchange(atomic_depth_, atomic_depth_ + (is_atomic ? 1 : 0))] {
        atomic_depth_ = depth;
      });
}

bool NestedStatementExecutor::is_atomic() const {
  const TransactionState& state = context_.transaction_state;
  return atomic_depth_ > 0 || state.status != TransactionStatus::kIdle || state.has_other_statement;
}

Result<Value> NestedStatementExecutor::run_routine_body(bool is_volatile,
                                                        absl::FunctionRef<Result<Value>()> body) {
  StatementFrame frame{.nested_access = is_volatile ? TableAccess::kFull : TableAccess::kRead};
  const auto pop_frame = push_frame(frame);
  if (is_volatile) frame.snapshot = nullptr;
  const bool is_embedded = frame.has_open_scans || frame.access_limit == TableAccess::kRead;
  if (is_embedded && !is_in_embedded_call_) embedded_read_time_.reset();
  // A polling loop can call a routine in each iteration, but not for each row of one statement.
  if (!std::exchange(precedes_first_call_, false)) polling_detector_.clear_reads();
  const absl::Cleanup end_call = [this, was_in_call = is_in_embedded_call_] {
    is_in_embedded_call_ = was_in_call;
  };
  is_in_embedded_call_ |= is_embedded;
  if (is_volatile && context_.is_reading_portal) return run_at_fetch_time(context_, body);
  if (context_.catalog == context_.get_catalog().get()) return body();
  // A schema change or a cursor has a catalog of its own, but a plan needs its owner.
  const absl::Cleanup restore_catalog = [this, owner = context_.get_catalog(),
                                         catalog = context_.catalog] {
    context_.set_catalog(owner);
    context_.catalog = catalog;
  };
  context_.set_catalog(std::make_shared<const Catalog>(*context_.catalog));
  frame.access_limit = TableAccess::kRead;
  return body();
}

Result<Value> NestedStatementExecutor::call_routine(const RoutineCall& call,
                                                    std::span<const Value> arguments,
                                                    RowStore* rows) {
  const auto* routine = context_.catalog->find_object<RoutineSchema>(call.id);
  const auto leave_scope =
      enter_atomic_scope(routine == nullptr || routine->kind != RoutineKind::kProcedure ||
                         routine->is_security_definer || !routine->settings.empty());
  return plpgsql::call_routine(context_, call, arguments, rows);
}

Result<Value> NestedStatementExecutor::call_trigger(const TriggerCall& call) {
  const auto leave_scope = enter_atomic_scope();
  return plpgsql::call_trigger(context_, call);
}

Result<NestedResult> NestedStatementExecutor::execute_statement(const NestedStatement& statement,
                                                                RowConsumer consume_row) {
  TRY(check_depth());
  StatementFrame frame{.locked_rows = context_.statement->locked_rows,
                       .named_parameters = statement.names};
  const auto pop_frame = push_frame(frame);
  ++depth_;
  precedes_first_call_ = true;
  const absl::Cleanup leave_level = [this] {
    --depth_;
    precedes_first_call_ = false;
  };
  // It outlives the cursors of the portal.
  std::optional<SnapshotScope> snapshot_scope;
  Portal portal{.row_limit = statement.row_limit.value_or(kNoRowLimit)};
  // Under READ COMMITTED, the statement can load a newer one.
  if (!statement.parameters.empty()) portal.parameter_catalog = context_.get_catalog();
  std::shared_ptr<CachedPlan> plan = TRY(prepare_portal(statement, portal));
  if (plan && reads_rows(*plan->plan))
    polling_detector_.record_read(statement, context_.shared.loop.get_time());
  if (std::unique_ptr<Transaction> snapshot = TRY(open_own_snapshot(plan.get()))) [[unlikely]] {
    // setval confirms only the reads of this snapshot, but its position can come from the caller.
    if (plan->plan->calls_setval)
      TRY(context_.runner->confirm_reads(context_.get_shared_transaction()));
    frame.access_limit = TableAccess::kRead;
    snapshot_scope.emplace(context_, std::move(snapshot), snapshot_depth_);
    if (TRY(snapshot_scope->load_newer_catalog())) {
      plan = TRY(prepare_portal(statement, portal));
      TRY(snapshot_scope->check_exchanged_types(*plan->plan, list_input_types(statement, portal)));
    }
  }
  TRY(start_portal(plan, portal));
  if (statement.columns != nullptr) *statement.columns = portal.columns;
  std::uint64_t row_count = 0;
  while (true) {
    Result<std::optional<std::span<const Value>>> result = portal.rows.read_row();
    if (!result) return transactions_.confirm_failure(std::move(result.error()));
    const std::optional<std::span<const Value>> row = *result;
    if (!row) break;
    ++row_count;
    if (!TRY(consume_row(*row))) break;
  }
  if (!plan || (plan->plan->is_modifying && (plan->plan->command == QueryCommand::kSelect ||
                                             portal.rows.get_changed_row_count() > 0))) {
    polling_detector_.clear_reads();
  }
  return NestedResult{.columns = portal.columns,
                      .row_count = std::max(portal.tag.value_or(CommandTag()).get_count(row_count),
                                            portal.rows.get_changed_row_count()),
                      .is_query = statement.parsed->is_query(),
                      .prepared = portal.statement,
                      .plan = std::move(plan)};
}

bool NestedStatementExecutor::lacks_own_snapshot() const {
  const StatementFrame& frame = *context_.statement;
  return frame.access_limit == TableAccess::kRead &&
         frame.caller->nested_access == TableAccess::kFull;
}

// The enclosing statement keeps its snapshot. Before its first write, a READ COMMITTED transaction
// needs only committed data, which another snapshot can provide. Otherwise, handle_new_lock
// validates the reads.
Result<std::unique_ptr<Transaction>> NestedStatementExecutor::open_own_snapshot(
    const CachedPlan* plan) {
  if (plan == nullptr || !plan->plan->uses_snapshot()) return nullptr;
  ExecutionState& execution = context_.transaction_state.execution;
  const StatementFrame& frame = *context_.statement;
  if (frame.access_limit == TableAccess::kFull) {
    if (!frame.has_open_scans || !transactions_.is_interactive() ||
        context_.settings.get_isolation() != IsolationLevel::kReadCommitted) {
      return nullptr;
    }
    if (context_.row_waiter != nullptr) {
      // A repeatable statement compares its reads only at its end, which polling never reaches.
      if (has_own_retry(context_, *plan->plan)) return nullptr;
      // Bulk work would fail in every repetition if it also reads a busy row.
      const bool has_slept_and_read =
          execution.has_slept && record_embedded_read() &&
          !(plan->plan->is_modifying && context_.used_trees.has_writes());
      if (!has_slept_and_read && !polling_detector_.is_polling()) return nullptr;
      TRY(context_.row_waiter->suspend_repetition());
    }
    if (plan->kind != StatementKind::kRead || !precedes_first_write(context_, transactions_))
      return nullptr;
    return transactions_.open_current_snapshot(/*may_share_sync_point=*/!execution.has_new_lock);
  }
  if (!lacks_own_snapshot()) return nullptr;
  if (snapshot_depth_ == 0 && !transactions_.renews_snapshot() &&
      !precedes_first_write(context_, transactions_)) {
    if (!execution.has_new_lock) return nullptr;
    // Keeps handle_new_lock from replacing the snapshot under the enclosing statement.
    execution.has_read_tables = true;
    TRY(transactions_.handle_new_lock());
    return nullptr;
  }
  const SessionLocks* const locks = context_.find_locks();
  const bool has_lock = execution.has_new_lock || (locks != nullptr && !locks->is_unused());
  // The snapshot of a cursor can precede a lock of an earlier statement, or its fetch. Within one
  // statement, its own snapshot is a valid one, and a newer catalog could fail it.
  if (!has_lock && !context_.is_reading_portal && snapshot_depth_ == 0 &&
      transactions_.renews_snapshot() && transactions_.has_statement_in_batch() &&
      !record_embedded_read()) {
    return nullptr;
  }
  return transactions_.open_current_snapshot(/*may_share_sync_point=*/!execution.has_new_lock);
}

bool NestedStatementExecutor::record_embedded_read() {
  const MonotonicTime now = context_.shared.loop.get_time();
  if (!embedded_read_time_) embedded_read_time_ = now;
  return now - *embedded_read_time_ >= kMaxSnapshotAge;
}

Result<void> NestedStatementExecutor::check_for_interrupt() {
  if (!transactions_.has_snapshot()) TRY(transactions_.acquire_snapshot());
  return context_.transaction->check_for_interrupt();
}

// Under READ COMMITTED, a routine that waits for another transaction must see its commit. One that
// writes, and has neither slept nor polled, is bulk work, which needs its re-execution more.
Result<void> NestedStatementExecutor::check_snapshot_age() {
  ExecutionState& execution = context_.transaction_state.execution;
  if (!context_.transaction_state.may_become_interactive ||
      context_.settings.get_isolation() != IsolationLevel::kReadCommitted) {
    return {};
  }
  const bool is_polling = polling_detector_.is_polling();
  if (!execution.has_slept && !is_polling &&
      (context_.used_trees.has_writes() || transactions_.has_locking_statement())) {
    return {};
  }
  if (is_in_embedded_call_) {
    // Many short calls, one for each row of a scan, are no polling loop.
    if (!record_embedded_read() && !is_polling) return {};
  } else if (context_.statement->has_open_scans) {
    return {};
  } else if (!execution.has_slept && !is_polling) {
    const MonotonicTime now = context_.shared.loop.get_time();
    if (!execution.nested_read_time) execution.nested_read_time = now;
    if (now - *execution.nested_read_time < kMaxSnapshotAge) return {};
  }
  execution.needs_statement_snapshots = true;
  return make_error(ErrorCode::kTransactionRollback, "a nested statement needs a newer snapshot");
}

Result<void> NestedStatementExecutor::check_depth() {
  const auto address = std::bit_cast<std::uintptr_t>(__builtin_frame_address(0));
  if (depth_ == 0) stack_address_ = address;
  if (depth_ < kMaxStatementDepth && stack_address_ - address < kMaxNestedStackBytes) return {};
  return make_error(ErrorCode::kStatementTooComplex,
                    "nested statements exceed the limit of {} levels or {} bytes of stack",
                    kMaxStatementDepth, kMaxNestedStackBytes);
}

Result<std::shared_ptr<CachedPlan>> NestedStatementExecutor::prepare_portal(
    const NestedStatement& statement, Portal& portal) {
  if (const auto command = find_unsupported_command(*statement.parsed)) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "{} inside another statement is not supported", *command);
  }
  // A replay would repeat these after the client's later ones, which it does not repeat.
  const bool changes_session =
      context_.statement->is_running_plan &&
      statement.parsed->is_any_utility<ast::Listen, ast::Prepare, ast::Deallocate>();
  if (changes_session) context_.transaction_state.replay_log.stop_recording();
  if (context_.transaction_state.execution.kind == ExecutionKind::kReplay &&
      (changes_session || !statement.parsed->is_replayable())) {
    return make_error(ErrorCode::kTransactionRollback,
                      "The replay has reached a statement of a routine that cannot be replayed.");
  }
  const TableAccess access = context_.statement->access_limit;
  if (access == TableAccess::kFull) {
    if (context_.transaction_state.execution.has_new_lock) TRY(transactions_.handle_new_lock());
    TRY(transactions_.acquire_snapshot());
  }
  auto prepared = PreparedStatement::create(statement.parsed, context_);
  // Under READ COMMITTED, a newer catalog can have the missing name.
  if (!prepared && access == TableAccess::kFull)
    prepared = executor_.prepare_statement(statement.parsed);
  portal.statement = TRY(std::move(prepared));
  const std::size_t parameter_count = portal.statement->get_parameter_types().size();
  if (parameter_count != statement.parameters.size()) {
    return make_error(ErrorCode::kUndefinedParameter, "there is no parameter ${}", parameter_count);
  }
  portal.parameters.assign(statement.parameters.begin(), statement.parameters.end());

  if (!statement.parsed->is_query()) return nullptr;
  return portal.statement->get_current_plan(context_);
}

Result<void> NestedStatementExecutor::start_portal(const std::shared_ptr<CachedPlan>& plan,
                                                   Portal& portal) {
  if (context_.statement->access_limit == TableAccess::kFull) {
    if (plan && reads_rows(*plan->plan) && !has_own_retry(context_, *plan->plan))
      TRY(check_snapshot_age());
    const bool is_expression = plan && plan->kind == StatementKind::kRead &&
                               !plan->plan->uses_snapshot() && !scans_virtual_table(*plan->plan);
    return is_expression && !context_.needs_replay_entry()
               ? start_inline_query(plan, portal)
               : executor_.start_portal(portal, /*is_standalone=*/false);
  }
  if (plan && plan->plan->uses_snapshot() && lacks_own_snapshot() && snapshot_depth_ == 0 &&
      !precedes_first_write(context_, transactions_)) {
    TRY(check_snapshot_age());
    TRY(transactions_.begin_embedded_query());
  }
  if (plan && !plan->plan->is_writing) return start_inline_query(plan, portal);
  TRY(context_.check_writable("a statement that writes"));
  // A sequence needs only the current snapshot that a writing caller has.
  if (plan && plan->kind == StatementKind::kWrite && !plan->plan->is_modifying &&
      context_.transaction_state.execution.has_writing_statement &&
      !context_.statement->probes_routines) {
    transactions_.set_write_or_lock(true);
    return start_inline_query(plan, portal);
  }
  return make_error(ErrorCode::kFeatureNotSupported,
                    "only a query that does not write or lock is supported in a function that is "
                    "not VOLATILE, or that a cursor, schema change or WHEN condition calls");
}

Result<void> NestedStatementExecutor::start_inline_query(const std::shared_ptr<CachedPlan>& plan,
                                                         Portal& portal) {
  if (!plan->plan->accesses.empty()) {
    TRY(check_plan_privileges(context_, *plan->plan));
    context_.transaction_state.execution.has_read_tables = true;
    TRY(transactions_.record_plan(*plan->plan));
  }
  if (plan->plan->returns_rows) portal.columns = {plan->plan, &plan->plan->columns};
  TRY(portal.convert_parameters(*plan));
  return portal.rows.open(context_, plan, portal.parameters, /*digest=*/nullptr);
}

Result<std::optional<Error>> NestedStatementExecutor::run_subtransaction(
    absl::FunctionRef<Result<void>()> body) {
  const auto leave_scope = enter_atomic_scope();
  if (get_nested_access() == TableAccess::kRead) {
    const Settings::Snapshot settings = context_.settings.get_snapshot();
    const SessionLocks* const old_locks = context_.find_locks();
    const std::size_t lock_count =
        old_locks == nullptr ? 0 : old_locks->get_transaction_lock_count();
    Result<void> result = body();
    if (result) return std::nullopt;
    const ErrorCode code = result.error()->code;
    if (!is_catchable(code) ||
        (context_.statement->probes_routines && code == ErrorCode::kFeatureNotSupported))
      return Failure(std::move(result.error()));
    context_.settings.roll_back_to(settings);
    if (SessionLocks* locks = context_.find_locks()) locks->roll_back_to(lock_count);
    return std::optional(std::move(result.error()));
  }
  const std::size_t savepoint_index = TRY(transactions_.create_savepoint(""));
  Result<void> result = body();
  const bool is_caught = !result && is_catchable(result.error()->code);
  if (is_caught) {
    undo_log_.roll_back_to(savepoint_index);
    // Neither a replay nor a rebase knows which writes have been undone.
    context_.transaction_state.replay_log.stop_recording();
    if (context_.is_one_shot()) context_.transaction->enforce_leaf_conflicts();
  }
  TRY(undo_log_.release_savepoint(savepoint_index));
  if (is_caught) return std::optional(std::move(result.error()));
  TRY(std::move(result));
  return std::nullopt;
}

}  // namespace quorate
