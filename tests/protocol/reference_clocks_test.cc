#include "protocol/reference_clocks.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

using std::chrono::seconds;

TEST(ReferenceClocksTest, OnlyARecentMajorityReplacesTheSystemTime) {
  constexpr WallTime kSystemTime{seconds(1'800'000'000)};
  constexpr WallTime kOtherTime = kSystemTime + seconds(60);
  constexpr MonotonicTime kNow{seconds(100)};
  ReferenceClocks clocks;
  for (const NodeId node : {NodeId{16}, NodeId{17}, NodeId{18}}) {
    clocks.record_time(node, kOtherTime, kNow, kNow);
  }
  EXPECT_EQ(clocks.find_median_time(kSystemTime, kSystemTime, kNow), std::nullopt);
  for (const NodeId node : {NodeId{19}, NodeId{20}, NodeId{21}}) {
    clocks.record_time(node, std::nullopt, kNow, kNow);
  }
  EXPECT_EQ(clocks.find_median_time(kSystemTime, kSystemTime, kNow), kSystemTime);
  EXPECT_EQ(clocks.find_median_time(kSystemTime, kOtherTime, kNow), kOtherTime);
  clocks.record_time(NodeId{19}, kOtherTime, kNow, kNow);
  EXPECT_EQ(clocks.find_median_time(kSystemTime, kSystemTime, kNow), kOtherTime);
  EXPECT_EQ(clocks.find_median_time(kSystemTime, kSystemTime, kNow + seconds(2)), std::nullopt);
}

TEST(ReferenceClocksTest, DelayedRequestDoesNotAdvanceTheTime) {
  constexpr MonotonicTime kReplyTime(std::chrono::seconds(5));
  constexpr WallTime kStorageTime(std::chrono::hours(2));
  ReferenceClocks clocks;
  for (const NodeId node : {NodeId{16}, NodeId{17}, NodeId{18}, NodeId{19}}) {
    clocks.record_time(node, kStorageTime, kReplyTime - std::chrono::milliseconds(20), kReplyTime);
  }
  EXPECT_EQ(clocks.find_median_time(WallTime(), WallTime(), kReplyTime), kStorageTime);
}

}  // namespace
}  // namespace quorate
