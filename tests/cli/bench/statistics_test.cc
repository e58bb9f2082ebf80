#include "cli/bench/statistics.h"

#include <gtest/gtest.h>

namespace quorate::bench {
namespace {

using std::chrono::seconds;

Clock::time_point make_time(int second) {
  return Clock::time_point(seconds(second));
}

TEST(StatisticsTest, SeparatesWarmupIntervalAndDrain) {
  StatisticsCollector collector({"scan", "book"}, 6, 1);
  collector.set_measured_interval(make_time(10), make_time(20));
  for (const auto& [scheduled, finish] : {std::pair(1, 9), {11, 12}, {12, 13}, {19, 24}}) {
    collector.record_transaction({.outcome = Outcome::kCommitted,
                                  .scheduled_time = make_time(scheduled),
                                  .finish_time = make_time(finish)});
  }
  collector.record_transaction({.outcome = Outcome::kUnresolved, .finish_time = make_time(15)});

  const RunStatistics statistics = collector.get_statistics();

  const ClassStatistics& scan = statistics.classes[0];
  EXPECT_EQ(scan.acknowledged_count, 4);
  EXPECT_EQ(scan.unresolved_count, 1);
  EXPECT_EQ(scan.summary.commit_count, 2);
  EXPECT_EQ(scan.summary.latencies.get_percentile(1), seconds(5));
  EXPECT_EQ(scan.summary.longest_gap, seconds(7));
  EXPECT_EQ(statistics.classes[1].summary.longest_gap, seconds(10));
}

TEST(StatisticsTest, CountsOnlyWritesAsCommits) {
  StatisticsCollector collector({"scan", "track"}, 1, 1);
  collector.set_measured_interval(make_time(0), make_time(1));
  collector.record_transaction(
      {.outcome = Outcome::kCommitted, .conflict_count = 3, .conflict_causes = {"a", "b"}});
  collector.record_transaction({.outcome = Outcome::kRolledBack});
  collector.record_transaction(
      {.outcome = Outcome::kCommitted, .class_index = 1, .is_read_only = true});

  EXPECT_EQ(collector.finish_second(1).commit_count, 1);
  const RunStatistics statistics = collector.get_statistics();

  EXPECT_EQ(statistics.total.commit_count, 1);
  EXPECT_EQ(statistics.total.failed_count, 0);
  EXPECT_EQ(statistics.reads.commit_count, 1);
  EXPECT_EQ(statistics.timeline.at(0).reads.commit_count, 1);
  EXPECT_EQ(statistics.classes[0].conflict_cause_counts.at("b"), 1);
}

TEST(StatisticsTest, AttributesConflictsToTheNamedObject) {
  const std::string prefix = "could not serialize access due to concurrent update";
  EXPECT_EQ(get_conflict_cause(prefix + R"( of index "i" of table "t" on writer-1)"),
            R"(index "i")");
  EXPECT_EQ(get_conflict_cause(prefix + R"( of table "t" on writer-2)"), R"(table "t")");
  EXPECT_EQ(get_conflict_cause(prefix), "concurrent update");
  EXPECT_EQ(get_conflict_cause("deadlock detected"), "deadlock detected");
}

}  // namespace
}  // namespace quorate::bench
