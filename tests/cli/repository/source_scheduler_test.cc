#include "cli/repository/source_scheduler.h"

#include <gtest/gtest.h>

#include "cli/cluster/init.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

ClusterConfig plan_six_storage_nodes() {
  return plan_cluster({.writer_hosts = {"127.0.0.1"},
                       .storage_hosts = std::vector<std::string>(kReplicaCount, "127.0.0.1")})
      .value();
}

TEST(SourceSchedulerTest, LimitsEachReplicaAndAvoidsThoseThatFailOrHang) {
  const ClusterConfig config =
      plan_cluster({.writer_hosts = {"127.0.0.1"},
                    .storage_hosts = std::vector<std::string>(9, "127.0.0.1")})
          .value();
  const Placement placement(create_initial_membership(get_topology(config)));
  const ReplicaSet& replicas = placement.get_segment_replicas(0);
  const NodeId failing = replicas[0];
  const NodeId hanging = replicas[1];
  SourceScheduler scheduler(/*scan_interval=*/10ms);
  scheduler.set_sources(placement.get_membership(), get_nodes(config, NodeRole::kStorage));

  std::map<NodeId, std::size_t> scan_counts;
  const SourceScheduler::Clock::time_point end_time(1000ms);
  for (SourceScheduler::Clock::time_point now; now < end_time; now += 1ms) {
    while (const auto scan = scheduler.reserve_scan(0, now)) {
      if (scan->start_time < end_time) ++scan_counts[scan->node.id];
      if (scan->node.id != hanging) {
        scheduler.finish_scan(*scan, scan->node.id != failing, scan->start_time);
      }
    }
  }
  ASSERT_EQ(scan_counts.size(), kReplicaCount);
  EXPECT_EQ(scan_counts[failing], 4);
  EXPECT_EQ(scan_counts[hanging], SourceScheduler::kMaxScansPerNode);
  for (const NodeId node : std::span(replicas).subspan(2)) {
    EXPECT_EQ(scan_counts[node], 100);
  }
}

TEST(SourceSchedulerTest, AvoidsAReplicaAfterATimeoutWhileAnotherWorks) {
  const ClusterConfig config = plan_six_storage_nodes();
  SourceScheduler scheduler(/*scan_interval=*/10ms);
  scheduler.set_sources(create_initial_membership(get_topology(config)),
                        get_nodes(config, NodeRole::kStorage));
  SourceScheduler::Clock::time_point now;
  const SourceScheduler::Scan stalled = scheduler.reserve_scan(0, now).value();
  now += 10'000ms;
  scheduler.finish_scan(stalled, /*has_succeeded=*/false, now);

  for (const bool has_succeeded : {true, false}) {
    bool has_used_stalled_node = false;
    for (int scan_count = 0; scan_count < 20; ++scan_count, now += 1000ms) {
      const SourceScheduler::Scan scan = scheduler.reserve_scan(0, now).value();
      has_used_stalled_node |= scan.node.id == stalled.node.id;
      scheduler.finish_scan(scan, has_succeeded, now);
    }
    EXPECT_NE(has_used_stalled_node, has_succeeded);
  }
}

TEST(SourceSchedulerTest, RunsOneScanAtATimeWhileTheArchiveIsBehind) {
  const ClusterConfig config = plan_six_storage_nodes();
  SourceScheduler scheduler(/*scan_interval=*/10ms);
  scheduler.set_sources(create_initial_membership(get_topology(config)),
                        get_nodes(config, NodeRole::kStorage));
  const SourceScheduler::Clock::time_point now;

  scheduler.set_archive_lag(5000ms);
  const auto scan = scheduler.reserve_scan(0, now);
  ASSERT_TRUE(scan);
  EXPECT_FALSE(scheduler.reserve_scan(1, now));
  scheduler.finish_scan(*scan, /*has_succeeded=*/true, now);
  EXPECT_TRUE(scheduler.reserve_scan(1, now));

  scheduler.set_archive_lag(1500ms);
  EXPECT_TRUE(scheduler.reserve_scan(2, now));
}

}  // namespace
}  // namespace quorate
