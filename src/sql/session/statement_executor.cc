#include "sql/session/statement_executor.h"

#include <algorithm>
#include <array>
#include <functional>

#include "base/overloaded.h"
#include "sql/copy/copy_plan.h"
#include "sql/copy/replayable_input.h"
#include "sql/ddl/table_lock.h"
#include "sql/ddl/temporary_definitions.h"
#include "sql/foreign_key/after_triggers.h"
#include "sql/plan/privileges.h"
#include "sql/plan_cache/plan_properties.h"
#include "sql/replication/published_names.h"
#include "sql/replication/slot_session.h"
#include "txn/conflict_error.h"
#include "txn/waiting/waiting_statement.h"

namespace quorate {
namespace {

using Columns = StatementExecutor::Columns;

// Indexed by QueryCommand. The 0 is the OID that PostgreSQL once reported for an inserted row.
constexpr std::array<std::string_view, 5> kQueryTags = {"SELECT", "INSERT 0", "UPDATE", "DELETE",
                                                        "MERGE"};

std::string_view get_command_name(const Plan& plan) {
  if (plan.command == QueryCommand::kSelect) return "a SELECT that writes or locks rows";
  const std::string_view tag = kQueryTags[static_cast<std::size_t>(plan.command)];
  return tag.substr(0, tag.find(' '));
}

Columns make_text_columns(std::initializer_list<std::string_view> names) {
  auto columns = std::make_shared<std::vector<ResultColumn>>();
  for (const std::string_view name : names) {
    columns->push_back({std::string(name), {TypeId::kText}});
  }
  return columns;
}

Columns get_result_columns(const std::shared_ptr<const Plan>& plan) {
  return plan->returns_rows ? Columns(plan, &plan->columns) : nullptr;
}

bool has_same_columns(const CopyPlan& left, const CopyPlan& right) {
  return left.layout.column_names == right.layout.column_names &&
         left.layout.column_types == right.layout.column_types;
}

// Returns whether another transaction may have changed the columns of statement since a catalog of
// the block, from which the client may have learned how to encode binary values.
bool has_concurrent_column_change(const ast::CopyStatement& statement, SessionContext& context) {
  const TransactionState& state = context.transaction_state;
  if (state.has_unrecorded_catalog) return true;
  if (state.seen_catalogs.size() <= 1) return false;
  const auto plan_in_catalog = [&](const Catalog& catalog) {
    const ContextScope scope(context, *context.transaction, catalog);
    return plan_copy(statement, context);
  };
  const Result<CopyPlan> plan = plan_in_catalog(*state.execution.snapshot_catalog);
  return plan && std::ranges::any_of(state.seen_catalogs, [&](const auto& catalog) {
           const Result<CopyPlan> old_plan = plan_in_catalog(*catalog);
           return old_plan && !has_same_columns(*old_plan, *plan);
         });
}

// Returns true only if the scans of plan find the same rows at both snapshots.
Result<bool> has_same_input(const Plan& plan, Transaction& snapshot, Transaction& later_snapshot) {
  constexpr double kMaxComparedLeafCount = 1024;
  if (plan.calls_stable_routine || scans_virtual_table(plan)) return false;
  for (const TableSchema* table : list_scanned_tables(plan)) {
    if (is_temporary_id(table->id)) continue;
    const TreeId tree = table->get_clustered_index().tree;
    if (TRY(snapshot.estimate_leaf_count(tree, {})) > kMaxComparedLeafCount ||
        TRY(has_changed_rows(snapshot, later_snapshot, tree))) {
      return false;
    }
  }
  return true;
}

}  // namespace

Result<void> StatementExecutor::check_allowed(const ParsedStatement& statement) const {
  if (transactions_.get_status() != TransactionStatus::kFailed) [[likely]] {
    return {};
  }
  const auto* savepoint = statement.find_utility<ast::SavepointCommand>();
  if (!statement.get_syntax() || statement.find_utility<ast::EndTransaction>() != nullptr ||
      (savepoint != nullptr && savepoint->kind == ast::SavepointCommand::Kind::kRollBack)) {
    return {};
  }
  return make_error(
      ErrorCode::kInFailedSqlTransaction,
      "current transaction is aborted, commands ignored until end of transaction block");
}

Result<std::shared_ptr<PreparedStatement>> StatementExecutor::prepare_statement(
    std::shared_ptr<ParsedStatement> statement) {
  TRY(check_allowed(*statement));
  if (statement->has_plan() || statement->find_parameterized_table_query() != nullptr) {
    TRY(transactions_.refresh_catalog());
  }
  auto prepared = PreparedStatement::create(std::move(statement), context_);
  if (!prepared) return transactions_.confirm_preparation_failure(std::move(prepared.error()));
  return prepared;
}

Columns StatementExecutor::describe_result(const PreparedStatement& statement) const {
  const ParsedStatement& parsed = statement.get_parsed();
  if (parsed.has_plan() && parsed.find_utility<ast::DeclareCursor>() == nullptr) {
    return get_result_columns(statement.get_latest_plan());
  }
  if (const auto* show = parsed.find_utility<ast::ShowSetting>()) {
    if (show->name.empty()) return make_text_columns({"name", "setting", "description"});
    const SettingDefinition* definition = find_setting_definition(show->name);
    return make_text_columns({definition == nullptr ? show->name : definition->name});
  }
  if (const auto* execute = parsed.find_utility<ast::Execute>()) {
    const auto* target = statements_.find_statement(execute->name);
    if (target == nullptr || !(*target)->get_parsed().has_plan()) return nullptr;
    return describe_result(**target);
  }
  if (const auto* fetch = parsed.find_utility<ast::Fetch>(); fetch != nullptr && !fetch->is_move) {
    if (const auto cursor = portals_.get_portal(fetch->cursor_name)) return (*cursor)->columns;
  }
  return nullptr;
}

Result<void> StatementExecutor::plan_portal(Portal& portal) {
  portal.plan = TRY(transactions_.begin_query(*portal.statement, /*may_change_columns=*/true));
  portal.columns = get_result_columns(portal.plan->plan);
  return {};
}

Result<bool> StatementExecutor::try_defer_portal(Portal& portal, bool may_change_columns) {
  // A cursor that calls a volatile routine or nextval counts as a write, after which the
  // transaction validates its reads. Its scans are not among those if they have the snapshot of an
  // earlier statement.
  PortalSnapshot early_snapshot;
  if (const Plan& latest = *portal.statement->get_latest_plan();
      classify_plan(latest) == StatementKind::kWrite && !latest.is_modifying &&
      latest.uses_snapshot() && !latest.calls_setval &&
      !(latest.calls_volatile_routine && portal.statement->get_parsed().is_query())) {
    TRY(transactions_.acquire_snapshot());
    if (transactions_.renews_snapshot()) {
      TRY(transactions_.begin_statement(StatementKind::kRead));
      early_snapshot.transaction = context_.transaction->copy_snapshot();
      early_snapshot.catalog = context_.get_catalog();
    }
  }
  portal.plan = TRY(transactions_.begin_query(*portal.statement, may_change_columns));
  portal.columns = get_result_columns(portal.plan->plan);
  const Plan& plan = *portal.plan->plan;
  // A deferred query cannot write. If this one is buffered before a call, its fetch fails instead.
  if (plan.calls_volatile_routine && portal.statement->get_parsed().is_query()) return false;
  // A rollback to a later savepoint would release the row locks of a deferred query.
  if (portal.plan->kind == StatementKind::kLocking ||
      !(calls_volatile_system_function(plan) || calls_current_setting(plan))) {
    return false;
  }
  TRY(check_plan_privileges(context_, plan));
  const std::vector<const TableSchema*> tables = list_scanned_tables(plan);
  // Temporary trees have no snapshots.
  if (context_.catalog->has_temporary_objects() &&
      (plan.calls_stable_routine || scans_virtual_table(plan) || plan.calls_volatile_routine ||
       std::ranges::any_of(tables, is_temporary_id, &TableSchema::id))) {
    return false;
  }
  const ExecutionState& execution = context_.transaction_state.execution;
  PortalSnapshot snapshot{.required_role_id = find_required_role_id(context_, plan)};
  if (transactions_.renews_snapshot() ||
      (!execution.has_read_tables && !execution.has_writing_statement)) {
    snapshot.transaction = context_.transaction->copy_snapshot();
  } else if (early_snapshot.catalog == context_.get_catalog()) {
    snapshot.transaction = std::move(early_snapshot.transaction);
  } else if (!tables.empty() || plan.calls_stable_routine) {
    const std::optional<std::size_t> write_count = context_.transaction->get_write_count();
    if (!write_count && transactions_.is_interactive() &&
        (plan.calls_stable_routine ||
         std::ranges::any_of(tables,
                             std::bind_front(&StatementExecutor::has_changed_table, this)))) {
      return false;
    }
    snapshot.write_count = write_count.value_or(0);
  }
  if (snapshot.transaction || scans_virtual_table(plan)) snapshot.catalog = context_.get_catalog();
  // A later TRUNCATE must not discard the rows that this snapshot lacks.
  for (const TableSchema* table : tables) {
    context_.used_trees.record_read(*table, table->get_clustered_index());
  }
  portal.snapshot = std::move(snapshot);
  return true;
}

bool StatementExecutor::has_changed_table(const TableSchema* table) const {
  const Catalog& committed_catalog = *context_.transaction_state.execution.snapshot_catalog;
  return context_.used_trees.has_written(*table) ||
         context_.used_trees.get_altered_table_ids().contains(table->id) ||
         committed_catalog.find_object<TableSchema>(table->id) == nullptr;
}

Result<void> StatementExecutor::read_portal(Portal& portal, std::uint64_t row_limit,
                                            absl::FunctionRef<Result<void>()> read) {
  const auto start_and_read = [&]() -> Result<void> {
    if (portal.snapshot) TRY(check_fetching_role(context_, portal.snapshot->required_role_id));
    if (portal.waiting_plan && portal.rows.is_running() && row_limit > 0) [[unlikely]] {
      TRY(compute_waiting_rows(portal, row_limit));
    }
    return read();
  };
  Result<void> result = portal.snapshot ? read_at_snapshot(portal, *portal.snapshot, start_and_read)
                                        : start_and_read();
  portal.rows.suspend_execution();
  // The commit discards a cursor whose fetch has failed.
  if (!result) portal.is_holdable = false;
  return result;
}

Result<void> StatementExecutor::hold_cursors() {
  if (transactions_.get_status() == TransactionStatus::kFailed) return {};
  const auto hold_cursor = [&](Portal& cursor) -> Result<void> {
    if (!cursor.tag) cursor.tag = TRY(start_deferred_query(cursor));
    TRY(read_portal(cursor, kNoRowLimit, [&] { return cursor.rows.hold_remaining_rows(); }));
    cursor.snapshot.reset();
    return {};
  };
  const auto hold_all_cursors = [&]() -> Result<void> {
    // As in PostgreSQL, the deferred triggers precede the side effects of a cursor. One without a
    // snapshot must not see their writes.
    if (context_.transaction_state.execution.deferred_triggers) {
      bool has_deferred_cursor = false;
      for (Portal* cursor : portals_.list_holdable_portals()) {
        has_deferred_cursor |= cursor->snapshot.has_value();
        if (!cursor->snapshot) TRY(hold_cursor(*cursor));
      }
      if (!has_deferred_cursor) return {};
      if (Result<void> result = fire_deferred_triggers(context_, /*is_commit=*/true); !result)
        return transactions_.confirm_failure(std::move(result.error()));
    }
    for (Portal* cursor : portals_.list_holdable_portals()) {
      TRY(hold_cursor(*cursor));
    }
    return {};
  };
  Result<void> result = hold_all_cursors();
  if (!result) TRY(transactions_.roll_back());
  return result;
}

// An unnamed CREATE INDEX continues the build of an equal index. If another statement is still
// building that and fails, it drops the index, so this one starts over.
Result<void> StatementExecutor::commit_implicit_transaction() {
  TRY(hold_cursors());
  while (true) {
    const std::shared_ptr<PreparedStatement> statement = std::exchange(index_statement_, nullptr);
    const bool resumes_index =
        statement &&
        std::ranges::count(context_.transaction_state.execution.post_commit_tasks,
                           PostCommitTask::Kind::kResumeIndex, &PostCommitTask::kind) > 0;
    Result<void> result = transactions_.commit();
    if (result || !resumes_index || result.error()->code != ErrorCode::kSerializationFailure)
      return result;
    TRY(transactions_.run_one_shot([&] {
      Portal portal{.statement = statement};
      return start_portal(portal, /*is_standalone=*/true);
    }));
  }
}

Result<void> StatementExecutor::read_at_snapshot(Portal& portal, const PortalSnapshot& snapshot,
                                                 absl::FunctionRef<Result<void>()> read) {
  TRY(transactions_.acquire_snapshot());
  Transaction& transaction = snapshot.transaction ? *snapshot.transaction : *context_.transaction;
  context_.portal_outer_transaction = context_.transaction;
  context_.portal_write_count = snapshot.write_count;
  const ContextScope scope(context_, transaction,
                           snapshot.catalog ? *snapshot.catalog : *context_.catalog);
  transaction.limit_visible_writes(snapshot.write_count);
  context_.is_reading_portal = true;
  const SlotPositions slot_positions(context_);
  Result<void> result = read();
  slot_positions.record_portal_fetch(context_, portal.creation_index);
  context_.is_reading_portal = false;
  transaction.limit_visible_writes(std::nullopt);
  // The portal can survive the ROLLBACK TO that follows.
  if (!result) {
    portal.tag.emplace();
    portal.rows.close_with_error(
        make_error(ErrorCode::kObjectNotInPrerequisiteState,
                   "portal cannot be run, because an earlier fetch has failed")
            .value());
  }
  return result;
}

Result<CommandTag> StatementExecutor::start_deferred_query(Portal& portal) {
  CommandTag tag;
  TRY(read_portal(portal, /*row_limit=*/0, [&]() -> Result<void> {
    // In a replay, the query would see the later writes.
    if (portal.snapshot && portal.snapshot->write_count &&
        portal.snapshot->write_count != context_.transaction->get_write_count()) {
      context_.transaction_state.replay_log.stop_recording();
    }
    tag = TRY(start_query(portal.statement, portal.parameters, portal));
    return {};
  }));
  return tag;
}

Result<void> StatementExecutor::start_portal(Portal& portal, bool is_standalone) {
  const ParsedStatement& statement = portal.statement->get_parsed();
  TRY(check_allowed(statement));
  is_standalone_ = is_standalone;
  if (!statement.get_syntax()) {
    portal.tag.emplace();
    return {};
  }
  Result<CommandTag> tag = std::visit(
      Overloaded{
          [&](const ast::CopyStatement& copy) { return execute_copy(copy, portal); },
          [&](const ast::UtilityStatement& utility) {
            // The statement of a cursor is its DECLARE.
            if (portal.snapshot) return start_deferred_query(portal);
            portal.columns = describe_result(*portal.statement);
            return std::visit([&](const auto& body) { return this->execute_utility(body, portal); },
                              utility.body);
          },
          [&](const auto&) {
            return portal.snapshot ? start_deferred_query(portal)
                                   : start_query(portal.statement, portal.parameters, portal);
          },
      },
      statement.get_syntax()->body);
  if (const auto* definition = tag ? nullptr : statement.find_utility<ast::DdlStatement>();
      definition != nullptr && tag.error()->code == ErrorCode::kSerializationFailure &&
      transactions_.has_snapshot() && !has_only_temporary_targets(context_, *definition)) {
    context_.freezer.record_table_locks();
  }
  if (!tag) return transactions_.confirm_failure(std::move(tag.error()));
  portal.tag = *tag;
  // A failed statement needs no such test: only ROLLBACK TO continues its transaction.
  ReplayLog& replay_log = context_.transaction_state.replay_log;
  if (replay_log.is_recording() && !statement.is_replayable()) replay_log.stop_recording();
  return {};
}

Result<std::uint64_t> StatementExecutor::send_rows(Portal& portal, std::uint64_t row_limit) {
  std::uint64_t row_count = 0;
  if (row_limit == 0) row_limit = kNoRowLimit;
  Result<void> result = read_portal(portal, row_limit, [&]() -> Result<void> {
    while (const std::optional<std::span<const Value>> row = TRY(portal.rows.read_row())) {
      if (row_count == 0) context_.runner->fix_snapshot();
      TRY(context_.sink.add_row(*row, *portal.columns, portal.result_formats));
      if (++row_count == row_limit) break;
    }
    return {};
  });
  if (!result) return transactions_.confirm_failure(std::move(result.error()));
  if (std::exchange(portal.confirms_empty_result, false) && row_count == 0 &&
      transactions_.has_snapshot()) {
    TRY(context_.transaction->confirm_statement());
  }
  // ROLLBACK TO must succeed after a statement that has failed with unconfirmed reads.
  if (transactions_.is_interactive() &&
      portal.statement->get_parsed().find_utility<ast::SavepointCommand>() == nullptr) {
    const bool is_query = portal.statement->get_parsed().is_query();
    TRY(transactions_.confirm_result(
        is_query ? portal.statement->get_latest_plan().get() : nullptr,
        /*is_row_count=*/!portal.columns && portal.rows.get_changed_row_count() > 0));
  }
  transactions_.resume_snapshot_renewal();
  return row_count;
}

void StatementExecutor::send_completion(const CommandTag& tag, std::uint64_t sent_row_count) {
  ResultSink& sink = context_.sink;
  if (tag.name.empty()) {
    sink.add_acknowledgement(Acknowledgement::kEmptyQuery);
  } else if (tag.count == CommandTag::Count::kNone) {
    sink.add_command_complete(tag.name, std::nullopt);
  } else {
    sink.add_command_complete(tag.name, tag.get_count(sent_row_count));
  }
}

Result<CommandTag> StatementExecutor::start_query(
    const std::shared_ptr<PreparedStatement>& statement, std::span<const Value> parameters,
    Portal& portal) {
  const std::shared_ptr<CachedPlan> cached_plan = portal.plan
                                                      ? std::exchange(portal.plan, nullptr)
                                                      : TRY(transactions_.begin_query(*statement));
  const StatementKind kind = cached_plan->kind;
  const Plan& plan = *cached_plan->plan;
  TRY(check_plan_privileges(context_, plan));
  // Changes parameters in place, unless they are the arguments of EXECUTE.
  TRY(portal.convert_parameters(*cached_plan));
  if (plan.is_writing) {
    if (context_.settings.is_read_only()) TRY(context_.check_writable(get_command_name(plan)));
    if (plan.is_modifying) TRY(portals_.buffer_running_portals());
  }
  portal.columns = get_result_columns(cached_plan->plan);
  ReplayLog& replay_log = context_.transaction_state.replay_log;
  const bool reads_copy = portal.snapshot && portal.snapshot->transaction;
  const bool may_wait = !reads_copy && transactions_.may_use_rows(*cached_plan);
  std::shared_ptr<ResultDigest> digest =
      may_wait || context_.statement->is_running_plan
          ? nullptr
          : replay_log.record_query(context_, statement, plan, parameters);
  if (portal.starts_before_fetch && calls_volatile_system_function(plan)) [[unlikely]] {
    if (!may_wait || !TRY(try_run_waiting_query(cached_plan, parameters, portal))) {
      portal.rows.open_lazily(context_, cached_plan, parameters, std::move(digest));
      if (may_wait) portal.waiting_plan = cached_plan;
      portal.has_protected_fetches =
          may_wait && !plan.calls_volatile_routine && !plan.calls_stable_routine &&
          WaitingStatement::has_current_snapshot(context_.get_shared_transaction());
    }
  } else if (may_wait) [[unlikely]] {
    TRY(run_waiting_query(cached_plan, parameters, portal,
                          is_computed_by_fetch(plan) ? portal.row_limit : kNoRowLimit));
  } else {
    TRY(portal.rows.open(context_, cached_plan, parameters, std::move(digest)));
  }
  // A client that is told that nothing matched may never send the commit that would confirm it.
  if (plan.command != QueryCommand::kSelect && portal.rows.get_changed_row_count() == 0) {
    TRY(context_.transaction->confirm_statement());
  }
  portal.confirms_empty_result = plan.command == QueryCommand::kSelect &&
                                 (kind == StatementKind::kLocking || plan.is_modifying);
  if (plan.explain_mode != ExplainMode::kNone) return CommandTag{.name = "EXPLAIN"};
  if (plan.call_outputs) return CommandTag{.name = "CALL"};
  return CommandTag{
      .name = kQueryTags[static_cast<std::size_t>(plan.command)],
      .count = plan.returns_rows ? CommandTag::Count::kSentRows : CommandTag::Count::kFixed,
      .fixed_count = portal.rows.get_changed_row_count()};
}

Result<void> StatementExecutor::run_waiting_query(const std::shared_ptr<CachedPlan>& plan,
                                                  std::span<const Value> parameters, Portal& portal,
                                                  std::uint64_t row_limit) {
  // A repetition has a later snapshot, which can show rows that followed the Bind or DECLARE.
  const std::unique_ptr<Transaction> first_snapshot =
      portal.waiting_plan == nullptr || portal.is_started_by_fetch
          ? nullptr
          : context_.get_shared_transaction().copy_snapshot();
  std::size_t execution_count = 0;
  bool may_repeat = true;
  bool has_requested_restart = false;
  TRY(transactions_.run_waiting_statement(plan.get(), [&]() -> Result<void> {
    if (++execution_count > 1 && first_snapshot && may_repeat) {
      const auto snapshot = context_.get_shared_transaction().copy_snapshot();
      may_repeat = TRY(has_same_input(*plan->plan, *first_snapshot, *snapshot));
    }
    if (!may_repeat) return {};
    if (std::vector<LockedRow>* rows = context_.statement->locked_rows) rows->clear();
    Result<void> result = portal.rows.open(context_, plan, parameters, /*digest=*/nullptr);
    if (result) result = portal.rows.compute_rows(row_limit);
    if (row_limit == portal.row_limit) portal.rows.discard_uncomputed_rows();
    if (!result) portal.rows.close();
    has_requested_restart = !result && result.error()->code == kRestartRequested;
    return result;
  }));
  if (may_repeat) return {};
  if (!has_requested_restart) return make_conflict_error("a concurrent update");
  // A retry would need the same repetition.
  return make_error(ErrorCode::kFeatureNotSupported,
                    "with quorate.on_conflict = wait, a side effect that cannot be undone is not "
                    "supported in the condition or sort key of a cursor");
}

Result<bool> StatementExecutor::try_run_waiting_query(const std::shared_ptr<CachedPlan>& plan,
                                                      std::span<const Value> parameters,
                                                      Portal& portal) {
  bool is_complete = false;
  TRY(transactions_.run_waiting_statement(plan.get(), [&]() -> Result<void> {
    portal.rows.open_lazily(context_, plan, parameters, /*digest=*/nullptr);
    Result<bool> result = portal.rows.try_buffer_without_side_effects();
    if (!result) portal.rows.close();
    is_complete = TRY(std::move(result));
    // The fetches read at this snapshot, so a comparison of the reads so far cannot confirm it.
    return is_complete ? Result<void>() : context_.row_waiter->require_current_snapshot();
  }));
  return is_complete;
}

// Only a fetch that has started the portal can be repeated after a wait.
Result<void> StatementExecutor::compute_waiting_rows(Portal& portal, std::uint64_t row_limit) {
  TRY(portal.rows.check_settings());
  const bool is_first_fetch = portal.rows.is_pending();
  if (is_first_fetch) portal.rows.close();
  portal.is_in_first_fetch = is_first_fetch;
  const auto continue_query = [&]() -> Result<bool> {
    TRY(transactions_.run_unrepeatable_statement(
        [&] { return portal.rows.compute_rows(row_limit); }));
    return true;
  };
  Result<void> result;
  if (is_first_fetch) {
    result = run_waiting_query(portal.waiting_plan, portal.parameters, portal, row_limit);
  } else {
    result = (portal.has_protected_fetches ? WaitingStatement::resume_protected_query(
                                                 context_.get_shared_transaction(), continue_query)
                                           : continue_query())
                 .map([](bool) {});
  }
  portal.is_in_first_fetch = false;
  // The rows are unconfirmed, and the portal can survive the ROLLBACK TO that follows.
  if (!result) portal.rows.close_with_error(result.error());
  return result;
}

Result<CommandTag> StatementExecutor::execute_copy(const ast::CopyStatement& statement,
                                                   const Portal& portal) {
  CommandTag tag{.name = "COPY", .count = CommandTag::Count::kFixed};
  if (statement.is_from) {
    tag.fixed_count = TRY(execute_copy_in(statement, portal));
    return tag;
  }
  const bool follows_write = context_.transaction_state.execution.has_writing_statement;
  TRY(transactions_.begin_statement(StatementKind::kRead));
  transactions_.record_statement(std::hash<std::string_view>()(tag.name));
  CopyPlan plan = TRY(plan_copy(statement, context_));
  if (plan.query->is_writing ||
      (plan.query->calls_volatile_routine && !context_.settings.is_read_only())) {
    const bool had_write_or_lock = transactions_.has_write_or_lock();
    TRY(prepare_write("COPY", classify_plan(*plan.query)));
    plan = TRY(plan_copy(statement, context_));
    transactions_.set_write_or_lock(had_write_or_lock || plan.query->is_writing);
  }
  if (follows_write) TRY(transactions_.move_command_snapshot());
  context_.transaction_state.execution.has_read_tables = true;
  TRY(transactions_.record_plan(*plan.query));
  if (context_.transaction_state.imported_snapshot) {
    for (const RelationAccess& access : plan.query->accesses) {
      TRY(check_initial_copy(context_, access.id));
    }
  }
  // The plan points into the catalog, which a nested statement can replace.
  const std::shared_ptr<const Catalog> catalog = context_.get_catalog();
  const auto copy_rows = [&] {
    return run_modifying_statement(context_, [&]() -> Result<void> {
      tag.fixed_count = TRY(execute_copy_to(plan, context_, context_.sink.get_copy_channel()));
      return {};
    });
  };
  TRY(transactions_.run_unrepeatable_statement(copy_rows));
  return tag;
}

Result<std::uint64_t> StatementExecutor::execute_copy_in(const ast::CopyStatement& statement,
                                                         const Portal& portal) {
  TRY(context_.check_writable("COPY FROM"));
  TRY(transactions_.refresh_catalog());
  // The plan points into the catalog.
  const std::shared_ptr<const Catalog> initial_catalog = context_.get_catalog();
  const CopyPlan initial_plan = TRY(plan_copy(statement, context_));
  CopyChannel& channel = context_.sink.get_copy_channel();
  TRY(channel.begin_copy_in(initial_plan.options.get_value_format(),
                            initial_plan.layout.column_names.size()));
  ReplayableInput input(channel);
  std::uint64_t row_count = 0;
  const auto insert_rows = [&]() -> Result<void> {
    input.rewind();
    const bool follows_write = context_.transaction_state.execution.has_writing_statement;
    TRY(prepare_write("COPY FROM"));
    if (follows_write) TRY(transactions_.move_command_snapshot());
    const CopyPlan plan = TRY(plan_copy(statement, context_));
    // The client has sent its data for the columns that the table had at the start.
    if (!has_same_columns(plan, initial_plan) ||
        (plan.options.get_value_format() == ValueFormat::kBinary &&
         has_concurrent_column_change(statement, context_))) {
      return make_error(ErrorCode::kSerializationFailure,
                        "could not serialize access due to a change of the columns during COPY");
    }
    if (context_.settings.get_isolation() == IsolationLevel::kReadCommitted) {
      context_.used_trees.record_query_under_locks();
      // PostgreSQL locks the table also if there is no row.
      for (const RelationAccess& access : plan.query->accesses) {
        if (!is_temporary_id(access.id)) context_.used_trees.record_locked_relation(access.id);
      }
    }
    return transactions_.run_unrepeatable_statement([&] {
      return run_modifying_statement(context_, [&]() -> Result<void> {
        row_count = TRY(execute_copy_from(plan, context_, input));
        return {};
      });
    });
  };
  const auto check_for_interrupt = [&] { return context_.check_session_interrupt(); };
  // A query that has started at its Bind has made the transaction interactive.
  const bool is_one_shot = is_standalone_ && !transactions_.has_snapshot() &&
                           TRY(input.buffer_input(check_for_interrupt)) &&
                           (!portal.commits_at_sync || TRY(channel.is_followed_by_sync()));
  TRY(is_one_shot ? transactions_.run_one_shot(insert_rows) : insert_rows());
  return row_count;
}

// For the writes that are not queries.
Result<void> StatementExecutor::prepare_write(std::string_view command, StatementKind kind) {
  TRY(context_.check_writable(command));
  TRY(transactions_.begin_statement(kind));
  transactions_.record_statement(std::hash<std::string_view>()(command));
  context_.sequences.begin_statement(/*calls_setval=*/false, /*inspects_tables=*/true);
  return portals_.buffer_running_portals();
}

}  // namespace quorate
