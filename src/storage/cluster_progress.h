#pragma once

#include <map>
#include <set>

#include "protocol/node_context.h"

namespace quorate {

// What the other nodes have reported about the history that they still need.
class ClusterProgress {
 public:
  explicit ClusterProgress(const NodeContext& context);

  void handle(NodeId sender, const CheckpointReport& report) { reports_[sender] = report; }
  void handle(NodeId sender, const Heartbeat& heartbeat);

  [[nodiscard]] Snapshot get_checkpoint(NodeId node) const { return get_report(node).checkpointed; }

  // Returns the entries that T1 permits dropping.
  [[nodiscard]] Snapshot get_droppable_entries() const;

  // Returns the entries that no segment replica needs any more.
  [[nodiscard]] Snapshot get_consumed_entries() const;

  // Returns a closed snapshot that every snapshot of a recently heard writer includes, or nothing
  // if there is no such writer. Acting on it early costs a reader an error, never a wrong answer.
  [[nodiscard]] std::optional<Snapshot> get_oldest_snapshot() const;

 private:
  struct WriterReport {
    Snapshot oldest_snapshot;
    std::uint64_t tick = 0;
  };

  [[nodiscard]] CheckpointReport get_report(NodeId node) const;

  // Returns the entries that `field` includes in the reports of at least replica_count of replicas.
  [[nodiscard]] Snapshot get_reported_by(const ReplicaSet& replicas, std::size_t replica_count,
                                         Snapshot CheckpointReport::* field) const;

  const NodeContext& context_;
  std::set<ReplicaSet> replica_sets_;
  std::map<NodeId, CheckpointReport> reports_;
  std::map<NodeId, WriterReport> writers_;
};

}  // namespace quorate
