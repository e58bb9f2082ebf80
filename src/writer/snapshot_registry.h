#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/snapshot.h"
#include "runtime/event_loop.h"
#include "writer/write_set.h"

namespace quorate {

// Everything about the writer that an execution records at its start, except for the attempts that
// were submitted. It changes far less often than executions start, so many of them share it.
struct ReadState {
  // The applied snapshot.
  Snapshot snapshot;
  ExecutionStart start;
  // Counts the entries that were applied or skipped.
  std::uint64_t applied_count = 0;
  // See UndecidedPages::get_removal_count.
  std::uint64_t removal_count = 0;
  std::uint64_t cache_generation = 0;
  bool has_speculations = false;
  // No execution may start from this state later (S4).
  MonotonicTime availability_deadline = MonotonicTime::min();

  bool operator==(const ReadState&) const = default;
};

// The alignment separates it from its reference count, which every execution changes.
struct alignas(64) RegisteredState : ReadState {
  MonotonicTime registration_time;
};

// The snapshots that this writer's transactions are reading. Each includes the earlier ones.
// Requires the writer's lock.
class SnapshotRegistry {
 public:
  explicit SnapshotRegistry(const EventLoop& loop) : loop_(loop) {}

  // The snapshot of state is in use until the last copy of the result is destroyed, which any
  // thread may do. It includes every registered one.
  const std::shared_ptr<RegisteredState>& register_state(const ReadState& state);

  // Registers state, and keeps it in use until no earlier one is.
  void pin_state(const ReadState& state) { pinned_states_.push_back(register_state(state)); }

  // Ends the sharing of the newest registration, so that its time stays close to that of its use.
  void tick();

  // Lets storage collect the page versions of the snapshots that are now older than max_age.
  void expire_snapshots(Duration max_age) { expiry_cutoff_ = loop_.get_time() - max_age; }
  // The snapshots that were taken before the result have expired.
  [[nodiscard]] MonotonicTime get_expiry_cutoff() const { return expiry_cutoff_; }

  // These return nullptr if no such snapshot is in use.
  [[nodiscard]] const Snapshot* find_newest() const;
  // Considers those that had outlasted a short transaction at the last tick.
  [[nodiscard]] const Snapshot* find_newest_long_lived() const {
    return newest_long_lived_ ? &*newest_long_lived_ : nullptr;
  }
  [[nodiscard]] const Snapshot* find_oldest(MonotonicTime not_before = MonotonicTime::min()) const;

  // Returns the distinct snapshots taken from not_before until cutoff. They are
  // followed by the first one taken after cutoff, or else by `next`, which includes all of them.
  [[nodiscard]] std::vector<Snapshot> list_snapshots(MonotonicTime not_before, MonotonicTime cutoff,
                                                     const Snapshot& next) const;

 private:
  const EventLoop& loop_;
  std::deque<std::shared_ptr<RegisteredState>> states_;
  std::deque<std::shared_ptr<RegisteredState>> pinned_states_;
  std::optional<Snapshot> newest_long_lived_;
  MonotonicTime expiry_cutoff_ = MonotonicTime::min();
  bool can_share_newest_ = false;
};

}  // namespace quorate
