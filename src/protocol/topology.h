#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "runtime/network.h"

namespace quorate {

inline constexpr std::size_t kZoneCount = 3;
inline constexpr std::size_t kReplicaCount = 6;
inline constexpr std::size_t kQuorum = 4;
inline constexpr std::size_t kSlotCount = 16;
inline constexpr std::size_t kMaxSegmentCount = 65536;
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
};

// The nodes of a cluster. Every node must be given the same topology.
struct Topology {
  // At least two in each zone.
  std::vector<NodeInfo> storage_nodes;
  // Indexed by slot.
  std::vector<NodeInfo> writers;
  std::uint32_t segment_count = 1;
};

}  // namespace quorate
