#include "protocol/membership.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace quorate {
namespace {

template <typename Members>
auto* find_by_id(Members& members, NodeId node) {
  const auto member =
      std::ranges::find(members, node, [](const Member& other) { return other.info.id; });
  return member == members.end() ? nullptr : &*member;
}

// Returns the group's only step, or that of its concurrent repair, if it is a Step.
template <typename Step>
const Step* find_last_step(const ReplicaGroup& group) {
  const auto* const concurrent = std::get_if<ConcurrentRepair>(&group.transition);
  return concurrent != nullptr ? std::get_if<Step>(&concurrent->repair)
                               : std::get_if<Step>(&group.transition);
}

}  // namespace

const ReplicaMove* ReplicaGroup::find_move() const {
  return find_last_step<ReplicaMove>(*this);
}

const Retirement* ReplicaGroup::find_retirement(std::size_t replica_index) const {
  const auto* const concurrent = std::get_if<ConcurrentRepair>(&transition);
  if (concurrent != nullptr && concurrent->interrupted.replica_index == replica_index) {
    return &concurrent->interrupted;
  }
  const auto* const last = find_last_step<Retirement>(*this);
  return last != nullptr && last->replica_index == replica_index ? last : nullptr;
}

absl::InlinedVector<Retirement, 2> ReplicaGroup::get_retirements() const {
  absl::InlinedVector<Retirement, 2> retirements;
  if (const auto* const concurrent = std::get_if<ConcurrentRepair>(&transition)) {
    retirements.push_back(concurrent->interrupted);
  }
  if (const auto* const last = find_last_step<Retirement>(*this)) retirements.push_back(*last);
  return retirements;
}

absl::InlinedVector<NodeId, 2> ReplicaGroup::get_non_voters() const {
  absl::InlinedVector<NodeId, 2> nodes;
  if (const ReplicaMove* const move = find_move()) nodes.push_back(move->learner);
  for (const Retirement& retirement : get_retirements()) {
    nodes.push_back(retirement.predecessor.node);
  }
  return nodes;
}

bool ReplicaGroup::has_node(NodeId node) const {
  return std::ranges::count(replicas, node, &Assignment::node) > 0 ||
         std::ranges::count(get_non_voters(), node) > 0;
}

void ReplicaGroup::add_step(const MoveStep& step) {
  CHECK(!std::holds_alternative<ConcurrentRepair>(transition));
  if (const auto* const retirement = std::get_if<Retirement>(&transition)) {
    transition = ConcurrentRepair{*retirement, step};
  } else if (const auto* const move = std::get_if<ReplicaMove>(&transition)) {
    transition = ConcurrentRepair{std::get<Retirement>(step), *move};
  } else {
    std::visit([this](const auto& alternative) { transition = alternative; }, step);
  }
}

void ReplicaGroup::remove_step(std::size_t replica_index) {
  const auto previous = std::exchange(transition, {});
  if (const auto* const concurrent = std::get_if<ConcurrentRepair>(&previous)) {
    add_step(concurrent->interrupted.replica_index == replica_index ? concurrent->repair
                                                                    : concurrent->interrupted);
  }
}

bool retains_replica(const ReplicaGroup& next, const Assignment& replica) {
  return std::ranges::count(next.replicas, replica) > 0 ||
         std::ranges::count(next.get_retirements(), replica, &Retirement::predecessor) > 0;
}

bool retains_data(const ReplicaGroup& group, const ReplicaGroup& next, NodeId node) {
  if (!next.has_node(node)) return !group.has_node(node);
  const bool is_successor =
      std::ranges::any_of(next.get_retirements(), [&](const Retirement& retirement) {
        return next.replicas.at(retirement.replica_index).node == node;
      });
  const auto retains_log = [&](const Assignment& replica) {
    return replica.node != node || is_successor || retains_replica(next, replica);
  };
  return std::ranges::all_of(group.replicas, retains_log) &&
         std::ranges::all_of(group.get_retirements(), retains_log, &Retirement::predecessor);
}

const Member* Membership::find_member(NodeId node) const {
  return find_by_id(members, node);
}

Member* Membership::find_member(NodeId node) {
  return find_by_id(members, node);
}

std::size_t Membership::count_groups(NodeId node) const {
  return std::ranges::count_if(groups,
                               [&](const ReplicaGroup& group) { return group.has_node(node); });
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
