#include "txn/runner.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/probe.h"
#include "btree/contention_split.h"
#include "txn/conflict_error.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

// After this many restarts, a one-shot transaction stops reading undecided versions.
constexpr std::uint32_t kMaxRestartCount = 16;
// The same after this many losses to its own writer. The first ones are usually due to cache
// misses, but a body that is suspended in every execution would never commit in a shared turn.
constexpr std::uint32_t kMaxLocalLossCount = 3;
// A transaction with more pages than this claims them all after its first loss.
constexpr std::size_t kLargePageCount = 16;
// After more losses, a small one also claims the pages that it only validates.
constexpr std::uint32_t kMaxPartialLossCount = 4;
// Keeps the placement atomic. journal/bulk-loading.md has the cost of a higher limit.
constexpr std::size_t kMaxBufferedOperationCount = 16'384;
constexpr std::size_t kMaxClaimedPageCount = 32'768;
// A statement waits only for the rivals on its last reads.
constexpr std::size_t kMaxAwaitedReadCount = 32;

// Older than any waiting transaction.
constexpr Priority kPrecedence = Duration(std::chrono::hours(24)).count() * kSlotCount;
// After a cascading abort, an attempt counts as this much older. It then keeps the pages that it
// had won, although their losers have claimed them meanwhile, and does not start another cascade.
constexpr Priority kCascadeSeniority = Duration(250ms).count() * kSlotCount;

constexpr Duration kOneShotWaitTimeout = 10'000ms;
constexpr Duration kInteractiveWaitTimeout = 1000ms;
constexpr Duration kRetryWindow = 1000ms;
constexpr Duration kSchemaChangeTimeout = 15'000ms;
constexpr std::uint64_t kInterruptDelayTicks = 5;
// A body whose last execution took longer does not hold the writer's lock during the next.
constexpr Duration kMaxLockedDuration = 10ms;

// A turn lasts twice as long as the last execution did, plus the slack, up to the maximum.
constexpr Duration kTurnSlack = 10ms;
// A bulk placement is expected to take as long as its transaction did, and at least this long.
constexpr Duration kMinBulkDuration = 25ms;
constexpr Duration kMaxIdleDuration = 500ms;
constexpr Duration kMaxTurnDuration = std::chrono::minutes(2);
// An execution of this length is too expensive to lose twice. Its retry claims all its pages, and
// goes ahead even of the splits that the transactions behind it request.
constexpr Duration kLongExecutionDuration = 1000ms;

Failure make_unknown_outcome_error(std::string_view cause) {
  return make_error(ErrorCode::kOutcomeUnknown, "the outcome of the commit is unknown: {}", cause);
}

// Returns whether an execution is too long to follow undecided attempts, but its placement is not.
bool is_bufferable(const PageTransaction& pages, std::size_t write_count) {
  return pages.is_long() && pages.get_operation_count() + write_count <= kMaxBufferedOperationCount;
}

// Returns whether result, of a one-shot body, tells the client something about the data.
bool depends_on_data(const Result<void>& result) {
  return result || (result.error()->code != ErrorCode::kSerializationFailure &&
                    result.error()->code != ErrorCode::kUnavailable);
}

// Its rivals then take the same row, and write all the same pages. An entry that has a leaf to
// itself is more likely that of a hot row.
bool consumes_queue(const WriteSet& write_set) {
  return write_set.pages.size() <= kLargePageCount &&
         std::ranges::any_of(write_set.pages, [](const PageAccess& access) {
           return access.base_image && access.base_image->get_entry_count() > 1 &&
                  erases_first_entry(*access.base_image, *access.image);
         });
}

}  // namespace

Runner::~Runner() {
  const MonitorScope lock = writer_.acquire_lock();
  services_.open_writes.remove_writes(open_writes_);
  retry_state_ = {};
}

bool Runner::RetryState::is_long() const {
  return duration >= kLongExecutionDuration;
}

