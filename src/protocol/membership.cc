#include "protocol/membership.h"

#include <algorithm>

#include "base/check.h"

namespace quorate {
namespace {

template <typename Members>
auto* find_by_id(Members& members, NodeId node) {
  const auto member =
      std::ranges::find(members, node, [](const Member& other) { return other.info.id; });
  return member == members.end() ? nullptr : &*member;
}

}  // namespace

std::optional<NodeId> ReplicaGroup::find_non_voter() const {
  if (const ReplicaMove* const move = find_move()) return move->learner;
  if (const Retirement* const retirement = find_retirement()) return retirement->predecessor.node;
  return std::nullopt;
}

const Member* Membership::find_member(NodeId node) const {
  return find_by_id(members, node);
}

Member* Membership::find_member(NodeId node) {
  return find_by_id(members, node);
}

std::size_t Membership::count_groups(NodeId node) const {
  return std::ranges::count_if(groups, [&](const ReplicaGroup& group) {
    return std::ranges::count(group.replicas, node, &Assignment::node) > 0 ||
           group.find_non_voter() == node;
  });
}

Membership create_initial_membership(const Topology& topology) {
  CHECK(topology.segment_count >= 1 && topology.segment_count <= kMaxSegmentCount);
  Membership membership{.version = kInitialMembershipVersion,
                        .segment_count = topology.segment_count};
  std::array<std::vector<NodeId>, kZoneCount> zones;
  for (const NodeInfo& node : topology.nodes) {
    membership.members.push_back({.info = node});
    if (!node.slot) zones.at(node.zone).push_back(node.id);
  }

  membership.groups.resize(std::max<std::size_t>(topology.segment_count, kSlotCount));
  for (std::size_t index = 0; index < membership.groups.size(); ++index) {
    for (std::size_t replica_index = 0; replica_index < kReplicaCount; ++replica_index) {
      const std::vector<NodeId>& zone = zones.at(replica_index / kReplicasPerZone);
      CHECK(zone.size() >= kReplicasPerZone);
      membership.groups[index].replicas.at(replica_index) = {
          .node = zone[(index * kReplicasPerZone + replica_index % kReplicasPerZone) % zone.size()],
          .version = kInitialMembershipVersion};
    }
  }
  return membership;
}

}  // namespace quorate
