#include "sql/context/table_freezer.h"

#include <algorithm>

#include "sql/catalog/catalog_store.h"
#include "sql/context/auxiliary_commit.h"
#include "sql/context/session_context.h"
#include "sql/ddl/schema_proposal.h"
#include "sql/ddl/table_additions.h"
#include "sql/ddl/table_removals.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

// Enough for a COMMIT that follows its TRUNCATE at once.
constexpr Duration kTruncationTimeout = 100ms;
// A timeout is twice the duration of the last execution, plus the slack.
constexpr Duration kTimeoutSlack = 500ms;
// No snapshot lasts longer.
constexpr Duration kMaxExecutionDuration = std::chrono::minutes(30);
// A client can be waiting for a write that its own freeze delays. So the timeouts of its retries
// grow only up to this, or to twice the first one.
constexpr Duration kMaxRepeatedTimeout = std::chrono::seconds(10);
// A migration tool has to be started again for a retry.
constexpr Duration kLateRetryWindow = std::chrono::minutes(5);
// The wait for the freezes of other retries lasts at most this many timeouts.
constexpr int kMaxEarlierFreezeCount = 8;
constexpr Duration kMinPollInterval = 2ms;
constexpr Duration kMaxPollInterval = 50ms;

}  // namespace

TableFreezer::~TableFreezer() {
  if (proposal_ids_.empty()) return;
  context_.shared.background_fibers.spawn(
      [&manager = context_.shared.transaction_manager, ids = std::move(proposal_ids_)] {
        erase_proposals(manager, ids);
      });
}

// The transactions of an application can start with the same set_config or advisory lock query as a
// migration. So the upper half of the hash is of the first statement with a snapshot, and the lower
// half is of the first one that reads a table or writes.
void TableFreezer::record_statement_text(std::string_view sql) {
  const ExecutionState& execution = context_.transaction_state.execution;
  if (execution.has_read_tables || execution.has_writing_statement) return;
  const std::uint64_t hash =
      static_cast<std::uint32_t>(std::hash<std::string_view>()(sql) ^ context_.role_id);
  const std::uint64_t upper_half = execution.snapshot_catalog ? first_statement_hash_ >> 32U : hash;
  first_statement_hash_ = (upper_half << 32U) | hash;
}

Result<void> TableFreezer::freeze_for_retry() {
  if (context_.transaction_state.has_only_queries || context_.settings.is_read_only()) return {};
  std::optional<Retry> retry = std::exchange(retry_, {});
  const std::optional<LostMigration> migration =
      context_.shared.writer.lost_migrations.take_migration(first_statement_hash_,
                                                            context_.shared.loop);
  if (!retry && !migration) return {};
  if (context_.shared.loop.get_time() >= retry_deadline_) {
    max_timeout_ = migration ? migration->max_timeout : std::nullopt;
    if (!migration || !TRY(has_any_table(migration->table_ids))) return {};
    if (migration->is_repetition)
      TRY(wait_for_other_freezes(migration->table_ids, migration->timeout));
    return freeze_tables(migration->table_ids, migration->timeout, /*follows_snapshot=*/false);
  }
  if (!retry || !TRY(has_any_table(retry->table_ids))) return {};
  if (retry->is_repetition) TRY(wait_for_other_freezes(retry->table_ids, retry->timeout));
  TRY(freeze_tables(retry->table_ids, retry->timeout, /*follows_snapshot=*/false));
  context_.freezes.required_table_ids = std::move(retry->table_ids);
  return {};
}

void TableFreezer::withdraw_retry_freeze() {
  if (proposal_ids_.empty()) return;
  context_.freezes = {};
  max_timeout_.reset();
  withdraw_freezes(context_.shared.transaction_manager, proposal_ids_);
}

Result<void> TableFreezer::freeze_for_reexecution() {
  TableFreezes& freezes = context_.freezes;
  if (freezes.required_table_ids.empty() || !context_.is_one_shot()) return {};
  if (std::exchange(freezes.has_missing_freeze, false))
    TRY(freeze_tables(freezes.required_table_ids, choose_timeout(), /*follows_snapshot=*/false));
  execution_end_timestamp_ = context_.read_clock();
  return {};
}

