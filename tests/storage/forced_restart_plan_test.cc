#include <gmock/gmock.h>

#include "storage/forced_restart.h"

namespace quorate {
namespace {

TEST(ForcedRestartPlanTest, SegmentWithThreeReplicasIsRefused) {
  Topology topology{.segment_count = kSlotCount + 1};
  DiskSummaries disks;
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    topology.nodes.push_back(
        {.id = NodeId{index}, .zone = static_cast<std::uint8_t>(index % kZoneCount)});
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      disks[NodeId{index}].logs.push_back({.slot = slot, .is_empty = false});
    }
  }
  Membership membership = create_initial_membership(topology);
  ASSERT_TRUE(plan_forced_restart(membership, disks, 1));

  for (std::uint16_t zone = 0; zone < kZoneCount; ++zone) {
    membership.groups.back().replicas.at(zone * kReplicasPerZone).node =
        static_cast<NodeId>(kReplicaCount + zone);
  }
  const Result<ForcedRestartPlan> plan = plan_forced_restart(membership, disks, 1);
  ASSERT_FALSE(plan);
  EXPECT_THAT(plan.error()->message, testing::HasSubstr("3 replicas of segment 16 remain"));
}

}  // namespace
}  // namespace quorate
