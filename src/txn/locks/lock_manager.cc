#include "txn/locks/lock_manager.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <limits>

#include "txn/client_fiber.h"
#include "txn/internal_trees.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""us;

constexpr std::size_t kBackgroundStackBytes = std::size_t{1} << 20U;
constexpr Duration kRetryDelay = 100ms;
constexpr std::size_t kMaxErasuresPerTransaction = 1024;
// A lock function has no result for a lost conflict, and the scheduler gives each loser a turn.
constexpr std::uint32_t kMaxRetries = std::numeric_limits<std::uint32_t>::max();

// A waiter polls its writer's page cache: more often the closer it is to the front of the queue,
// and the more recently that has moved.
constexpr Duration kPollIntervalPerBlocker = 500us;
constexpr std::size_t kMaxCountedBlockers = 32;
constexpr Duration kMaxPollInterval = 25ms;
constexpr int kPollBackoffDivisor = 8;
// A waiter that follows another one of its writer is woken by that one.
constexpr Duration kFollowerPollInterval = 1000ms;
// A waiter fails once the release of its first blocker has lacked a write quorum for this long.
constexpr Duration kQuorumTimeout = 1000ms;

Duration choose_poll_interval(std::span<const LockRequest> blockers, Duration time_since_progress) {
  return std::min(kMaxPollInterval, kPollIntervalPerBlocker * std::ssize(blockers) +
                                        time_since_progress / kPollBackoffDivisor);
}

Result<void> erase_requests(TransactionRunner& runner, std::span<const LockRequest> requests) {
  while (!requests.empty()) {
    const std::size_t count = std::min(requests.size(), kMaxErasuresPerTransaction);
    TRY(runner.run_one_shot({.max_retries = kMaxRetries},
                            [&](Transaction& transaction) -> Result<void> {
                              for (const LockRequest& request : requests.first(count)) {
                                TRY(erase_lock_request(transaction, request));
                              }
                              return {};
                            }));
    requests = requests.subspan(count);
  }
  return {};
}

// Without a quorum of this writer's log, an attempt would win the votes on the leaf and stay
// undecided, so that no other writer could release a lock there.
Result<void> release_requests(TransactionManager& manager, std::span<const LockRequest> requests) {
  if (!requests.empty() &&
      !manager.has_write_quorums(manager.get_writer_epoch().slot, kFirstLockTree))
    return make_no_quorum_error();
  // The session's own runners may be interrupted.
  return erase_requests(*manager.create_runner(), requests);
}

}  // namespace

LockManager::LockManager(EventLoop& loop, TransactionManager& manager)
    : loop_(loop), manager_(manager), background_fibers_(loop, kBackgroundStackBytes) {}

Result<bool> LockManager::acquire_lock(TransactionRunner& runner, LockRequest& request,
                                       const LockOptions& options) {
  if (request.name.kind != LockKind::kRow || is_shared_mode(request.mode)) {
    return request_lock(runner, request, options);
  }
  // All idle workers of a queue find the same first row. If each waited for the commit that refuses
  // it, they would all move on to the same second row.
  if (const MutexLock lock(mutex_); !requested_rows_.insert(request.name).second) return false;
  const absl::Cleanup erase_row = [&] {
    const MutexLock lock(mutex_);
    requested_rows_.erase(request.name);
  };
  return request_lock(runner, request, options);
}

Result<bool> LockManager::request_lock(TransactionRunner& runner, LockRequest& request,
                                       const LockOptions& options) {
  request.serial_number = ++last_number_;
  RequestState state = RequestState::kRefused;
  Result<void> result = runner.run_one_shot(
      {.requires_current_data = options.confirms_refusal, .max_retries = kMaxRetries},
      [&](Transaction& transaction) -> Result<void> {
        state = TRY(add_request(transaction, request, options));
        return {};
      });
  if (!result && result.error()->code == ErrorCode::kOutcomeUnknown) {
    release_in_background({request});
    return make_error(ErrorCode::kUnavailable, "the lock request did not reach a quorum in time");
  }
  TRY(std::move(result));
  if (state == RequestState::kRefused) return false;
  if (const std::uint32_t epoch = request.owner.writer_epoch.epoch;
      swept_epoch_.exchange(epoch) != epoch) {
    retry_in_background([this] { return erase_expired_requests(); });
  }
  if (state == RequestState::kGranted) return true;
  if (options.before_wait) (*options.before_wait)();
  Result<void> grant = wait_for_grant(runner, request, options);
  if (!grant) release_locks({request});
  TRY(std::move(grant));
  return true;
}

Result<LockManager::RequestState> LockManager::add_request(Transaction& transaction,
                                                           LockRequest& request,
                                                           const LockOptions& options) const {
  if (!options.has_other_requests) request.owner.writer_epoch = manager_.get_writer_epoch();
  TRY(check_epoch(request.owner.writer_epoch));
  // A request that is sure to wait at the end of its queue does not read the thousands ahead of it.
  if (!options.is_conditional && !options.has_other_requests && !options.precondition) {
    const std::optional<LockRequest> last = TRY(read_last_request(transaction, request.name));
    if (last && last->conflicts_with(request) && !manager_.has_ended(last->owner.writer_epoch)) {
      assign_position(request, {&*last, 1});
      TRY(insert_lock_request(transaction, request));
      return RequestState::kWaiting;
    }
  }
  // A refusal validates nothing, so it does not conflict with the holders' transactions.
  LockQueue queue = TRY(read_lock_queue(transaction, request.name, ReadMode::kSnapshot));
  const std::vector<LockRequest> expired_requests = take_expired_requests(queue);
  const bool must_wait = is_blocked(request, assign_position(request, queue));
  if ((must_wait && options.is_conditional) ||
      (options.precondition && !TRY((*options.precondition)(transaction)))) {
    return RequestState::kRefused;
  }
  TRY(validate_lock_queue(transaction, request.name));
  for (const LockRequest& expired : expired_requests) {
    TRY(erase_lock_request(transaction, expired));
  }
  TRY(insert_lock_request(transaction, request));
  return must_wait ? RequestState::kWaiting : RequestState::kGranted;
}

