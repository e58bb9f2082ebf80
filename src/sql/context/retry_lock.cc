#include "sql/context/retry_lock.h"

namespace quorate {
namespace {

constexpr std::uint32_t kMinLossCount = 2;
constexpr Duration kRequestTimeout = std::chrono::seconds(2);

}  // namespace

void RetryLock::record_wait(const LockKey& key) {
  if (std::exchange(key_, key) != key) loss_count_ = 0;
  has_waited_ = true;
}

void RetryLock::record_outcome(bool has_lost) {
  if (!std::exchange(has_waited_, false) || !has_lost) {
    key_.reset();
    return;
  }
  ++loss_count_;
  retry_deadline_ = loop_.get_time() + kRetryWindow;
}

Result<void> RetryLock::acquire_request(TransactionRunner& runner, LockOwner owner,
                                        LockOptions options) {
  if (!key_ || request_ || loss_count_ < kMinLossCount || loop_.get_time() >= retry_deadline_) {
    return {};
  }
  if (options.lock_timeout == Duration::zero() || options.lock_timeout > kRequestTimeout) {
    options.lock_timeout = kRequestTimeout;
  }
  LockRequest request{key_->first, key_->second, owner};
  if (Result<bool> result = manager_.acquire_lock(runner, request, options); !result) {
    const ErrorCode code = result.error()->code;
    if (code == ErrorCode::kLockNotAvailable || code == ErrorCode::kDeadlockDetected) return {};
    return Failure(std::move(result.error()));
  }
  request_ = request;
  timer_target_ = std::make_shared<RetryLock*>(this);
  loop_.schedule(kRequestTimeout, [target = std::weak_ptr(timer_target_)] {
    if (const std::shared_ptr<RetryLock*> lock = target.lock()) (*lock)->release_in_background();
  });
  return {};
}

std::optional<LockRequest> RetryLock::take_request(const LockKey& key) {
  if (request_ && key_ == key && manager_.check_epoch(request_->owner.writer_epoch)) {
    has_waited_ = true;
    return std::exchange(request_, {});
  }
  release_request();
  return std::nullopt;
}

void RetryLock::release_request() {
  if (const auto request = std::exchange(request_, {})) manager_.release_locks({*request});
}

void RetryLock::release_in_background() {
  if (const auto request = std::exchange(request_, {})) manager_.release_in_background({*request});
}

}  // namespace quorate
