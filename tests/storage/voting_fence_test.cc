#include "storage/voting_fence.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

constexpr LogProgress kOpenLog{
    .position = {.epoch = 2, .index = 9}, .low_water_mark = 5, .is_closed = false};

TEST(VotingFenceTest, OpenLogNeedsItsLowWaterMarkAtTheFence) {
  VotingFence fence(AppliedLogs{});
  fence.record_targets({.positions = {kOpenLog.position}});
  ASSERT_FALSE(fence.is_passed({kOpenLog}));

  fence.record_fence({.epoch = 2, .next_sequence = 6});
  ASSERT_FALSE(fence.is_passed({kOpenLog}));

  LogProgress later = kOpenLog;
  later.low_water_mark = 6;
  EXPECT_TRUE(fence.is_passed({later}));
}

TEST(VotingFenceTest, NodeWhoseCheckpointIsAheadOfTheLogsNeverVotes) {
  VotingFence fence(AppliedLogs{kOpenLog});
  fence.record_targets({.positions = {LogPosition{.epoch = 2, .index = 8}}});

  EXPECT_TRUE(fence.are_logs_rolled_back());
  EXPECT_FALSE(fence.is_passed({LogProgress{.position = {.epoch = 3, .index = 20}}}));
}

}  // namespace
}  // namespace quorate
