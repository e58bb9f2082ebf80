// Begins interactive transactions, and places their rows at the commit.

#include <algorithm>

#include "base/probe.h"
#include "txn/runner.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

// A bulk placement is expected to take as long as its transaction did, and at least this long.
constexpr Duration kMinBulkDuration = 25ms;
constexpr Duration kMaxIdleDuration = 500ms;

// ticket may be null.
Result<void> run_without_expiry(ContentionScheduler::Ticket* ticket,
                                absl::FunctionRef<Result<void>()> place) {
  if (ticket != nullptr) ticket->set_placing(true);
  Result<void> result = place();
  if (ticket != nullptr) ticket->set_placing(false);
  return result;
}

}  // namespace

Result<std::unique_ptr<Transaction>> Runner::begin(const TransactionOptions& options) {
  const MergeScheduler::Token registration =
      options.requires_current_data ? services_.merges.wait_for_merge(fiber_) : nullptr;
  TransactionOptions effective_options = options;
  // Under READ COMMITTED, the first statement has a round of its own.
  effective_options.is_strong |= options.requires_current_data && !options.is_read_committed &&
                                 services_.sync_policy.should_synchronize();
  if (effective_options.is_strong) TRY(fiber_.synchronize());
  signature_.clear();
  is_opening_ = options.requires_current_data && !options.is_replayed;
  may_lose_early_ = is_opening_ && !options.waits_for_rows;
  early_loss_.reset();
  counted_lock_wait_ = {};
  if (!options.is_single_query) {
    const bool has_state = options.continues_transaction && !retry_state_.retry_deadline;
    retry_state_ = has_state ? take_current_state() : take_retry_state();
    retry_state_.ticket.reset();
    retry_state_.defers_turn &= options.is_read_committed && is_opening_;
    if (!retry_state_.defers_turn) TRY(renew_turn());
  } else if (!retry_state_.retry_deadline) {
    retry_state_ = {};
  } else if (options.continues_transaction) {
    // The query has waited for a session lock, which the retry may need.
    extend_retry_window(writer_.get_context().get_time() - retry_state_.start_time);
  }

  // A turn starts once this writer's previous attempt on its pages is submitted (S8).
  effective_options.includes_pending_commits |=
      options.requires_current_data && retry_state_.ticket;
  OpenSnapshot start = TRY(fiber_.open_snapshot(effective_options.includes_pending_commits));
  retry_state_.start_time = start.start_time;
  auto transaction =
      std::make_unique<RowTransaction>(services_, fiber_, effective_options, std::move(start));
  transaction->set_lookup_observer(*this);
  return transaction;
}

Result<void> Runner::commit(std::unique_ptr<Transaction> transaction) {
  const MonitorScope lock = writer_.acquire_unshared_lock();
  RetryState retry_state = take_current_state();
  auto& rows = dynamic_cast<RowTransaction&>(*transaction);
  record_duration(rows, retry_state);
  recent_duration_ =
      std::clamp(retry_state.duration, recent_duration_ - recent_duration_ / 16, kMaxIdleDuration);
  Result<Outcome> outcome = commit_rows(rows, retry_state);
  if (!outcome) {
    if (outcome.error()->code == ErrorCode::kSerializationFailure) {
      writer_.get_monitor().hold();
      record_outdated_reads(rows, std::move(retry_state));
    }
    return Failure(std::move(outcome.error()));
  }
  if (outcome->kind == Outcome::Kind::kCommitted) return {};
  writer_.get_monitor().hold();
  record_interactive_loss(rows, std::move(retry_state), *outcome);
  return make_loss_error(*outcome);
}

void Runner::extend_retry_window(Duration wait_duration) {
  if (retry_state_.retry_deadline) *retry_state_.retry_deadline += wait_duration;
}

void Runner::record_lock_wait(Duration wait_duration) {
  if (retry_state_.retry_deadline) return;
  const Duration counted_wait = std::min(wait_duration, kMaxIdleDuration - counted_lock_wait_);
  counted_lock_wait_ += counted_wait;
  retry_state_.start_time += wait_duration - counted_wait;
}

void Runner::release_turn() {
  if (!retry_state_.ticket) return;
  const MonitorScope lock = writer_.acquire_lock();
  retry_state_.ticket.reset();
}

void Runner::request_reservation() {
  if (!std::exchange(retry_state_.has_reserved, true) && retry_state_.is_small()) {
    retry_state_.priority = services_.scheduler.make_priority();
  }
  request_turn(retry_state_, kInteractiveWaitTimeout);
}

