// Executes one-shot transactions until they commit.

#include "txn/runner.h"

#include <algorithm>

#include "base/probe.h"
#include "txn/conflict_error.h"
#include "txn/internal_trees.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

// After this many restarts, a one-shot transaction stops reading undecided versions.
constexpr std::uint32_t kMaxRestartCount = 16;
// The same after this many losses to its own writer. The first ones are usually due to cache
// misses, but a body that is suspended in every execution would never commit in a shared turn.
constexpr std::uint32_t kMaxLocalLossCount = 3;
// A body whose last execution took longer does not hold the writer's lock during the next.
constexpr Duration kMaxLockedDuration = 10ms;

// Returns whether result, of a one-shot body, tells the client something about the data.
bool depends_on_data(const Result<void>& result) {
  return result || is_data_error(result.error()->code);
}

}  // namespace

Runner::~Runner() {
  const MonitorScope lock = writer_.acquire_lock();
  retry_state_ = {};
}

std::unique_ptr<TransactionRunner> Runner::create_nested_runner() {
  auto runner = std::make_unique<Runner>(services_);
  runner->parent_ = this;
  return runner;
}

RowWaiter& Runner::get_row_waiter() {
  if (!row_waiter_) row_waiter_ = std::make_unique<RowWaiter>(services_, fiber_, *this);
  return *row_waiter_;
}

std::unique_ptr<Transaction> Runner::import_snapshot(const OpenSnapshot& snapshot) {
  return std::make_unique<PageTransaction>(services_, fiber_, TransactionOptions(),
                                           Visibility::kCommitted, snapshot);
}

Result<void> Runner::run_one_shot(const TransactionOptions& options, Body body) {
  Monitor& monitor = writer_.get_monitor();
  const MonitorScope scope(monitor.is_shared() && !retry_state_.ticket ? nullptr : &monitor);
  // The rest of a loser's state is left to the client's retry.
  const bool is_replay = options.continues_transaction && retry_state_.retry_deadline;
  RetryState retry_state = is_replay ? RetryState{.priority = retry_state_.priority,
                                                  .ticket = std::move(retry_state_.ticket)}
                                     : create_retry_state(TurnKind::kShared);
  retry_state_.ticket.reset();
  // It would otherwise queue behind the transactions that wait for the turn of its parent to end.
  if (parent_ != nullptr && parent_->retry_state_.ticket) {
    retry_state.priority = parent_->retry_state_.priority;
  }
  retry_state.may_run_unlocked = monitor.is_shared();
  has_confirmed_failure_ = false;
  Result<void> result = run_with_retries(
      options, retry_state, [&](PageTransaction& transaction) { return body(transaction); });
  if (is_replay) {
    retry_state_.retry_deadline =
        result ? std::nullopt : std::optional(writer_.get_context().get_time() + kRetryWindow);
  }
  return result;
}

Result<void> Runner::confirm_reads(Transaction& transaction) {
  auto* const pages = dynamic_cast<PageTransaction*>(&transaction);
  if (pages == nullptr) return dynamic_cast<RowTransaction&>(transaction).confirm_all_reads();
  const MonitorScope lock = writer_.acquire_lock();
  ReadView& view = pages->get_view();
  if (view.is_speculative() || !TRY(wait_for_predecessors(view.get_predecessors()))) {
    return view.request_restart();
  }
  return pages->get_freshness().can_move_view() ? pages->confirm_leaves() : Result<void>();
}

bool Runner::has_tree_changed_since(TreeId tree, std::uint64_t schema_version) {
  return writer_.get_reader().has_tree_changed_since(tree, schema_version);
}

Result<void> Runner::run_prerequisite(PageBody body) {
  const MonitorScope lock = writer_.acquire_lock();
  return run_without_spilling(
      {}, {.priority = services_.scheduler.make_oldest_priority(), .kind = TurnKind::kExclusive},
      body);
}