// READ COMMITTED confirms the reads of each statement, so a copy of a busy table can lose before
// the statement that discards the original.
void TableFreezer::record_statement_failure() {
  const TransactionState& state = context_.transaction_state;
  if (!state.has_lost || context_.transaction == nullptr ||
      context_.settings.get_isolation() != IsolationLevel::kReadCommitted) {
    return;
  }
  if (!context_.has_changed_shared_catalog()) {
    record_implicit_locks();
    return;
  }
  record_table_locks();
  const auto tables =
      state.execution.snapshot_catalog->get_shared_part().list_objects<TableSchema>();
  // The freeze of a table that the migration only consults would delay its writes for nothing.
  const bool may_copy_table = std::ranges::any_of(
      context_.get_catalog()->get_shared_part().list_objects<TableSchema>(),
      [&](const TableSchema* table) {
        return state.execution.snapshot_catalog->find_object<TableSchema>(table->id) == nullptr;
      });
  for (const TableSchema* table : tables) {
    const bool is_altered = context_.used_trees.get_altered_table_ids().contains(table->id);
    const bool is_scanned = context_.used_trees.has_scanned(*table);
    if (is_scanned && is_too_large_to_lock(*table).value_or(false)) {
      context_.freezes.required_table_ids.insert(table->id);
    } else if (is_scanned && (is_altered || may_copy_table)) {
      context_.freezes.locked_table_ids.insert(table->id);
    }
  }
}

void TableFreezer::record_table_locks() {
  for (const auto& [id, is_shared] :
       context_.transaction_state.execution.is_shared_by_locked_table) {
    context_.freezes.locked_table_ids.insert(id);
  }
}

void TableFreezer::record_implicit_locks() {
  const UsedTrees& uses = context_.used_trees;
  if (uses.get_implicit_locks().empty()) return;
  const Catalog& catalog = context_.transaction_state.execution.snapshot_catalog->get_shared_part();
  TableFreezes& freezes = context_.freezes;
  for (const TableSchema* table : catalog.list_objects<TableSchema>()) {
    if (!uses.has_read(*table) && !uses.has_written(*table)) continue;
    const bool is_required =
        uses.has_scanned(*table) && is_too_large_to_lock(*table).value_or(false);
    (is_required ? freezes.required_table_ids : freezes.locked_table_ids).insert(table->id);
    freezes.is_repetition = true;
  }
}

void TableFreezer::end_transaction() {
  if (proposal_ids_.empty() && context_.freezes.required_table_ids.empty() &&
      context_.freezes.locked_table_ids.empty()) [[likely]] {
    return;
  }
  const TableFreezes freezes = std::exchange(context_.freezes, {});
  if (!proposal_ids_.empty()) {
    erase_proposals(context_.shared.transaction_manager, std::exchange(proposal_ids_, {}));
  }
  std::set<ObjectId> table_ids = freezes.required_table_ids;
  table_ids.insert(freezes.locked_table_ids.begin(), freezes.locked_table_ids.end());
  if (!context_.transaction_state.has_lost || table_ids.empty()) {
    max_timeout_.reset();
    return;
  }
  const MonotonicTime now = context_.shared.loop.get_time();
  const Duration timeout = choose_timeout();
  retry_deadline_ = now + kRetryWindow;
  if (!freezes.required_table_ids.empty())
    retry_ = {freezes.required_table_ids, timeout, freezes.is_repetition};
  context_.shared.writer.lost_migrations.add_migration(
      first_statement_hash_,
      {std::move(table_ids), timeout, max_timeout_, now + kLateRetryWindow, freezes.is_repetition});
}

Result<void> TableFreezer::freeze_for_truncation(std::span<const TableSchema* const> tables) {
  // After a rollback to a savepoint, the publication would abort the transaction's own writes (C1).
  if (context_.is_one_shot() || context_.transaction_state.execution.has_savepoint) return {};
  const Catalog& snapshot_catalog =
      context_.transaction_state.execution.snapshot_catalog->get_shared_part();
  const UsedTrees& uses = context_.used_trees;
  std::set<ObjectId> table_ids;
  for (const TableSchema* table : tables) {
    if (find_committed_table(snapshot_catalog, *table) != nullptr &&
        !context_.freezes.published.contains(table->id) &&
        !has_read_overlapping_table(uses, snapshot_catalog,
                                    *snapshot_catalog.find_object<TableSchema>(table->id)) &&
        !uses.has_written(*table) && !uses.has_schema_scan(*table) &&
        TRY(is_too_large_to_lock(*table))) {
      table_ids.insert(table->id);
    }
  }
  if (table_ids.empty()) return {};
  return freeze_tables(table_ids, kTruncationTimeout, /*follows_snapshot=*/true);
}