Runner::RetryState Runner::take_retry_state(TurnKind kind) {
  RetryState retry_state = std::exchange(retry_state_, {});
  const MonotonicTime deadline = std::exchange(retry_deadline_, MonotonicTime::min());
  if (deadline == MonotonicTime::min() || writer_.get_context().get_time() >= deadline) {
    retry_state = {.priority = services_.scheduler.make_priority()};
  }
  retry_state.kind = kind;
  return retry_state;
}

// --- Interactive transactions ---

Result<std::unique_ptr<Transaction>> Runner::begin(const TransactionOptions& options) {
  const MonitorScope lock = writer_.acquire_lock();
  TransactionOptions effective_options = options;
  effective_options.is_strong |=
      options.requires_current_data && services_.sync_policy.should_synchronize();
  if (effective_options.is_strong) TRY(fiber_.synchronize());
  RetryState retry_state = take_retry_state(TurnKind::kExclusive);
  if (retry_state.lost_leaf) {
    TRY(services_.open_writes.add_write(open_writes_, fiber_, *retry_state.lost_leaf,
                                        OpenWrites::OnRival::kWait));
  }
  if (!retry_state.pages.empty()) request_turn(retry_state, kInteractiveWaitTimeout);
  TRY(wait_for_turn(retry_state));
  TRY(fiber_.wait_until_available());
  retry_state_ = std::move(retry_state);
  return std::make_unique<RowTransaction>(services_, fiber_, effective_options);
}

Result<void> Runner::commit(std::unique_ptr<Transaction> transaction) {
  const MonitorScope lock = writer_.acquire_lock();
  RetryState retry_state = std::exchange(retry_state_, {});
  auto& rows = dynamic_cast<RowTransaction&>(*transaction);
  TRY(rows.finish_execution());
  const Outcome outcome = TRY(commit_rows(rows, retry_state));
  if (outcome.kind == Outcome::Kind::kCommitted) return {};
  return record_interactive_loss(rows, std::move(retry_state), outcome);
}

Result<void> Runner::wait_for_rivals(Transaction& transaction) {
  auto& rows = dynamic_cast<RowTransaction&>(transaction);
  open_writes_.record_activity();
  const std::span<const KeyRead> reads = rows.get_statement_reads();
  for (const KeyRead& read : reads.last(std::min(reads.size(), kMaxAwaitedReadCount))) {
    if (!read.is_row_lock() || !services_.open_writes.is_contended(read.tree)) continue;
    const MonitorScope lock = writer_.acquire_lock();
    const std::uint64_t id = rows.get_options().is_replayed
                                 ? compute_checksum(read.range.begin)
                                 : static_cast<std::uint64_t>(read.leaves.back().page);
    // The commit of a rival would wait for the end of this transaction's turn.
    TRY(services_.open_writes.add_write(
        open_writes_, fiber_, {read.tree, id},
        retry_state_.ticket ? OpenWrites::OnRival::kReplace : OpenWrites::OnRival::kWait));
    if (read.has_same_leaves(rows.get_pages().get_view())) continue;

    TRY(fiber_.wait_until_available());
    ReadView newest_view(writer_, fiber_, Visibility::kCommitted);
    newest_view.include_commits(services_.pending_commits);
    RowPlacer placer(services_, rows);
    Result<void> result = placer.check_row_lock(read, newest_view);
    if (result) continue;
    if (!placer.get_conflict()) return result;
    PROBE("txn.early_loss");
    placer.report_lost_leaves();
    retry_state_.ticket.reset();
    Outcome outcome = make_conflict_outcome(placer);
    outcome.is_early = true;
    return record_interactive_loss(rows, std::exchange(retry_state_, {}), outcome);
  }
  return {};
}

void Runner::release_rivals() {
  if (open_writes_.is_empty() && !retry_state_.ticket) return;
  const MonitorScope lock = writer_.acquire_lock();
  services_.open_writes.remove_writes(open_writes_);
  retry_state_.ticket.reset();
}

Runner::Outcome Runner::make_conflict_outcome(const RowPlacer& placer) {
  return {.kind = Outcome::Kind::kAborted,
          .write_set = std::make_shared<WriteSet>(placer.list_checked_leaves()),
          .reason = placer.get_conflict()->reason};
}

