#include "writer/storage_monitor.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr std::uint64_t kReportLifetimeTicks = 100;

}  // namespace

void StorageMonitor::record_status(NodeId sender, const MemberStatus& status) {
  NodeState& node = nodes_[sender];
  node.reporting_expiry = context_.get_tick_count() + kReportLifetimeTicks;
  if (status.is_voting) node.voting_expiry = node.reporting_expiry;
  if (status.accepts_appends) node.appending_expiry = node.reporting_expiry;
  // A damaged page fails only the transactions that read it.
  node.incomplete_segments =
      status.is_serving_pages ? std::vector<SegmentId>() : status.incomplete_segments;
  std::erase_if(node.incomplete_segments, [&](SegmentId segment) {
    return std::ranges::binary_search(status.readable_segments, segment);
  });
}

NodeSet StorageMonitor::select_nodes(std::uint64_t NodeState::* expiry,
                                     std::uint64_t max_age_ticks) const {
  NodeSet nodes;
  for (const auto& [id, node] : nodes_) {
    nodes.set(get_node_index(id),
              node.*expiry > 0 &&
                  context_.get_tick_count() + kReportLifetimeTicks <= node.*expiry + max_age_ticks);
  }
  return nodes;
}

template <typename Predicate>
std::size_t StorageMonitor::count_nodes(const ReplicaSet& nodes, Predicate is_counted) const {
  return std::ranges::count_if(
      nodes, [&](NodeId node) { return nodes_.contains(node) && is_counted(nodes_.at(node)); });
}

std::optional<std::string> StorageMonitor::find_commit_obstacle() const {
  const Placement& placement = context_.get_placement();
  if (placement.get_version() == 0) return "the membership is unknown";
  const std::uint64_t now = context_.get_tick_count();
  const auto is_appending = [&](const NodeState& node) { return now < node.appending_expiry; };
  const auto is_voting = [&](const NodeState& node) { return now < node.voting_expiry; };
  if (count_nodes(placement.get_log_replicas(slot_), is_appending) < kQuorum) {
    return fmt::format("fewer than {} replicas of log {} accept entries", kQuorum, slot_);
  }
  for (std::uint32_t segment = 0; segment < placement.get_segment_count(); ++segment) {
    const ReplicaSet& replicas = placement.get_segment_replicas(segment);
    if (count_nodes(replicas, is_voting) < kQuorum) {
      return fmt::format("fewer than {} replicas of segment {} are voting", kQuorum, segment);
    }
    const auto is_complete = [&](const NodeState& node) {
      return now < node.reporting_expiry &&
             !std::ranges::binary_search(node.incomplete_segments, segment);
    };
    if (count_nodes(replicas, is_complete) == 0) {
      return fmt::format("no replica of segment {} has all of its pages", segment);
    }
  }
  return std::nullopt;
}

}  // namespace quorate
