#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "txn/locks/lock_manager.h"

namespace quorate {

using LockKey = std::pair<LockName, LockMode>;

// A transaction that waits for an advisory lock at a fixed snapshot can lose to the holder in every
// attempt. After two such losses on one lock, the retry requests that lock before its snapshot,
// after the locks that the loser had requested earlier. The next transaction may be no retry, so
// both the wait and an unused request have a timeout.
class RetryLock {
 public:
  RetryLock(LockManager& manager, EventLoop& loop) : manager_(manager), loop_(loop) {}
  RetryLock(const RetryLock&) = delete;
  RetryLock& operator=(const RetryLock&) = delete;
  ~RetryLock() { release_in_background(); }

  // Declares that the current transaction has made an unconditional request for key.
  void record_request(const LockKey& key);
  // Declares that it has had to wait for key, its last request, at a fixed snapshot.
  void record_wait(const LockKey& key, Duration wait_duration);
  void record_outcome(bool has_lost);
  [[nodiscard]] bool is_unused() const { return keys_.empty(); }

  // Call before the first snapshot of a transaction.
  Result<void> acquire_request(TransactionRunner& runner, LockOwner owner, LockOptions options);
  // Passes the granted request for key to the caller, if there is one. The caller must call
  // release_request before it waits for a lock, or the order of its locks could cause a deadlock.
  std::optional<LockRequest> take_request(const LockKey& key);
  void release_request();

 private:
  void release_in_background();

  LockManager& manager_;
  EventLoop& loop_;
  // The requests of the current transaction, in order.
  std::vector<LockKey> requested_keys_;
  // The locks that a retry requests, in order. The losers have waited for the last one.
  std::vector<LockKey> keys_;
  // The current transaction has waited for one of keys_.
  bool has_waited_ = false;
  // Consecutive losses after such a wait, and the longest of those waits.
  std::uint32_t loss_count_ = 0;
  Duration max_wait_duration_{};
  MonotonicTime retry_deadline_;
  std::vector<LockRequest> requests_;
  // The timer of requests_ holds a weak reference.
  std::shared_ptr<RetryLock*> timer_target_;
};

}  // namespace quorate
