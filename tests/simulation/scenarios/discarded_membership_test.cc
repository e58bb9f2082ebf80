// Disks that hold a membership in which the replicas have moved, beside disks from before (E6,
// E7).

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/simulation/cluster/forced_restart.h"
#include "tests/simulation/scenarios/log_scenario.h"
#include "tests/simulation/scenarios/membership_scenario.h"

namespace quorate::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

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

TEST_F(MovedReplicasTest, NodeWithoutAWalAdoptsTheCurrentMembership) {
  add_nodes();
  drain_old_nodes();
  run_for(10s);
  const NodeId node = added_nodes_.front();
  crash(get_cluster().get_all_nodes());
  run_for(100ms);
  get_cluster().get_device(node).image.files.clear();
  restart(get_cluster().get_storage_nodes());
  wait_until_ready(added_nodes_);
}

// Node 6 is the only current survivor, and the other added nodes start empty.
class ReplacedSurvivorTest : public MovedReplicasTest {
 protected:
  void SetUp() override {
    MovedReplicasTest::SetUp();
    run_for(10s);
    replaced_image_ = save_images({replaced_node_});
    add_nodes();
    drain_old_nodes();
    crash(get_cluster().get_all_nodes());
    run_for(100ms);
    restore_images(replaced_image_);
    wipe(empty_nodes_);
  }

  const NodeId replaced_node_ = old_nodes_.front();
  const NodeId current_node_ = added_nodes_.front();
  const Nodes empty_nodes_ = select_storage({1, 2, 3, 4, 5, 7, 8, 9, 10, 11});
  DeviceImages replaced_image_;
};

TEST_F(ReplacedSurvivorTest, EmptyNodesReleaseNoReplica) {
  restart({current_node_});
  restart(empty_nodes_);
  run_for(3s);
  restart({replaced_node_});
  run_for(5s);
  EXPECT_EQ(get_placement(replaced_node_).get_version(), kInitialMembershipVersion);
}

TEST_F(ReplacedSurvivorTest, EmptyNodesFollowTheLaterSurvivor) {
  restart({replaced_node_});
  restart(empty_nodes_);
  run_for(3s);
  restart({current_node_});
  run_for(5s);
  for (const NodeId node : empty_nodes_) {
    EXPECT_EQ(get_placement(node).get_version(), get_placement(current_node_).get_version());
  }
}

// Node 0 has missed the moves, and the logs no longer have the commits.
class LostPagesTest : public MovedReplicasTest {
 protected:
  // Restarts every other storage node, of which lost_nodes have only their WALs.
  void restart_without_pages(const Nodes& lost_nodes) {
    run_for(10s);
    const DeviceImages image = save_images({survivor_});
    add_nodes();
    drain_old_nodes();
    run_for(20s);
    crash(get_cluster().get_all_nodes());
    run_for(100ms);
    restore_images(image);
    for (const NodeId node : lost_nodes) {
      get_cluster().get_device(node).image.store_entries.clear();
    }
    restart(added_nodes_);
    restart(select_storage({1, 2, 3, 4, 5}));
  }

  std::vector<std::string> get_snapshots_after_restart() {
    restart({survivor_, kWriterA});
    run_for(20s);
    EXPECT_EQ(get_placement(survivor_).get_membership().count_groups(survivor_), 0);
    return get_storage_status(survivor_).quarantine.snapshot_names;
  }

  void expect_salvage_from_snapshot() {
    const DeviceImage snapshot =
        *get_cluster().get_device(survivor_).image.snapshots.at("membership-1");
    crash(get_cluster().get_all_nodes());
    wipe(get_cluster().get_storage_nodes());
    run_for(100ms);
    restore_images({{survivor_, snapshot}});
    restart(old_nodes_);
    run_for(2s);
    ASSERT_EQ(force_restart(get_cluster(), old_nodes_), "");
    restart({kWriterA});
    wait_until_ready(old_nodes_);
    wait_until_ready({kWriterA});
    EXPECT_EQ(read_number(kWriterA, kX), 1);
  }

  const NodeId survivor_ = old_nodes_.front();
};

