#pragma once

#include <map>
#include <vector>

#include "protocol/node_context.h"
#include "storage/log/archive_holds.h"

namespace quorate {

// Returns a snapshot that includes every entry.
inline Snapshot make_unbounded_snapshot() {
  Snapshot snapshot;
  snapshot.indexes.fill(std::numeric_limits<LogIndex>::max());
  return snapshot;
}

// What the other nodes have reported about the history that they hold and still need.
class ClusterProgress {
 public:
  explicit ClusterProgress(const NodeContext& context) : context_(context) {}

  // Forgets the checkpoint reports, which describe the segments of the previous membership (M6).
  void handle_membership_change();

  void handle(NodeId sender, const CheckpointReport& report) {
    if (reports_[sender].applied != report.applied)
      advance_ticks_[sender] = context_.get_tick_count();
    reports_[sender] = report;
    report_ticks_[sender] = context_.get_tick_count();
    archive_holds_.merge_reports(report.archive_holds, context_.get_time());
  }
  void handle(NodeId sender, const Heartbeat& heartbeat);
  [[nodiscard]] ArchiveHolds& get_archive_holds() { return archive_holds_; }
  [[nodiscard]] const ArchiveHolds& get_archive_holds() const { return archive_holds_; }
  [[nodiscard]] Snapshot get_archived_entries() const {
    return archive_holds_.get_archived_entries();
  }

  // Returns the entries of which node, which stores segment, has checkpointed every record for it.
  [[nodiscard]] Snapshot get_held(NodeId node, SegmentId segment) const;
  // Requires that node has reported, and stores segment.
  [[nodiscard]] bool is_complete(NodeId node, SegmentId segment) const;
  [[nodiscard]] bool has_recent_report(NodeId node) const;

  // Returns the entries that T1 permits dropping.
  [[nodiscard]] Snapshot get_droppable_entries() const;
  // Returns the entries whose removal gives no third replica of a segment a gap.
  [[nodiscard]] Snapshot get_redundant_entries() const;

  // Returns the entries that no replica, learner or archiver will read any more.
  [[nodiscard]] Snapshot get_consumed_entries() const;
  // Like get_consumed_entries, but ignores the nodes that have been silent for a few seconds,
  // unless they hold other groups than this node: a salvage from both would need the entries (R5).
  [[nodiscard]] Snapshot get_entries_consumed_by_live_nodes() const;
  // Returns the entries that every node has applied, except for the nodes that have a gap, are
  // behind `dropped`, or have applied nothing for a few seconds.
  [[nodiscard]] Snapshot get_entries_applied_by_followers(const Snapshot& dropped) const;
  // Returns the entries that no replica or learner will read from the cold logs.
  [[nodiscard]] Snapshot get_backfilled_entries() const;
  // Returns the entries that each of nodes has checkpointed, gaps notwithstanding.
  [[nodiscard]] Snapshot get_consumed_entries(std::span<const NodeId> nodes) const;

  // Returns a closed snapshot that every snapshot of a recently heard writer includes, or nothing
  // if there is no such writer. See SnapshotRetention for the snapshots of silent writers.
  [[nodiscard]] std::optional<Snapshot> get_oldest_snapshot() const;

  // Returns a running writer that has used its epoch without a direct link to this node. Votes
  // and appends are never relayed, so this node is in none of its quorums.
  [[nodiscard]] std::optional<NodeId> find_unlinked_writer() const;

 private:
  struct WriterReport {
    Snapshot oldest_snapshot;
    std::uint64_t tick = 0;
    // Counts the latest heartbeats that arrived while the path to the writer needed a relay.
    std::uint64_t relayed_count = 0;
  };

  [[nodiscard]] Snapshot get_droppable_entries(SegmentId segment) const;

  const NodeContext& context_;
  // One segment of each distinct replica set.
  std::vector<SegmentId> representative_segments_;
  std::map<NodeId, CheckpointReport> reports_;
  // When each node last reported, under any membership.
  std::map<NodeId, std::uint64_t> report_ticks_;
  // When each node last reported further applied entries.
  std::map<NodeId, std::uint64_t> advance_ticks_;
  std::map<NodeId, WriterReport> writers_;
  ArchiveHolds archive_holds_;
};

}  // namespace quorate