Result<void> Runner::run_in_turn_of(const ClientFiber& fiber, PageBody body) {
  const MonitorScope lock = writer_.acquire_lock();
  const Priority priority = fiber.get_turn_priority();
  if (!services_.scheduler.has_ticket(priority)) return run_prerequisite(body);
  return run_without_spilling({}, {.priority = priority, .kind = TurnKind::kExclusive}, body);
}

Result<void> Runner::run_with_precedence(TurnKind kind, PageBody body) {
  const MonitorScope lock = writer_.acquire_lock();
  RetryState retry_state = create_retry_state(kind);
  retry_state.priority -= kPrecedence;
  return run_without_spilling({}, std::move(retry_state), body);
}

// A spill is registered by another transaction, which might queue behind this one.
Result<void> Runner::run_without_spilling(const TransactionOptions& options, RetryState retry_state,
                                          PageBody body) {
  return run_with_retries(options, retry_state, [&](PageTransaction& transaction) {
    transaction.disable_spilling();
    transaction.declare_row_turns();
    return body(transaction);
  });
}

Result<void> Runner::run_with_retries(TransactionOptions options, RetryState& retry_state,
                                      PageBody body) {
  using enum Outcome::Kind;
  const std::uint64_t arrival_round = writer_.get_next_sync_round();
  if (options.is_strong) TRY(fiber_.synchronize());

  std::uint32_t retry_count = 0;
  std::uint32_t restart_count = 0;
  std::uint32_t local_loss_count = 0;
  while (true) {
    if (retry_state.ticket) writer_.get_monitor().check_held();
    TRY(wait_for_turn(retry_state));
    // A placement or replay must not be suspended between its execution and its commit.
    if (retry_state.kind == TurnKind::kShared) TRY(exclude_validations(retry_state));
    // This precedes the snapshot, which must include the round's result.
    options.is_strong = services_.sync_points.is_complete(arrival_round);
    OpenSnapshot snapshot = TRY(fiber_.open_snapshot(
        /*includes_pending_commits=*/retry_state.kind == TurnKind::kExclusive));
    const Outcome outcome = TRY(execute_on_pages(options, retry_state, body, std::move(snapshot)));
    if (outcome.kind == kCommitted) return {};
    writer_.get_monitor().hold();
    retry_state.follows_cascade = outcome.reason.cause == AbortCause::kPredecessorAborted;
    retry_state.has_restarted |= outcome.kind == kRestarted;
    if (outcome.is_loss) ++retry_count;
    if (outcome.kind == kRestarted && ++restart_count >= kMaxRestartCount) {
      retry_state.kind = TurnKind::kExclusive;
    }
    if (outcome.kind == kUnconfirmed) TRY(fiber_.synchronize());
    if (outcome.kind == kAborted) {
      if (outcome.reason.cause == AbortCause::kNoQuorum || retry_count++ >= options.max_retries) {
        return make_loss_error(outcome);
      }
      PROBE("txn.re_executed");
      if (outcome.reason.conflicting_slot == writer_.get_slot() &&
          ++local_loss_count >= kMaxLocalLossCount) {
        retry_state.kind = TurnKind::kExclusive;
      }
      if (outcome.reason.cause == AbortCause::kWriterRecovered) TRY(fiber_.synchronize());
    }
    if (!retry_state.is_long()) record_conflict(outcome, retry_state.reads);
    if (!can_follow_winner(retry_state, outcome) && add_lost_pages(retry_state, outcome)) {
      request_turn(retry_state, kOneShotWaitTimeout);
    }
  }
}

