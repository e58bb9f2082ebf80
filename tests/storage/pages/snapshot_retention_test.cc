#include "storage/pages/snapshot_retention.h"

#include <gtest/gtest.h>

#include "tests/support/manual_event_loop.h"
#include "tests/support/null_network.h"

namespace quorate {
namespace {

TEST(SnapshotRetentionTest, LaggingNodeCollectsNothingBesideALongSnapshot) {
  ManualEventLoop loop;
  NullNetwork network;
  NodeContext context({.nodes = {{}}}, NodeId(), loop, network, [] {});
  SnapshotRetention retention(context, kMaxSnapshotAge, /*collection_delay=*/{});
  const Snapshot long_snapshot{{10}};
  const Snapshot recent{{100}};
  retention.handle(SnapshotHold{.snapshot = long_snapshot, .later_snapshots = {recent}});
  ASSERT_FALSE(retention.take_due_snapshots(long_snapshot));

  EXPECT_FALSE(retention.take_due_snapshots(Snapshot{{99}}));
  EXPECT_EQ(retention.take_due_snapshots(recent).value_or(RetainedSnapshots()).recent, recent);
}

TEST(SnapshotRetentionTest, HoldOfAReplacedProcessReleasesNoSnapshotOfItsSuccessor) {
  ManualEventLoop loop;
  NullNetwork network;
  NodeContext context({.nodes = {{}}}, NodeId(), loop, network, [] {});
  SnapshotRetention retention(context, kMaxSnapshotAge, /*collection_delay=*/{});
  const Snapshot successor_snapshot{{50}};
  const Snapshot applied{{100}};
  retention.handle(Heartbeat{.oldest_snapshot = successor_snapshot});
  retention.handle(SnapshotHold{.snapshot = {{10}}, .later_snapshots = {applied}});
  ASSERT_FALSE(retention.take_due_snapshots(applied));

  const RetainedSnapshots retained =
      retention.take_due_snapshots(applied).value_or(RetainedSnapshots{.recent = applied});
  EXPECT_TRUE(successor_snapshot.includes(retained.recent));
}

// Returns the horizon after a process with snapshot 10 is followed by one with snapshot 50.
Snapshot get_horizon_after_takeover(bool is_closed_locally, std::uint64_t tick_count) {
  ManualEventLoop loop;
  NullNetwork network;
  Topology topology{.nodes = {{.slot = 0}}, .segment_count = 1};
  for (std::uint16_t index = 1; index <= kReplicaCount; ++index) {
    topology.nodes.push_back(
        {.id = NodeId{index}, .zone = static_cast<decltype(NodeInfo::zone)>(index % 3)});
  }
  NodeContext context(topology, NodeId{1}, loop, network, [] {});
  context.adopt_membership(create_initial_membership(topology));
  SnapshotRetention retention(context, 100 * kTickInterval, /*collection_delay=*/{});
  retention.handle(Heartbeat{.owner = ProcessId{1}, .oldest_snapshot = {{10}}});
  if (is_closed_locally) retention.handle_local_close(NodeId());
  for (std::uint64_t count = 0; count < tick_count; ++count) {
    retention.handle(Heartbeat{.owner = ProcessId{3}, .oldest_snapshot = {{50}}});
    retention.tick();
  }
  const Snapshot applied{{100}};
  EXPECT_FALSE(retention.take_due_snapshots(applied));
  return retention.take_due_snapshots(applied).value_or(RetainedSnapshots()).horizon;
}

TEST(SnapshotRetentionTest, HoldOutlastsATakeoverUnlessItsProcessHasClosedTheConnection) {
  EXPECT_EQ(get_horizon_after_takeover(/*is_closed_locally=*/true, 100), Snapshot{{10}});
  EXPECT_EQ(get_horizon_after_takeover(/*is_closed_locally=*/true, 101), Snapshot{{50}});
  EXPECT_EQ(get_horizon_after_takeover(/*is_closed_locally=*/false, 1), Snapshot{{50}});
}

}  // namespace
}  // namespace quorate