Result<void> Runner::renew_turn() {
  if (retry_state_.pages.empty() || retry_state_.retry_deadline) return {};
  const MonitorScope lock = writer_.acquire_lock();
  if (retry_state_.ticket && !retry_state_.ticket->is_waiting()) return {};
  if (!retry_state_.ticket) {
    add_tree_leaves(retry_state_);
    request_reservation();
  }
  Result<void> result = wait_for_turn(retry_state_);
  if (!result) retry_state_.ticket.reset();
  return result;
}

bool Runner::postpone_turn(Transaction& transaction) {
  // Null for the copy of a snapshot in which a portal runs.
  auto* const rows = dynamic_cast<RowTransaction*>(&transaction);
  const auto uses_lost_page = [&](const KeyRead& read) {
    return !read.is_key_check() && std::ranges::find_first_of(read.leaves, last_lost_pages_, {},
                                                              &PageRead::page) != read.leaves.end();
  };
  if (!retry_state_.ticket || !retry_state_.may_postpone_turn || rows == nullptr ||
      !rows->can_advance_snapshot() || std::ranges::any_of(rows->get_reads(), uses_lost_page)) {
    return false;
  }
  release_turn();
  retry_state_.has_postponed_turn = true;
  return true;
}

void Runner::release_unused_turn(Transaction& transaction) {
  if (retry_state_.ticket &&
      retry_state_.matcher.detect_other_rows(dynamic_cast<RowTransaction&>(transaction).get_reads(),
                                             retry_state_.pages)) {
    release_turn();
  }
}

Result<void> Runner::reserve_search(Transaction& transaction, std::uint64_t fingerprint) {
  const auto* const rows = dynamic_cast<RowTransaction*>(&transaction);
  if (retry_state_.search_fingerprint || retry_state_.retry_deadline || rows == nullptr ||
      !rows->validates_searches()) {
    return {};
  }
  retry_state_.search_fingerprint = fingerprint;
  const MonitorScope lock = writer_.acquire_lock();
  const MonotonicTime now = writer_.get_context().get_time();
  std::optional<LostSearch> search = services_.lost_searches.take_search(fingerprint, now);
  if (!search || retry_state_.ticket) return {};
  PROBE("txn.retried_search");
  retry_state_.is_retry = retry_state_.has_lost_search = true;
  retry_state_.priority = search->priority;
  retry_state_.duration = search->duration;
  retry_state_.precedes_splits = retry_state_.is_long();
  retry_state_.pages = std::move(search->pages);
  retry_state_.splits = std::move(search->splits);
  Result<void> result = renew_turn();
  retry_state_.start_time += writer_.get_context().get_time() - now;
  return result;
}

void Runner::discard_retry_state() {
  const MonitorScope lock = writer_.acquire_lock();
  const MonotonicTime start_time = take_current_state().start_time;
  retry_state_ = create_retry_state(TurnKind::kExclusive);
  retry_state_.start_time = start_time;
}

void Runner::record_loss(Transaction& transaction) {
  const MonitorScope lock = writer_.acquire_lock();
  RetryState retry_state = take_current_state();
  auto& rows = dynamic_cast<RowTransaction&>(transaction);
  record_duration(rows, retry_state);
  // The statements after the failed one have not run, so doubling an expired turn may not suffice.
  if (retry_state.ticket && retry_state.ticket->has_expired()) {
    retry_state.duration = std::max(retry_state.duration, kMaxIdleDuration);
    // Under READ COMMITTED no attempt may have reached its commit, and shown its whole duration.
    if (rows.get_options().is_read_committed)
      retry_state.duration =
          std::max(retry_state.duration, writer_.get_context().get_time() - retry_state.start_time);
  }
  rows.mark_validated_reads();
  const std::optional<RowTransaction::LostRead> lost_read =
      early_loss_
          ? RowTransaction::LostRead{.tree = early_loss_->first, .leaf = early_loss_->second}
          : rows.get_lost_read();
  if (!lost_read) return record_outdated_reads(rows, std::move(retry_state));
  retry_state.duration = std::max(retry_state.duration, recent_duration_);
  RowPlacer placer(services_, rows);
  const std::span<const KeyRead> reads = rows.get_reads();
  const std::size_t index = lost_read->queue_read_index.value_or(reads.size());
  placer.record_conflict(lost_read->tree, lost_read->leaf,
                         index < reads.size() ? &reads[index] : nullptr);
  placer.report_lost_leaves();
  record_interactive_loss(rows, std::move(retry_state), make_conflict_outcome(placer));
}

