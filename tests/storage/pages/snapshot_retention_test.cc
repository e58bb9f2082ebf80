#include "storage/pages/snapshot_retention.h"

#include <gtest/gtest.h>

#include "tests/support/manual_event_loop.h"

namespace quorate {
namespace {

class NullNetwork final : public Network {
  void set_receiver(MessageReceiver& /*receiver*/) override {}
  void send(NodeId /*destination*/, std::string_view /*message*/) override {}
};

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

}  // namespace
}  // namespace quorate
