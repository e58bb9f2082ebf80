#include "sql/context/retry_lock.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr std::uint32_t kMinLossCount = 2;
constexpr std::size_t kMaxRecordedRequestCount = 16;
constexpr Duration kUnusedRequestTimeout = std::chrono::seconds(2);
// The wait for an early request ends after twice the longest wait of the losers, within these.
constexpr Duration kMinWaitTimeout = std::chrono::seconds(2);
constexpr Duration kMaxWaitTimeout = std::chrono::minutes(2);

bool has_key(std::span<const LockKey> keys, const LockKey& key) {
  return std::ranges::find(keys, key) != keys.end();
}

}  // namespace

void RetryLock::record_request(const LockKey& key) {
  if (requested_keys_.size() < kMaxRecordedRequestCount && !has_key(requested_keys_, key))
    requested_keys_.push_back(key);
}

void RetryLock::record_wait(const LockKey& key, Duration wait_duration) {
  has_waited_ = true;
  if (!has_key(keys_, key)) {
    if (keys_.empty() || !has_key(requested_keys_, keys_.back())) {
      loss_count_ = 0;
      max_wait_duration_ = {};
    }
    keys_ = requested_keys_;
    std::erase(keys_, key);
    keys_.push_back(key);
  }
  max_wait_duration_ = std::max(max_wait_duration_, wait_duration);
}

void RetryLock::record_outcome(bool has_lost) {
  // The retry does not request the locks that were specific to an earlier attempt.
  if (keys_.size() > 1) {
    std::erase_if(keys_, [&, awaited_key = keys_.back()](const LockKey& key) {
      return key != awaited_key && !has_key(requested_keys_, key);
    });
  }
  requested_keys_.clear();
  if (!std::exchange(has_waited_, false) || !has_lost) {
    keys_.clear();
    return;
  }
  ++loss_count_;
  retry_deadline_ = loop_.get_time() + kRetryWindow;
}

Result<void> RetryLock::acquire_request(TransactionRunner& runner, LockOwner owner,
                                        LockOptions options) {
  if (keys_.empty() || !requests_.empty() || loss_count_ < kMinLossCount ||
      loop_.get_time() >= retry_deadline_) {
    return {};
  }
  const Duration timeout = std::clamp(2 * max_wait_duration_, kMinWaitTimeout, kMaxWaitTimeout);
  if (options.lock_timeout == Duration::zero() || options.lock_timeout > timeout) {
    options.lock_timeout = timeout;
  }
  for (const auto& [name, mode] : keys_) {
    LockRequest request{name, mode, owner};
    if (Result<bool> result = manager_.acquire_lock(runner, request, options); !result) {
      release_request();
      const ErrorCode code = result.error()->code;
      if (code == ErrorCode::kLockNotAvailable || code == ErrorCode::kDeadlockDetected) return {};
      return Failure(std::move(result.error()));
    }
    requests_.push_back(request);
    owner = request.owner;
    options.has_other_requests = true;
    // The timer also runs during the wait for the next key.
    timer_target_ = std::make_shared<RetryLock*>(this);
    loop_.schedule(kUnusedRequestTimeout, [target = std::weak_ptr(timer_target_)] {
      if (const std::shared_ptr<RetryLock*> lock = target.lock()) (*lock)->release_in_background();
    });
  }
  return {};
}

std::optional<LockRequest> RetryLock::take_request(const LockKey& key) {
  if (requests_.empty()) return std::nullopt;
  if (!manager_.check_epoch(requests_.front().owner.writer_epoch)) release_request();
  const auto entry = std::ranges::find(requests_, key, [](const LockRequest& request) {
    return LockKey(request.name, request.mode);
  });
  if (entry == requests_.end()) return std::nullopt;
  has_waited_ = true;
  const LockRequest request = *entry;
  requests_.erase(entry);
  return request;
}

void RetryLock::release_request() {
  if (!requests_.empty()) manager_.release_locks(std::exchange(requests_, {}));
}

void RetryLock::release_in_background() {
  if (!requests_.empty()) manager_.release_in_background(std::exchange(requests_, {}));
}

}  // namespace quorate
