// Submits an attempt and waits for its outcome.

#include <algorithm>

#include "base/probe.h"
#include "txn/feed/lane_appender.h"
#include "txn/pages/separator_sample.h"
#include "txn/runner.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

// After a cascading abort, an attempt counts as this much older. It then keeps the pages that it
// had won, although their losers have claimed them meanwhile, and does not start another cascade.
constexpr Priority kCascadeSeniority = Duration(250ms).count() * kSlotCount;
constexpr Duration kSchemaChangeTimeout = 15'000ms;
constexpr Duration kInterruptDelay = 100ms;
// A longer wait needs the writer's lock, to notice a shutdown.
constexpr Duration kUnlockedWaitTimeout = 100ms;
// A large packet is sent in steps, so the release of its claims could overtake such an attempt.
constexpr std::size_t kLargeRedoBytes = std::size_t{4} << 20U;

Failure make_unknown_outcome_error(std::string_view cause) {
  return make_error(ErrorCode::kOutcomeUnknown, "the outcome of the commit is unknown: {}", cause);
}

bool has_quorums(const WriterHealth& health, const WriteSet& write_set,
                 std::optional<Slot> winner_slot) {
  return (!winner_slot || health.has_log_quorum(*winner_slot)) &&
         std::ranges::all_of(write_set.pages, [&](const PageAccess& access) {
           return health.can_commit_to(get_segment(access.page));
         });
}

}  // namespace

Result<Runner::Outcome> Runner::try_commit(PreparedAttempt& prepared, RetryState& retry_state,
                                           absl::FunctionRef<std::optional<Outcome>()> check) {
  // A loss on a sampled page would end the reservation.
  if (retry_state.ticket) return commit_attempt(prepared, retry_state, check);
  const std::optional<PreparedAttempt> sample =
      prepare_separator_sample(services_, fiber_, prepared);
  if (!sample) return commit_attempt(prepared, retry_state, check);

  PROBE("txn.sampled_separators");
  const PagePins pins = std::move(prepared.pins);
  const std::size_t split_count = prepared.splits.size();
  std::ranges::copy(sample->splits, std::back_inserter(prepared.splits));
  std::ranges::copy(sample->attempt->pages, std::back_inserter(prepared.attempt->pages));
  std::ranges::sort(prepared.attempt->pages, {}, &PageAccess::page);
  Outcome outcome = TRY(commit_attempt(prepared, retry_state, check));
  if (outcome.kind == Outcome::Kind::kCommitted) return outcome;

  // A conflict on an inner page must not cost the load.
  const auto is_sampled = [&](PageId page) {
    return sample->attempt->find_access(page) != nullptr;
  };
  prepared.attempt = std::make_shared<Attempt>(static_cast<const WriteSet&>(*prepared.attempt));
  auto& pages = prepared.attempt->pages;
  pages.erase(std::ranges::remove_if(pages, is_sampled, &PageAccess::page).begin(), pages.end());
  prepared.splits.resize(split_count);
  outcome.write_set = prepared.attempt;
  if (std::ranges::none_of(outcome.get_lost_pages(), is_sampled)) return outcome;
  PROBE("txn.dropped_separator_sample");
  return commit_attempt(prepared, retry_state, check);
}

Result<Runner::Outcome> Runner::commit_attempt(PreparedAttempt& prepared, RetryState& retry_state,
                                               absl::FunctionRef<std::optional<Outcome>()> check) {
  using enum Outcome::Kind;
  const Attempt& attempt = *prepared.attempt;
  const Predecessors predecessors = attempt.has_writes() ? Predecessors() : attempt.predecessors;
  std::optional<Outcome> outcome;
  if (attempt.is_empty()) {
    retry_state.ticket.reset();
    if (TRY(wait_for_predecessors(predecessors))) return Outcome{.kind = kCommitted};
    prepared.abort_cause = AbortCause::kPredecessorAborted;
  }
  fiber_.submit_and_wait(attempt, [&] {
    outcome = check();
    if (!outcome) outcome = try_submit(prepared, retry_state);
    return !outcome;
  });
  if (outcome && outcome->awaits_predecessors) {
    PROBE("feed.waited_for_speculation");
    TRY(wait_for_predecessors(attempt.predecessors));
  }
  if (!outcome) {
    if (row_waiter_) row_waiter_->record_attempt(prepared.attempt);
    outcome = TRY(finish_commit(prepared.attempt, predecessors));
    if (outcome->kind != kCommitted) record_unconfirmed_loss(prepared, *outcome);
  }
  if (!outcome->get_lost_pages().empty()) {
    // Without a quorum, the winner stays undecided, and every retry would lose to it again.
    writer_.get_monitor().hold();
    TRY(fiber_.wait_for_quorum([&](const WriterHealth& health) {
      return has_quorums(health, attempt, outcome->reason.conflicting_slot);
    }));
  } else if (outcome->kind == kCommitted && !prepared.splits.empty()) {
    writer_.get_monitor().dispatch_task(
        [&maintenance = services_.maintenance, splits = std::move(prepared.splits)]() mutable {
          for (Separator& split : splits) {
            maintenance.add_separator(std::move(split));
          }
        });
  }
  return std::move(*outcome);
}