Failure Runner::record_interactive_loss(RowTransaction& rows, RetryState retry_state,
                                        const Outcome& outcome) {
  PROBE("txn.interactive_loss");
  if (!rows.has_buffered_work() && !retry_state.is_long()) record_conflict(outcome);
  // The client may retry late, on another connection or never, so no page is reserved until its
  // next transaction begins. Even then, one loss on a page that is not known to be hot is no reason
  // to.
  std::vector<PageId> lost_pages = outcome.get_lost_pages();
  if (!rows.get_options().is_replayed &&
      (std::exchange(retry_state.is_retry, true) || lost_pages == last_lost_pages_ ||
       retry_state.is_long())) {
    // Among this writer's interactive transactions, no claim is needed to go first.
    if (outcome.is_early && outcome.reason.conflicting_slot == writer_.get_slot() &&
        !retry_state.lost_leaf) {
      retry_state.lost_leaf = {outcome.find_lost_access()->tree,
                               static_cast<std::uint64_t>(outcome.reason.page)};
    } else {
      add_lost_pages(retry_state, outcome);
    }
  }
  last_lost_pages_ = std::move(lost_pages);
  retry_state_ = std::move(retry_state);
  retry_deadline_ = writer_.get_context().get_time() + kRetryWindow;
  return make_loss_error(outcome);
}

Result<Runner::Outcome> Runner::commit_rows(RowTransaction& transaction, RetryState& retry_state) {
  PageTransaction& pages = transaction.get_pages();
  // An idle client may be waiting for the transactions that its own turn delays, so idle time must
  // not lengthen its next turn without bound.
  const Duration duration = writer_.get_context().get_time() - pages.get_start_time();
  retry_state.duration = !retry_state.ticket || pages.is_long()
                             ? duration
                             : std::min(duration, std::max(retry_state.duration, kMaxIdleDuration));
  if (!transaction.has_buffered_work()) {
    return commit_pages(TRY(pages.prepare_attempt()), retry_state,
                        transaction.get_options().max_retries);
  }
  // The placement is a one-shot transaction, so it follows the writer's undecided attempts, and is
  // repeated after a lost vote.
  Monitor& monitor = writer_.get_monitor();
  if (monitor.is_shared() && !retry_state.ticket) Monitor::exchange_held(nullptr);
  RowPlacer placer(services_, transaction);
  TRY(placer.load_leaves());
  RetryState placement{.priority = retry_state.priority,
                       .turn_pages = list_turn_pages(placer.get_writes()),
                       .ticket = std::move(retry_state.ticket)};
  const bool is_bulk = !placement.turn_pages.empty();
  placement.may_run_unlocked = monitor.is_shared() && !is_bulk;
  if (is_bulk) monitor.hold();
  if (is_bulk && bulk_turn_policy_.should_queue() && !placement.ticket) {
    placement.pages = placement.turn_pages;
    placement.duration = std::max(retry_state.duration, kMinBulkDuration);
    if (!placer.is_atomic()) placement.kind = TurnKind::kExclusive;
    request_turn(placement, kOneShotWaitTimeout);
  }
  Result<void> result = run_with_retries(
      {.requires_current_data = transaction.get_pages().get_freshness().is_unconfirmed(),
       .max_retries = transaction.get_options().max_retries,
       .is_replayed = transaction.get_options().is_replayed},
      placement, [&](PageTransaction& target) -> Result<void> {
        TRY(placer.place_rows(target));
        return write_turn_pages(target, placement.pages);
      });
  if (is_bulk) bulk_turn_policy_.record_placement(/*has_queued=*/!placement.pages.empty());
  if (result) return Outcome{.kind = Outcome::Kind::kCommitted};
  if (!placer.get_conflict() || result.error()->code != ErrorCode::kSerializationFailure) {
    return Failure(std::move(result.error()));
  }
  retry_state.ticket = std::move(placement.ticket);
  if (!retry_state.is_long()) placer.report_lost_leaves();
  return make_conflict_outcome(placer);
}

