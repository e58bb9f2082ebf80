#include "storage/archive_holds.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

using std::chrono::minutes;
using std::chrono::seconds;

TEST(ArchiveHoldsTest, RepeatedHoldExpiresAfter30MinutesDespiteDelays) {
  const MonotonicTime start_time(seconds(100));
  const Snapshot archived{{7}};
  std::array<ArchiveHolds, 2> nodes;
  nodes[0].renew_hold(/*archive_id=*/1, archived, start_time);
  for (MonotonicTime now = start_time; now < start_time + minutes(31); now += seconds(1)) {
    nodes[1].merge_reports(nodes[0].create_reports(now), now + seconds(1));
    nodes[1].remove_expired_holds(now + seconds(1));
    if (now < start_time + minutes(30)) ASSERT_EQ(nodes[1].get_archived_entries(), archived);
    std::swap(nodes[0], nodes[1]);
  }
  for (const ArchiveHolds& holds : nodes) {
    EXPECT_TRUE(holds.get_archive_ids().empty());
  }
}

}  // namespace
}  // namespace quorate
