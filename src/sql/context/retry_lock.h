#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "txn/locks/lock_manager.h"

namespace quorate {

using LockKey = std::pair<LockName, LockMode>;

// A transaction that waits for an advisory lock at a fixed snapshot can lose to the holder in every
// attempt. After two such losses on one lock, the retry requests that lock before its snapshot. The
// next transaction may be no retry, so both the wait and an unused request have a timeout.
class RetryLock {
 public:
  RetryLock(LockManager& manager, EventLoop& loop) : manager_(manager), loop_(loop) {}
  RetryLock(const RetryLock&) = delete;
  RetryLock& operator=(const RetryLock&) = delete;
  ~RetryLock() { release_in_background(); }

  // Declares that the current transaction has had to wait for key at a fixed snapshot.
  void record_wait(const LockKey& key);
  void record_outcome(bool has_lost);
  [[nodiscard]] bool is_unused() const { return !key_; }

  // Call before the first snapshot of a transaction.
  Result<void> acquire_request(TransactionRunner& runner, LockOwner owner, LockOptions options);
  // Passes the granted request to the caller if it is for key, and otherwise releases it.
  std::optional<LockRequest> take_request(const LockKey& key);
  void release_request();

 private:
  void release_in_background();

  LockManager& manager_;
  EventLoop& loop_;
  std::optional<LockKey> key_;
  // The current transaction has waited for key_.
  bool has_waited_ = false;
  // Consecutive losses after a wait for key_.
  std::uint32_t loss_count_ = 0;
  MonotonicTime retry_deadline_;
  std::optional<LockRequest> request_;
  // The timer of request_ holds a weak reference.
  std::shared_ptr<RetryLock*> timer_target_;
};

}  // namespace quorate
