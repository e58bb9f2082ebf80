#pragma once

#include <map>

#include "protocol/node_context.h"
#include "storage/retained_snapshots.h"

namespace quorate {

// Keeps the page versions from the time at which a storage node fell silent, if that node has a log
// that this one lacks. A salvage from the two disks must return the pages to that time (R5).
class SalvageRetention {
 public:
  explicit SalvageRetention(const NodeContext& context) : context_(context) {}

  // applied is what this node has applied by now.
  void record_report(NodeId peer, const Snapshot& applied) {
    peers_[peer] = {.tick = context_.get_tick_count(), .applied = applied};
  }
  void update_ranges(const Snapshot& applied);
  // Returns retained with those ranges. Call it for every value that the page store receives.
  [[nodiscard]] RetainedSnapshots add_ranges(RetainedSnapshots retained);

 private:
  struct Peer {
    // Both are as of its last report.
    std::uint64_t tick = 0;
    Snapshot applied;
    std::optional<SnapshotRange> range;
  };

  // Returns whether a log that node holds, and this one does not, has grown since peer.applied.
  [[nodiscard]] bool has_missed_entry(NodeId node, const Peer& peer, const Snapshot& applied) const;

  const NodeContext& context_;
  std::map<NodeId, Peer> peers_;
  // The page store has every version from this closed snapshot on.
  Snapshot recent_;
};

}  // namespace quorate