// A vote can be lost to an attempt that only validates the page, or that loses too. As long as its
// pages are unchanged, the same write set can then be submitted again.
Result<Runner::Outcome> Runner::commit_pages(PreparedAttempt prepared, RetryState& retry_state,
                                             std::uint32_t max_retries) {
  const std::vector<Separator> splits = prepared.splits;
  const PagePins pins = std::move(prepared.pins);
  Outcome outcome = TRY(try_commit(std::move(prepared), retry_state));
  for (std::uint32_t retry_count = 0;
       outcome.kind == Outcome::Kind::kBlocked ||
       (outcome.kind == Outcome::Kind::kAborted && retry_count++ < max_retries);) {
    if (const auto reason = writer_.get_pipeline().validate_write_set(*outcome.write_set)) {
      return Outcome{
          .kind = Outcome::Kind::kAborted, .write_set = outcome.write_set, .reason = *reason};
    }
    if (!add_lost_pages(retry_state, outcome)) break;
    PROBE("txn.submitted_again");
    request_turn(retry_state, kOneShotWaitTimeout);
    TRY(wait_for_turn(retry_state));
    TRY(fiber_.wait_until_available());
    outcome = TRY(try_commit({.attempt = std::make_shared<Attempt>(*outcome.write_set),
                              .pins = writer_.get_reader().create_pins(),
                              .splits = splits},
                             retry_state));
  }
  return outcome;
}

// --- One-shot transactions ---

Result<void> Runner::run_one_shot(const TransactionOptions& options, Body body) {
  Monitor& monitor = writer_.get_monitor();
  const MonitorScope scope(monitor.is_shared() && !retry_state_.ticket ? nullptr : &monitor);
  RetryState retry_state = take_retry_state(TurnKind::kShared);
  retry_state.may_run_unlocked = monitor.is_shared();
  return run_with_retries(
      options, retry_state, [&](PageTransaction& transaction) { return body(transaction); },
      options.requires_current_data && options.max_retries > 0 ? std::optional(body)
                                                               : std::nullopt);
}

Result<void> Runner::run_with_precedence(TurnKind kind, PageBody body) {
  const MonitorScope lock = writer_.acquire_lock();
  RetryState retry_state = take_retry_state(kind);
  retry_state.priority -= kPrecedence;
  return run_without_spilling({}, std::move(retry_state), body);
}

// A spill is registered by another transaction, which might queue behind this one.
Result<void> Runner::run_without_spilling(const TransactionOptions& options, RetryState retry_state,
                                          PageBody body) {
  return run_with_retries(options, retry_state, [&](PageTransaction& transaction) {
    transaction.disable_spilling();
    return body(transaction);
  });
}

