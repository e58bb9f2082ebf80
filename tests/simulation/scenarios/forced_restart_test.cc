// An operator's restart without absent replicas (R5, R6).

#include "tests/simulation/cluster/forced_restart.h"

#include <gmock/gmock.h>

#include "tests/simulation/scenarios/log_scenario.h"
#include "tests/simulation/scenarios/membership_scenario.h"

namespace quorate::simulation {
namespace {

using testing::HasSubstr;

class ForcedRestartTest : public LogScenario {
 protected:
  // Leaves remaining_ waiting for absent_, which are paused and alone hold a second increment.
  void lose_second_increment() {
    commit(kWriterA, plan_increment({kX}));
    run_for(1s);
    const DeviceImages old_images = save_images(select_storage({0, 1}));
    const std::vector<RuleId> rules = commit_on_four_replicas();
    run_for(50ms);
    disable_history_checks();
    crash(get_cluster().get_writers());
    restore_images(old_images);
    for (const NodeId node : absent_) {
      set_paused(node, true);
    }
    remove_rules(rules);
    run_for(100ms);
    restart(select_storage({0, 1}));
    run_for(1s);
  }

  // Leaves remaining_ waiting after a power loss that absent_ have not come back from.
  void lose_power() {
    commit(kWriterA, plan_increment({kX}));
    run_for(1s);
    crash(get_cluster().get_all_nodes());
    restart(remaining_);
    run_for(1s);
  }

  std::optional<std::int64_t> increment_through_new_writer() {
    restart({kWriterB});
    commit(kWriterB, plan_increment({kX}));
    return read_number(kWriterB, kX);
  }

  StorageNode& get_node(NodeId node) { return get_cluster().find_storage(node)->storage_node; }

