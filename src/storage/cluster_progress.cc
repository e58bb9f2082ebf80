#include "storage/cluster_progress.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr std::uint64_t kWriterReportLifetimeTicks = 250;

Snapshot make_unbounded_snapshot() {
  Snapshot snapshot;
  snapshot.indexes.fill(std::numeric_limits<LogIndex>::max());
  return snapshot;
}

}  // namespace

ClusterProgress::ClusterProgress(const NodeContext& context) : context_(context) {
  const Placement& placement = context.get_placement();
  for (std::uint32_t segment = 0; segment < placement.get_topology().segment_count; ++segment) {
    replica_sets_.insert(placement.get_segment_replicas(segment));
  }
}

void ClusterProgress::handle(NodeId sender, const Heartbeat& heartbeat) {
  writers_[sender] = {.oldest_snapshot = heartbeat.oldest_snapshot,
                      .tick = context_.get_tick_count()};
}

CheckpointReport ClusterProgress::get_report(NodeId node) const {
  const auto report = reports_.find(node);
  return report == reports_.end() ? CheckpointReport() : report->second;
}

Snapshot ClusterProgress::get_reported_by(const ReplicaSet& replicas, std::size_t replica_count,
                                          Snapshot CheckpointReport::* field) const {
  std::array<Snapshot, kReplicaCount> snapshots;
  std::ranges::transform(replicas, snapshots.begin(),
                         [&](NodeId node) { return get_report(node).*field; });
  Snapshot result;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    std::array<LogIndex, kReplicaCount> indexes{};
    std::ranges::transform(snapshots, indexes.begin(),
                           [&](const Snapshot& snapshot) { return snapshot[slot]; });
    std::ranges::sort(indexes, std::ranges::greater());
    result[slot] = indexes.at(replica_count - 1);
  }
  return result;
}

Snapshot ClusterProgress::get_droppable_entries() const {
  Snapshot result = make_unbounded_snapshot();
  for (const ReplicaSet& replicas : replica_sets_) {
    Snapshot droppable = get_reported_by(replicas, kQuorum, &CheckpointReport::checkpointed);
    // Dropping these gives no replica a new gap, so it reduces no redundancy. Without this, the
    // logs would fill up while three replicas copy pages.
    droppable.unite(get_reported_by(replicas, kReplicaCount, &CheckpointReport::consumed));
    result.intersect(droppable);
  }
  return result;
}

Snapshot ClusterProgress::get_consumed_entries() const {
  Snapshot result = make_unbounded_snapshot();
  for (const ReplicaSet& replicas : replica_sets_) {
    result.intersect(get_reported_by(replicas, kReplicaCount, &CheckpointReport::consumed));
  }
  return result;
}

std::optional<Snapshot> ClusterProgress::get_oldest_snapshot() const {
  std::optional<Snapshot> oldest;
  for (const auto& [node, report] : writers_) {
    if (context_.get_tick_count() - report.tick > kWriterReportLifetimeTicks) continue;
    if (!oldest) oldest = report.oldest_snapshot;
    oldest->intersect(report.oldest_snapshot);
  }
  return oldest;
}

}  // namespace quorate
