#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "base/mutex.h"
#include "runtime/fiber.h"
#include "txn/locks/lock_table.h"
#include "txn/locks/lock_waiters.h"

namespace quorate {

struct LockOptions {
  // A request that would have to wait is refused instead.
  bool is_conditional = false;
  // A refusal reflects every release that was acknowledged before the request.
  bool confirms_refusal = true;
  // The owner has requests in its writer_epoch. Otherwise it gets the current epoch.
  bool has_other_requests = false;
  // Zero disables it.
  Duration lock_timeout{};
  // The interval between searches for a deadlock.
  Duration deadlock_timeout{};
  // If set, a wait sleeps on it, so that the caller can make it notice an interrupt at once.
  PollTimer* poll_timer = nullptr;
  // Called once the request is stored, if it has to wait.
  std::optional<absl::FunctionRef<void()>> before_wait;
  // If it returns false, in the transaction that would store the request, the request is refused.
  std::optional<absl::FunctionRef<Result<bool>(Transaction&)>> precondition;
};

// Acquires and releases the named locks of one writer's sessions. Each step is an ordinary
// transaction on the lock table. Thread-safe.
class LockManager {
 public:
  // Background work runs on loop.
  LockManager(EventLoop& loop, TransactionManager& manager);

  [[nodiscard]] LockOwner create_owner(std::int32_t process_id) {
    return {.session_number = ++last_number_, .process_id = process_id};
  }

  // Completes request, which has its name, mode and owner, and returns whether it was granted. If
  // so, this writer has applied the commits of all previous holders, and the caller must release
  // the request. runner must have no transaction open. Can fail with kLockNotAvailable,
  // kDeadlockDetected, the interrupt of runner, and as check_epoch does.
  Result<bool> acquire_lock(TransactionRunner& runner, LockRequest& request,
                            const LockOptions& options);

  // Returns whether request would have to wait, and makes the commit of transaction validate that.
  Result<bool> is_locked(Transaction& transaction, const LockRequest& request) const;

  // Returns once the requests are erased, or if that fails, continues in the background.
  void release_locks(std::vector<LockRequest> requests);
  // Does not suspend. on_release, if set, is called on the loop once the requests are erased.
  void release_in_background(std::vector<LockRequest> requests,
                             std::function<void()> on_release = nullptr);

  // Fails with kAdminShutdown if the requests of writer_epoch may have been erased by others. After
  // a success, an execution in progress can commit only before they are (N2).
  [[nodiscard]] Result<void> check_epoch(WriterEpoch writer_epoch) const;

  // Returns the queues of all writers, without the requests of ended epochs.
  Result<std::vector<LockQueue>> list_queues(TransactionRunner& runner) const;

 private:
  enum class RequestState : std::uint8_t { kRefused, kWaiting, kGranted };

  Result<bool> request_lock(TransactionRunner& runner, LockRequest& request,
                            const LockOptions& options);
  Result<RequestState> add_request(Transaction& transaction, LockRequest& request,
                                   const LockOptions& options) const;
  Result<void> wait_for_grant(TransactionRunner& runner, const LockRequest& request,
                              const LockOptions& options);
  // Moves the requests of ended epochs from queue to the result.
  std::vector<LockRequest> take_expired_requests(LockQueue& queue) const;
  // Removes the requests that ended epochs have left in queues that nobody uses.
  Result<void> erase_expired_requests() const;
  void retry_in_background(absl::AnyInvocable<Result<void>()> action);

  EventLoop& loop_;
  TransactionManager& manager_;
  std::atomic<std::uint64_t> last_number_ = 0;
  // The last epoch in which erase_expired_requests was started.
  std::atomic<std::uint32_t> swept_epoch_ = 0;
  LockWaiters waiters_;
  Mutex mutex_;
  // The rows for which a session of this writer is committing an exclusive request.
  std::set<LockName> requested_rows_ ABSL_GUARDED_BY(mutex_);
  // Belongs to the thread of loop_.
  FiberGroup background_fibers_;
};

}  // namespace quorate