Result<void> LockManager::wait_for_grant(TransactionRunner& runner, const LockRequest& request,
                                         const LockOptions& options) {
  PollTimer default_timer;
  PollTimer& timer = options.poll_timer != nullptr ? *options.poll_timer : default_timer;
  const LockWaiters::Registration registration(waiters_, request, timer);
  const MonotonicTime start_time = loop_.get_time();
  MonotonicTime search_time = start_time;
  MonotonicTime progress_time = start_time;
  std::optional<MonotonicTime> quorum_loss_time;
  std::uint64_t front_position = 0;
  while (true) {
    std::unique_ptr<Transaction> transaction = TRY(runner.begin({}));
    std::vector<LockRequest> blockers =
        TRY(read_blockers(*transaction, request, kMaxCountedBlockers));
    transaction.reset();
    TRY(check_epoch(request.owner.writer_epoch));
    if (blockers.empty()) return {};
    if (const std::vector<LockRequest> expired = take_expired_requests(blockers);
        !expired.empty()) {
      TRY(erase_requests(runner, expired).map_error([](Error error) {
        if (error->code == ErrorCode::kOutcomeUnknown) error->code = ErrorCode::kUnavailable;
        return error;
      }));
      continue;
    }
    const MonotonicTime now = loop_.get_time();
    if (options.lock_timeout > Duration::zero() && now - start_time >= options.lock_timeout) {
      return make_error(ErrorCode::kLockNotAvailable, "canceling statement due to lock timeout");
    }
    if (manager_.has_write_quorums(blockers[0].owner.writer_epoch.slot, kFirstLockTree)) {
      quorum_loss_time.reset();
    } else if (!quorum_loss_time) {
      quorum_loss_time = now;
    } else if (now - *quorum_loss_time >= kQuorumTimeout) {
      return make_no_quorum_error();
    }
    if (options.has_other_requests && now - search_time >= options.deadlock_timeout) {
      search_time = now;
      if (is_deadlock_victim(TRY(list_queues(runner)), request.owner)) {
        return make_error(ErrorCode::kDeadlockDetected, "deadlock detected");
      }
    }
    if (std::exchange(front_position, blockers[0].position) != blockers[0].position) {
      progress_time = now;
    }
    Duration poll_interval = registration.is_first()
                                 ? choose_poll_interval(blockers, now - progress_time)
                                 : kFollowerPollInterval;
    if (options.has_other_requests) {
      poll_interval = std::min(poll_interval, std::max(options.deadlock_timeout, kMaxPollInterval));
    }
    if (options.lock_timeout > Duration::zero()) {
      poll_interval = std::min(poll_interval, options.lock_timeout - (now - start_time));
    }
    timer.sleep_for(poll_interval);
  }
}

Result<bool> LockManager::is_locked(Transaction& transaction, const LockRequest& request) const {
  LockQueue queue = TRY(read_lock_queue(transaction, request.name, ReadMode::kValidated));
  take_expired_requests(queue);
  return is_blocked(request, queue);
}

void LockManager::release_locks(std::vector<LockRequest> requests) {
  if (!release_requests(manager_, requests)) {
    release_in_background(std::move(requests));
  }
}

void LockManager::release_in_background(std::vector<LockRequest> requests,
                                        std::function<void()> on_release) {
  retry_in_background([this, requests = std::move(requests), on_release = std::move(on_release)] {
    Result<void> result = release_requests(manager_, requests);
    if (result && on_release) on_release();
    return result;
  });
}

Result<void> LockManager::check_epoch(WriterEpoch writer_epoch) const {
  if (writer_epoch == manager_.get_writer_epoch() && !manager_.has_ended(writer_epoch)) return {};
  return make_error(ErrorCode::kAdminShutdown,
                    "terminating connection because its locks ended with epoch {} of this writer",
                    writer_epoch.epoch);
}

Result<std::vector<LockQueue>> LockManager::list_queues(TransactionRunner& runner) const {
  std::vector<LockQueue> queues =
      TRY(read_all_lock_queues(*TRY(runner.begin({.is_strong = true}))));
  for (LockQueue& queue : queues) {
    take_expired_requests(queue);
  }
  return queues;
}

std::vector<LockRequest> LockManager::take_expired_requests(LockQueue& queue) const {
  std::vector<LockRequest> expired;
  for (const LockRequest& request : std::exchange(queue, {})) {
    (manager_.has_ended(request.owner.writer_epoch) ? expired : queue).push_back(request);
  }
  return expired;
}

Result<void> LockManager::erase_expired_requests() const {
  const std::unique_ptr<TransactionRunner> runner = manager_.create_runner();
  std::vector<LockQueue> queues = TRY(read_all_lock_queues(*TRY(runner->begin({}))));
  std::vector<LockRequest> expired;
  for (LockQueue& queue : queues) {
    std::ranges::copy(take_expired_requests(queue), std::back_inserter(expired));
  }
  return erase_requests(*runner, expired);
}

void LockManager::retry_in_background(absl::AnyInvocable<Result<void>()> action) {
  loop_.dispatch([this, action = std::move(action)]() mutable {
    background_fibers_.spawn([action = std::move(action)]() mutable {
      while (!action()) {
        sleep_fiber(kRetryDelay);
      }
    });
  });
}

}  // namespace quorate