Result<void> Runner::run_with_retries(TransactionOptions options, RetryState& retry_state,
                                      PageBody body, std::optional<Body> row_body) {
  using enum Outcome::Kind;
  const std::uint64_t arrival_round = writer_.get_next_sync_round();
  if (options.is_strong) TRY(fiber_.synchronize());
  options.includes_pending_commits = true;
  std::uint32_t retry_count = 0;
  std::uint32_t restart_count = 0;
  std::uint32_t local_loss_count = 0;
  while (true) {
    const bool is_buffered = row_body && buffers_long_transactions_;
    std::optional<OpenSnapshot> snapshot;
    if (!is_buffered && !writer_.get_monitor().is_held()) {
      TRY(fiber_.get_interrupt());
      snapshot = writer_.get_reader().try_open_published_snapshot();
    }
    if (!snapshot) {
      writer_.get_monitor().hold();
      if (is_buffered && !writer_.get_sync().is_complete(arrival_round)) TRY(fiber_.synchronize());
      TRY(wait_for_turn(retry_state));
      TRY(fiber_.wait_until_available());
      options.is_strong = writer_.get_sync().is_complete(arrival_round);
      if (!is_buffered) snapshot = writer_.get_reader().open_snapshot();
    }
    const Outcome outcome =
        TRY(is_buffered ? execute_buffered(options, retry_state, *row_body)
                        : execute_on_pages(options, retry_state, body, std::move(*snapshot)));
    if (outcome.kind == kCommitted) return {};
    retry_state.follows_cascade = outcome.reason.cause == AbortCause::kPredecessorAborted;
    retry_state.has_restarted |= outcome.kind == kRestarted;
    if (outcome.kind == kRestarted && ++restart_count >= kMaxRestartCount) {
      retry_state.kind = TurnKind::kExclusive;
    }
    if (outcome.kind == kUnconfirmed) TRY(fiber_.synchronize());
    if (outcome.kind == kAborted) {
      if (outcome.reason.cause == AbortCause::kNoQuorum || retry_count++ == options.max_retries) {
        return make_loss_error(outcome);
      }
      PROBE("txn.re_executed");
      if (outcome.reason.conflicting_slot == writer_.get_slot() &&
          ++local_loss_count >= kMaxLocalLossCount) {
        retry_state.kind = TurnKind::kExclusive;
      }
      if (outcome.reason.cause == AbortCause::kWriterRecovered) TRY(fiber_.synchronize());
    }
    if (!retry_state.is_long()) record_conflict(outcome);
    if (is_buffered) {
      row_body.reset();
    } else if (row_body && retry_state.is_bufferable) {
      buffers_long_transactions_ = true;
      retry_state.ticket.reset();
      continue;
    }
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
  Result<void> result = execute_body(body, *transaction, retry_state);
  if (result && transaction->is_plain_read() && !retry_state.ticket) return Outcome();
  // An ordinary execution prepares its attempt before it takes the lock.
  if (!result || !transaction->has_pages() || !transaction->can_prepare_without_lock() ||
      transaction->get_view().needs_restart()) {
    writer_.get_monitor().hold();
  }
  if (transaction->is_long()) retry_state.kind = TurnKind::kExclusive;
  retry_state.is_bufferable = is_bufferable(*transaction, /*write_count=*/0);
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
    if (options.is_replayed && !depends_on_data(result)) return Failure(std::move(result.error()));
    const auto predecessors = transaction->get_view().get_predecessors();
    transaction.reset();
    retry_state.ticket.reset();
    if (!TRY(wait_for_predecessors(predecessors)))
      return Outcome{.kind = Outcome::Kind::kRestarted};
    return Failure(std::move(result.error()));
  }

  retry_state.duration = writer_.get_context().get_time() - transaction->get_start_time();
  PreparedAttempt prepared = TRY(transaction->prepare_attempt());
  const bool is_long = transaction->is_long();
  // Its snapshot is not retained during the commit.
  transaction.reset();
  writer_.get_monitor().allow_preemption();
  writer_.get_monitor().hold();
  if (retry_state.may_run_unlocked && !retry_state.has_restarted && !is_long &&
      !validate_or_rebase(prepared)) {
    PROBE("txn.overtaken_by_thread");
    return Outcome{.kind = Outcome::Kind::kRestarted};
  }
  prepared.rebaser.reset();
  return try_commit(std::move(prepared), retry_state);
}

// A long execution cannot follow undecided attempts, and would need its pages to itself. Placing
// its rows afterwards is short, so long transactions that share only leaves run side by side.
Result<Runner::Outcome> Runner::execute_buffered(TransactionOptions options,
                                                 RetryState& retry_state, Body body) {
  PROBE("txn.buffered_one_shot");
  options.is_replayed = true;
  RowTransaction transaction(services_, fiber_, options);
  Result<void> result = [&] {
    const MonitorScope unlock(nullptr);
    return body(transaction);
  }();
  if (result) result = transaction.finish_execution();
  buffers_long_transactions_ =
      transaction.has_buffered_work() &&
      is_bufferable(transaction.get_pages(), transaction.get_writes().get_write_count());
  if (transaction.get_pages().get_view().needs_restart()) {
    return Outcome{.kind = Outcome::Kind::kRestarted};
  }
  TRY(std::move(result));
  return commit_rows(transaction, retry_state);
}