Result<Runner::Outcome> Runner::execute_on_pages(const TransactionOptions& options,
                                                 RetryState& retry_state, PageBody body,
                                                 OpenSnapshot snapshot) {
  // The allocator reuses the memory of the previous transaction, whereas this stack is cold.
  auto transaction = std::make_unique<PageTransaction>(
      services_, fiber_, options,
      retry_state.kind == TurnKind::kShared ? Visibility::kUndecidedLeaves : Visibility::kCommitted,
      std::move(snapshot));
  const ReadView* const outer_view = fiber_.get_restartable_view();
  fiber_.set_restartable_view(&transaction->get_view());
  Result<void> result = execute_body(body, *transaction, retry_state);
  fiber_.set_restartable_view(outer_view);
  if (options.waits_for_rows && row_waiter_->has_all_turns()) transaction->declare_row_turns();
  if (result && transaction->is_plain_read() && !retry_state.ticket) return Outcome();
  // A short execution prepares its attempt, or waits for its predecessors, without the lock.
  if (transaction->is_long()) writer_.get_monitor().hold();
  if (transaction->is_long()) retry_state.kind = TurnKind::kExclusive;
  if (transaction->get_view().needs_restart()) return Outcome{.kind = Outcome::Kind::kRestarted};

  // Without an attempt, no vote round checks the reads.
  if ((!result || !transaction->has_pages()) && depends_on_data(result)) {
    if (transaction->get_view().is_speculative()) {
      retry_state.kind = TurnKind::kExclusive;
      return Outcome{.kind = Outcome::Kind::kRestarted};
    }
    if (FreshnessCheck& freshness = transaction->get_freshness();
        !freshness.get_unconfirmed_reads().empty()) {
      retry_state.ticket.reset();
      if (!TRY(freshness.confirm_leaves())) return Outcome{.kind = Outcome::Kind::kRestarted};
    }
  }
  if (!result) {
    // A replay joins the chain at once, in the same turn, whatever becomes of the predecessors.
    if ((options.is_replayed || options.waits_for_rows) && !depends_on_data(result))
      return Failure(std::move(result.error()));
    if (retry_state.has_lost_to_speculation) {
      retry_state.ticket.reset();
      return Failure(std::move(result.error()));
    }
    const auto predecessors = transaction->get_view().get_predecessors();
    transaction.reset();
    retry_state.ticket.reset();
    if (!TRY(wait_for_predecessors(predecessors)))
      return Outcome{.kind = Outcome::Kind::kRestarted};
    has_confirmed_failure_ = depends_on_data(result);
    return Failure(std::move(result.error()));
  }

  retry_state.duration = writer_.get_context().get_time() - transaction->get_start_time();
  TRY(exclude_validations(retry_state));
  PreparedAttempt prepared = TRY(transaction->prepare_attempt());
  const bool is_long = transaction->is_long();
  retry_state.has_lock_guards = transaction->has_lock_guards();
  // A schema change writes pages that other commits validate, so it often loses a vote without
  // a change of any page.
  const bool may_resubmit = prepared.attempt->speculative_reads.empty() &&
                            std::ranges::any_of(prepared.attempt->altered_trees, [](TreeId tree) {
                              return tree != kBarrierTree && tree != kUnversionedBarrierTree;
                            });
  // This releases its snapshot. It would also let spilled pages be freed (F1), but try_commit can
  // suspend before it submits their attempt, and submit it twice.
  if (!may_resubmit && !prepared.attempt->has_spilled) transaction.reset();
  writer_.get_monitor().allow_preemption();
  const auto check_overtaking = [&]() -> std::optional<Outcome> {
    // A speculation that has ended meanwhile has not checked its reads (W9).
    if (prepared.required_removal_count &&
        prepared.required_removal_count !=
            writer_.get_pipeline().get_undecided().get_removal_count()) {
      prepared.abort_cause = AbortCause::kPredecessorAborted;
    }
    if (!retry_state.may_run_unlocked || retry_state.has_restarted || is_long) return std::nullopt;
    return validate_or_rebase(prepared, retry_state.duration, options.max_retries > 0);
  };
  if (!may_resubmit) return try_commit(prepared, retry_state, check_overtaking);
  writer_.get_monitor().hold();
  if (std::optional<Outcome> outcome = check_overtaking()) return std::move(*outcome);
  return commit_pages(std::move(prepared), retry_state, options.max_retries);
}