Result<bool> TableFreezer::wait_for_freeze(const SchemaProposal& proposal, Duration timeout) {
  // The second list has the freezes that the commits of earlier executions have published.
  if (std::ranges::count(proposal_ids_, proposal.id) > 0 ||
      std::ranges::count(context_.transaction_state.proposal_ids, proposal.id) > 0) {
    return false;
  }
  const EventLoop& loop = context_.shared.loop;
  if (!proposal.wait_deadline) proposal.wait_deadline = loop.get_time() + timeout;
  const MonotonicTime deadline = *proposal.wait_deadline;
  for (Duration interval = kMinPollInterval; loop.get_time() < deadline;
       interval = std::min(2 * interval, kMaxPollInterval)) {
    if (!TRY(is_undecided(proposal))) {
      proposal.wait_deadline = loop.get_time();
      break;
    }
    sleep_fiber(std::clamp<Duration>(deadline - loop.get_time(), {}, interval));
    TRY(context_.transaction->check_for_interrupt());
  }
  return !proposal.has_ended;
}

Result<void> TableFreezer::wait_for_other_freezes(const std::set<ObjectId>& table_ids,
                                                  Duration timeout) {
  const auto is_other_freeze = [&](const SchemaProposal& proposal) {
    return std::ranges::count(proposal_ids_, proposal.id) == 0 &&
           !is_abandoned(context_.shared.transaction_manager, proposal) &&
           std::ranges::any_of(table_ids, [&](ObjectId id) {
             return proposal.catalog->find_option({id}, kFrozenOptionName) != nullptr;
           });
  };
  const EventLoop& loop = context_.shared.loop;
  const MonotonicTime deadline = loop.get_time() + kMaxEarlierFreezeCount * timeout;
  for (Duration interval = kMinPollInterval; loop.get_time() < deadline;
       interval = std::min(2 * interval, kMaxPollInterval)) {
    const auto catalog = TRY(read_newest_catalog());
    if (std::ranges::none_of(catalog->get_proposals(), is_other_freeze)) break;
    sleep_fiber(interval);
    TRY(context_.check_session_interrupt());
  }
  return {};
}

Result<std::shared_ptr<const Catalog>> TableFreezer::read_newest_catalog() const {
  const std::unique_ptr<Transaction> newest = TRY(context_.independent_runner->begin({}));
  return context_.shared.catalogs.get_catalog(*newest);
}

Result<void> TableFreezer::freeze_tables(const std::set<ObjectId>& table_ids, Duration timeout,
                                         bool follows_snapshot) {
  const std::string id = proposal_ids_.emplace_back(
      generate_proposal_id(context_, context_.shared.transaction_manager));
  Result<void> result =
      context_.independent_runner->run_one_shot({}, [&](Transaction& transaction) -> Result<void> {
        const auto catalog = TRY(context_.shared.catalogs.get_catalog(transaction));
        return publish_freeze(transaction, *catalog, id, table_ids, timeout);
      });
  TRY(convert_unknown_outcome(std::move(result)));
  for (const ObjectId table_id : table_ids) {
    context_.freezes.published[table_id] = {id, follows_snapshot};
  }
  return {};
}

Duration TableFreezer::choose_timeout() {
  const std::chrono::microseconds duration(
      context_.read_clock() -
      std::max(context_.evaluation.transaction_timestamp, execution_end_timestamp_));
  const Duration timeout =
      2 * std::clamp<Duration>(duration, {}, kMaxExecutionDuration) + kTimeoutSlack;
  if (!max_timeout_) max_timeout_ = std::max(2 * timeout, kMaxRepeatedTimeout);
  return std::min(timeout, *max_timeout_);
}

Result<bool> TableFreezer::has_any_table(const std::set<ObjectId>& table_ids) const {
  const auto catalog = TRY(read_newest_catalog());
  return std::ranges::any_of(
      table_ids, [&](ObjectId id) { return catalog->find_object<TableSchema>(id) != nullptr; });
}

Result<bool> TableFreezer::is_too_large_to_lock(const TableSchema& table) const {
  return TRY(context_.transaction->estimate_leaf_count(table.get_clustered_index().tree, {})) >
         static_cast<double>(context_.max_locked_leaf_count);
}

// Reads the newest state. A proposal whose writer has lost its epoch counts as decided.
Result<bool> TableFreezer::is_undecided(const SchemaProposal& proposal) const {
  const std::unique_ptr<Transaction> newest = TRY(context_.independent_runner->begin({}));
  const auto catalog = TRY(context_.shared.catalogs.get_catalog(*newest));
  if (newest->get_schema_version() > context_.transaction->get_schema_version() &&
      std::ranges::count(catalog->get_proposals(), proposal.id, &SchemaProposal::id) == 0) {
    proposal.has_ended = true;
    return false;
  }
  return !is_abandoned(context_.shared.transaction_manager, proposal) &&
         TRY(read_proposal_outcome(*newest, proposal.id)) == ProposalOutcome::kUndecided;
}

}  // namespace quorate