// An idle client may be waiting for the transactions that its own turn delays, so idle time must
// not lengthen its next turn without bound.
void Runner::record_duration(RowTransaction& rows, RetryState& retry_state) const {
  const PageTransaction& pages = rows.get_pages();
  const Duration duration = writer_.get_context().get_time() - retry_state.start_time;
  retry_state.duration = !retry_state.ticket || pages.is_long()
                             ? duration
                             : std::min(duration, std::max(retry_state.duration, kMaxIdleDuration));
}

Runner::Outcome Runner::make_conflict_outcome(const RowPlacer& placer) {
  const KeyRead* const queue_read = placer.get_conflict()->queue_read;
  return {.kind = Outcome::Kind::kAborted,
          .write_set = std::make_shared<WriteSet>(placer.list_checked_leaves()),
          .reason = placer.get_conflict()->reason,
          .is_lost_search = queue_read != nullptr && queue_read->mode == ReadMode::kSkipping};
}

void Runner::record_outdated_reads(RowTransaction& rows, RetryState retry_state) {
  RowPlacer placer(services_, rows);
  placer.record_first_changed_leaf();
  record_interactive_loss(rows, std::move(retry_state),
                          placer.get_conflict() ? make_conflict_outcome(placer)
                                                : Outcome{.kind = Outcome::Kind::kUnconfirmed});
}

void Runner::record_interactive_loss(RowTransaction& rows, RetryState retry_state,
                                     const Outcome& outcome) {
  PROBE("txn.interactive_loss");
  if (!rows.has_buffered_work() && !retry_state.is_long()) record_conflict(outcome);
  // The client may retry late, on another connection or never, so no page is reserved until its
  // next transaction begins. Even then, one loss on a page that is not known to be hot is no reason
  // to.
  std::vector<PageId> lost_pages = outcome.get_lost_pages();
  if (const PageAccess* const access = lost_pages.empty() ? nullptr : outcome.find_lost_access()) {
    retry_state.matcher.record_loss(*outcome.write_set, *access);
  }
  retry_state.has_lost_search |= outcome.is_lost_search || rows.has_stale_search();
  const std::optional<std::uint64_t> signature = find_loss_signature(rows, lost_pages);
  const bool is_hot = lost_pages == last_lost_pages_ || !retry_state.pages.empty() ||
                      (signature && services_.recent_losses.has_loss(*signature)) ||
                      (!lost_pages.empty() && services_.scheduler.is_hot_page(lost_pages.front()));
  if (std::exchange(retry_state.is_retry, true) || is_hot || retry_state.is_long()) {
    add_lost_pages(retry_state, outcome);
  }
  publish_loss(retry_state, signature);
  last_lost_pages_ = std::move(lost_pages);
  retry_state.may_postpone_turn = !std::exchange(retry_state.has_postponed_turn, false);
  retry_state.matcher.start_retry();
  retry_state.retry_deadline = writer_.get_context().get_time() + kRetryWindow;
  if (const auto fingerprint = std::exchange(retry_state.search_fingerprint, {});
      fingerprint && retry_state.has_lost_search) {
    services_.lost_searches.add_search({.fingerprint = *fingerprint,
                                        .retry_deadline = *retry_state.retry_deadline,
                                        .priority = retry_state.priority,
                                        .duration = retry_state.duration,
                                        .pages = retry_state.pages,
                                        .splits = retry_state.splits});
  }
  retry_state_ = std::move(retry_state);
}

