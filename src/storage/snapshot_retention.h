#pragma once

#include <map>

#include "protocol/node_context.h"
#include "storage/retained_snapshots.h"

namespace quorate {

// Decides which old page versions the writers may still read. An unreachable writer cannot be told
// from a dead one, so its versions stay for silence_timeout, or for kMaxSnapshotAge if it has
// reported a long snapshot. Collecting early costs a reader an error, never a wrong answer (S7).
class SnapshotRetention {
 public:
  SnapshotRetention(NodeContext& context, Duration silence_timeout, Duration collection_delay)
      : context_(context),
        silence_ticks_(silence_timeout / kTickInterval),
        collection_delay_(collection_delay) {}

  void handle(const Heartbeat& heartbeat);
  void handle(const SnapshotHold& hold);
  void tick();

  // Returns, once per collection_delay, the snapshots that were in use that long ago, if applied
  // includes their horizon. A salvage can then return the pages to a recent closed snapshot (R5).
  [[nodiscard]] std::optional<RetainedSnapshots> take_due_snapshots(const Snapshot& applied);

 private:
  // Returns nothing while the snapshots in use are unknown.
  [[nodiscard]] std::optional<RetainedSnapshots> find_retained_snapshots() const;
  [[nodiscard]] std::optional<Snapshot> find_horizon() const;

  NodeContext& context_;
  std::uint64_t silence_ticks_;
  Duration collection_delay_;
  std::optional<RetainedSnapshots> delayed_snapshots_;
  MonotonicTime due_time_;
  // The oldest snapshot of each writer's last heartbeat.
  std::map<Slot, SnapshotHold> short_holds_;
  std::map<Slot, SnapshotHold> long_holds_;
};

}  // namespace quorate
