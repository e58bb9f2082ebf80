#include "storage/log/archive_holds.h"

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

TEST(ArchiveHoldsTest, RestoredHoldRenewsNoHoldWithAKnownAge) {
  const MonotonicTime now(minutes(100));
  ArchiveHolds holds;
  holds.restore_hold(/*archive_id=*/1, now);
  EXPECT_EQ(holds.get_archived_entries(), Snapshot());
  const std::vector<ArchiveHoldReport> restored = holds.create_reports(now);

  const ArchiveHoldReport report{1, Snapshot{{7}}, Duration(minutes(20)).count()};
  holds.merge_reports({&report, 1}, now);
  holds.merge_reports(restored, now);
  EXPECT_EQ(holds.get_archived_entries(), report.archived);
  EXPECT_EQ(holds.create_reports(now).at(0).age_microseconds, report.age_microseconds);
}

TEST(ArchiveHoldsTest, HoldOfUnknownArchivesLasts30MinutesDespiteARenewal) {
  const MonotonicTime renewal_time(minutes(100));
  const Snapshot archived{{7}};
  ArchiveHolds holds;
  holds.restore_hold(ArchiveHolds::kUnknownArchiveId, renewal_time - minutes(20));
  holds.renew_hold(/*archive_id=*/1, archived, renewal_time);
  holds.remove_expired_holds(renewal_time + minutes(9));
  EXPECT_EQ(holds.get_archived_entries(), Snapshot());
  holds.renew_hold(/*archive_id=*/1, archived, renewal_time + minutes(9));
  holds.remove_expired_holds(renewal_time + minutes(11));
  EXPECT_EQ(holds.get_archived_entries(), archived);
}

TEST(ArchiveHoldsTest, RestoredHoldReachesAnEmptyNodeAndExpires) {
  const MonotonicTime start_time(seconds(100));
  std::array<ArchiveHolds, 2> nodes;
  nodes[0].restore_hold(/*archive_id=*/1, start_time);
  for (MonotonicTime now = start_time; now < start_time + minutes(31); now += seconds(1)) {
    nodes[1].merge_reports(nodes[0].create_reports(now), now + seconds(1));
    if (now < start_time + minutes(30)) ASSERT_EQ(nodes[1].get_archived_entries(), Snapshot());
    nodes[1].remove_expired_holds(now);
    std::swap(nodes[0], nodes[1]);
  }
  EXPECT_TRUE(nodes[0].get_archive_ids().empty() && nodes[1].get_archive_ids().empty());
}

}  // namespace
}  // namespace quorate
