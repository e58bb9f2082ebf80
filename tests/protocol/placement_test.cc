#include "protocol/placement.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "tests/support/test_membership.h"

namespace quorate {
namespace {

TEST(PlacementTest, SegmentsHaveTwoReplicasPerZoneAndAreBalanced) {
  const Placement placement(make_membership(15, 200));
  std::map<NodeId, int> segment_counts;
  for (SegmentId segment = 0; segment < 200; ++segment) {
    std::array<std::set<NodeId>, kZoneCount> zones;
    for (const NodeId node : placement.get_segment_replicas(segment)) {
      zones.at(get_node_index(node) % kZoneCount).insert(node);
      ++segment_counts[node];
    }
    for (const std::set<NodeId>& zone : zones) {
      ASSERT_EQ(zone.size(), 2);
    }
  }
  for (const auto& [node, count] : segment_counts) {
    EXPECT_EQ(count, 200 * kReplicaCount / 15);
  }
}

TEST(PlacementTest, NodesWithTheSameSegmentsShareAClass) {
  EXPECT_EQ(Placement(make_membership(6, 16)).get_node_classes().size(), 1);
  EXPECT_EQ(Placement(make_membership(12, 16)).get_node_classes().size(), 2);
}

}  // namespace
}  // namespace quorate
