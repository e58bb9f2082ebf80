#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "protocol/topology.h"

namespace quorate {

// Counts the changes of a volume's membership. A node is at version 0 until it has learned one.
using MembershipVersion = std::uint32_t;
inline constexpr MembershipVersion kInitialMembershipVersion = 1;

struct Member {
  NodeInfo info;
  // The storage node gives up its replicas and gets no new ones.
  bool is_draining = false;

  bool operator==(const Member&) const = default;
};

// One node's epoch of one replica of a group.
struct Assignment {
  NodeId node{};
  // The version that made the assignment.
  MembershipVersion version = 0;

  bool operator==(const Assignment&) const = default;
};

// The learner stores the group's segment and counts in no quorum, until it is promoted to replace
// the replica at replica_index.
struct ReplicaMove {
  std::uint8_t replica_index = 0;
  NodeId learner{};

  bool operator==(const ReplicaMove&) const = default;
};

// The node that a promotion has replaced at replica_index counts in no quorum, but keeps the log
// and the segment until its successor has recovered (M8).
struct Retirement {
  std::uint8_t replica_index = 0;
  Assignment predecessor;

  bool operator==(const Retirement&) const = default;
};

using MoveStep = std::variant<ReplicaMove, Retirement>;

// The repair of one replica, beside the move of another whose two nodes had failed (M8).
struct ConcurrentRepair {
  Retirement interrupted;
  MoveStep repair;

  bool operator==(const ConcurrentRepair&) const = default;
};

// Group i holds segment i and log i, where those exist. Replicas 2z and 2z + 1 are in zone z.
struct ReplicaGroup {
  std::array<Assignment, kReplicaCount> replicas{};
  // The order of the alternatives is part of the storage format.
  std::variant<std::monostate, ReplicaMove, Retirement, ConcurrentRepair> transition;

  // These return nullptr unless the group is in that step of a move.
  [[nodiscard]] const ReplicaMove* find_move() const;
  [[nodiscard]] const Retirement* find_retirement(std::size_t replica_index) const;

  [[nodiscard]] absl::InlinedVector<Retirement, 2> get_retirements() const;
  // Returns the learner and the retired nodes.
  [[nodiscard]] absl::InlinedVector<NodeId, 2> get_non_voters() const;
  // Holds for the replicas and the non-voters.
  [[nodiscard]] bool has_node(NodeId node) const;

  // Requires at most one step so far, of another replica, and that not both are a ReplicaMove.
  void add_step(const MoveStep& step);
  // Requires a step of that replica.
  void remove_step(std::size_t replica_index);

  bool operator==(const ReplicaGroup&) const = default;
};

// Returns whether next lists replica as a replica or as retired.
[[nodiscard]] bool retains_replica(const ReplicaGroup& next, const Assignment& replica);

// Returns whether node keeps the log and the segment that it has in group (M5, M6, M8).
[[nodiscard]] bool retains_data(const ReplicaGroup& group, const ReplicaGroup& next, NodeId node);

// The nodes of a volume, and which of them hold each segment and log.
struct Membership {
  MembershipVersion version = 0;
  std::uint32_t segment_count = 1;
  std::vector<Member> members;
  // Empty at version 0.
  std::vector<ReplicaGroup> groups;

  // These return nullptr if node is not a member.
  [[nodiscard]] const Member* find_member(NodeId node) const;
  [[nodiscard]] Member* find_member(NodeId node);

  // Returns the number of groups of which node is a replica, the learner or a retired node.
  [[nodiscard]] std::size_t count_groups(NodeId node) const;

  bool operator==(const Membership&) const = default;
};

// A storage node's free disk space. Moves end at a lower level than they start, so that erasing the
// partial copies does not start them again.
enum class FreeSpace : std::uint8_t {
  kAmple,
  // The node becomes no learner.
  kLow,
  // The moves to it are cancelled.
  kBelowReserve,
};

// The checksum tells apart the initial memberships of nodes that were configured differently.
struct MembershipId {
  MembershipVersion version = 0;
  std::uint32_t checksum = 0;

  auto operator<=>(const MembershipId&) const = default;
};

// Spreads the groups evenly over the storage nodes. Requires at least two in each zone.
[[nodiscard]] Membership create_initial_membership(const Topology& topology);

}  // namespace quorate
