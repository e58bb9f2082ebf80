#pragma once

#include "txn/feed/replication_slots.h"
#include "txn/runner.h"

namespace quorate {

// Bounds the size of the change feed, with or without consumers: orders new records, invalidates
// the slots that are too far behind, and frees the records that no valid slot needs. Every writer
// that has used the feed, or has found a slot or a batch at its start, does this.
class FeedMaintainer {
 public:
  explicit FeedMaintainer(TransactionServices& services);

  void start();

  // These two require the writer's lock.
  // Call when a storage node reports less free space than its reserve.
  void record_low_disk_space() { has_low_disk_space_ = true; }
  [[nodiscard]] FeedStatus get_status() const { return status_; }

 private:
  [[noreturn]] void run_passes();
  // Sets FeedState::is_used if an earlier process has left anything to maintain.
  Result<void> detect_stored_feed(Runner& runner);
  Result<void> invalidate_slots(Runner& runner);
  Result<void> discard_unneeded_batches(Runner& runner);

  TransactionServices& services_;
  // Since the last pass.
  bool has_low_disk_space_ = false;
  FeedStatus status_;
  FiberGroup fibers_;
};

}  // namespace quorate
