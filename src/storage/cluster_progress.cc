#include "storage/cluster_progress.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr std::uint64_t kWriterReportLifetimeTicks = 250;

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

Snapshot ClusterProgress::get_checkpoint(NodeId node) const {
  const auto checkpoint = checkpoints_.find(node);
  return checkpoint == checkpoints_.end() ? Snapshot() : checkpoint->second;
}

Snapshot ClusterProgress::get_checkpointed_by(std::size_t replica_count) const {
  Snapshot result;
  result.indexes.fill(std::numeric_limits<LogIndex>::max());
  for (const ReplicaSet& replicas : replica_sets_) {
    std::array<Snapshot, kReplicaCount> checkpoints;
    std::ranges::transform(replicas, checkpoints.begin(),
                           [&](NodeId node) { return get_checkpoint(node); });
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      std::array<LogIndex, kReplicaCount> indexes{};
      std::ranges::transform(checkpoints, indexes.begin(),
                             [&](const Snapshot& checkpoint) { return checkpoint[slot]; });
      std::ranges::sort(indexes, std::ranges::greater());
      result[slot] = std::min(result[slot], indexes.at(replica_count - 1));
    }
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
