#pragma once

// A transaction stores its notifications as one batch in the tree of its writer's slot, so they
// commit exactly if it does. It leases a lane, a key range that no other transaction writes
// meanwhile. The batches of a lane are therefore numbered in commit order, and a reader has to
// remember only one number for each lane. See journal/decisions/notifications.md.

#include <chrono>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/mutex.h"
#include "runtime/fiber.h"
#include "sql/context/notification.h"
#include "txn/transaction_manager.h"

namespace quorate {

// A batch is erased no earlier than this after its commit.
inline constexpr std::chrono::seconds kNotificationRetention{30};
// A one-shot transaction of this age gets a separate lane.
inline constexpr std::chrono::milliseconds kSlowSenderAge{500};

struct NotificationLane {
  // Random.
  std::uint64_t id = 0;
  std::uint64_t batch_number = 0;
  // A slow transaction on private leaves conflicts by leaf. Its lane is therefore used only once,
  // and is in a second tree, which short transactions do not write.
  bool is_separate = false;
};

// A stored format.
struct NotificationBatch {
  // In microseconds. Orders the batches of different lanes.
  std::int64_t timestamp = 0;
  std::int32_t process_id = 0;
  std::vector<Notification> notifications;
};

// Maps the id of each lane that has a stored batch to the number of its next one.
using LanePositions = std::map<std::uint64_t, std::uint64_t>;

[[nodiscard]] TreeId get_notification_tree(std::uint8_t slot, bool is_separate);

// Returns the positions that follow every batch of the snapshot.
Result<LanePositions> read_lane_ends(Transaction& transaction);

// Returns the batches from positions on, oldest first, and advances positions unless it fails.
// Omits the notifications for which is_needed returns false.
Result<std::vector<NotificationBatch>> read_batches(
    Transaction& transaction, LanePositions& positions,
    absl::FunctionRef<bool(const Notification&)> is_needed);

// Writes the batches of one writer, and erases the expired ones. Thread-safe.
class NotificationLog {
 public:
  // Background work runs on loop.
  NotificationLog(EventLoop& loop, TransactionManager& manager);

  NotificationLane lease_lane(bool is_separate);
  // Requires that the transaction has committed, or never will.
  void release_lane(NotificationLane lane);

  Result<void> write_batch(Transaction& transaction, NotificationLane lane, std::int32_t process_id,
                           std::span<const Notification> notifications);

 private:
  // Runs until both trees are empty and unused.
  void erase_expired_batches();

  EventLoop& loop_;
  TransactionManager& manager_;
  Mutex mutex_;
  std::vector<NotificationLane> free_lanes_ ABSL_GUARDED_BY(mutex_);
  std::int64_t last_timestamp_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_erasing_ ABSL_GUARDED_BY(mutex_) = false;
  // A lane has been released since erase_expired_batches last read the tree.
  bool has_new_batch_ ABSL_GUARDED_BY(mutex_) = false;
  // Belongs to the thread of loop_.
  FiberGroup background_fibers_;
};

}  // namespace quorate
