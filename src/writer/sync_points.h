#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <memory>

#include "writer/log_sync.h"
#include "writer/page_reader.h"
#include "writer/wait_list.h"

namespace quorate {

// The applied state at the completion of a sync_logs round. It includes every commit that was
// acknowledged before the point was requested, and few later ones.
struct SyncPoint {
  std::uint64_t round = 0;
  // May be read once SyncPoints::is_complete holds for round.
  std::shared_ptr<const ReadState> state;

  [[nodiscard]] const Snapshot& get_snapshot() const { return state->snapshot; }
  [[nodiscard]] std::uint64_t get_schema_version() const { return state->start.schema_version; }
};

using SyncPointRef = std::shared_ptr<const SyncPoint>;

// The sync_logs rounds as transactions request and await them, without the writer's lock.
class SyncPoints {
 public:
  SyncPoints(LogSync& sync, PageReader& reader) : sync_(sync), reader_(reader) {}

  // --- Thread-safe ---

  // Returns the number of a round that starts after this call.
  std::uint64_t request_round();
  SyncPointRef request_point();

  // If this holds, every snapshot that is opened afterwards includes the result of round.
  [[nodiscard]] bool is_complete(std::uint64_t round) const { return completed_round_ >= round; }

  // Notifies waiter when round completes, or at the next tick. Returns false if it is complete.
  bool try_add_waiter(std::uint64_t round, WaiterRef waiter);

  // --- Require the writer's lock ---

  void handle_sync_completion();
  void tick();

 private:
  // More lists than rounds overlap, so that a completion wakes only its own fibers.
  static constexpr std::uint64_t kWaitListCount = 32;

  void start_round(std::uint64_t round);

  LogSync& sync_;
  PageReader& reader_;
  // Each changes once per round, unlike the cache line of mutex_.
  alignas(64) std::atomic<std::uint64_t> completed_round_ = 0;
  std::atomic<std::uint64_t> requested_round_ = 0;
  alignas(64) Mutex mutex_;
  // The points whose rounds are not complete, in round order.
  std::deque<std::weak_ptr<SyncPoint>> points_ ABSL_GUARDED_BY(mutex_);
  std::array<WaitList, kWaitListCount> waiters_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace quorate
