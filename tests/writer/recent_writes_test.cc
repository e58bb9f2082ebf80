#include "writer/recent_writes.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

constexpr PageId kPage{1};
constexpr PageId kOtherPage{2};
constexpr Snapshot kFirst{{1, 1}};
constexpr Snapshot kSecond{{2, 3}};
constexpr Snapshot kThird{{5, 4}};

TEST(RecentWritesTest, ReducedSnapshotIncludesTheLastWriteOfThePage) {
  RecentWrites writes;
  EXPECT_EQ(writes.reduce_snapshot(kPage, kFirst), kFirst);
  writes.start_interval(kFirst);
  writes.record_write(kPage);
  EXPECT_EQ(writes.reduce_snapshot(kPage, kSecond), kSecond);
  writes.start_interval(kSecond);
  EXPECT_EQ(writes.reduce_snapshot(kPage, kThird), kSecond);
  EXPECT_EQ(writes.reduce_snapshot(kOtherPage, kThird), kFirst);
  EXPECT_EQ(writes.reduce_snapshot(kPage, kFirst), kFirst);
}

TEST(RecentWritesTest, ReducedSnapshotIncludesSkippedEntries) {
  RecentWrites writes;
  writes.start_interval(kFirst);
  writes.record_unknown_writes();
  EXPECT_EQ(writes.reduce_snapshot(kPage, kSecond), kSecond);
  writes.start_interval(kSecond);
  EXPECT_EQ(writes.reduce_snapshot(kPage, kThird), kSecond);
}

}  // namespace
}  // namespace quorate