  const Nodes remaining_ = select_storage({0, 1, 4, 5});
  const Nodes absent_ = select_storage({2, 3});
};

TEST_F(ForcedRestartTest, NodesWithLaterEntriesAreFencedAndKeepThem) {
  lose_second_increment();
  ASSERT_EQ(force_restart(get_cluster(), remaining_), "");
  EXPECT_EQ(increment_through_new_writer(), 2);

  set_paused(absent_.front(), false);
  restart({absent_.back()});
  for (int start_count = 0; start_count < 2; ++start_count) {
    run_for(2s);
    for (const NodeId node : absent_) {
      EXPECT_THAT(get_halt_description(node), HasSubstr("log 0 through entry"));
    }
    EXPECT_EQ(read_number(kWriterB, kX), 2);
    restart(absent_);
  }

  wipe(absent_);
  restart(absent_);
  wait_until_ready(absent_);
  EXPECT_EQ(read_from_replica(absent_.front(), kX), 2);
}

TEST_F(ForcedRestartTest, DiscardedPageStoreBesideACurrentWalIsFenced) {
  const Nodes storage = get_cluster().get_storage_nodes();
  commit(kWriterA, plan_increment({kX}));
  run_for(1s);
  const DeviceImages copies = save_images(storage);
  // The discarded entries get higher epochs than the markers that follow the copies.
  for (int count = 0; count < 5; ++count) {
    restart({kWriterA});
    commit(kWriterA, plan_increment({kX}));
  }
  run_for(5s);
  DeviceImages mixed = save_images({storage.front()});
  disable_history_checks();
  crash(get_cluster().get_writers());
  restore_images(copies);
  run_for(100ms);
  restart(storage);
  run_for(1s);
  ASSERT_EQ(force_restart(get_cluster(), storage), "");
  EXPECT_EQ(increment_through_new_writer(), 2);

  mixed.at(storage.front()).files = get_cluster().get_device(storage.front()).image.files;
  restore_images(mixed);
  // No peer can show the node that its pages are of another history.
  const std::vector<RuleId> rules = isolate({storage.front()});
  restart({storage.front()});
  run_for(1s);
  EXPECT_THAT(get_halt_description(storage.front()), HasSubstr("log 0 through entry"));
  remove_rules(rules);
  run_for(1s);
  EXPECT_EQ(read_number(kWriterB, kX), 2);
}

TEST_F(ForcedRestartTest, NodesWithoutLaterEntriesRejoin) {
  lose_power();
  ASSERT_EQ(force_restart(get_cluster(), remaining_), "");
  EXPECT_EQ(increment_through_new_writer(), 2);
  restart(absent_);
  wait_until_ready(absent_);
}

TEST_F(ForcedRestartTest, NodeWithoutItsWalJoinsALaterColdStart) {
  lose_power();
  ASSERT_EQ(force_restart(get_cluster(), remaining_), "");
  restart(absent_);
  wait_until_ready(get_cluster().get_storage_nodes());
  crash(get_cluster().get_all_nodes());
  run_for(100ms);
  for (const NodeId node : select_storage({0, 1, 2})) {
    get_cluster().get_device(node).image.files.clear();
  }
  restart(get_cluster().get_storage_nodes());
  EXPECT_EQ(increment_through_new_writer(), 2);
}

TEST_F(ForcedRestartTest, ThreeDisksFromBeforeTheRestartJoinAColdStart) {
  lose_power();
  const DeviceImages old_images = save_images(select_storage({0, 1, 2}));
  ASSERT_EQ(force_restart(get_cluster(), remaining_), "");
  restart(absent_);
  wait_until_ready(get_cluster().get_storage_nodes());
  EXPECT_EQ(increment_through_new_writer(), 2);
  crash(get_cluster().get_all_nodes());
  run_for(100ms);
  restore_images(old_images);
  restart(get_cluster().get_storage_nodes());
  EXPECT_EQ(increment_through_new_writer(), 3);
}

TEST_F(ForcedRestartTest, NodeThatLostTheRecordOfARestartTakesPartInTheNext) {
  lose_power();
  DeviceImage& image = get_cluster().get_device(remaining_.front()).image;
  const auto old_wal_files = image.files;
  ASSERT_EQ(force_restart(get_cluster(), remaining_), "");
  EXPECT_EQ(increment_through_new_writer(), 2);
  crash(get_cluster().get_all_nodes());
  run_for(100ms);
  image.files = old_wal_files;
  restart(remaining_);
  run_for(1s);
  ASSERT_EQ(force_restart(get_cluster(), remaining_), "");
  EXPECT_EQ(increment_through_new_writer(), 3);
}

TEST_F(ForcedRestartTest, SalvagedVolumeIsSalvagedAgain) {
  commit(kWriterA, plan_increment({kX}));
  for (const std::size_t survivor_index : {0, 1}) {
    run_for(2s);
    crash(get_cluster().get_all_nodes());
    wipe(get_other_storage(select_storage({survivor_index})));
    restart(get_cluster().get_storage_nodes());
    run_for(2s);
    ASSERT_EQ(force_restart(get_cluster(), get_cluster().get_storage_nodes()), "");
    EXPECT_EQ(increment_through_new_writer(), 2 + survivor_index);
  }
}

TEST_F(ForcedRestartTest, FenceSurvivesAPowerLossAndTheExclusionDoesNot) {
  lose_second_increment();
  ASSERT_EQ(force_restart(get_cluster(), remaining_), "");
  EXPECT_EQ(increment_through_new_writer(), 2);
  restart(get_cluster().get_storage_nodes());
  run_for(3s);
  expect_refusal();
  EXPECT_THAT(get_halt_description(absent_.front()), HasSubstr("fenced"));

  ASSERT_EQ(force_restart(get_cluster(), remaining_), "");
  EXPECT_EQ(increment_through_new_writer(), 3);
}

TEST_F(ForcedRestartTest, PageStoreOfAFencedDiskIsFencedBesideACurrentWal) {
  lose_second_increment();
  const NodeId node = absent_.front();
  const std::vector<RuleId> isolation = isolate({node});
  set_paused(node, false);
  run_for(1s);
  const DeviceImage fenced_image = get_cluster().get_device(node).image;
  wipe({node});
  remove_rules(isolation);
  ASSERT_EQ(force_restart(get_cluster(), remaining_), "");
  restart({node});
  wait_until_ready({node});

  crash({node});
  get_cluster().get_device(node).image.store_entries = fenced_image.store_entries;
  restart({node});
  run_for(1s);
  EXPECT_THAT(get_halt_description(node), HasSubstr("fenced"));
  EXPECT_EQ(increment_through_new_writer(), 2);
}

TEST_F(ForcedRestartTest, WriterFromBeforeTheRestartHaltsOnlyItself) {
  const DeviceImages old_images = save_images(remaining_);
  commit(kWriterA, plan_increment({kX}));
  disable_history_checks();
  crash(absent_);
  restore_images(old_images);
  run_for(100ms);
  restart(remaining_);
  run_for(1s);
  ASSERT_EQ(force_restart(get_cluster(), remaining_), "");

  EXPECT_EQ(increment_through_new_writer(), 1);
  run_for(1s);
  const Engine& engine = get_cluster().find_writer(kWriterA)->engine;
  EXPECT_TRUE(engine.get_history_guard().is_halted_by(HaltCause::kStaleProcess));
  EXPECT_EQ(read_number(kWriterB, kX), 1);
}

TEST_F(ForcedRestartTest, ThreeReplicasAreRefused) {
  lose_power();
  EXPECT_THAT(force_restart(get_cluster(), select_storage({0, 1, 4})),
              HasSubstr("3 replicas of log 0 remain"));
}

TEST_F(ForcedRestartTest, OfTwoConcurrentOrdersNeitherSucceedsAndAThirdDoes) {
  const Nodes other_side = select_storage({2, 3, 4, 5});
  const std::vector<RuleId> rules = {drop<RestartReply>(absent_, kAnyNode),
                                     drop<RestartReply>(kAnyNode, absent_)};
  lose_power();
  restart(absent_);
  run_for(1s);
  const std::array lists = {plan_restart(get_cluster(), remaining_).value(),
                            plan_restart(get_cluster(), other_side).value()};
  for (const NodeId node : select_storage({0, 1, 4})) {
    ASSERT_TRUE(get_node(node).force_restart(lists[0]));
  }
  for (const NodeId node : select_storage({2, 3, 5})) {
    ASSERT_TRUE(get_node(node).force_restart(lists[1]));
  }
  EXPECT_FALSE(get_node(get_storage_id(5)).force_restart(lists[0]));
  EXPECT_FALSE(get_node(get_storage_id(4)).force_restart(lists[1]));
  remove_rules(rules);
  restart({kWriterB});
  run_for(2s);
  expect_refusal();

  ASSERT_EQ(force_restart(get_cluster(), get_cluster().get_storage_nodes()), "");
  EXPECT_EQ(increment_through_new_writer(), 2);
}

TEST_F(ForcedRestartTest, EntryThatDependsOnALostOneIsDiscarded) {
  const NodeId holder = get_storage_id(5);
  const Nodes uninformed = select_storage({4, 5});
  commit(kWriterA, plan_increment({kX}));
  run_for(1s);
  const DeviceImages old_images = save_images(select_storage({0, 1, 4}));
  // The holder gets writer B's increment, but not writer A's, on which it builds.
  const std::vector<RuleId> rules = {drop({kWriterA}, uninformed),
                                     drop<CopyLogReply>(kAnyNode, uninformed),
                                     drop<FetchReply>(kAnyNode, uninformed)};
  commit(kWriterA, plan_increment({kX}));
  commit(kWriterB, plan_increment({kX}));
  run_for(10ms);
  disable_history_checks();
  crash(get_cluster().get_all_nodes());
  run_for(100ms);
  remove_rules(rules);
  restore_images(old_images);
  restart(remaining_);
  run_for(1s);
  ASSERT_EQ(force_restart(get_cluster(), remaining_), "");
  EXPECT_EQ(increment_through_new_writer(), 2);
  EXPECT_EQ(read_from_replica(holder, kX), 2);
}

TEST_F(ForcedRestartTest, OneIntactDiskIsSalvaged) {
  commit(kWriterA, plan_increment({kX}));
  run_for(1s);
  commit(kWriterA, plan_increment({kX}));
  run_for(10ms);
  crash(get_cluster().get_all_nodes());
  wipe(select_storage({0, 1, 2, 3, 4}));
  restart(get_cluster().get_storage_nodes());
  run_for(2s);
  EXPECT_TRUE(get_obstacles(get_storage_id(5)).lacks_intact_disks);

  ASSERT_EQ(force_restart(get_cluster(), get_cluster().get_storage_nodes()), "");
  EXPECT_EQ(increment_through_new_writer(), 3);
}

// An operator can start the missing node ids with empty disks on each side of a partition.
TEST_F(ForcedRestartTest, DisksOfTwoSalvagedVolumesDoNotMix) {
  commit(kWriterA, plan_increment({kX}));
  run_for(1s);
  crash(get_cluster().get_all_nodes());
  disable_history_checks();
  const Nodes& nodes = get_cluster().get_storage_nodes();
  const DeviceImages common_images = save_images(nodes);
  const auto salvage_and_increment = [&](const Nodes& survivors, RegisterId id) {
    restore_images(common_images);
    wipe(get_other_storage(survivors));
    run_for(100ms);
    restart(nodes);
    run_for(2s);
    ASSERT_EQ(force_restart(get_cluster(), nodes), "");
    restart({kWriterB});
    commit(kWriterB, plan_increment({id}));
    run_for(1s);
  };
  const NodeId foreign_node = get_storage_id(0);
  salvage_and_increment(select_storage({0, 1}), kX);
  const DeviceImages foreign_image = save_images({foreign_node});
  crash({kWriterB});
  salvage_and_increment(select_storage({4, 5}), kZ);

  restore_images(foreign_image);
  restart({foreign_node});
  run_for(2s);
  EXPECT_FALSE(get_cluster().is_ready(foreign_node));
  EXPECT_EQ(read_from_replica(foreign_node, kX), std::nullopt);
  EXPECT_EQ(read_number(kWriterB, kX), 1);
}

using ForcedHandoverTest = MembershipScenario;

TEST_F(ForcedHandoverTest, RestartContinuesWithoutTheRetiredNodeAndAPeer) {
  const Nodes remaining = get_other_storage({kOldNode, get_storage_id(3)});
  commit(kWriterA, plan_increment({kX}));
  run_for(1s);
  crash(get_cluster().get_all_nodes());
  restart(remaining);
  promote_and_retain(kOldNode, kNewNode);
  publish();
  run_for(2s);
  EXPECT_TRUE(
      get_storage_status(kNewNode).restart_obstacles.missing_nodes.test(get_node_index(kOldNode)));

  ASSERT_EQ(force_restart(get_cluster(), remaining), "");
  restart({kWriterB});
  commit(kWriterB, plan_increment({kX}));
  EXPECT_EQ(read_number(kWriterB, kX), 2);
  wait_until_ready({kNewNode});
  release_retired_nodes();
  publish();
}

}  // namespace
}  // namespace quorate::simulation
