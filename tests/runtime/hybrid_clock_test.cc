#include "runtime/hybrid_clock.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

using std::chrono::seconds;

constexpr WallTime kSystemTime{seconds(1'800'000'000)};
constexpr MonotonicTime kNow{seconds(500)};

TEST(HybridClockTest, RunsOnFromALaterTimeAndReturnsToTheSystemTime) {
  HybridClock clock;
  EXPECT_EQ(clock.get_time(kSystemTime, kNow), kSystemTime);
  clock.advance_to(kSystemTime + seconds(2), kSystemTime, kNow);
  clock.advance_to(kSystemTime + seconds(1), kSystemTime, kNow);
  EXPECT_EQ(clock.get_time(kSystemTime, kNow), kSystemTime + seconds(2));
  EXPECT_EQ(clock.get_time(kSystemTime + seconds(1000), kNow + seconds(1000)),
            kSystemTime + seconds(1001));
  EXPECT_EQ(clock.get_time(kSystemTime + seconds(3000), kNow + seconds(3000)),
            kSystemTime + seconds(3000));
}

TEST(HybridClockTest, IgnoresATimeBeyondTheMaximumSkew) {
  HybridClock clock;
  clock.advance_to(kSystemTime + seconds(2), kSystemTime, kNow);
  clock.advance_to(kSystemTime + 2 * kMaxClockSkew, kSystemTime, kNow);
  EXPECT_EQ(clock.get_time(kSystemTime, kNow), kSystemTime + seconds(2));
  EXPECT_EQ(clock.get_time(kSystemTime - kMaxClockSkew, kNow), kSystemTime - kMaxClockSkew);
}

TEST(HybridClockTest, ReferenceReplacesADistantSystemTime) {
  HybridClock clock;
  clock.set_reference(kSystemTime - seconds(1), kNow - seconds(1));
  EXPECT_EQ(clock.get_time(kSystemTime + seconds(14), kNow), kSystemTime);
  EXPECT_EQ(clock.get_time(kSystemTime + seconds(3), kNow), kSystemTime + seconds(3));
  clock.advance_to(kSystemTime + seconds(7), kSystemTime - seconds(7), kNow);
  EXPECT_EQ(clock.get_time(kSystemTime - seconds(7), kNow), kSystemTime + seconds(7));
}

TEST(HybridClockTest, FollowsOnlyAStepBackBeyondTheMaximumSkew) {
  HybridClock clock;
  clock.set_reference(kSystemTime, kNow);
  EXPECT_EQ(clock.get_time(kSystemTime, kNow), kSystemTime);
  EXPECT_EQ(clock.get_time(kSystemTime - std::chrono::milliseconds(3), kNow), kSystemTime);
  EXPECT_EQ(clock.get_time(kSystemTime - seconds(5), kNow), kSystemTime);
  clock.set_reference(kSystemTime - seconds(12), kNow);
  EXPECT_EQ(clock.get_time(kSystemTime - seconds(12), kNow), kSystemTime - seconds(12));
  // By then, the earlier lead would have decayed to 9 s.
  EXPECT_EQ(clock.get_time(kSystemTime + seconds(2988), kNow + seconds(3000)),
            kSystemTime + seconds(2988));
}

}  // namespace
}  // namespace quorate
