#include "sql/context/session_locks.h"

#include "sql/context/session_context.h"
#include "txn/conflict_error.h"
#include "txn/waiting/row_waiter.h"

namespace quorate {
namespace {

constexpr Duration kValidationInterval = std::chrono::milliseconds(250);
// A writer that is cut off cannot learn that its epoch has ended.
constexpr Duration kUnavailabilityTimeout = std::chrono::seconds(2);

// Returns nullopt unless transaction, which is newer than that of context, has row_value at
// row_key.
Result<std::optional<EntryStamp>> get_unchanged_row_stamp(
    const SessionContext& context, Transaction& transaction, const TableSchema& table,
    std::string_view row_key, const std::optional<std::string>& row_value) {
  const TreeId tree = table.get_clustered_index().tree;
  if (transaction.get_schema_version() != context.transaction->get_schema_version()) {
    const auto catalog = TRY(context.shared.catalogs.get_catalog(transaction));
    const auto* newest_table = catalog->find_object<TableSchema>(table.id);
    if (newest_table == nullptr || newest_table->get_clustered_index().tree != tree) {
      return make_conflict_error("a concurrent schema change");
    }
  }
  // Only a match needs the validation, because a change that is visible here is a fact.
  if (TRY(transaction.get(tree, row_key, ReadMode::kSnapshot)) != row_value) return std::nullopt;
  return transaction.get_stamp(tree, row_key, ReadMode::kValidated);
}

}  // namespace

SessionLocks::SessionLocks(SessionContext& context)
    : context_(context),
      manager_(context.shared.writer.locks),
      owner_(manager_.create_owner(context.process_id)),
      retry_lock_(manager_, context.shared.loop) {}

SessionLocks::~SessionLocks() {
  std::vector<LockRequest> requests;
  requests.reserve(locks_.size());
  for (const auto& [key, lock] : locks_) {
    requests.push_back(lock.request);
  }
  if (!requests.empty() || on_release_)
    manager_.release_in_background(std::move(requests), std::move(on_release_));
}

Result<bool> SessionLocks::acquire_advisory_lock(const LockName& name, LockMode mode,
                                                 LockScope scope, bool is_conditional) {
  // As in PostgreSQL, the rows that the statement has used so far precede this lock.
  if (context_.row_waiter != nullptr) TRY(context_.row_waiter->acquire_requested_turns());
  const LockKey key(name, mode);
  const bool is_new = !locks_.contains(key);
  const ExecutionState& execution = context_.transaction_state.execution;
  const bool has_fixed_snapshot = execution.has_writing_statement ||
                                  (execution.has_read_tables && context_.settings.get_isolation() !=
                                                                    IsolationLevel::kReadCommitted);
  // The holder may be waiting for the pages of this retry, whose next snapshot reserves them again.
  if (is_new && !is_conditional && !has_fixed_snapshot) context_.runner->release_turn();
  // A fixed snapshot cannot always move, so it gives up its pages only if it has to wait.
  std::optional<MonotonicTime> wait_start_time;
  const auto postpone_turn = [&] {
    if (context_.is_one_shot() || context_.transaction == nullptr) return;
    wait_start_time = context_.shared.loop.get_time();
    context_.transaction_state.execution.has_postponed_turn |=
        context_.runner->postpone_turn(context_.get_shared_transaction());
  };
  Result<HeldLock*> acquisition =
      acquire_lock(key, {.is_conditional = is_conditional, .before_wait = postpone_turn});
  if (wait_start_time && context_.transaction_state.may_be_retry) {
    const Duration wait_duration = context_.shared.loop.get_time() - *wait_start_time;
    context_.runner->record_lock_wait(wait_duration);
    if (has_fixed_snapshot) retry_lock_.record_wait(key, wait_duration);
  }
  HeldLock* const lock = TRY(std::move(acquisition));
  // A replay would repeat the acquisition, or make one that was refused.
  if (scope == LockScope::kSession && !context_.is_one_shot()) {
    context_.transaction_state.replay_log.stop_recording();
  }
  if (lock == nullptr) return false;
  // A request commits despite an interrupt. The client, which gets that error, would never unlock.
  Result<void> interrupt;
  if (context_.transaction != nullptr) interrupt = context_.transaction->check_for_interrupt();
  if (!interrupt) {
    unused_keys_.push_back(key);
    if (!context_.is_one_shot()) release_unused_locks();
    return Failure(std::move(interrupt.error()));
  }
  context_.transaction_state.execution.has_new_lock |= is_new;
  if (scope == LockScope::kSession) {
    set_session_count(key, *lock, lock->session_count + 1);
  } else {
    add_transaction_lock(key, *lock);
  }
  return true;
}

Result<void> SessionLocks::acquire_retry_lock() {
  if (!transaction_locks_.empty()) return {};
  const SettingValues& values = context_.settings.get_values();
  return retry_lock_.acquire_request(*context_.independent_runner, owner_,
                                     {.has_other_requests = !locks_.empty(),
                                      .lock_timeout = values.lock_timeout,
                                      .deadlock_timeout = values.deadlock_timeout,
                                      .poll_timer = &poll_timer_});
}

bool SessionLocks::release_session_lock(const LockName& name, LockMode mode) {
  const auto entry = locks_.find({name, mode});
  if (entry == locks_.end() || entry->second.session_count == 0) return false;
  set_session_count(entry->first, entry->second, entry->second.session_count - 1);
  finish_session_release();
  return true;
}

void SessionLocks::release_session_locks() {
  for (auto& [key, lock] : locks_) {
    set_session_count(key, lock, 0);
  }
  finish_session_release();
}

void SessionLocks::finish_session_release() {
  if (context_.is_one_shot()) return;
  context_.transaction_state.replay_log.stop_recording();
  release_unused_locks();
}

Result<RowLockOutcome> SessionLocks::try_lock_row(const TableSchema& table,
                                                  std::string_view row_key, LockMode mode) {
  using enum RowLockOutcome;
  const TreeId tree = table.get_clustered_index().tree;
  if (context_.row_waiter != nullptr) {
    const std::optional<RowMode> turn_mode = context_.row_waiter->find_mode(tree, row_key);
    if (mode == LockMode::kShared && turn_mode == RowMode::kKeyShare) mode = LockMode::kKeyShare;
    if (mode == LockMode::kExclusive && turn_mode == RowMode::kNoKeyUpdate)
      mode = LockMode::kNoKeyUpdate;
  }
  const LockKey key(make_row_lock_name(table.id, row_key), mode);
  ExecutionState& execution = context_.transaction_state.execution;
  Transaction& transaction = *context_.transaction;
  // A replay must find the rows that the client has received. It may pass over the others only if
  // no row that the search missed could have failed the commit.
  const bool is_replay = execution.kind == ExecutionKind::kReplay;
  if (is_replay) {
    if (locks_.contains(key)) return kAcquired;
    if (!has_outdated_search_ && !context_.settings.is_serializable()) return kLockedByOther;
  }
  // The client of a one-shot transaction gets the row after the commit, so it needs no lock.
  if (is_replay || execution.kind == ExecutionKind::kOneShot) {
    return TRY(manager_.is_locked(transaction, {key.first, mode, owner_})) ? kLockedByOther
                                                                           : kAcquired;
  }
  const std::optional<std::string> row_value(
      TRY(transaction.get(tree, row_key, ReadMode::kUntracked)));
  const bool is_own_version = TRY(transaction.may_have_written(tree, row_key));
  bool is_unchanged = true;
  std::optional<EntryStamp> stamp;
  const auto compare_row = [&](Transaction& newer) -> Result<bool> {
    if (is_own_version) return true;
    stamp = TRY(get_unchanged_row_stamp(context_, newer, table, row_key, row_value));
    is_unchanged = stamp.has_value();
    return is_unchanged;
  };
  HeldLock* const lock = TRY(acquire_lock(key, {.is_conditional = true,
                                                .confirms_refusal = !execution.has_lock_refusal,
                                                .precondition = compare_row}));
  if (lock == nullptr) {
    execution.has_lock_refusal = true;
    return is_unchanged ? kLockedByOther : kRowChanged;
  }
  const std::size_t lock_count = transaction_locks_.size();
  add_transaction_lock(key, *lock);
  if (!stamp) return kAcquired;
  if (!TRY(transaction.isolate_key(tree, row_key, *stamp))) {
    roll_back_to(lock_count);
    return kRowChanged;
  }
  return kAcquired;
}

Result<SessionLocks::HeldLock*> SessionLocks::acquire_lock(const LockKey& key,
                                                           LockOptions options) {
  TRY(validate_locks());
  if (const auto entry = locks_.find(key); entry != locks_.end()) return &entry->second;
  if (locks_.size() == kMaxLockCount) {
    return make_error(ErrorCode::kProgramLimitExceeded, "a session can hold at most {} locks",
                      kMaxLockCount);
  }
  options.has_other_requests = !locks_.empty();
  options.lock_timeout = context_.settings.get_values().lock_timeout;
  options.deadlock_timeout = context_.settings.get_values().deadlock_timeout;
  options.poll_timer = &poll_timer_;
  const auto before_wait = options.before_wait;
  const auto prepare_wait = [&] {
    retry_lock_.release_request();
    if (before_wait) (*before_wait)();
  };
  options.before_wait.emplace(prepare_wait);
  if (!options.is_conditional && key.first.kind != LockKind::kTable &&
      context_.transaction_state.may_be_retry) {
    retry_lock_.record_request(key);
  }
  LockRequest request{key.first, key.second, owner_};
  if (const std::optional<LockRequest> granted_request = retry_lock_.take_request(key)) {
    request = *granted_request;
  } else {
    Result<bool> is_granted = manager_.acquire_lock(*context_.independent_runner, request, options);
    if (!is_granted) TRY(validate_locks());
    if (!TRY(std::move(is_granted))) return nullptr;
  }
  owner_ = request.owner;
  last_available_time_ = context_.shared.loop.get_time();
  if (!validation_target_) schedule_validation();
  return &locks_.emplace(key, request).first->second;
}

void SessionLocks::add_transaction_lock(const LockKey& key, HeldLock& lock) {
  if (!std::exchange(lock.is_held_by_transaction, true)) transaction_locks_.push_back(key);
}

void SessionLocks::set_session_count(const LockKey& key, HeldLock& lock, std::uint64_t count) {
  if (context_.is_one_shot() ||
      (context_.row_waiter != nullptr && context_.row_waiter->is_in_statement()))
    initial_counts_.emplace(key, lock.session_count);
  lock.session_count = count;
  if (count == 0) unused_keys_.push_back(key);
}

void SessionLocks::roll_back_to(std::size_t lock_count) {
  for (; transaction_locks_.size() > lock_count; transaction_locks_.pop_back()) {
    locks_.at(transaction_locks_.back()).is_held_by_transaction = false;
    unused_keys_.push_back(transaction_locks_.back());
  }
  release_unused_locks();
}

void SessionLocks::discard_execution() {
  for (const auto& [key, count] : std::exchange(initial_counts_, {})) {
    // A request that the execution has made can be released already.
    if (count > 0 || locks_.contains(key)) locks_.at(key).session_count = count;
    unused_keys_.push_back(key);
  }
}

void SessionLocks::restart_waiting_statement() {
  for (const LockKey& key : transaction_locks_) {
    if (key.first.kind != LockKind::kRow) retained_keys_.insert(key);
  }
  for (const auto& [key, count] : initial_counts_) {
    retained_keys_.insert(key);
  }
  discard_execution();
}

void SessionLocks::end_waiting_statement() {
  retained_keys_.clear();
  initial_counts_.clear();
  release_unused_locks();
}

void SessionLocks::end_transaction() {
  retained_keys_.clear();
  initial_counts_.clear();
  has_outdated_search_ = false;
  retry_lock_.release_request();
  roll_back_to(0);
}

void SessionLocks::release_unused_locks() {
  std::vector<LockRequest> requests;
  for (const LockKey& key : std::exchange(unused_keys_, {})) {
    const auto entry = locks_.find(key);
    if (entry == locks_.end() || entry->second.session_count > 0 ||
        entry->second.is_held_by_transaction) {
      continue;
    }
    // Another execution would need it again.
    if (const auto initial = initial_counts_.find(key);
        (initial != initial_counts_.end() && initial->second > 0) || retained_keys_.contains(key)) {
      unused_keys_.push_back(key);
      continue;
    }
    requests.push_back(entry->second.request);
    locks_.erase(entry);
  }
  if (!requests.empty()) manager_.release_locks(std::move(requests));
}

Result<void> SessionLocks::validate_locks() {
  if (!loss_ && !locks_.empty()) {
    if (const Result<void> result = manager_.check_epoch(owner_.writer_epoch); !result) {
      record_loss(result.error());
    }
  }
  if (loss_) return Failure(*loss_);
  return {};
}

void SessionLocks::record_loss(const Error& error) {
  loss_ = error;
  if (context_.close_connection) context_.close_connection(error);
}

// The holder may be idle, as the leader of an election is.
void SessionLocks::schedule_validation() {
  validation_target_ = std::make_shared<SessionLocks*>(this);
  context_.shared.loop.schedule(kValidationInterval, [target = std::weak_ptr(validation_target_)] {
    if (const std::shared_ptr<SessionLocks*> locks = target.lock()) (*locks)->run_validation();
  });
}

void SessionLocks::run_validation() {
  validation_target_.reset();
  if (locks_.empty() || !validate_locks()) return;
  const MonotonicTime now = context_.shared.loop.get_time();
  if (context_.shared.transaction_manager.is_available()) last_available_time_ = now;
  if (now - last_available_time_ < kUnavailabilityTimeout) {
    schedule_validation();
    return;
  }
  record_loss(make_error(ErrorCode::kAdminShutdown,
                         "terminating connection because it holds locks, and this writer cannot "
                         "reach a quorum of storage nodes")
                  .value());
}

}  // namespace quorate
