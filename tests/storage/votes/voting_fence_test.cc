#include "storage/votes/voting_fence.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

constexpr LogProgress kOpenLog{.position = {.epoch = 2, .index = 9},
                               .low_water_mark = 5,
                               .membership_version = 1,
                               .is_closed = false};

bool try_pass(VotingFence& fence, const AppliedLogs& applied) {
  fence.try_pass(applied);
  return fence.is_passed();
}

VotingFence make_fence(LogPosition target) {
  VotingFence fence;
  fence.request_targets({}, /*next_round=*/1);
  fence.record_targets({.round = 1, .positions = {target}});
  return fence;
}

TEST(VotingFenceTest, OpenLogNeedsItsLowWaterMarkAtTheFence) {
  VotingFence fence = make_fence(kOpenLog.position);
  ASSERT_FALSE(try_pass(fence, {kOpenLog}));

  fence.record_fence({.epoch = 2, .next_sequence = 6});
  ASSERT_FALSE(try_pass(fence, {kOpenLog}));

  LogProgress later = kOpenLog;
  later.low_water_mark = 6;
  EXPECT_TRUE(try_pass(fence, {later}));
}

TEST(VotingFenceTest, PromotionNeedsALaterRoundAndAnEntryOfItsVersionInEachOpenLog) {
  VotingFence fence = make_fence(kOpenLog.position);
  fence.record_fence({.epoch = 2, .next_sequence = 5});
  ASSERT_TRUE(try_pass(fence, {kOpenLog}));

  fence.record_promotion(4);
  EXPECT_FALSE(fence.request_targets({kOpenLog}, /*next_round=*/2));
  const LogProgress closed_log{.position = {.epoch = 1, .index = 1}, .membership_version = 4};
  EXPECT_TRUE(fence.request_targets({kOpenLog, closed_log}, /*next_round=*/3));

  LogProgress stamped_log = kOpenLog;
  stamped_log.membership_version = 4;
  fence.record_targets({.round = 2, .positions = {kOpenLog.position}});
  EXPECT_FALSE(try_pass(fence, {stamped_log, closed_log}));
  fence.record_targets({.round = 3, .positions = {kOpenLog.position}});
  EXPECT_FALSE(try_pass(fence, {kOpenLog, closed_log}));
  EXPECT_TRUE(try_pass(fence, {stamped_log, closed_log}));
}

}  // namespace
}  // namespace quorate
