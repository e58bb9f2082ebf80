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
  SnapshotRetention(NodeContext& context, Duration silence_timeout)
      : context_(context), silence_ticks_(silence_timeout / kTickInterval) {}

  void handle(const Heartbeat& heartbeat);
  void handle(const SnapshotHold& hold);
  void tick();

  // Returns nothing while the snapshots in use are unknown.
  [[nodiscard]] std::optional<RetainedSnapshots> find_retained_snapshots() const;

 private:
  [[nodiscard]] std::optional<Snapshot> find_horizon() const;

  NodeContext& context_;
  std::uint64_t silence_ticks_;
  // The oldest snapshot of each writer's last heartbeat.
  std::map<Slot, SnapshotHold> short_holds_;
  std::map<Slot, SnapshotHold> long_holds_;
};

}  // namespace quorate
