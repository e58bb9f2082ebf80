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
  std::uint32_t loss_count = 0;
  // The pages that the retry reserves, and those of them that it does not write.
  std::vector<PageId> pages;
  std::vector<PageId> validated_pages;
};

struct RecentLoss {
  MonotonicTime expiry_time;
  // How long the last loser took.
  Duration duration{};
  // Of the oldest loser whose retry has not started.
  std::optional<PendingRetry> retry;
};

// The recent interactive losses of one writer, by the signatures of TransactionSignature.
// Thread-safe.
class RecentLosses {
 public:
  void add_loss(std::uint64_t signature, RecentLoss loss);

  [[nodiscard]] bool has_loss(std::uint64_t signature) const;

  // Returns the loss with signature. Later calls return it without its retry.
  std::optional<RecentLoss> take_loss(std::uint64_t signature);

  // Call when the retry with priority has started on the connection of its loser.
  void cancel_retry(std::uint64_t signature, Priority priority);

  void set_expiry_time(std::uint64_t signature, MonotonicTime expiry_time);
  void remove_expired(MonotonicTime now);

 private:
  mutable Mutex mutex_;
  absl::flat_hash_map<std::uint64_t, RecentLoss> losses_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace quorate