// A short transaction loses to its own writer only if it was suspended, which a claim does not
// help.
bool Runner::can_follow_winner(const RetryState& retry_state, const Outcome& outcome) const {
  const UndecidedPages& undecided = writer_.get_pipeline().get_undecided();
  return retry_state.kind == TurnKind::kShared && outcome.kind == Outcome::Kind::kAborted &&
         outcome.reason.conflicting_slot == writer_.get_slot() &&
         undecided.find_newest_write(outcome.reason.page) != nullptr &&
         undecided.find_newest_write(outcome.reason.page) ==
             undecided.find_readable_write(outcome.reason.page);
}

void Runner::record_conflict(const Outcome& outcome) {
  if (outcome.get_lost_pages().empty()) return;
  const PageAccess* const access = outcome.find_lost_access();
  if (access == nullptr) return;
  const std::optional<Slot> slot = outcome.reason.conflicting_slot;
  services_.conflicts.record_conflict(*access, slot,
                                      /*may_split=*/!consumes_queue(*outcome.write_set));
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

bool Runner::validate_or_rebase(PreparedAttempt& prepared) const {
  if (prepared.abort_cause) return false;
  return !writer_.get_pipeline().validate_write_set(*prepared.attempt) ||
         (prepared.rebaser && prepared.rebaser->try_rebase(writer_, *prepared.attempt));
}

// --- Committing ---

Result<Runner::Outcome> Runner::try_commit(PreparedAttempt&& prepared, RetryState& retry_state) {
  SyncPolicy& policy = services_.sync_policy;
  if (std::ranges::any_of(prepared.confirming_pages,
                          [&](PageId page) { return policy.is_contended(page); })) {
    retry_state.ticket.reset();
    return Outcome{.kind = Outcome::Kind::kUnconfirmed, .write_set = prepared.attempt};
  }
  Outcome outcome = TRY(submit(prepared, retry_state));
  if (outcome.kind == Outcome::Kind::kCommitted) {
    for (Separator& split : prepared.splits) {
      services_.maintenance.add_separator(std::move(split));
    }
  } else if (!prepared.confirming_pages.empty()) {
    // The next execution then needs no confirmation.
    services_.sync_points.request_point();
    for (const PageId page : outcome.get_lost_pages()) {
      if (std::ranges::count(prepared.confirming_pages, page) == 0) continue;
      PROBE("txn.lost_confirmation");
      policy.record_lost_confirmation(page);
      outcome.kind = Outcome::Kind::kUnconfirmed;
    }
  }
  return outcome;
}

Result<Runner::Outcome> Runner::submit(PreparedAttempt& prepared, RetryState& retry_state) {
  using enum Outcome::Kind;
  WriteSet& write_set = *prepared.attempt;
  auto ticket = std::move(retry_state.ticket);
  const auto predecessors = write_set.predecessors;
  if (write_set.is_empty()) {
    ticket.reset();
    if (TRY(wait_for_predecessors(predecessors))) return Outcome{.kind = kCommitted};
    prepared.abort_cause = AbortCause::kPredecessorAborted;
  }
  if (prepared.abort_cause) {
    return Outcome{.kind = kAborted,
                   .write_set = prepared.attempt,
                   .reason = {.cause = *prepared.abort_cause}};
  }
  write_set.priority = retry_state.priority;
  if (!ticket || !ticket->has_timed_out() || services_.scheduler.has_held_page(write_set)) {
    std::vector<PageId> pages = services_.scheduler.find_blocked_pages(write_set);
    if (!pages.empty()) {
      return Outcome{
          .kind = kBlocked, .write_set = prepared.attempt, .blocked_pages = std::move(pages)};
    }
  }

  if (retry_state.follows_cascade) write_set.priority -= kCascadeSeniority;
  write_set.is_urgent = ticket && ticket->is_contended();
  const AttemptRef attempt = writer_.get_pipeline().try_submit(std::move(prepared.attempt));
  prepared.pins.release_pages();
  services_.pending_commits.add(attempt);
  ticket.reset();
  const auto is_visible = [&reader = writer_.get_reader()](const AttemptRef& candidate) {
    return candidate->is_committed() && reader.is_published(*candidate);
  };
  // After a plain commit, the reply does not have to wait for the writer's lock.
  const auto is_finished = [&] {
    // It is about to be destroyed.
    attempt->prefetch();
    return is_visible(attempt) && std::ranges::all_of(predecessors, is_visible) &&
           attempt->altered_trees.empty() && prepared.splits.empty();
  };
  if (attempt->has_result() || !fiber_.wait_and_unlock_if(attempt->get_waiters(), is_finished)) {
    TRY(wait_for_commit(*attempt));
    if (attempt->is_aborted()) {
      return Outcome{.kind = kAborted, .write_set = attempt, .reason = attempt->get_abort_reason()};
    }
    if (!TRY(wait_for_predecessors(predecessors))) {
      return Outcome{.kind = kAborted,
                     .write_set = attempt,
                     .reason = {.cause = AbortCause::kPredecessorAborted}};
    }
  }
  if (!attempt->pages.empty()) services_.conflicts.record_commit();
  if (!attempt->altered_trees.empty()) TRY(wait_for_schema_change(*attempt));
  return Outcome{.kind = kCommitted};
}

// As in PostgreSQL, an interrupt that races with a healthy commit loses. One that finds the attempt
// appended has to wait, because it could not be reported as aborted.
Result<void> Runner::wait_for_commit(const Attempt& attempt) {
  const auto has_result = [&] { return attempt.has_result(); };
  Result<void> interrupt = fiber_.wait_interruptibly(attempt.get_waiters(), has_result);
  if (!interrupt) fiber_.wait_for_outcome(attempt, kInterruptDelayTicks);
  if (attempt.is_voting()) {
    PROBE("commit.interrupted");
    writer_.get_pipeline().abort_attempt(attempt, AbortCause::kInterrupted);
    return interrupt;
  }
  fiber_.wait_until(attempt.get_waiters(), has_result);
  if (attempt.is_committed() || attempt.is_aborted()) {
    return {};
  }
  return make_unknown_outcome_error("its log entry did not reach a quorum in time");
}

Result<bool> Runner::wait_for_predecessors(std::span<const AttemptRef> predecessors) {
  for (const AttemptRef& predecessor : predecessors) {
    fiber_.wait_until(predecessor->get_waiters(), [&] { return predecessor->has_result(); });
    if (predecessor->is_aborted()) return false;
    if (!predecessor->is_committed()) {
      return make_error(ErrorCode::kUnavailable, "this writer's log has no quorum");
    }
  }
  return true;
}

Result<void> Runner::wait_for_schema_change(const Attempt& attempt) {
  // A slot that is closed after this round applies the change before it opens again (C2).
  const std::uint64_t round = writer_.get_sync().request_round();
  const auto is_acknowledged = [&] {
    return writer_.get_sync().is_complete(round) &&
           writer_.is_acknowledged_by_all(
               {.slot = writer_.get_slot(), .index = attempt.get_log_index()});
  };
  const MonotonicTime deadline = writer_.get_context().get_time() + kSchemaChangeTimeout;
  fiber_.wait_until(writer_.get_progress_waiters(), [&] {
    return is_acknowledged() || writer_.get_context().get_time() > deadline;
  });
  if (is_acknowledged()) return {};
  return make_unknown_outcome_error("not every writer has confirmed the schema change");
}

// --- Losing ---

bool Runner::add_lost_pages(RetryState& retry_state, const Outcome& outcome) {
  const std::vector<PageId> lost_pages = outcome.get_lost_pages();
  if (lost_pages.empty()) return false;
  std::vector<PageId>& pages = retry_state.pages;
  // A split may have moved its rows since an earlier loss.
  std::erase_if(pages,
                [&](PageId page) { return outcome.write_set->find_access(page) == nullptr; });
  if (outcome.kind == Outcome::Kind::kAborted && !std::ranges::includes(pages, lost_pages)) {
    ++retry_state.loss_count;
  }
  std::ranges::copy(lost_pages, std::back_inserter(pages));
  std::ranges::copy(retry_state.turn_pages, std::back_inserter(pages));
  if (retry_state.is_long() && !std::exchange(retry_state.precedes_splits, true)) {
    retry_state.kind = TurnKind::kExclusive;
    retry_state.priority -= 2 * kPrecedence;
  }
  // A transaction that keeps losing may do so on a different page each time.
  const bool is_large = outcome.write_set->pages.size() > kLargePageCount;
  std::uint32_t tolerated_loss_count = is_large ? 0 : 1;
  if (!retry_state.turn_pages.empty()) tolerated_loss_count = 2;
  if (retry_state.is_long() || retry_state.loss_count > tolerated_loss_count ||
      consumes_queue(*outcome.write_set)) {
    // A page that every writer validates, such as the parent of a foreign key, may never change.
    const bool claims_validated_pages =
        is_large || retry_state.is_long() || retry_state.loss_count > kMaxPartialLossCount;
    for (const PageAccess& access : outcome.write_set->pages) {
      if (access.kind == RecordKind::kRead && !claims_validated_pages) continue;
      if (!access.is_private && pages.size() < kMaxClaimedPageCount) pages.push_back(access.page);
    }
  }
  std::ranges::sort(pages);
  pages.erase(std::ranges::unique(pages).begin(), pages.end());
  retry_state.validated_pages.clear();
  std::ranges::copy_if(pages, std::back_inserter(retry_state.validated_pages), [&](PageId page) {
    const PageAccess* const access = outcome.write_set->find_access(page);
    return retry_state.kind == TurnKind::kShared && access != nullptr &&
           access->kind == RecordKind::kRead;
  });
  return true;
}

void Runner::request_turn(RetryState& retry_state, Duration timeout) {
  retry_state.ticket.reset();
  retry_state.ticket = services_.scheduler.enqueue(
      {.priority = retry_state.priority,
       .kind = retry_state.kind,
       .pages = retry_state.pages,
       .validated_pages = retry_state.validated_pages,
       .wait_timeout = timeout + std::min(2 * retry_state.duration, kMaxTurnDuration),
       .turn_duration = std::min(2 * retry_state.duration + kTurnSlack, kMaxTurnDuration)});
}

Result<void> Runner::wait_for_turn(const RetryState& retry_state) {
  if (!retry_state.ticket) return {};
  return fiber_.wait_interruptibly(retry_state.ticket->get_waiters(),
                                   [&] { return !retry_state.ticket->is_waiting(); });
}

Failure Runner::make_loss_error(const Outcome& outcome) const {
  const AbortReason reason = outcome.kind == Outcome::Kind::kBlocked
                                 ? AbortReason{.page = outcome.blocked_pages.front(),
                                               .conflicting_slot = writer_.get_slot()}
                                 : outcome.reason;
  switch (reason.cause) {
    case AbortCause::kNoQuorum:
      return make_error(ErrorCode::kUnavailable, "no write quorum; nothing was written");
    case AbortCause::kPredecessorAborted:
      return make_conflict_error("the abort of a transaction that this one followed");
    case AbortCause::kSchemaChanged:
      return make_conflict_error("a concurrent schema change");
    case AbortCause::kMembershipChanged:
      return make_conflict_error("a change of the cluster's membership");
    case AbortCause::kWriterRecovered:
      return make_conflict_error("a recovery of this writer");
    case AbortCause::kInterrupted:
    case AbortCause::kPageConflict:
      break;
  }
  const PageAccess* const access = outcome.find_lost_access();
  const std::string conflicting_writer = writer_.get_writer_name(reason.conflicting_slot);
  return make_conflict_error(
      fmt::format("concurrent update of {} on {}",
                  access != nullptr && describe_tree_ ? describe_tree_(access->tree) : "a page",
                  conflicting_writer.empty() ? "an unknown writer" : conflicting_writer));
}

std::vector<PageId> Runner::Outcome::get_lost_pages() const {
  if (kind == Kind::kBlocked) return blocked_pages;
  if (kind == Kind::kAborted && reason.cause == AbortCause::kPageConflict) return {reason.page};
  return {};
}

const PageAccess* Runner::Outcome::find_lost_access() const {
  const PageId page = kind == Kind::kBlocked ? blocked_pages.front() : reason.page;
  const PageAccess* const access = write_set->find_access(page);
  return access == nullptr || access->is_private ? nullptr : access;
}

}  // namespace quorate
