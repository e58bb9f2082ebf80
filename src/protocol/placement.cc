#include "protocol/placement.h"

#include <algorithm>
#include <map>

#include "base/check.h"

namespace quorate {
namespace {

constexpr std::size_t kReplicasPerZone = kReplicaCount / kZoneCount;
constexpr std::uint64_t kPagesPerExtent = 64;
constexpr unsigned kSlotShift = 43;
constexpr std::uint64_t kAllocatedFlag = std::uint64_t{1} << 47U;

}  // namespace

std::optional<std::size_t> find_replica_index(const ReplicaSet& replicas, NodeId node) {
  const auto* const replica = std::ranges::find(replicas, node);
  if (replica == replicas.end()) return std::nullopt;
  return replica - replicas.begin();
}

Placement::Placement(Topology topology) : topology_(std::move(topology)) {
  CHECK(topology_.segment_count >= 1 && topology_.segment_count <= kMaxSegmentCount);
  std::ranges::transform(topology_.writers, std::back_inserter(writer_nodes_), &NodeInfo::id);
  std::array<std::vector<NodeId>, kZoneCount> zones;
  for (const NodeInfo& node : topology_.storage_nodes) {
    storage_nodes_.push_back(node.id);
    zones.at(node.zone).push_back(node.id);
  }

  groups_.resize(std::max<std::size_t>(topology_.segment_count, kSlotCount));
  std::map<NodeId, std::vector<std::size_t>> segments_by_node;
  for (std::size_t index = 0; index < groups_.size(); ++index) {
    for (std::size_t replica_index = 0; replica_index < kReplicaCount; ++replica_index) {
      const std::vector<NodeId>& zone = zones.at(replica_index / kReplicasPerZone);
      CHECK(zone.size() >= kReplicasPerZone);
      const NodeId node =
          zone[(index * kReplicasPerZone + replica_index % kReplicasPerZone) % zone.size()];
      groups_[index].replicas.at(replica_index) = node;
      groups_[index].nodes.set(get_node_index(node));
      if (index < topology_.segment_count) segments_by_node[node].push_back(index);
    }
  }

  std::map<std::vector<std::size_t>, std::vector<NodeId>> nodes_by_segments;
  for (const NodeId node : storage_nodes_) {
    nodes_by_segments[segments_by_node[node]].push_back(node);
  }
  for (auto& [segments, nodes] : nodes_by_segments) {
    node_classes_.push_back(std::move(nodes));
  }
}

PageId Placement::make_page_id(Slot slot, std::uint64_t page_number) const {
  CHECK(page_number >> kSlotShift == 0);
  const std::uint64_t segment = (page_number / kPagesPerExtent + slot) % topology_.segment_count;
  return PageId{segment << kSegmentShift | kAllocatedFlag | std::uint64_t{slot} << kSlotShift |
                page_number};
}

}  // namespace quorate
