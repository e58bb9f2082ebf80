#include "txn/waiting/row_waiter.h"

#include <absl/cleanup/cleanup.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/probe.h"
#include "txn/conflict_error.h"
#include "txn/transaction_services.h"
#include "txn/waiting/wait_graph.h"
#include "txn/waiting/waiting_statement.h"

namespace quorate {
namespace {

using Status = RowTurns::Status;

// For replicas that vote, but neither grant nor refuse a claim (Q3). It exceeds the time in which
// a lagging writer, for whose answer they may be waiting, loses its epoch.
constexpr std::uint64_t kClaimTimeoutTicks = 500;
// After a wait, this many claims are placed at once, and then twice as many each time.
constexpr std::size_t kWindowAfterWait = 16;
// A conditional request that no writer has confirmed to be in conflict is refused after this time.
constexpr Duration kRefusalTimeout = std::chrono::milliseconds(500);

std::uint64_t hash_row(TreeId tree, std::string_view key) {
  return XXH3_64bits_withSeed(key.data(), key.size(), static_cast<std::uint64_t>(tree));
}

std::optional<RowMode> find_row_mode(const absl::flat_hash_map<std::uint64_t, RowMode>& modes,
                                     std::uint64_t row) {
  const auto entry = modes.find(row);
  return entry == modes.end() ? std::nullopt : std::optional(entry->second);
}

// Returns the index of the weakest of claims that has at least mode, or their number.
std::size_t find_claim_index(std::span<const std::uint64_t> claims, RowMode mode) {
  auto index = static_cast<std::size_t>(mode);
  while (index < claims.size() && claims[index] == 0)
    ++index;
  return index;
}

}  // namespace

RowWaiter::RowWaiter(TransactionServices& services, ClientFiber& fiber, TransactionRunner& runner)
    : services_(services), fiber_(fiber), runner_(runner) {
  const MonitorScope lock = services.writer.acquire_lock();
  owner_ = services.row_turns.create_owner();
  fiber.set_row_waiter(this);
  services.writer.get_optimistic_writes().enable_recording();
}

RowWaiter::~RowWaiter() {
  end_transaction();
}

// --- Requests ---

void RowWaiter::request_row(std::uint32_t relation_id, TreeId tree, std::string_view key,
                            RowMode mode, RowRequestKind kind) {
  using enum RowRequestKind;
  if (is_stopped_) return;
  has_row_lock_ |= mode > RowMode::kKeyShare && (kind == kHeld || kind == kConditional);
  const std::uint64_t row = hash_row(tree, key);
  if (find_row_mode(earlier_modes_, row) >= mode) return;
  const auto [entry, is_new] = request_indexes_.try_emplace(row, requests_.size());
  std::optional<std::size_t> previous_index;
  if (!is_new) {
    Request& previous = requests_[entry->second];
    // Taking the stronger mode at the earlier position avoids the deadlock of two upgrades. Without
    // a conflict between the two modes there is none, and the order of the locks matters.
    const bool strengthens_previous = entry->second >= granted_count_ && kind != kConditional &&
                                      previous.kind != kConditional &&
                                      are_in_conflict(previous.mode, mode);
    if (mode <= previous.mode || strengthens_previous) {
      previous.mode = std::max(previous.mode, mode);
      if (previous.kind == kTransient && kind != kTransient) previous.kind = kHeld;
      return;
    }
    if (has_volatile_keys_ && previous.kind == kNewKey && kind == kHeld) kind = kNewKey;
    previous_index = std::exchange(entry->second, requests_.size());
  }
  requests_.push_back({.row = row,
                       .mode = mode,
                       .kind = kind,
                       .relation_id = relation_id,
                       .lock_timeout = get_options_().lock_timeout,
                       .previous_index = previous_index});
  if (turns_.size() + requests_.size() > services_.limits.max_row_turn_count) stop_requests();
}

Result<bool> RowWaiter::try_request_row(std::uint32_t relation_id, TreeId tree,
                                        std::string_view key, RowMode mode) {
  const std::size_t index = requests_.size();
  request_row(relation_id, tree, key, mode,
              is_in_statement_ ? RowRequestKind::kConditional : RowRequestKind::kHeld);
  // A one-shot transaction is executed again anyway, and saves a round trip for each free row.
  const bool is_deferred = statement_ == nullptr && wait_handler_count_ == 0 && !has_refusal_;
  if (requests_.size() <= index || !is_in_statement_ || is_deferred) return true;
  if (!is_refused(requests_.back())) {
    Result<bool> is_granted = claim_requested_rows();
    // A cursor can buffer the error, and its statement then claims the remaining requests.
    if (!is_granted) withdraw_requests(index);
    if (TRY(std::move(is_granted))) return true;
    if (granted_count_ < index) return make_restart_error("the refusal of an earlier row");
  }
  has_recent_refusal_ = true;
  withdraw_requests(index);
  return false;
}

bool RowWaiter::is_refused(const Request& request) const {
  const std::optional<RowMode> mode = find_row_mode(refused_modes_, request.row);
  return request.kind == RowRequestKind::kConditional && mode && *mode <= request.mode &&
         find_claim(request) == 0;
}

void RowWaiter::withdraw_requests(std::size_t request_count) {
  for (; requests_.size() > request_count; requests_.pop_back()) {
    const Request& request = requests_.back();
    if (request.has_new_claim) --new_claim_count_;
    if (request.previous_index) {
      request_indexes_[request.row] = *request.previous_index;
    } else {
      request_indexes_.erase(request.row);
    }
    const auto entry = claims_.find(request.row);
    if (entry == claims_.end()) continue;
    std::span<ClaimId> unused = entry->second;
    if (request.previous_index) {
      const std::size_t index = find_claim_index(unused, requests_[*request.previous_index].mode);
      unused = unused.subspan(std::min(index + 1, unused.size()));
    }
    release_claims(unused);
    std::ranges::fill(unused, 0);
    if (entry->second == RowClaims()) claims_.erase(entry);
  }
  granted_count_ = std::min(granted_count_, requests_.size());
}

std::optional<RowMode> RowWaiter::find_mode(TreeId tree, std::string_view key) const {
  const std::uint64_t row = hash_row(tree, key);
  const auto request = request_indexes_.find(row);
  if (request != request_indexes_.end()) return requests_[request->second].mode;
  return find_row_mode(earlier_modes_, row);
}

void RowWaiter::discard_requests() {
  requests_.clear();
  request_indexes_.clear();
  granted_count_ = new_claim_count_ = 0;
  has_row_lock_ = has_failed_wait_ = has_recent_refusal_ = false;
}

void RowWaiter::stop_requests() {
  PROBE("row_turns.stopped_requests");
  is_stopped_ = true;
  discard_requests();
}

// --- Statements ---

void RowWaiter::begin_statement(WaitingStatement* statement) {
  is_in_statement_ = true;
  statement_ = statement;
}

void RowWaiter::end_statement() {
  is_in_statement_ = has_refusal_ = has_volatile_keys_ = false;
  statement_ = nullptr;
  for (const Request& request : requests_) {
    const auto entry = claims_.find(request.row);
    const std::optional<RowMode> earlier_mode = find_row_mode(earlier_modes_, request.row);
    if (request.kind == RowRequestKind::kTransient || entry == claims_.end() ||
        earlier_mode >= request.mode) {
      continue;
    }
    const std::size_t index = find_claim_index(entry->second, request.mode);
    if (index == entry->second.size()) continue;
    turns_.push_back({request.row, std::exchange(entry->second.at(index), 0), earlier_mode});
    earlier_modes_[request.row] = static_cast<RowMode>(index);
  }
  retain_claims(0);
  discard_requests();
  refused_modes_.clear();
}

Result<void> RowWaiter::run_nested_statement(absl::FunctionRef<Result<void>()> execute) {
  // The routine may be polling for a row.
  refused_modes_.clear();
  Result<void> result =
      statement_ == nullptr ? execute() : statement_->run_nested_statement(execute);
  // An error on the data can depend on the holder of a row too.
  if (wait_handler_count_ > 0 && !has_failed_wait_ &&
      (result || is_data_error(result.error()->code))) {
    TRY(acquire_requested_turns());
  }
  return result;
}

Result<void> RowWaiter::run_with_wait_handler(absl::FunctionRef<Result<void>()> execute) {
  // Each statement of the block then waits before it ends.
  if (!is_in_statement_) return execute();
  // The handler does not apply to the rows before its block.
  TRY(acquire_requested_turns());
  ++wait_handler_count_;
  const absl::Cleanup leave_block = [this] { --wait_handler_count_; };
  return execute();
}

Result<void> RowWaiter::prepare_side_effect() {
  if (statement_ != nullptr) return statement_->prepare_side_effect();
  if (is_in_statement_ && has_unconfirmed_turns())
    return make_restart_error("the turns of its rows");
  return {};
}

Result<void> RowWaiter::suspend_repetition() {
  return statement_ == nullptr ? Result<void>() : statement_->suspend_repetition();
}

Result<void> RowWaiter::require_current_snapshot() const {
  return statement_ == nullptr ? Result<void>() : statement_->require_current_snapshot();
}

// --- Claims ---

bool RowWaiter::has_lost_epoch() const {
  return (!turns_.empty() || !claims_.empty()) && epoch_ != services_.writer.get_epoch();
}

RowWaiter::ClaimId RowWaiter::find_claim(const Request& request) const {
  const auto entry = claims_.find(request.row);
  if (entry == claims_.end()) return 0;
  const std::size_t index = find_claim_index(entry->second, request.mode);
  return index == entry->second.size() ? 0 : entry->second.at(index);
}

bool RowWaiter::lacks_turns(bool includes_new_keys) const {
  const auto lacks_claim = [&](const Request& request) {
    return (includes_new_keys || request.kind != RowRequestKind::kNewKey) &&
           find_claim(request) == 0;
  };
  return has_lost_epoch() ||
         std::ranges::any_of(std::span(requests_).subspan(granted_count_), lacks_claim);
}

Result<bool> RowWaiter::acquire_turns() {
  retain_claims(requests_.size());
  const bool has_turns = TRY(claim_requested_rows());
  for (Request& request : requests_) {
    request.has_new_claim = false;
  }
  new_claim_count_ = 0;
  return has_turns;
}

Result<void> RowWaiter::acquire_requested_turns() {
  if (!is_in_statement_ || TRY(claim_requested_rows())) return {};
  return make_restart_error("the refusal of an earlier row");
}

Result<bool> RowWaiter::claim_requested_rows() {
  if (!lacks_turns()) {
    granted_count_ = requests_.size();
    return true;
  }
  const RowWaitOptions options = get_options_();
  const MonitorScope lock = services_.writer.acquire_lock();
  TRY(fiber_.wait_until_available());
  if (has_lost_epoch()) {
    if (!options.is_one_shot) return make_conflict_error("a recovery of this writer");
    retain_claims(granted_count_ = 0);
  }
  if (services_.row_turns.get_claim_count() + requests_.size() - granted_count_ >
      services_.limits.max_writer_row_turn_count) {
    stop_requests();
    return true;
  }
  epoch_ = services_.writer.get_epoch();
  Result<bool> result = wait_for_turns(options);
  has_failed_wait_ = !result;
  has_refusal_ |= result == false;
  // The claims of the other requests may not have the turn. If only the last one is refused, its
  // withdrawal spares the search of all claims.
  if (result == false && granted_count_ + 1 == requests_.size()) return false;
  if (result != true) retain_claims(granted_count_);
  return result;
}

Result<bool> RowWaiter::wait_for_turns(const RowWaitOptions& options) {
  const Priority priority = services_.scheduler.make_priority();
  std::size_t window = requests_.size();
  std::size_t placed_count = granted_count_;
  bool has_waited = false;
  for (; granted_count_ < requests_.size(); ++granted_count_) {
    if (granted_count_ == placed_count) {
      TRY(fiber_.wait_until_available());
      placed_count = std::min(placed_count + std::exchange(window, 2 * window), requests_.size());
      for (Request& request : std::span(requests_).first(placed_count).subspan(granted_count_)) {
        if (find_claim(request) != 0) continue;
        const bool is_volatile = has_volatile_keys_ && request.kind == RowRequestKind::kNewKey;
        if (!is_volatile && !std::exchange(request.has_new_claim, true)) ++new_claim_count_;
        claims_[request.row].at(static_cast<std::size_t>(request.mode)) =
            services_.row_turns.place_claim({.row = request.row,
                                             .mode = request.mode,
                                             .is_one_shot = options.is_one_shot,
                                             .priority = priority,
                                             .owner = owner_,
                                             .process_id = options.process_id,
                                             .relation_id = request.relation_id},
                                            waiters_);
      }
    }
    const WaitOutcome outcome = TRY(wait_for_turn(options));
    if (outcome == WaitOutcome::kRefused) break;
    if (outcome == WaitOutcome::kImmediate) continue;
    has_waited = true;
    placed_count = granted_count_ + 1;
    window = kWindowAfterWait;
  }
  if (has_waited && !options.is_one_shot) TRY(runner_.renew_turn());
  TRY(services_.row_turns.wait_for_previous_holders(fiber_));
  return granted_count_ == requests_.size();
}

// Waits for the request at granted_count_. If it is queued, the later claims are released, because
// PostgreSQL would not have locked their rows yet.
Result<RowWaiter::WaitOutcome> RowWaiter::wait_for_turn(const RowWaitOptions& options) {
  const Request& request = requests_[granted_count_];
  const ClaimId claim_id = find_claim(request);
  const Writer& writer = services_.writer;
  RowTurns& row_turns = services_.row_turns;
  const MonotonicTime start_time = writer.get_context().get_time();
  MonotonicTime search_time = start_time + options.deadlock_timeout;
  const std::uint64_t timeout_tick = writer.get_context().get_tick_count() + kClaimTimeoutTicks;
  bool is_delayed = false;
  for (Status status = row_turns.get_status(claim_id); status != Status::kHeld;
       status = row_turns.get_status(claim_id)) {
    const MonotonicTime now = writer.get_context().get_time();
    if (status == Status::kLost) return make_conflict_error("a recovery of this writer");
    if (status == Status::kRequested && writer.get_context().get_tick_count() >= timeout_tick) {
      return make_no_quorum_error();
    }
    if (status == Status::kQueued && request.kind == RowRequestKind::kConditional) {
      std::vector<std::uint64_t> rows = row_turns.poll_held_rows(claim_id);
      if (now - start_time >= kRefusalTimeout) rows.push_back(request.row);
      for (const std::uint64_t row : rows) {
        RowMode& mode = refused_modes_.try_emplace(row, request.mode).first->second;
        mode = std::min(mode, request.mode);
      }
      if (!rows.empty()) {
        PROBE("row_turns.refused");
        *std::ranges::find(claims_.at(request.row), claim_id) = 0;
        row_turns.release_claim(claim_id);
        return WaitOutcome::kRefused;
      }
    } else if (status == Status::kQueued && !std::exchange(is_delayed, true)) {
      PROBE("row_turns.waited");
      retain_claims(granted_count_ + 1);
      // The holder may need the pages that a retry has reserved.
      runner_.release_turn();
    }
    if (is_delayed && request.lock_timeout > Duration::zero() &&
        now - start_time >= request.lock_timeout) {
      return make_error(ErrorCode::kLockNotAvailable, "canceling statement due to lock timeout");
    }
    if (is_delayed && now >= search_time) {
      if (TRY(is_deadlock_victim(options)))
        return make_error(ErrorCode::kDeadlockDetected, "deadlock detected");
      search_time = writer.get_context().get_time() + options.deadlock_timeout;
      if (row_turns.get_status(claim_id) != status) continue;
    }
    // The waiters are also notified at each tick.
    TRY(fiber_.wait_interruptibly(
        waiters_, [is_woken = false]() mutable { return std::exchange(is_woken, true); }));
    TRY(fiber_.wait_until_available());
    TRY(fiber_.wait_for_quorum([&](const WriterHealth& health) {
      return row_turns.get_status(claim_id) == Status::kHeld ||
             health.can_commit_to(row_turns.get_row_segment(request.row));
    }));
  }
  return is_delayed ? WaitOutcome::kDelayed : WaitOutcome::kImmediate;
}

// The replicas answer at different times, so a cycle counts only if a second search finds the same
// waits.
Result<bool> RowWaiter::is_deadlock_victim(const RowWaitOptions& options) {
  // A cycle needs a lock of this session for which another one waits. Without these two tests, a
  // queue would take quadratic time.
  if (!options.has_named_locks && turns_.empty() && granted_count_ == 0) return false;
  const SessionId session{services_.writer.get_slot(), options.process_id};
  const auto is_own_turn = [&](const QueuedRowClaim& queued) {
    return queued.is_granted && SessionId{queued.slot, queued.claim.process_id} == session;
  };
  const auto find_cycle = [&]() -> Result<std::vector<std::uint64_t>> {
    const auto claims = TRY(runner_.list_row_claims(/*is_contended_only=*/true));
    const MonitorScope unlocked(nullptr);
    if (!options.has_named_locks && std::ranges::none_of(*claims, is_own_turn))
      return std::vector<std::uint64_t>();
    const std::vector<LockQueue> queues = TRY(options.list_lock_queues());
    return WaitGraph(*claims, queues).find_deadlock(session);
  };
  const std::vector<std::uint64_t> cycle = TRY(find_cycle());
  return !cycle.empty() && cycle == TRY(find_cycle());
}

void RowWaiter::retain_claims(std::size_t request_count) {
  std::vector<ClaimId> unused_ids;
  for (auto entry = claims_.begin(); entry != claims_.end();) {
    RowClaims& claims = entry->second;
    RowClaims retained{};
    const auto last_request = request_indexes_.find(entry->first);
    for (auto index = last_request == request_indexes_.end() ? std::nullopt
                                                             : std::optional(last_request->second);
         index; index = requests_[*index].previous_index) {
      const std::size_t mode_index = find_claim_index(claims, requests_[*index].mode);
      if (*index < request_count && mode_index < claims.size())
        retained.at(mode_index) = claims.at(mode_index);
    }
    for (std::size_t mode_index = 0; mode_index < claims.size(); ++mode_index) {
      if (claims.at(mode_index) != retained.at(mode_index))
        unused_ids.push_back(claims.at(mode_index));
    }
    claims = retained;
    entry = retained == RowClaims() ? claims_.erase(entry) : std::next(entry);
  }
  release_claims(unused_ids);
}

void RowWaiter::release_claims(std::span<const ClaimId> ids) {
  if (std::ranges::all_of(ids, [](ClaimId id) { return id == 0; })) return;
  const MonitorScope lock = services_.writer.acquire_lock();
  for (const ClaimId id : ids) {
    services_.row_turns.release_claim(id);
  }
}

void RowWaiter::roll_back_to(std::size_t turn_count) {
  if (is_in_statement_) {
    const std::size_t request_count = std::min(turn_count - turns_.size(), requests_.size());
    // The rival of a routine that retries needs these rows in the meantime.
    if (has_failed_wait_ || has_recent_refusal_) {
      const std::size_t new_claim_count = new_claim_count_;
      const auto is_granted = [&](const Request& request) {
        return request.has_new_claim && find_claim(request) != 0;
      };
      const bool had_new_turn =
          std::ranges::any_of(std::span(requests_).subspan(request_count), is_granted);
      withdraw_requests(request_count);
      // A one-shot transaction would claim them again in every execution.
      if (had_new_turn && statement_ != nullptr) new_claim_count_ = new_claim_count;
    }
    has_failed_wait_ &= lacks_turns();
    has_recent_refusal_ = false;
    for (Request& request : std::span(requests_).subspan(request_count)) {
      if (request.kind != RowRequestKind::kConditional || find_claim(request) != 0)
        request.kind = RowRequestKind::kTransient;
    }
    return;
  }
  std::vector<ClaimId> ids;
  for (; turns_.size() > turn_count; turns_.pop_back()) {
    const Turn& turn = turns_.back();
    ids.push_back(turn.claim_id);
    if (turn.earlier_mode) {
      earlier_modes_[turn.row] = *turn.earlier_mode;
    } else {
      earlier_modes_.erase(turn.row);
    }
  }
  release_claims(ids);
}

std::vector<RowWaiter::ClaimId> RowWaiter::list_claim_ids(std::size_t turn_count) const {
  std::vector<ClaimId> ids;
  for (const Turn& turn : std::span(turns_).subspan(std::min(turn_count, turns_.size()))) {
    ids.push_back(turn.claim_id);
  }
  for (const auto& [row, claims] : claims_) {
    std::ranges::remove_copy(claims, std::back_inserter(ids), 0);
  }
  return ids;
}

void RowWaiter::announce_release(std::size_t turn_count) {
  const MonitorScope lock = services_.writer.acquire_lock();
  for (const ClaimId id : list_claim_ids(turn_count)) {
    services_.row_turns.announce_release(id);
  }
}

std::function<void()> RowWaiter::detach_turns() {
  std::vector<ClaimId> ids = list_claim_ids(0);
  turns_.clear();
  claims_.clear();
  earlier_modes_.clear();
  is_stopped_ = has_cyclic_keys_ = false;
  end_statement();
  return [&services = services_, attempt = std::exchange(attempt_, nullptr), ids = std::move(ids)] {
    if (ids.empty()) return;
    const MonitorScope lock = services.writer.acquire_lock();
    if (attempt && attempt->is_undecided()) return services.row_turns.release_after(attempt, ids);
    for (const ClaimId id : ids) {
      services.row_turns.release_claim(id);
    }
  };
}

}  // namespace quorate