// A short transaction loses to its own writer only if it was suspended, which a claim does not
// help.
bool Runner::can_follow_winner(const RetryState& retry_state, const Outcome& outcome) const {
  const UndecidedPages& undecided = writer_.get_pipeline().get_undecided();
  return retry_state.kind == TurnKind::kShared && retry_state.reserved_pages.empty() &&
         outcome.kind == Outcome::Kind::kAborted &&
         outcome.reason.conflicting_slot == writer_.get_slot() &&
         undecided.find_newest_write(outcome.reason.page) != nullptr &&
         undecided.find_newest_write(outcome.reason.page) ==
             undecided.find_readable_write(outcome.reason.page);
}

void Runner::record_conflict(const Outcome& outcome, std::span<const KeyRead> reads) {
  using enum ConflictTracker::SplitScope;
  if (outcome.get_lost_pages().empty()) return;
  const PageAccess* const access = outcome.find_lost_access();
  if (access == nullptr) return;
  const std::optional<Slot> slot = outcome.reason.conflicting_slot;
  // The next placement moves a generated key to a new leaf, which fails if a leaf starts at it.
  const bool moves_key = std::ranges::any_of(reads, [&](const KeyRead& read) {
    return read.tree == access->tree &&
           read.on_leaf_conflict == KeyRead::LeafConflict::kMoveToNewLeaf;
  });
  const auto scope = moves_key ? kEvenParts : kEvenPartsAndRow;
  services_.conflicts.record_conflict(*outcome.write_set, *access, slot,
                                      consumes_queue(*outcome.write_set) ? kNone : scope);
  if (slot && slot != writer_.get_slot()) services_.scheduler.record_lost_vote(access->page);
}

// On a hot page, an execution without the lock would be overtaken again and again. One that holds
// it joins the chain, but keeps every other thread from committing, so it must be short.
Result<void> Runner::execute_body(PageBody body, PageTransaction& transaction,
                                  const RetryState& retry_state) {
  const auto run_body = [&]() -> Result<void> {
    TRY(body(transaction));
    return transaction.apply_deferred_writes();
  };
  if (!retry_state.may_run_unlocked) return run_body();
  const bool keeps_lock = (retry_state.has_restarted || retry_state.ticket) &&
                          retry_state.duration <= kMaxLockedDuration;
  const MonitorScope scope(keeps_lock ? Monitor::find_held() : nullptr);
  transaction.unlock_at_yield();
  if (!retry_state.has_restarted && !keeps_lock && retry_state.kind == TurnKind::kShared) {
    transaction.enable_rebasing();
  }
  Result<void> result = run_body();
  writer_.get_monitor().allow_preemption();
  return result;
}

std::optional<Runner::Outcome> Runner::validate_or_rebase(PreparedAttempt& prepared,
                                                          Duration duration, bool may_retry) const {
  if (prepared.abort_cause) return Outcome{.kind = Outcome::Kind::kRestarted};
  const std::optional<AbortReason> reason =
      writer_.get_pipeline().validate_write_set(*prepared.attempt);
  if (!reason) return std::nullopt;
  // On one thread, a short execution would have followed its writer's attempt without a conflict.
  const bool is_loss =
      reason->conflicting_slot &&
      (reason->conflicting_slot != writer_.get_slot() || duration > kMaxLockedDuration);
  if (is_loss && !may_retry) {
    return Outcome{
        .kind = Outcome::Kind::kAborted, .write_set = prepared.attempt, .reason = *reason};
  }
  if (prepared.rebaser && prepared.rebaser->try_rebase(writer_, *prepared.attempt)) {
    return std::nullopt;
  }
  PROBE("txn.overtaken_by_thread");
  return Outcome{.kind = Outcome::Kind::kRestarted, .is_loss = is_loss};
}

}  // namespace quorate
