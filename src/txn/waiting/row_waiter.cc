#include "txn/waiting/row_waiter.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/probe.h"
#include "txn/conflict_error.h"
#include "txn/transaction_services.h"
#include "txn/waiting/wait_graph.h"

namespace quorate {
namespace {

// For replicas that vote, but neither grant nor refuse a claim (Q3). It exceeds the time in which
// a lagging writer, for whose answer they may be waiting, loses its epoch.
constexpr std::uint64_t kClaimTimeoutTicks = 500;
using Status = RowTurns::Status;

// After a wait, this many claims are placed at once, and then twice as many each time.
constexpr std::size_t kWindowAfterWait = 16;
// A release and the acknowledgement of its commit leave together, so a refusal has to last for this
// many round trips.
constexpr int kRefusalRoundCount = 2;

std::uint64_t hash_row(TreeId tree, std::string_view key) {
  return XXH3_64bits_withSeed(key.data(), key.size(), static_cast<std::uint64_t>(tree));
}

std::optional<RowMode> find_row_mode(const absl::flat_hash_map<std::uint64_t, RowMode>& modes,
                                     std::uint64_t row) {
  const auto entry = modes.find(row);
  return entry == modes.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace

RowWaiter::RowWaiter(TransactionServices& services, ClientFiber& fiber, TransactionRunner& runner)
    : services_(services), fiber_(fiber), runner_(runner) {
  const MonitorScope lock = services.writer.acquire_lock();
  owner_ = services.row_turns.create_owner();
  services.writer.get_optimistic_writes().enable_recording();
}

RowWaiter::~RowWaiter() {
  end_transaction();
}

void RowWaiter::request_row(std::uint32_t relation_id, TreeId tree, std::string_view key,
                            RowMode mode, RowRequestKind kind) {
  if (is_stopped_) return;
  const std::uint64_t row = hash_row(tree, key);
  const std::optional<RowMode> earlier_mode = find_row_mode(earlier_modes_, row);
  if (earlier_mode >= mode) return;
  const auto [entry, is_new] = request_indexes_.try_emplace(row, requests_.size());
  if (is_new) {
    requests_.push_back({row, mode, kind, relation_id, /*claim_id=*/0, earlier_mode});
    if (earlier_turn_count_ + requests_.size() > services_.limits.max_row_turn_count)
      stop_requests();
    return;
  }
  // Taking the strongest mode at once avoids the deadlock of two upgrades.
  Turn& request = requests_[entry->second];
  request.mode = std::max(request.mode, mode);
  if (request.kind == RowRequestKind::kTransient) request.kind = kind;
}

bool RowWaiter::is_refused(TreeId tree, std::string_view key) const {
  return !refused_rows_.empty() && refused_rows_.contains(hash_row(tree, key));
}

std::optional<RowMode> RowWaiter::find_mode(TreeId tree, std::string_view key) const {
  const std::uint64_t row = hash_row(tree, key);
  const auto request = request_indexes_.find(row);
  if (request != request_indexes_.end()) return requests_[request->second].mode;
  return find_row_mode(earlier_modes_, row);
}

void RowWaiter::begin_statement() {
  is_in_statement_ = true;
}

void RowWaiter::end_statement() {
  is_in_statement_ = false;
  side_effect_handler_.reset();
  discard_requests();
  refused_rows_.clear();
  statement_modes_.clear();
  for (const Turn& turn : get_statement_turns()) {
    Turn& kept = turns_[earlier_turn_count_] = turn;
    if (kept.kind == RowRequestKind::kTransient) release_claims({&kept, 1});
    if (kept.claim_id == 0) continue;
    earlier_modes_[kept.row] = kept.mode;
    ++earlier_turn_count_;
  }
  turns_.resize(earlier_turn_count_);
}

Result<void> RowWaiter::prepare_side_effect() {
  if (side_effect_handler_) return (*side_effect_handler_)();
  if (is_in_statement_ && lacks_turns()) return make_restart_error("the turns of its rows");
  return {};
}

void RowWaiter::discard_requests() {
  requests_.clear();
  request_indexes_.clear();
}

void RowWaiter::stop_requests() {
  PROBE("row_turns.stopped_requests");
  is_stopped_ = true;
  discard_requests();
}

bool RowWaiter::has_lost_epoch() const {
  return !turns_.empty() && epoch_ != services_.writer.get_epoch();
}

bool RowWaiter::lacks_turns() const {
  return has_lost_epoch() || std::ranges::any_of(requests_, [&](const Turn& request) {
           return find_row_mode(statement_modes_, request.row) < request.mode;
         });
}

void RowWaiter::adopt_requests() {
  std::vector<Turn> adopted = requests_;
  for (Turn& turn : get_statement_turns()) {
    const auto request = request_indexes_.find(turn.row);
    if (request == request_indexes_.end() || adopted[request->second].mode > turn.mode) continue;
    adopted[request->second].mode = turn.mode;
    adopted[request->second].claim_id = std::exchange(turn.claim_id, 0);
  }
  release_claims(get_statement_turns());
  turns_.resize(earlier_turn_count_);
  turns_.insert(turns_.end(), adopted.begin(), adopted.end());
}

Result<bool> RowWaiter::acquire_turns(const RowWaitOptions& options) {
  if (!lacks_turns()) {
    adopt_requests();
    return true;
  }
  const MonitorScope lock = services_.writer.acquire_lock();
  TRY(fiber_.wait_until_available());
  if (has_lost_epoch()) {
    if (!options.is_one_shot) return make_conflict_error("a recovery of this writer");
    release_claims(turns_);
  }
  if (services_.row_turns.get_claim_count() + requests_.size() >
      services_.limits.max_writer_row_turn_count) {
    stop_requests();
    return true;
  }
  epoch_ = services_.writer.get_epoch();
  adopt_requests();
  statement_modes_.clear();
  Result<bool> result = wait_for_turns(options);
  if (!result) release_claims(get_statement_turns());
  for (const Turn& turn : get_statement_turns()) {
    if (turn.claim_id != 0) statement_modes_.emplace(turn.row, turn.mode);
  }
  return result;
}

Result<bool> RowWaiter::wait_for_turns(const RowWaitOptions& options) {
  const std::span<Turn> turns = get_statement_turns();
  const Priority priority = services_.scheduler.make_priority();
  std::size_t window = turns.size();
  std::size_t placed_count = 0;
  bool has_waited = false;
  bool has_refusal = false;
  for (std::size_t index = 0; index < turns.size(); ++index) {
    if (index == placed_count) {
      TRY(fiber_.wait_until_available());
      placed_count = std::min(index + std::exchange(window, 2 * window), turns.size());
      for (Turn& turn : turns.subspan(index, placed_count - index)) {
        if (turn.claim_id != 0) continue;
        turn.claim_id = services_.row_turns.place_claim({.row = turn.row,
                                                         .mode = turn.mode,
                                                         .is_one_shot = options.is_one_shot,
                                                         .priority = priority,
                                                         .owner = owner_,
                                                         .process_id = options.process_id,
                                                         .relation_id = turn.relation_id},
                                                        waiters_);
      }
    }
    const WaitOutcome outcome = TRY(wait_for_turn(turns.subspan(index), options));
    has_refusal |= outcome == WaitOutcome::kRefused;
    if (outcome != WaitOutcome::kDelayed) continue;
    has_waited = true;
    placed_count = index + 1;
    window = kWindowAfterWait;
  }
  if (has_waited) TRY(runner_.renew_turn());
  TRY(services_.row_turns.wait_for_previous_holders(fiber_));
  return !has_refusal;
}

// Waits for the first of turns. If it is queued, the others are released, because PostgreSQL would
// not have locked their rows yet.
Result<RowWaiter::WaitOutcome> RowWaiter::wait_for_turn(std::span<Turn> turns,
                                                        const RowWaitOptions& options) {
  Turn& turn = turns.front();
  const Writer& writer = services_.writer;
  const auto get_status = [&] { return services_.row_turns.get_status(turn.claim_id); };
  const MonotonicTime start_time = writer.get_context().get_time();
  MonotonicTime search_time = start_time + options.deadlock_timeout;
  const std::uint64_t timeout_tick = writer.get_context().get_tick_count() + kClaimTimeoutTicks;
  bool is_delayed = false;
  for (Status status = get_status(); status != Status::kHeld; status = get_status()) {
    const MonotonicTime now = writer.get_context().get_time();
    if (status == Status::kLost) return make_conflict_error("a recovery of this writer");
    if (status == Status::kRequested && writer.get_context().get_tick_count() >= timeout_tick) {
      return make_no_quorum_error();
    }
    if (status == Status::kQueued && turn.kind == RowRequestKind::kConditional &&
        options.may_refuse) {
      for (int count = 0; count < kRefusalRoundCount && get_status() == Status::kQueued; ++count) {
        TRY(fiber_.synchronize());
      }
      if (get_status() != Status::kQueued) continue;
      PROBE("row_turns.refused");
      refused_rows_.insert(turn.row);
      release_claims({&turn, 1});
      return WaitOutcome::kRefused;
    }
    if (status == Status::kQueued && !std::exchange(is_delayed, true)) {
      PROBE("row_turns.waited");
      release_claims(turns.subspan(1));
      // The holder may need the pages that a retry has reserved.
      runner_.release_turn();
    }
    if (is_delayed && options.lock_timeout > Duration::zero() &&
        now - start_time >= options.lock_timeout) {
      return make_error(ErrorCode::kLockNotAvailable, "canceling statement due to lock timeout");
    }
    if (is_delayed && now >= search_time) {
      if (TRY(is_deadlock_victim(options)))
        return make_error(ErrorCode::kDeadlockDetected, "deadlock detected");
      search_time = writer.get_context().get_time() + options.deadlock_timeout;
      if (get_status() != status) continue;
    }
    // The waiters are also notified at each tick.
    TRY(fiber_.wait_interruptibly(
        waiters_, [is_woken = false]() mutable { return std::exchange(is_woken, true); }));
    TRY(fiber_.wait_until_available());
    TRY(fiber_.wait_for_quorum([&](const WriterHealth& health) {
      return get_status() == Status::kHeld ||
             health.can_commit_to(services_.row_turns.get_row_segment(turn.row));
    }));
  }
  return is_delayed ? WaitOutcome::kDelayed : WaitOutcome::kImmediate;
}

// The replicas answer at different times, so a cycle counts only if a second search finds the same
// waits.
Result<bool> RowWaiter::is_deadlock_victim(const RowWaitOptions& options) {
  const auto find_cycle = [&]() -> Result<std::vector<std::uint64_t>> {
    const auto claims = TRY(runner_.list_row_claims(/*is_contended_only=*/true));
    const MonitorScope unlocked(nullptr);
    const std::vector<LockQueue> queues = TRY(options.list_lock_queues());
    return WaitGraph(*claims, queues)
        .find_deadlock({services_.writer.get_slot(), options.process_id});
  };
  const std::vector<std::uint64_t> cycle = TRY(find_cycle());
  return !cycle.empty() && cycle == TRY(find_cycle());
}

void RowWaiter::release_claims(std::span<Turn> turns) {
  if (std::ranges::none_of(turns, [](const Turn& turn) { return turn.claim_id != 0; })) return;
  const MonitorScope lock = services_.writer.acquire_lock();
  for (Turn& turn : turns) {
    if (turn.claim_id == 0) continue;
    statement_modes_.erase(turn.row);
    services_.row_turns.release_claim(std::exchange(turn.claim_id, 0));
  }
}

void RowWaiter::roll_back_to(std::size_t turn_count) {
  if (is_in_statement_ || turn_count >= turns_.size()) return;
  release_claims(std::span(turns_).subspan(turn_count));
  for (; turns_.size() > turn_count; turns_.pop_back()) {
    const Turn& turn = turns_.back();
    if (turn.earlier_mode) {
      earlier_modes_[turn.row] = *turn.earlier_mode;
    } else {
      earlier_modes_.erase(turn.row);
    }
  }
  earlier_turn_count_ = turn_count;
}

void RowWaiter::end_transaction() {
  if (const AttemptRef attempt = std::exchange(attempt_, nullptr);
      attempt && attempt->is_undecided()) {
    std::vector<RowTurns::ClaimId> ids;
    for (Turn& turn : turns_) {
      ids.push_back(std::exchange(turn.claim_id, 0));
    }
    const MonitorScope lock = services_.writer.acquire_lock();
    services_.row_turns.release_after(attempt, std::move(ids));
  }
  release_claims(turns_);
  turns_.clear();
  earlier_turn_count_ = 0;
  earlier_modes_.clear();
  is_stopped_ = false;
  end_statement();
}

}  // namespace quorate
