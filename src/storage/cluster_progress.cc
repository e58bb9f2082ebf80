#include "storage/cluster_progress.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace quorate {
namespace {

constexpr std::uint64_t kWriterReportLifetimeTicks = 250;
// Longer than the interval between checkpoint reports in the largest cluster.
constexpr std::uint64_t kSilentNodeTicks = 150;
// Longer than a writer that starts takes to connect.
constexpr std::uint64_t kMaxRelayedHeartbeatCount = 15;

bool have_same_logs(const Placement& placement, NodeId first, NodeId second) {
  return std::ranges::all_of(std::views::iota(Slot{0}, Slot{kSlotCount}), [&](Slot slot) {
    return placement.find_log_replica(slot, first).has_value() ==
           placement.find_log_replica(slot, second).has_value();
  });
}

// Returns the entries that four of `holdings` include.
Snapshot get_entries_of_quorum(const std::array<Snapshot, kReplicaCount>& holdings) {
  Snapshot entries;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    std::array<LogIndex, kReplicaCount> indexes{};
    std::ranges::transform(holdings, indexes.begin(),
                           [&](const Snapshot& held) { return held[slot]; });
    std::ranges::sort(indexes, std::ranges::greater());
    entries[slot] = indexes.at(kQuorum - 1);
  }
  return entries;
}

}  // namespace

void ClusterProgress::handle_membership_change() {
  reports_.clear();
  representative_segments_.clear();
  const Placement& placement = context_.get_placement();
  std::set<ReplicaSet> replica_sets;
  for (std::uint32_t segment = 0; segment < placement.get_segment_count(); ++segment) {
    if (replica_sets.insert(placement.get_segment_replicas(segment)).second) {
      representative_segments_.push_back(segment);
    }
  }
}

void ClusterProgress::handle(NodeId sender, const Heartbeat& heartbeat) {
  WriterReport& report = writers_[sender];
  report = {
      .oldest_snapshot = heartbeat.oldest_snapshot,
      .tick = context_.get_tick_count(),
      .relayed_count = context_.get_router().find_relay(sender) ? report.relayed_count + 1 : 0};
}

std::optional<NodeId> ClusterProgress::find_unlinked_writer() const {
  for (const auto& [node, report] : writers_) {
    if (report.relayed_count > kMaxRelayedHeartbeatCount &&
        context_.get_router().find_relay(node)) {
      return node;
    }
  }
  return std::nullopt;
}

Snapshot ClusterProgress::get_held(NodeId node, SegmentId segment) const {
  const auto report = reports_.find(node);
  if (report == reports_.end()) return {};
  const std::vector<SegmentHolding>& exceptions = report->second.incomplete_segments;
  const auto holding = std::ranges::lower_bound(exceptions, segment, {}, &SegmentHolding::segment);
  const bool is_incomplete = holding != exceptions.end() && holding->segment == segment;
  return is_incomplete ? holding->held : report->second.checkpointed;
}

bool ClusterProgress::is_complete(NodeId node, SegmentId segment) const {
  return !std::ranges::binary_search(reports_.at(node).incomplete_segments, segment, {},
                                     &SegmentHolding::segment);
}

bool ClusterProgress::has_recent_report(NodeId node) const {
  return reports_.contains(node) &&
         context_.get_tick_count() - report_ticks_.at(node) < kSilentNodeTicks;
}

Snapshot ClusterProgress::get_droppable_entries() const {
  Snapshot droppable = make_unbounded_snapshot();
  for (const SegmentId segment : representative_segments_) {
    droppable.intersect(get_droppable_entries(segment));
  }
  return droppable;
}

Snapshot ClusterProgress::get_droppable_entries(SegmentId segment) const {
  const ReplicaSet& replicas = context_.get_placement().get_segment_replicas(segment);
  std::array<Snapshot, kReplicaCount> holdings;
  // An entry in a replica's gap has been dropped already, or else that replica counts as lost.
  std::ranges::transform(replicas, holdings.begin(), [&](NodeId node) {
    const auto report = reports_.find(node);
    return report != reports_.end() && report->second.are_pages_verified
               ? report->second.checkpointed
               : Snapshot();
  });
  return get_entries_of_quorum(holdings);
}

Snapshot ClusterProgress::get_redundant_entries() const {
  Snapshot redundant = make_unbounded_snapshot();
  for (const SegmentId segment : representative_segments_) {
    const ReplicaSet& replicas = context_.get_placement().get_segment_replicas(segment);
    std::array<Snapshot, kReplicaCount> holdings;
    std::ranges::transform(replicas, holdings.begin(), [&](NodeId node) {
      const auto report = reports_.find(node);
      if (report == reports_.end()) return Snapshot();
      Snapshot held = report->second.checkpointed;
      for (const SegmentHolding& holding : report->second.incomplete_segments) {
        held.intersect(holding.held);
      }
      return held;
    });
    Snapshot entries = get_entries_of_quorum(holdings);
    entries.unite(get_consumed_entries(replicas));
    redundant.intersect(entries);
  }
  return redundant;
}

Snapshot ClusterProgress::get_consumed_entries() const {
  Snapshot consumed = get_archived_entries();
  for (const std::vector<NodeId>& nodes : context_.get_placement().get_node_classes()) {
    consumed.intersect(get_consumed_entries(nodes));
  }
  return consumed;
}

Snapshot ClusterProgress::get_entries_consumed_by_live_nodes() const {
  const auto is_live = [&](NodeId node) {
    const std::uint64_t report_tick = report_ticks_.contains(node) ? report_ticks_.at(node) : 0;
    return context_.get_tick_count() - report_tick < kSilentNodeTicks;
  };
  Snapshot consumed = get_archived_entries();
  const Placement& placement = context_.get_placement();
  for (const std::vector<NodeId>& nodes : placement.get_node_classes()) {
    const bool has_same_segments = std::ranges::count(nodes, context_.get_self()) > 0;
    for (const NodeId node : nodes) {
      if (!has_same_segments || is_live(node) ||
          !have_same_logs(placement, node, context_.get_self())) {
        consumed.intersect(get_consumed_entries({&node, 1}));
      }
    }
  }
  return consumed;
}

Snapshot ClusterProgress::get_entries_applied_by_followers(const Snapshot& dropped) const {
  Snapshot applied = make_unbounded_snapshot();
  for (const auto& [node, advance_tick] : advance_ticks_) {
    const auto report = reports_.find(node);
    if (report != reports_.end() && context_.get_tick_count() - advance_tick < kSilentNodeTicks &&
        report->second.incomplete_segments.empty() && report->second.applied.includes(dropped)) {
      applied.intersect(report->second.applied);
    }
  }
  return applied;
}

Snapshot ClusterProgress::get_backfilled_entries() const {
  Snapshot backfilled = make_unbounded_snapshot();
  for (const NodeId node : std::views::join(context_.get_placement().get_node_classes())) {
    const auto report = reports_.find(node);
    backfilled.intersect(report == reports_.end() ? Snapshot() : report->second.backfilled);
  }
  return backfilled;
}

Snapshot ClusterProgress::get_consumed_entries(std::span<const NodeId> nodes) const {
  Snapshot consumed = make_unbounded_snapshot();
  for (const NodeId node : nodes) {
    const auto report = reports_.find(node);
    consumed.intersect(report == reports_.end() ? Snapshot() : report->second.checkpointed);
  }
  return consumed;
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
