#pragma once

#include <map>
#include <set>

#include "protocol/node_context.h"

namespace quorate {

// What the other nodes have reported about the history that they still need.
class ClusterProgress {
 public:
  explicit ClusterProgress(const NodeContext& context);

  void handle(NodeId sender, const CheckpointReport& report) {
    checkpoints_[sender] = report.checkpointed;
  }
  void handle(NodeId sender, const Heartbeat& heartbeat);

  [[nodiscard]] Snapshot get_checkpoint(NodeId node) const;

  // Returns the entries that at least replica_count replicas of every segment have checkpointed.
  [[nodiscard]] Snapshot get_checkpointed_by(std::size_t replica_count) const;

  // Returns a closed snapshot that every snapshot of a recently heard writer includes, or nothing
  // if there is no such writer. Acting on it early costs a reader an error, never a wrong answer.
  [[nodiscard]] std::optional<Snapshot> get_oldest_snapshot() const;

 private:
  struct WriterReport {
    Snapshot oldest_snapshot;
    std::uint64_t tick = 0;
  };

  const NodeContext& context_;
  std::set<ReplicaSet> replica_sets_;
  std::map<NodeId, Snapshot> checkpoints_;
  std::map<NodeId, WriterReport> writers_;
};

}  // namespace quorate
