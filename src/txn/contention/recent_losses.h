#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "base/mutex.h"
#include "protocol/messages.h"
#include "runtime/event_loop.h"

namespace quorate {

// What a small interactive loser leaves for a retry on another connection.
struct PendingRetry {
  Priority priority = 0;
  // How long the loser took.
  Duration duration{};
  std::uint32_t loss_count = 0;
  bool has_reserved = false;
  // The pages that the retry reserves, and those of them that it does not write.
  std::vector<PageId> pages;
  std::vector<PageId> validated_pages;
};

// The recent interactive losses of one writer, by the signatures of TransactionSignature.
// Thread-safe.
class RecentLosses {
 public:
  void add_loss(std::uint64_t signature, PendingRetry retry, MonotonicTime expiry_time);

  [[nodiscard]] bool has_loss(std::uint64_t signature) const;

  // Removes and returns the retry for signature. has_loss is unaffected.
  std::optional<PendingRetry> take_retry(std::uint64_t signature);

  // Call when the retry with priority has started on the connection of its loser.
  void cancel_retry(std::uint64_t signature, Priority priority);

  void remove_expired(MonotonicTime now);

 private:
  struct RecentLoss {
    MonotonicTime expiry_time;
    // Of the oldest loser whose retry has not started.
    std::optional<PendingRetry> retry;
  };

  mutable Mutex mutex_;
  absl::flat_hash_map<std::uint64_t, RecentLoss> losses_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace quorate
