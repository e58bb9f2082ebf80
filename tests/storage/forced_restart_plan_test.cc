#include <gmock/gmock.h>

#include "protocol/salvage_flag.h"
#include "storage/salvage/forced_restart.h"

namespace quorate {
namespace {

class ForcedRestartPlanTest : public testing::Test {
 protected:
  ForcedRestartPlanTest() {
    Topology topology{.segment_count = kSlotCount + 1};
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      topology.nodes.push_back(
          {.id = NodeId{index}, .zone = static_cast<std::uint8_t>(index % kZoneCount)});
      for (Slot slot = 0; slot < kSlotCount; ++slot) {
        disks_[NodeId{index}].logs.push_back({.slot = slot, .is_empty = false});
      }
    }
    membership_ = create_initial_membership(topology);
  }

  Membership membership_;
  DiskSummaries disks_;
};

TEST_F(ForcedRestartPlanTest, ReplicasMustHoldEveryTruncatedEntryBetweenThem) {
  constexpr LogPosition kLast{.epoch = 1, .index = 30};
  for (auto& [node, disk] : disks_) {
    LogSummary& log = disk.logs.front();
    log.base = log.last = log.last_closed_header.position = kLast;
    disk.held_positions.front() = disk.checkpoint.logs.front().position = kLast;
    for (SegmentId segment = 0; segment <= kSlotCount; ++segment) {
      disk.checkpoint.segments.push_back(segment);
    }
    disk.checkpoint.gaps = {{.held = {{20}}, .missing = {{30}}}};
  }
  std::vector<SegmentGap>& gaps = disks_.begin()->second.checkpoint.gaps;
  gaps = {{.held = {{2}}, .missing = {{5}}}, {.held = {{10}}, .missing = {{20}}}};
  EXPECT_TRUE(plan_forced_restart(membership_, disks_, 1));

  gaps.back().missing = {{21}};
  const Result<ForcedRestartPlan> plan = plan_forced_restart(membership_, disks_, 1);
  ASSERT_FALSE(plan);
  EXPECT_THAT(plan.error()->message, testing::HasSubstr("no remaining replica of segment 0"));
}

TEST_F(ForcedRestartPlanTest, RestartWithFewerThanThreeIntactReplicasOfALogIsASalvage) {
  for (std::uint8_t empty_count = 1; empty_count <= 4; ++empty_count) {
    disks_.at(NodeId{empty_count}).logs.back().is_empty = true;
    for (const std::uint32_t random_number : {0U, UINT32_MAX}) {
      const Result<ForcedRestartPlan> plan = plan_forced_restart(
          membership_, disks_, create_restart_id(/*secret_fingerprint=*/1, random_number));
      ASSERT_TRUE(plan);
      EXPECT_EQ(has_salvage_flag(plan->list.restarts.back().id), empty_count == 4);
    }
  }
  EXPECT_FALSE(has_salvage_flag(create_restart_id(/*secret_fingerprint=*/0, UINT32_MAX)));
}

TEST_F(ForcedRestartPlanTest, SegmentWithThreeReplicasIsRefused) {
  ASSERT_TRUE(plan_forced_restart(membership_, disks_, 1));

  for (std::uint16_t zone = 0; zone < kZoneCount; ++zone) {
    membership_.groups.back().replicas.at(zone * kReplicasPerZone).node =
        static_cast<NodeId>(kReplicaCount + zone);
  }
  const Result<ForcedRestartPlan> plan = plan_forced_restart(membership_, disks_, 1);
  ASSERT_FALSE(plan);
  EXPECT_THAT(plan.error()->message, testing::HasSubstr("3 replicas of segment 16 remain"));
}

}  // namespace
}  // namespace quorate
