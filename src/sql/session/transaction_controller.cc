#include "sql/session/transaction_controller.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "sql/ddl/post_commit.h"
#include "sql/session/referential_actions.h"

namespace quorate {
namespace {

TransactionOutcome get_outcome(const Result<void>& commit_result) {
  if (commit_result) return TransactionOutcome::kCommitted;
  return commit_result.error()->code == ErrorCode::kOutcomeUnknown ? TransactionOutcome::kInProgress
                                                                   : TransactionOutcome::kAborted;
}

// Returns whether a replayed query failed because of the data that it found.
bool is_data_error(ErrorCode code) {
  return code != ErrorCode::kSerializationFailure && code != ErrorCode::kUnavailable &&
         code != ErrorCode::kSnapshotTooOld && code != ErrorCode::kQueryCanceled &&
         code != ErrorCode::kAdminShutdown;
}

Failure make_no_block_error(std::string_view command) {
  return make_error(ErrorCode::kNoActiveSqlTransaction, "{} can only be used in transaction blocks",
                    command);
}

}  // namespace

TransactionController::~TransactionController() {
  discard_transaction();
}

void TransactionController::update_timestamps() {
  context_.evaluation.statement_timestamp = context_.read_clock();
  if (std::exchange(has_timestamp_, true)) return;
  context_.evaluation.transaction_timestamp = context_.evaluation.statement_timestamp;
}

Result<void> TransactionController::acquire_snapshot() {
  if (has_snapshot()) return {};
  TransactionOptions options = get_options();
  options.includes_pending_commits =
      status_ == TransactionStatus::kInBlock && !context_.settings.is_read_only();
  if (context_.settings.get_values().replays_on_conflict) {
    options.delays_conflict_error = false;
    replay_log_.start_recording();
  }
  context_.release_count_at_start = context_.shared.outcomes.get_release_count();
  interactive_transaction_ = TRY(context_.runner->begin(options));
  return attach_transaction(*interactive_transaction_);
}

Result<void> TransactionController::refresh_catalog() {
  if (has_snapshot()) return {};
  const std::unique_ptr<Transaction> transaction = TRY(context_.independent_runner->begin({}));
  context_.set_catalog(TRY(context_.shared.catalogs.get_catalog(*transaction)));
  return {};
}

Result<void> TransactionController::run_one_shot(absl::FunctionRef<Result<void>()> body) {
  const Settings::Snapshot settings = context_.settings.get_snapshot();
  const TransactionStatus status = status_;
  context_.release_count_at_start = context_.shared.outcomes.get_release_count();
  Result<void> result =
      context_.runner->run_one_shot(get_options(), [&](Transaction& transaction) -> Result<void> {
        context_.settings.restore_snapshot(settings);
        context_.sequences.rewind_transaction();
        context_.evaluation.random.counter = 0;
        status_ = status;
        post_commit_tasks_.clear();
        if (context_.transaction_id &&
            !context_.shared.outcomes.is_current(*context_.transaction_id)) {
          context_.transaction_id.reset();
        }
        const absl::Cleanup detach = [&] { detach_transaction(); };
        TRY(attach_transaction(transaction));
        TRY(body());
        return prepare_commit();
      });
  release_transaction_id(get_outcome(result));
  return result;
}

void TransactionController::apply_schema_change(DdlResult result) {
  context_.set_catalog(std::move(result.catalog));
  post_commit_tasks_.insert(post_commit_tasks_.end(), result.tasks.begin(), result.tasks.end());
}

Result<void> TransactionController::begin_block(const ast::BeginTransaction& statement) {
  if (status_ == TransactionStatus::kInBlock) {
    context_.add_warning(ErrorCode::kActiveSqlTransaction,
                         "there is already a transaction in progress");
  }
  status_ = TransactionStatus::kInBlock;
  for (const auto& [name, value] : statement.modes) {
    TRY(context_.settings.set_value(name, value, /*is_local=*/true, has_snapshot()));
  }
  return {};
}

Result<bool> TransactionController::end_block(const ast::EndTransaction& statement) {
  if (status_ == TransactionStatus::kIdle) {
    if (statement.chains) return make_no_block_error("AND CHAIN");
    context_.add_warning(ErrorCode::kNoActiveSqlTransaction, "there is no transaction in progress");
  }
  ast::BeginTransaction chained;
  // As in PostgreSQL, a failure outside any savepoint has already undone the modes.
  if (statement.chains && (status_ != TransactionStatus::kFailed || !savepoints_.empty())) {
    for (const char* name : {"transaction_isolation", "transaction_read_only"}) {
      chained.modes.push_back({name, TRY(context_.settings.get_setting(name)).value});
    }
  }
  const bool commits = statement.commits && status_ != TransactionStatus::kFailed;
  if (commits) {
    TRY(commit());
  } else {
    end_transaction(/*is_committed=*/false);
  }
  if (statement.chains) TRY(begin_block(chained));
  return commits;
}

Result<void> TransactionController::execute_savepoint_command(
    const ast::SavepointCommand& statement) {
  using Kind = ast::SavepointCommand::Kind;
  if (status_ == TransactionStatus::kIdle) return make_no_block_error("a savepoint");
  if (statement.kind == Kind::kCreate) {
    TRY(acquire_snapshot());
    // A rollback invalidates tree cursors that running portals could open from now on.
    TRY(portals_.buffer_running_portals());
    savepoints_.push_back({.name = statement.name,
                           .id = context_.transaction->create_savepoint(),
                           .settings = context_.settings.get_snapshot(),
                           .catalog = context_.get_catalog(),
                           .task_count = post_commit_tasks_.size(),
                           .constraint_modes = context_.constraint_modes,
                           .deferred_check_count = context_.deferred_checks.size(),
                           .portal_creation_count = portals_.get_creation_count()});
    return {};
  }
  const auto savepoint =
      std::ranges::find(savepoints_.rbegin(), savepoints_.rend(), statement.name, &Savepoint::name);
  if (savepoint == savepoints_.rend()) {
    return make_error(ErrorCode::kInvalidSavepoint, R"(savepoint "{}" does not exist)",
                      statement.name);
  }
  if (statement.kind == Kind::kRelease) {
    context_.transaction->release_savepoint(savepoint->id);
    savepoints_.erase(std::prev(savepoint.base()), savepoints_.end());
    return {};
  }
  portals_.close_running_portals();
  portals_.close_portals_since(savepoint->portal_creation_count);
  replay_log_.stop_recording();
  context_.transaction->roll_back_to(savepoint->id);
  context_.settings.restore_snapshot(savepoint->settings);
  context_.set_catalog(savepoint->catalog);
  context_.foreign_key_events.clear();
  context_.constraint_modes = savepoint->constraint_modes;
  context_.deferred_checks.resize(savepoint->deferred_check_count);
  post_commit_tasks_.resize(savepoint->task_count);
  savepoints_.erase(savepoint.base(), savepoints_.end());
  status_ = TransactionStatus::kInBlock;
  return {};
}

Result<void> TransactionController::commit() {
  Result<void> result = interactive_transaction_ ? commit_interactive() : Result<void>();
  const std::vector<PostCommitTask> tasks = std::exchange(post_commit_tasks_, {});
  end_transaction(result.has_value());
  for (const PostCommitTask& task : tasks) {
    if (!result) break;
    result = run_post_commit_task(task, *context_.runner, context_.shared.catalogs, context_);
  }
  return result;
}

void TransactionController::fail() {
  if (status_ == TransactionStatus::kIdle) {
    end_transaction(/*is_committed=*/false);
    return;
  }
  status_ = TransactionStatus::kFailed;
  // Without a savepoint to return to, nothing needs the snapshot any more.
  if (savepoints_.empty()) discard_transaction();
}

TransactionOptions TransactionController::get_options() const {
  const SettingValues& values = context_.settings.get_values();
  return {.is_serializable = context_.settings.is_serializable(),
          .is_strong = values.is_strong,
          .max_retries = values.max_retries};
}

Result<void> TransactionController::attach_transaction(Transaction& transaction) {
  context_.transaction = &transaction;
  context_.set_catalog(TRY(context_.shared.catalogs.get_catalog(transaction)));
  return {};
}

void TransactionController::detach_transaction() {
  portals_.close_running_portals();
  context_.foreign_key_events.clear();
  context_.deferred_checks.clear();
  context_.transaction = nullptr;
}

Result<void> TransactionController::prepare_commit() {
  if (!context_.deferred_checks.empty()) TRY(run_deferred_checks(context_, /*is_commit=*/true));
  if (!context_.transaction_id) return {};
  return context_.shared.outcomes.record_commit(*context_.transaction, *context_.transaction_id);
}

void TransactionController::release_transaction_id(TransactionOutcome outcome) {
  if (const std::optional<TransactionId> id = std::exchange(context_.transaction_id, {})) {
    context_.shared.outcomes.release_id(*id, outcome);
  }
}

Result<void> TransactionController::commit_interactive() {
  Result<void> result = prepare_commit();
  detach_transaction();
  std::unique_ptr<Transaction> transaction = std::move(interactive_transaction_);
  if (result) result = context_.runner->commit(std::move(transaction));
  transaction.reset();
  if (!result && result.error()->code == ErrorCode::kSerializationFailure &&
      replay_log_.is_recording()) {
    return replay_transaction(std::move(result.error()));
  }
  release_transaction_id(get_outcome(result));
  return result;
}

Result<void> TransactionController::replay_transaction(Error conflict) {
  // A changed result must end the one-shot transaction, which kSerializationFailure would not.
  Result<void> result = run_one_shot([&]() -> Result<void> {
    Result<bool> is_unchanged = replay_log_.replay_queries(context_);
    if (!is_unchanged && !is_data_error(is_unchanged.error()->code)) {
      return Failure(std::move(is_unchanged.error()));
    }
    if (is_unchanged.value_or(false)) return {};
    return make_error(ErrorCode::kTransactionRollback, "a result changed");
  });
  if (result || result.error()->code != ErrorCode::kTransactionRollback) return result;
  conflict->detail = "The transaction was replayed, but a result already sent has changed.";
  return Failure(std::move(conflict));
}

void TransactionController::discard_transaction() {
  detach_transaction();
  interactive_transaction_.reset();
  release_transaction_id(TransactionOutcome::kAborted);
}

void TransactionController::end_transaction(bool is_committed) {
  discard_transaction();
  portals_.end_transaction(is_committed);
  if (is_committed) {
    context_.settings.commit();
  } else {
    context_.settings.roll_back();
  }
  context_.sequences.end_transaction();
  context_.constraint_modes = {};
  // Each transaction has its own seed, so that a re-execution only has to reset the counter.
  ++context_.evaluation.random.seed_low;
  context_.evaluation.random.counter = 0;
  status_ = TransactionStatus::kIdle;
  has_timestamp_ = false;
  savepoints_.clear();
  post_commit_tasks_.clear();
  replay_log_.stop_recording();
}

}  // namespace quorate