Result<Runner::Outcome> Runner::commit_rows(RowTransaction& transaction, RetryState& retry_state) {
  TRY(run_without_expiry(retry_state.ticket.get(), [&] { return transaction.finish_execution(); }));
  if (!transaction.has_buffered_work()) {
    PageTransaction& pages = transaction.get_pages();
    pages.set_change_record(transaction.get_change_record());
    if (!pages.has_pages() && !pages.is_long() && !transaction.get_changed_leaf()) return Outcome();
    writer_.get_monitor().hold();
    if (pages.has_pages()) TRY(exclude_validations(retry_state));
    PreparedAttempt prepared = TRY(pages.prepare_attempt());
    if (const std::optional<PageId> leaf = transaction.get_changed_leaf()) {
      return Outcome{.kind = Outcome::Kind::kAborted,
                     .write_set = prepared.attempt,
                     .reason = {.page = *leaf,
                                .conflicting_slot = writer_.get_reader().find_last_writer(*leaf)}};
    }
    TRY(advance_past_shared_locks(writer_, fiber_, pages.get_view(), *prepared.attempt));
    return commit_pages(std::move(prepared), retry_state, transaction.get_options().max_retries);
  }
  // The placement is a one-shot transaction, so it follows the writer's undecided attempts, and is
  // repeated after a lost vote.
  Monitor& monitor = writer_.get_monitor();

  RowPlacer placer(services_, transaction);
  TRY(run_without_expiry(retry_state.ticket.get(), [&] { return placer.load_leaves(); }));
  if (retry_state.ticket) monitor.hold();
  if (!retry_state.has_reserved && retry_state.is_small()) {
    retry_state.priority = services_.scheduler.make_priority();
  }
  RetryState placement{.priority = retry_state.priority,
                       .turn_pages = list_turn_pages(placer.get_bulk_trees()),
                       .ticket = std::move(retry_state.ticket)};
  if (!transaction.get_options().is_replayed) placement.reads = transaction.get_reads();
  if (placement.ticket && placement.ticket->has_exclusive_turn()) {
    placement.reserved_pages = retry_state.pages;
  }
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
       .is_replayed = transaction.get_options().is_replayed,
       .waits_for_rows = transaction.get_options().waits_for_rows},
      placement, [&](PageTransaction& target) -> Result<void> {
        if (may_lose_early_ && !retry_state.has_reserved) TRY(placer.check_expected_versions());
        Result<void> placed =
            run_without_expiry(placement.ticket.get(), [&] { return placer.place_rows(target); });
        const std::optional<RowPlacer::Conflict>& conflict = placer.get_conflict();
        placement.has_lost_to_speculation =
            may_lose_early_ && conflict && conflict->reason.speculation_author;
        TRY(std::move(placed));
        return write_turn_pages(target, placement.pages);
      });
  if (is_bulk) bulk_turn_policy_.record_placement(/*has_queued=*/!placement.pages.empty());
  if (result) {
    if (placement.ticket) {
      monitor.dispatch_task([ticket = std::move(placement.ticket)]() mutable { ticket.reset(); });
    }
    return Outcome{.kind = Outcome::Kind::kCommitted};
  }
  if (!placer.get_conflict() || result.error()->code != ErrorCode::kSerializationFailure) {
    return Failure(std::move(result.error()));
  }
  monitor.hold();
  retry_state.ticket = std::move(placement.ticket);
  if (!transaction.get_options().is_replayed && !retry_state.is_long()) placer.report_lost_leaves();
  return make_conflict_outcome(placer);
}

// A vote can be lost to an attempt that only validates the page, or that loses too. As long as its
// pages are unchanged, the same write set can then be submitted again.
Result<Runner::Outcome> Runner::commit_pages(PreparedAttempt prepared, RetryState& retry_state,
                                             std::uint32_t max_retries) {
  const std::vector<Separator> splits = prepared.splits;
  const PagePins pins = std::move(prepared.pins);
  const auto lane = prepared.lane;
  // An aborted attempt forgets them, but its pages still build on theirs (W3).
  const auto predecessors = prepared.attempt->predecessors;
  const auto skip_check = [] { return std::optional<Outcome>(); };
  Outcome outcome = TRY(try_commit(prepared, retry_state, skip_check));
  for (std::uint32_t retry_count = 0;
       outcome.kind == Outcome::Kind::kBlocked ||
       (outcome.kind == Outcome::Kind::kAborted && retry_count++ < max_retries);) {
    auto attempt = std::make_shared<Attempt>(*outcome.write_set);
    attempt->predecessors = predecessors;
    if (const auto reason = writer_.get_pipeline().validate_write_set(*attempt)) {
      return Outcome{
          .kind = Outcome::Kind::kAborted, .write_set = outcome.write_set, .reason = *reason};
    }
    if (!add_lost_pages(retry_state, outcome)) break;
    PROBE("txn.submitted_again");
    request_turn(retry_state, kOneShotWaitTimeout);
    TRY(wait_for_turn(retry_state));
    TRY(exclude_validations(retry_state));
    TRY(fiber_.wait_until_available());
    PreparedAttempt repeated{.attempt = std::move(attempt),
                             .pins = writer_.get_reader().create_pins(),
                             .splits = splits,
                             .lane = lane};
    outcome = TRY(try_commit(repeated, retry_state, skip_check));
  }
  return outcome;
}

}  // namespace quorate