TEST_F(LostPagesTest, LastPagesAreSalvagedFromTheQuarantine) {
  restart_without_pages(added_nodes_);
  for (int start_count = 0; start_count < 2; ++start_count) {
    ASSERT_THAT(get_snapshots_after_restart(), ElementsAre("membership-1"));
  }
  expect_salvage_from_snapshot();
}

TEST_F(LostPagesTest, QuarantineLastsUntilFourReplicasHaveRecovered) {
  restart_without_pages(select_storage({6, 7, 8}));
  const RuleId no_copies = drop<CopyPagesReply>(kAnyNode, kAnyNode);
  EXPECT_THAT(get_snapshots_after_restart(), ElementsAre("membership-1"));
  remove_rule(no_copies);
  run_for(10s);
  EXPECT_THAT(get_storage_status(survivor_).quarantine.snapshot_names, IsEmpty());
  EXPECT_THAT(get_cluster().get_device(survivor_).image.snapshots, IsEmpty());
}

TEST_F(LostPagesTest, QuarantineLastsUntilAWriterRuns) {
  restart_without_pages({});
  restart({survivor_});
  run_for(20s);
  EXPECT_THAT(get_storage_status(survivor_).quarantine.snapshot_names, ElementsAre("membership-1"));
  EXPECT_THAT(get_snapshots_after_restart(), IsEmpty());
}

TEST_F(LostPagesTest, NodeWithoutSpaceForASnapshotKeepsItsMembership) {
  restart_without_pages(added_nodes_);
  const std::vector<RuleId> isolation = isolate({survivor_});
  restart({survivor_});
  run_for(1s);
  get_device_conditions(survivor_).is_full = true;
  remove_rules(isolation);
  run_for(5s);
  EXPECT_EQ(get_placement(survivor_).get_version(), kInitialMembershipVersion);
  EXPECT_EQ(get_storage_status(survivor_).quarantine.error, "no space left");

  get_device_conditions(survivor_).is_full = false;
  run_for(5s);
  EXPECT_GT(get_placement(survivor_).get_version(), kInitialMembershipVersion);
  expect_salvage_from_snapshot();
}

// kOldNode is retired (M8), and then released.
class RetiredSurvivorTest : public MembershipScenario {
 protected:
  // The final checks cannot hold after every replica has lost its pages.
  void TearDown() override {}

  void retire_old_node() {
    commit(kWriterA, plan_increment({kX, kY}));
    run_for(20s);
    add_learner(kOldNode, kNewNode);
    publish();
    wait_until_complete(kNewNode);
    promote_and_retain(kOldNode, kNewNode);
    publish();
    commit(kWriterA, plan_increment({kX, kY}));
    run_for(20s);
  }

  void publish_release() {
    release_retired_nodes();
    publish();
    run_for(3s);
  }

  // Restarts every storage node except kOldNode.
  void lose_pages(const Nodes& lost_nodes) {
    crash(get_other_storage({kOldNode}));
    run_for(100ms);
    for (const NodeId node : lost_nodes) {
      get_cluster().get_device(node).image.store_entries.clear();
    }
    restart(get_other_storage({kOldNode}));
  }

  std::size_t count_snapshots_after_release() {
    run_for(10s);
    const StorageNode& survivor = get_cluster().find_storage(kOldNode)->storage_node;
    EXPECT_EQ(survivor.get_placement().get_membership().count_groups(kOldNode), 0);
    return survivor.get_status().quarantine.snapshot_names.size();
  }

  std::size_t count_snapshots_after_loss(const Nodes& lost_nodes) {
    retire_old_node();
    crash({kOldNode});
    publish_release();
    lose_pages(lost_nodes);
    restart({kOldNode});
    return count_snapshots_after_release();
  }
};

TEST_F(RetiredSurvivorTest, QuarantinesTheLastPages) {
  get_cluster().set_observing(false);
  EXPECT_EQ(count_snapshots_after_loss(get_other_storage({kOldNode})), 1);
}

TEST_F(RetiredSurvivorTest, ThreeReplicasWithPagesEndTheQuarantine) {
  EXPECT_EQ(count_snapshots_after_loss(select_storage({1, 2, 6})), 0);
  EXPECT_EQ(read_number(kWriterA, kX), 2);
}

