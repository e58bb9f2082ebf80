#include "txn/contention/recent_losses.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxLossCount = 4096;

}  // namespace

void RecentLosses::add_loss(std::uint64_t signature, PendingRetry retry,
                            MonotonicTime expiry_time) {
  const MutexLock lock(mutex_);
  if (losses_.size() >= kMaxLossCount && !losses_.contains(signature)) return;
  RecentLoss& entry = losses_[signature];
  entry.expiry_time = expiry_time;
  if (!entry.retry || retry.priority <= entry.retry->priority) entry.retry = std::move(retry);
}

bool RecentLosses::has_loss(std::uint64_t signature) const {
  const MutexLock lock(mutex_);
  return losses_.contains(signature);
}

std::optional<PendingRetry> RecentLosses::take_retry(std::uint64_t signature) {
  const MutexLock lock(mutex_);
  const auto entry = losses_.find(signature);
  if (entry == losses_.end()) return std::nullopt;
  return std::exchange(entry->second.retry, {});
}

void RecentLosses::cancel_retry(std::uint64_t signature, Priority priority) {
  const MutexLock lock(mutex_);
  const auto entry = losses_.find(signature);
  if (entry == losses_.end()) return;
  std::optional<PendingRetry>& retry = entry->second.retry;
  if (retry && retry->priority == priority) retry.reset();
}

void RecentLosses::remove_expired(MonotonicTime now) {
  const MutexLock lock(mutex_);
  absl::erase_if(losses_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
}

}  // namespace quorate