std::optional<Runner::Outcome> Runner::try_submit(PreparedAttempt& prepared,
                                                  RetryState& retry_state) {
  using enum Outcome::Kind;
  WriteSet& write_set = *prepared.attempt;
  auto ticket = std::move(retry_state.ticket);
  if (std::ranges::any_of(prepared.confirming_pages,
                          [&](PageId page) { return services_.sync_policy.is_contended(page); })) {
    return Outcome{.kind = kUnconfirmed, .write_set = prepared.attempt};
  }
  const auto refuse = [&](Outcome outcome) {
    outcome.write_set = prepared.attempt;
    record_unconfirmed_loss(prepared, outcome);
    return outcome;
  };
  if (prepared.abort_cause)
    return refuse({.kind = kAborted, .reason = {.cause = *prepared.abort_cause}});

  CHECK(write_set.has_change_record == (prepared.lane != nullptr),
        "G2: a record needs an order key");
  if (prepared.lane && may_follow_speculation(services_, write_set))
    return refuse({.kind = kRestarted, .awaits_predecessors = true});
  CHECK(retry_state.priority != 0);
  write_set.priority = retry_state.priority;
  if (!ticket || !ticket->has_timed_out() || services_.scheduler.has_held_page(write_set)) {
    std::vector<PageId> pages = services_.scheduler.find_blocked_pages(write_set, ticket.get());
    if (!pages.empty()) return refuse({.kind = kBlocked, .blocked_pages = std::move(pages)});
  }

  if (retry_state.follows_cascade) write_set.priority -= kCascadeSeniority;
  write_set.is_urgent = ticket && ticket->is_contended();
  if (prepared.lane) assign_order_key(services_, *prepared.lane, write_set);
  writer_.get_pipeline().try_submit(prepared.attempt);
  prepared.pins.release_pages();
  if (ticket &&
      (!retry_state.reserved_pages.empty() || write_set.get_redo_bytes() > kLargeRedoBytes) &&
      services_.scheduler.share_turn(*ticket, prepared.attempt)) {
    retry_state.ticket = std::move(ticket);
  }
  return std::nullopt;
}

Result<Runner::Outcome> Runner::finish_commit(const AttemptRef& attempt,
                                              const Predecessors& predecessors) {
  using enum Outcome::Kind;
  // The attempt is about to be destroyed.
  attempt->prefetch();
  const auto is_visible = [&reader = writer_.get_reader()](const AttemptRef& candidate) {
    return candidate->is_committed() && reader.is_published(*candidate);
  };
  // After a plain commit, the reply does not have to wait for the writer's lock.
  if (!is_visible(attempt) || !attempt->altered_trees.empty() ||
      !std::ranges::all_of(predecessors, is_visible, &Predecessor::attempt)) {
    writer_.get_monitor().hold();
    TRY(wait_for_commit(attempt));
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

void Runner::record_unconfirmed_loss(const PreparedAttempt& prepared, Outcome& outcome) {
  if (prepared.confirming_pages.empty()) return;
  // The next execution then needs no confirmation.
  services_.sync_points.request_round();
  for (const PageId page : outcome.get_lost_pages()) {
    if (std::ranges::count(prepared.confirming_pages, page) == 0) continue;
    PROBE("txn.lost_confirmation");
    services_.sync_policy.record_lost_confirmation(page);
    outcome.kind = Outcome::Kind::kUnconfirmed;
  }
}

// As in PostgreSQL, an interrupt that races with a healthy commit loses. One that finds the attempt
// appended has to wait, because it could not be reported as aborted.
Result<void> Runner::wait_for_commit(const AttemptRef& attempt_ref) {
  const Attempt& attempt = *attempt_ref;
  const auto has_result = [&] { return attempt.has_result(); };
  Result<void> interrupt = fiber_.wait_interruptibly(attempt.get_waiters(), has_result);
  if (!interrupt) fiber_.wait_for_outcome(attempt_ref, kInterruptDelay);
  if (attempt.is_voting()) {
    PROBE("commit.interrupted");
    writer_.get_pipeline().abort_attempt(attempt, AbortCause::kInterrupted);
    return interrupt;
  }
  fiber_.wait_with_shutdown_timeout(attempt.get_waiters(), has_result);
  if (attempt.is_committed() || attempt.is_aborted()) {
    return {};
  }
  return make_unknown_outcome_error("its log entry did not reach a quorum in time");
}

Result<bool> Runner::wait_for_predecessors(std::span<const Predecessor> predecessors) {
  for (const Predecessor& predecessor : predecessors) {
    const Attempt& attempt = *predecessor.attempt;
    if (!attempt.has_result()) fiber_.wait_for_outcome(predecessor.attempt, kUnlockedWaitTimeout);
    if (!attempt.is_committed() || !writer_.get_reader().is_published(attempt)) {
      const MonitorScope lock = writer_.acquire_lock();
      fiber_.wait_with_shutdown_timeout(attempt.get_waiters(),
                                        [&] { return attempt.has_result(); });
    }
    if (predecessor.is_stale()) return false;
    if (!attempt.is_committed()) {
      return make_error(ErrorCode::kUnavailable, "this writer's log has no quorum");
    }
  }
  return true;
}

Result<void> Runner::wait_for_schema_change(const Attempt& attempt) {
  // A slot that is closed after this round applies the change before it opens again (C2).
  const std::uint64_t round = writer_.get_sync().request_round();
  const MonotonicTime start_time = writer_.get_context().get_time();
  const auto is_acknowledged = [&] {
    return writer_.get_sync().is_complete(round) &&
           writer_.is_acknowledged_by_all(
               {.slot = writer_.get_slot(), .index = attempt.get_log_index()}, start_time);
  };
  const MonotonicTime deadline = start_time + kSchemaChangeTimeout;
  fiber_.wait_with_shutdown_timeout(writer_.get_progress_waiters(), [&] {
    return is_acknowledged() || writer_.get_context().get_time() > deadline;
  });
  if (is_acknowledged()) return {};
  return make_unknown_outcome_error("not every writer has confirmed the schema change");
}

}  // namespace quorate
