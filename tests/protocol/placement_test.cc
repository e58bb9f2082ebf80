#include "protocol/placement.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace quorate {
namespace {

Membership make_membership(std::uint16_t node_count, std::uint32_t segment_count) {
  Topology topology{.segment_count = segment_count};
  for (std::uint16_t index = 0; index < node_count; ++index) {
    topology.nodes.push_back(
        {.id = NodeId{index}, .zone = static_cast<std::uint8_t>(index % kZoneCount)});
  }
  return create_initial_membership(topology);
}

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

TEST(PlacementTest, AllocatedPageIdsAreDistinctAndCoverEverySegment) {
  const Placement placement(make_membership(6, 5));
  std::set<PageId> pages;
  std::set<SegmentId> segments;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    for (std::uint64_t number = 0; number < 1000; ++number) {
      const PageId page = placement.make_page_id(slot, number);
      ASSERT_TRUE(pages.insert(page).second);
      segments.insert(get_segment(page));
    }
  }
  EXPECT_EQ(segments, (std::set<SegmentId>{0, 1, 2, 3, 4}));
}

}  // namespace
}  // namespace quorate
