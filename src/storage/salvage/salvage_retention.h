#pragma once

#include <map>

#include "protocol/node_context.h"
#include "storage/pages/retained_snapshots.h"

namespace quorate {

// Keeps the page versions from the time at which a storage node fell silent, if that node has a log
// that this one lacks. A salvage from the two disks must return the pages to that time (R5).
class SalvageRetention {
 public:
  // A range ends after max_redo_bytes, because it retains the first version of every later page.
  SalvageRetention(const NodeContext& context, std::size_t max_redo_bytes)
      : context_(context), max_redo_bytes_(max_redo_bytes) {}

  void record_redo(std::size_t byte_count) { redo_bytes_ += byte_count; }

  // applied is what this node has applied by now.
  void record_report(NodeId peer, const Snapshot& applied) {
    peers_[peer] = {.tick = context_.get_tick_count(),
                    .applied = applied,
                    .redo_bytes = redo_bytes_,
                    .has_reported = true};
  }
  void update_ranges(const Snapshot& applied);
  // Returns retained with those ranges. Call it for every value that the page store receives.
  [[nodiscard]] RetainedSnapshots add_ranges(RetainedSnapshots retained);

 private:
  struct Peer {
    // These three are as of its last report, or else of the start of this process.
    std::uint64_t tick = 0;
    Snapshot applied;
    std::uint64_t redo_bytes = 0;
    bool has_reported = false;
    std::optional<SnapshotRange> range;
  };

  // Returns whether a log that node holds, and this one does not, has grown since peer.applied.
  [[nodiscard]] bool has_missed_entry(NodeId node, const Peer& peer, const Snapshot& applied) const;

  const NodeContext& context_;
  std::size_t max_redo_bytes_;
  // The redo that this process has stored.
  std::uint64_t redo_bytes_ = 0;
  std::map<NodeId, Peer> peers_;
  // The page store has every version from this closed snapshot on.
  Snapshot recent_;
};

}  // namespace quorate
