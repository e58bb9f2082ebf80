#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "base/mutex.h"
#include "runtime/event_loop.h"
#include "txn/feed/feed_format.h"

namespace quorate {

struct FeedOptions {
  // A slot that is further behind the end of the feed is invalidated.
  std::uint64_t max_slot_lag_bytes = std::uint64_t{16} << 30U;
  // Identifies the volume. A restored one has another.
  std::uint64_t volume_id = 0;
  Duration maintenance_interval = std::chrono::seconds(1);
};

// As of the last pass of this writer's FeedMaintainer.
struct FeedStatus {
  std::uint64_t retained_bytes = 0;
  std::uint64_t invalid_slot_count = 0;
};

// What the users of the change feed on one writer share. Thread-safe.
class FeedState {
 public:
  // The exclusive use of a lane, for one commit. No safety rule depends on it.
  class LaneLease {
   public:
    explicit LaneLease(FeedState& state);
    LaneLease(const LaneLease&) = delete;
    LaneLease& operator=(const LaneLease&) = delete;
    ~LaneLease();

    // Commits share the lanes beyond kMaxLaneCount.
    [[nodiscard]] std::uint32_t get_lane_index() const { return number_ % kMaxLaneCount; }

    // The first entry of the commit's record.
    LanePosition record_position;

   private:
    FeedState& state_;
    std::uint32_t number_;
  };

  // Lets a session own slots. FeedMaintainer releases them once this is destroyed.
  class OwnerToken {
   public:
    explicit OwnerToken(FeedState& state);
    OwnerToken(const OwnerToken&) = delete;
    OwnerToken& operator=(const OwnerToken&) = delete;
    ~OwnerToken();

    [[nodiscard]] std::uint64_t get_number() const { return number_; }

   private:
    FeedState& state_;
    std::uint64_t number_;
  };

  [[nodiscard]] bool has_owner_token(std::uint64_t number) const;

  // Constant once the writer has started.
  FeedOptions options;
  // A writer that has not used the feed does not maintain it.
  std::atomic<bool> is_used = false;
  // kLaneCountTree has at least this many lanes for this writer's slot.
  std::atomic<std::uint32_t> registered_lane_count = 0;
  // Requires the writer's lock.
  std::uint64_t submission_count = 0;

 private:
  mutable Mutex mutex_;
  std::vector<std::uint32_t> free_lease_numbers_ ABSL_GUARDED_BY(mutex_);
  std::uint32_t lease_count_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::flat_hash_set<std::uint64_t> token_numbers_ ABSL_GUARDED_BY(mutex_);
  std::uint64_t token_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

// Returns that of the writer of transaction.
FeedState& get_feed_state(Transaction& transaction);

}  // namespace quorate
