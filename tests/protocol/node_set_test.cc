#include "protocol/node_set.h"

#include <gtest/gtest.h>

#include "protocol/placement.h"

namespace quorate {
namespace {

TEST(NodeSetTest, CombinesSetsWithAnyIndexes) {
  const NodeSet left = NodeSet().set(kNodeIdLimit - 1).set(3).set(300).set(3);
  const NodeSet right = NodeSet().set(300).set(7).set(8).reset(8).reset(9);
  EXPECT_EQ(left & right, NodeSet().set(300));
  EXPECT_EQ(left - right, NodeSet().set(3).set(kNodeIdLimit - 1));
  EXPECT_EQ((left | right).count(), 4);
}

TEST(NodeSetTest, PlacementUsesAThousandNodesWithHighIds) {
  Topology topology{.segment_count = 512};
  for (std::size_t offset = 1; offset <= 1024; ++offset) {
    topology.nodes.push_back({.id = static_cast<NodeId>(kNodeIdLimit - offset),
                              .zone = static_cast<std::uint8_t>(offset % kZoneCount)});
  }
  const Placement placement(create_initial_membership(topology));
  std::size_t replica_count = 0;
  for (const NodeInfo& node : topology.nodes) {
    const std::size_t segment_count = placement.get_stored_segments(node.id).size();
    EXPECT_GE(segment_count, 2);
    replica_count += segment_count;
  }
  EXPECT_EQ(replica_count, topology.segment_count * kReplicaCount);
}

}  // namespace
}  // namespace quorate
