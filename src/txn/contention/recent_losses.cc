#include "txn/contention/recent_losses.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxLossCount = 4096;

}  // namespace

void RecentLosses::add_loss(std::uint64_t signature, RecentLoss loss) {
  const MutexLock lock(mutex_);
  if (losses_.size() >= kMaxLossCount && !losses_.contains(signature)) return;
  RecentLoss& entry = losses_[signature];
  if (entry.retry && (!loss.retry || entry.retry->priority < loss.retry->priority)) {
    loss.retry = std::move(entry.retry);
  }
  entry = std::move(loss);
}

bool RecentLosses::has_loss(std::uint64_t signature) const {
  const MutexLock lock(mutex_);
  return losses_.contains(signature);
}

std::optional<RecentLoss> RecentLosses::take_loss(std::uint64_t signature) {
  const MutexLock lock(mutex_);
  const auto entry = losses_.find(signature);
  if (entry == losses_.end()) return std::nullopt;
  RecentLoss& loss = entry->second;
  return RecentLoss{loss.expiry_time, loss.duration, std::exchange(loss.retry, {})};
}

void RecentLosses::cancel_retry(std::uint64_t signature, Priority priority) {
  const MutexLock lock(mutex_);
  const auto entry = losses_.find(signature);
  if (entry == losses_.end()) return;
  std::optional<PendingRetry>& retry = entry->second.retry;
  if (retry && retry->priority == priority) retry.reset();
}

void RecentLosses::set_expiry_time(std::uint64_t signature, MonotonicTime expiry_time) {
  const MutexLock lock(mutex_);
  const auto entry = losses_.find(signature);
  if (entry != losses_.end()) entry->second.expiry_time = expiry_time;
}

void RecentLosses::remove_expired(MonotonicTime now) {
  const MutexLock lock(mutex_);
  absl::erase_if(losses_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
}

}  // namespace quorate
