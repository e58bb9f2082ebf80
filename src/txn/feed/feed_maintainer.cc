#include "txn/feed/feed_maintainer.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "txn/feed/feed_batches.h"

namespace quorate {
namespace {

constexpr std::size_t kStackBytes = std::size_t{512} << 10U;
// The lag limit while a storage node has less free space than its reserve.
constexpr std::uint64_t kLowSpaceLagBytes = std::uint64_t{64} << 20U;

}  // namespace

FeedMaintainer::FeedMaintainer(TransactionServices& services)
    : services_(services), fibers_(services.writer.get_context().get_loop(), kStackBytes) {}

void FeedMaintainer::start() {
  fibers_.spawn([this] { run_passes(); });
}

void FeedMaintainer::run_passes() {
  const Duration interval = services_.feed.options.maintenance_interval;
  EventLoop& loop = services_.writer.get_context().get_loop();
  Runner runner(services_);
  for (bool has_read_feed = false; !services_.feed.is_used;) {
    sleep_fiber(interval);
    has_read_feed = has_read_feed || detect_stored_feed(runner);
  }
  // A failed step is repeated in the next pass. Writers that ran in step would always conflict.
  for (;; sleep_fiber(interval / 2 + Duration(loop.generate_random() % interval.count()))) {
    {
      // Reading the lanes must not delay the commits of other threads.
      const MonitorScope unlock(nullptr);
      std::ignore = try_extend_feed(runner);
    }
    std::ignore = invalidate_slots(runner);
    std::ignore = discard_unneeded_batches(runner);
  }
}

Result<void> FeedMaintainer::detect_stored_feed(Runner& runner) {
  return runner.run_maintenance({}, [&](PageTransaction& transaction) -> Result<void> {
    const FeedHeader header = TRY(read_feed_header(transaction));
    if (header.begin_lsn < header.end_lsn || !TRY(list_slots(transaction)).empty())
      services_.feed.is_used = true;
    return {};
  });
}

Result<void> FeedMaintainer::invalidate_slots(Runner& runner) {
  const bool has_low_disk_space = std::exchange(has_low_disk_space_, false);
  std::vector<ReplicationSlot> invalidated_slots;
  FeedStatus status;
  TRY(runner.run_maintenance({}, [&](PageTransaction& transaction) -> Result<void> {
    invalidated_slots.clear();
    TRY(store_current_slot_states(transaction));
    const FeedHeader header = TRY(read_feed_header(transaction));
    status = {.retained_bytes = header.end_lsn - header.begin_lsn};
    for (ReplicationSlot& slot : TRY(list_slots(transaction))) {
      const std::uint64_t lag_bytes = header.end_lsn - slot.confirmed_lsn;
      const bool exceeds_limit = lag_bytes > services_.feed.options.max_slot_lag_bytes;
      if (slot.is_valid() &&
          (exceeds_limit || (has_low_disk_space && lag_bytes > kLowSpaceLagBytes))) {
        slot.invalidation =
            exceeds_limit ? SlotInvalidation::kLagLimit : SlotInvalidation::kDiskReserve;
        TRY(write_slot(transaction, slot));
        invalidated_slots.push_back(slot);
      }
      if (!slot.is_valid()) ++status.invalid_slot_count;
    }
    return {};
  }));
  status_ = status;
  for (const ReplicationSlot& slot : invalidated_slots) {
    PROBE("feed.invalidated_slot");
    spdlog::warn(R"(invalidated replication slot "{}": {})", slot.name,
                 slot.invalidation == SlotInvalidation::kLagLimit
                     ? "its lag exceeds max_slot_lag_mb"
                     : "it lags, and a storage node has less than disk_reserve_mb free");
  }
  return {};
}

Result<void> FeedMaintainer::discard_unneeded_batches(Runner& runner) {
  for (bool has_remainder = true; has_remainder;) {
    // A conflict means that another writer is doing this work, or has appended a batch.
    TRY(runner.run_maintenance({.max_retries = 3},
                               [&](PageTransaction& transaction) -> Result<void> {
                                 Lsn lsn = TRY(read_feed_header(transaction)).end_lsn;
                                 for (const ReplicationSlot& slot : TRY(list_slots(transaction))) {
                                   if (slot.is_valid()) lsn = std::min(lsn, slot.confirmed_lsn);
                                 }
                                 has_remainder = TRY(discard_batches(transaction, lsn));
                                 return {};
                               }));
  }
  return {};
}

}  // namespace quorate
