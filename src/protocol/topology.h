#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "runtime/network.h"

namespace quorate {

inline constexpr std::size_t kZoneCount = 3;
inline constexpr std::size_t kReplicaCount = 6;
inline constexpr std::size_t kReplicasPerZone = kReplicaCount / kZoneCount;
inline constexpr std::size_t kQuorum = 4;
// Within the fault limit, this many replicas of a group have intact disks (R4).
inline constexpr std::size_t kMinIntactCount = kReplicaCount - kQuorum + 1;
inline constexpr std::size_t kSlotCount = 16;
inline constexpr std::size_t kMaxSegmentCount = 4096;
static_assert(2 * kQuorum > kReplicaCount, "quorums must intersect");

// A writer's identity, and the index of its commit log. Less than kSlotCount.
using Slot = std::uint8_t;
using SegmentId = std::uint16_t;

// The six nodes that hold one segment or one commit log.
using ReplicaSet = std::array<NodeId, kReplicaCount>;

struct NodeInfo {
  NodeId id{};
  std::string name;
  // Less than kZoneCount.
  std::uint8_t zone = 0;
  // Present exactly for writers.
  std::optional<Slot> slot;

  bool operator==(const NodeInfo&) const = default;
};

// The cluster as one node is configured. A new volume starts with these nodes as its members. From
// then on they are only where a starting node asks for the current membership.
struct Topology {
  std::vector<NodeInfo> nodes;
  std::uint32_t segment_count = 1;
};

}  // namespace quorate