TEST_F(RetiredSurvivorTest, ProofOfHealthExpiresDuringAPause) {
  get_cluster().set_observing(false);
  retire_old_node();
  // The node receives the replies only after the pause.
  wait_for_message<HealthRequest>({kOldNode});
  set_paused(kOldNode, true);
  publish_release();
  lose_pages(get_other_storage({kOldNode}));
  set_paused(kOldNode, false);
  EXPECT_EQ(count_snapshots_after_release(), 1);
}

TEST_F(RetiredSurvivorTest, AdoptsItsReleaseThroughAWriter) {
  retire_old_node();
  crash({kOldNode});
  publish_release();
  crash({kNewNode});
  drop(get_other_storage({kOldNode}), {kOldNode});
  drop<MembershipRequest>(get_cluster().get_writers(), kAnyNode);
  restart({kOldNode});
  EXPECT_EQ(count_snapshots_after_release(), 1);
}

TEST_F(RetiredSurvivorTest, OrdinaryReleaseNeedsNoSpace) {
  retire_old_node();
  get_device_conditions(kOldNode).is_full = true;
  publish_release();
  EXPECT_EQ(count_snapshots_after_release(), 0);
}

// While nodes 0 and 3 are down, node 6 replaces each in a third of the groups. Three other disks
// are then lost, so each has the third intact replica of the groups that the other has left.
class StaleNodesTest : public MembershipScenario {
 protected:
  // If has_other_versions, node 3 stops one version later than node 0. If keeps_wals, the three
  // nodes lose only their page stores.
  void expect_recovery(bool has_other_versions, bool keeps_wals = false) {
    const Nodes stale_nodes = select_storage({0, 3});
    const Nodes lost_nodes = select_storage({1, 2, 4});
    commit(kWriterA, plan_increment({kX, kY}));
    run_for(1s);
    crash({stale_nodes[0]});
    if (has_other_versions) publish();
    run_for(1s);
    crash({stale_nodes[1]});
    for (std::size_t group = 0; group < kSlotCount; ++group) {
      if (group % 3 < 2) add_learner(stale_nodes[group % 3], kNewNode, group);
    }
    publish();
    wait_until_complete(kNewNode);
    for (std::size_t group = 0; group < kSlotCount; ++group) {
      if (group % 3 < 2) promote(stale_nodes[group % 3], kNewNode, group);
    }
    publish();
    commit(kWriterA, plan_increment({kX, kY}));
    run_for(10s);
    crash(lost_nodes);
    run_for(2s);
    for (const NodeId node : lost_nodes) {
      get_cluster().get_device(node).image.store_entries.clear();
    }
    if (!keeps_wals) wipe(lost_nodes);
    restart(lost_nodes);
    restart(stale_nodes);
    run_for(5s);
    for (const NodeId node : stale_nodes) {
      ASSERT_EQ(get_version(node), get_version(kNewNode));
    }
    commit(kWriterA, plan_increment({kX, kY}));
    EXPECT_EQ(read_number(kWriterA, kX), 3);
  }

 private:
  MembershipVersion get_version(NodeId node) {
    return get_cluster().find_storage(node)->storage_node.get_placement().get_version();
  }
};

TEST_F(StaleNodesTest, NodesAtOneVersionCountEachOther) {
  expect_recovery(/*has_other_versions=*/false);
}

TEST_F(StaleNodesTest, NodesAtDifferentVersionsCountEachOther) {
  expect_recovery(/*has_other_versions=*/true);
}

TEST_F(StaleNodesTest, NodesRecoverBesideThreeLostPageStores) {
  expect_recovery(/*has_other_versions=*/true, /*keeps_wals=*/true);
}

// Of twelve storage nodes, 6 to 11 share no group with the replicas of the only used log.
class DisjointGroupsTest : public LogScenario {
  void adjust_options(ClusterOptions& options) override {
    options.storage_node_count = 12;
    options.writer_count = 1;
    options.changes_membership = true;
  }
};

