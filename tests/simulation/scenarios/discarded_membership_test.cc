// Disks that hold a membership in which the replicas have moved, beside disks from before (E6).

#include "tests/simulation/scenarios/log_scenario.h"

namespace quorate::simulation {
namespace {

// Nodes 6 to 11 replace nodes 0 to 5.
class MovedReplicasTest : public LogScenario {
 protected:
  void SetUp() override {
    LogScenario::SetUp();
    commit(kWriterA, plan_increment({kX}));
    run_for(1s);
    disable_history_checks();
  }

  void add_nodes() {
    for (const NodeId node : added_nodes_) {
      CHECK(get_cluster().add_storage_node() == node);
    }
    wait_until_ready(added_nodes_);
  }

  void drain_old_nodes() {
    for (const NodeId node : old_nodes_) {
      run_for(200ms);
      get_cluster().set_draining(kWriterA, node, true);
    }
    for (const NodeId node : old_nodes_) {
      wait_until([&] { return get_placement(node).get_membership().count_groups(node) == 0; });
    }
    commit(kWriterA, plan_increment({kY}));
    run_for(1s);
  }

  const Placement& get_placement(NodeId node) {
    return get_cluster().find_storage(node)->storage_node.get_placement();
  }

  void continue_copies() {
    restart(old_nodes_);
    restart({kWriterA});
    wait_until_ready({kWriterA});
    commit(kWriterA, plan_increment({kX}));
    run_for(1s);
  }

  void expect_intact_copies(std::int64_t expected_number) {
    run_for(3s);
    crash(get_cluster().get_all_nodes());
    run_for(100ms);
    wipe({old_nodes_.back()});
    restart(old_nodes_);
    restart({kWriterA});
    run_for(3s);
    for (const NodeId node : old_nodes_) {
      EXPECT_EQ(get_placement(node).get_version(), kInitialMembershipVersion);
    }
    EXPECT_EQ(read_number(kWriterA, kX), expected_number);
  }

  const Nodes old_nodes_ = select_storage({0, 1, 2, 3, 4, 5});
  const Nodes added_nodes_ = select_storage({6, 7, 8, 9, 10, 11});

 private:
  void adjust_options(ClusterOptions& options) override {
    options.changes_membership = true;
    options.engine.membership.change_interval = 50ms;
  }
};

TEST_F(MovedReplicasTest, RunningWriterReleasesNoCopy) {
  const DeviceImages copies = save_images(old_nodes_);
  add_nodes();
  drain_old_nodes();
  // The writer collects evidence for a node that lags.
  const Nodes lagging_node = {old_nodes_.front()};
  crash(lagging_node);
  run_for(100ms);
  restore_images({*copies.begin()});
  drop(added_nodes_, lagging_node);
  restart(lagging_node);
  wait_until(
      [&] { return get_placement(lagging_node[0]).get_version() > kInitialMembershipVersion; });
  crash(get_cluster().get_storage_nodes());
  run_for(2s);
  restore_images(copies);
  restart(old_nodes_);
  expect_intact_copies(1);
}

TEST_F(MovedReplicasTest, CopiesThatWouldGainReplicasDoNotConfirmOneDisk) {
  add_nodes();
  run_for(30s);
  const MembershipVersion version = get_placement(old_nodes_.front()).get_version();
  Nodes restored_nodes = get_cluster().get_storage_nodes();
  std::erase(restored_nodes, added_nodes_.front());
  const DeviceImages copies = save_images(restored_nodes);
  drain_old_nodes();
  crash(get_cluster().get_all_nodes());
  run_for(100ms);
  restore_images(copies);
  restart(get_cluster().get_storage_nodes());
  run_for(5s);
  for (const NodeId node : restored_nodes) {
    EXPECT_EQ(get_placement(node).get_version(), version);
  }
}

// Every node then stops, and nodes 0 to 5 go back to copies.
class DiscardedMembershipTest : public MovedReplicasTest {
 protected:
  void SetUp() override {
    MovedReplicasTest::SetUp();
    const DeviceImages copies = save_images(old_nodes_);
    add_nodes();
    drain_old_nodes();
    crash(get_cluster().get_all_nodes());
    run_for(100ms);
    drained_image_ = save_images({old_nodes_.back()});
    restore_images(copies);
  }

  DeviceImages drained_image_;
};

TEST_F(DiscardedMembershipTest, DrainedDiskReleasesNoCopy) {
  restore_images(drained_image_);
  restart(old_nodes_);
  restart({kWriterA});
  expect_intact_copies(1);
}

TEST_F(DiscardedMembershipTest, EmptyNodesDoNotConfirmIt) {
  restore_images(drained_image_);
  wipe(added_nodes_);
  restart(added_nodes_);
  restart({old_nodes_.back()});
  run_for(1s);
  restart(get_cluster().get_storage_nodes());
  expect_intact_copies(1);
}

TEST_F(DiscardedMembershipTest, TwoAddedNodesReleaseNoCopy) {
  restart(select_storage({6, 7}));
  restart(old_nodes_);
  expect_intact_copies(1);
}

TEST_F(DiscardedMembershipTest, ActiveAddedNodesReleaseNoReplicaThatHasContinued) {
  continue_copies();
  const std::vector<RuleId> partition = {drop(added_nodes_, old_nodes_),
                                         drop(added_nodes_, {kWriterA})};
  restart(added_nodes_);
  wait_until_ready(added_nodes_);
  remove_rules(partition);
  run_for(1s);
  EXPECT_EQ(run(kWriterA, plan_increment({kX})), Outcome::kCommitted);
  crash(old_nodes_, CrashKind::kPowerLoss);
  restart(old_nodes_);
  restart({kWriterA});
  expect_intact_copies(3);
}

// These disks equal those of nodes that were down during the moves.
TEST_F(DiscardedMembershipTest, CopyThatHasNotContinuedAdoptsItThroughAWriter) {
  restart(added_nodes_);
  restart({kWriterA});
  wait_until_ready({kWriterA});
  const NodeId node = old_nodes_.front();
  drop(added_nodes_, {node});
  restart({node});
  wait_until([&] { return get_placement(node).get_membership().count_groups(node) == 0; });
}

}  // namespace
}  // namespace quorate::simulation