TEST_F(DisjointGroupsTest, NodeThatMissedAMoveAdoptsItThroughAWriter) {
  const NodeId node = get_storage_id(6);
  commit(kWriterA, plan_increment({kX}));
  run_for(10s);
  const DeviceImages image = save_images({node});
  get_cluster().add_storage_node();
  run_for(30s);
  restore_images(image);
  drop(get_other_storage({node}), {node});
  restart({node});
  run_for(3s);
  EXPECT_EQ(get_cluster().find_storage(node)->storage_node.get_placement().get_version(),
            get_cluster().get_placement().get_version());
}

// Of nine storage nodes, 6 to 8 hold no replica of the log of writer A.
class UnusedLogsTest : public LogScenario {
 protected:
  // Returns the version of a node without that log, after a notice of the next version from a disk
  // of another history. Its last epoch and index exceed the node's by offset.
  MembershipVersion get_version_after_notice(Epoch offset) {
    commit(kWriterA, plan_increment({kX}));
    run_for(1s);
    disable_history_checks();
    const NodeId node = get_storage_id(6);
    const StorageNode& storage = get_cluster().find_storage(node)->storage_node;
    const EpochRange last =
        storage.get_history_guard().get_received_histories().front().get_last_chosen_epoch();
    MembershipNotice notice{.membership = storage.get_placement().get_membership(),
                            .histories = LogHistories(kSlotCount),
                            .received = LogHistories(kSlotCount)};
    ++notice.membership.version;
    notice.received.front() =
        make_entry_history({.epoch = last.epoch + offset, .index = last.last_index + offset},
                           make_first_sequence(last.id));
    get_cluster().get_network().inject(
        get_storage_id(0), node, encode(Packet{Placement(notice.membership).get_id(), notice}),
        1ms);
    run_for(10ms);
    return storage.get_placement().get_version();
  }

 private:
  void adjust_options(ClusterOptions& options) override {
    options.storage_node_count = 9;
    options.writer_count = 1;
  }
};

TEST_F(UnusedLogsTest, NodeRefusesAMembershipOfAConflictingHistory) {
  EXPECT_EQ(get_version_after_notice(0), kInitialMembershipVersion);
}

// Expected failure: see journal/bugs/node-without-log-spreads-membership.md.
TEST_F(UnusedLogsTest, NodeRefusesAMembershipOfALongerHistory) {
  const MembershipVersion version = get_version_after_notice(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(version, kInitialMembershipVersion), "version");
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

TEST_F(DiscardedMembershipTest, NodeWithoutAWalDoesNotAdoptIt) {
  continue_copies();
  run_for(10s);
  crash(get_cluster().get_all_nodes());
  run_for(100ms);
  const NodeId node = old_nodes_.front();
  get_cluster().get_device(node).image.files.clear();
  restart(added_nodes_);
  restart({node});
  run_for(3s);
  EXPECT_EQ(get_placement(node).get_version(), 0);
  crash(added_nodes_);
  restart(old_nodes_);
  expect_intact_copies(2);
}

TEST_F(DiscardedMembershipTest, WriterLeavesItAfterADeclaredRollback) {
  restart(old_nodes_);
  wait_until_ready(old_nodes_);
  ASSERT_EQ(force_restart(get_cluster(), old_nodes_), "");
  run_for(2s);
  // The discarded history has removed the old nodes, so the writer sends them no request.
  Membership membership = get_cluster().get_placement().get_membership();
  ++membership.version;
  std::erase_if(membership.members, [](const Member& member) { return member.is_draining; });
  const std::vector<RuleId> isolation = isolate({kWriterA});
  restart({kWriterA});
  get_cluster().get_network().inject(
      added_nodes_.front(), kWriterA,
      encode(Packet{Placement(membership).get_id(), MembershipNotice{.membership = membership}}),
      1ms);
  run_for(1s);
  remove_rules(isolation);
  run_for(1s);
  ASSERT_TRUE(get_cluster().find_writer(kWriterA)->engine.get_history_guard().is_halted_by(
      HaltCause::kStaleProcess));
  restart(added_nodes_);
  run_for(1s);
  restart({kWriterA});
  wait_until_ready({kWriterA});
  EXPECT_EQ(read_number(kWriterA, kX), 1);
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
