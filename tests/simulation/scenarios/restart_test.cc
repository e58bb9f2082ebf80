// Restarts with fewer than three active peers (R4).

#include "tests/simulation/faults/wal_layout.h"
#include "tests/simulation/scenarios/log_scenario.h"

namespace quorate::simulation {
namespace {

// Far longer than any timeout of the protocol.
constexpr Duration kLongAbsence = 20s;

using RestartTest = LogScenario;

TEST_F(RestartTest, ColdStartWaitsForTheOnlyReplicaThatWasNotRolledBack) {
  const NodeId holder = get_storage_id(3);
  const DeviceImages old_images = save_images(select_storage({0, 1, 2}));
  const std::vector<RuleId> rules = commit_on_four_replicas();
  crash(get_cluster().get_all_nodes(), CrashKind::kPowerLoss);
  remove_rules(rules);
  restore_images(old_images);
  restart(get_other_storage({holder}));
  restart({kWriterB});
  run_for(kLongAbsence);
  expect_refusal();
  EXPECT_EQ(get_obstacles(get_storage_id(0)).missing_nodes, NodeSet().set(get_node_index(holder)));

  restart({holder});
  wait_until_ready({kWriterB});
  EXPECT_EQ(read_number(kWriterB, kX), 1);
}

TEST_F(RestartTest, TwoOldDisksAndTwoLaggingReplicasWaitForThePausedOnes) {
  const Nodes paused = select_storage({2, 3});
  const DeviceImages old_images = save_images(select_storage({0, 1}));
  const std::vector<RuleId> rules = commit_on_four_replicas();
  crash(get_cluster().get_writers());
  restore_images(old_images);
  for (const NodeId node : paused) {
    set_paused(node, true);
  }
  remove_rules(rules);
  restart({get_storage_id(0), get_storage_id(1), kWriterB});
  run_for(kLongAbsence);
  expect_refusal();

  set_paused(paused.front(), false);
  wait_until_ready({kWriterB});
  EXPECT_EQ(read_number(kWriterB, kX), 1);
}

TEST_F(RestartTest, RepliesFromDifferentTimesDoNotAddUp) {
  const NodeId replica = get_storage_id(0);
  // The replica sees its peers only while they are restarting, and one at a time.
  add_rule<RestartReply>(kAnyNode, {replica}, [](const Envelope& envelope) {
    return !envelope.get_if<RestartReply>()->is_active;
  });
  add_rule<RestartRequest>({replica}, kAnyNode, [](const Envelope& envelope) {
    EXPECT_EQ(envelope.get_if<RestartRequest>()->incarnation, Incarnation());
    return true;
  });
  restart({replica});
  for (const NodeId peer : get_other_storage({replica})) {
    const RuleId no_replies = drop<RestartReply>(kAnyNode, {peer});
    restart({peer});
    run_for(300ms);
    remove_rule(no_replies);
    wait_until_ready({peer});
  }
}

TEST_F(RestartTest, DiskMarkedAsNewIsNotIntactInAUsedVolume) {
  commit(kWriterA, plan_increment({kX}));
  const Nodes replaced = select_storage({0, 1, 2, 3});
  crash(get_cluster().get_all_nodes());
  const DeviceImages images = save_images(replaced);
  wipe(replaced);
  for (const NodeId node : replaced) {
    get_cluster().start_storage_node(node, /*creates_volume=*/true);
  }
  restart({get_storage_id(4), get_storage_id(5), kWriterA});
  run_for(2s);
  expect_refusal();
  EXPECT_TRUE(get_obstacles(get_storage_id(4)).lacks_intact_disks);
  restore_images(images);
}

// M9. The cluster is down, so the added node does not join before the marked disks start.
TEST_F(RestartTest, MarkedDisksRejoinAlthoughTheirClusterFileHasAnotherNode) {
  commit(kWriterA, plan_increment({kX}));
  const Nodes replaced = select_storage({0, 1, 2});
  crash(get_cluster().get_all_nodes());
  run_for(100ms);
  wipe(replaced);
  get_cluster().add_storage_node();
  for (const NodeId node : replaced) {
    get_cluster().start_storage_node(node, /*creates_volume=*/true);
  }
  restart({kWriterA});
  run_for(kLongAbsence);
  restart(select_storage({3, 4, 5}));
  wait_until_ready(replaced);
  wait_until_ready({kWriterA});
  EXPECT_EQ(read_number(kWriterA, kX), 1);
}

TEST_F(RestartTest, WalWithAFlippedBitIsNotIntact) {
  const Nodes damaged = select_storage({0, 1, 2, 3});
  for (int count = 0; count < 5; ++count) {
    commit(kWriterA, plan_increment({kX}));
  }
  crash(get_cluster().get_all_nodes());
  const DeviceImages intact_image = save_images({damaged.front()});
  for (const NodeId node : damaged) {
    std::string& file = get_cluster().get_device(node).image.files.begin()->second;
    file.at(measure_wal_frames(file) - 4 * kDiskBlockBytes + 40) ^= 1;
  }
  restart(get_cluster().get_storage_nodes());
  restart({kWriterA});
  run_for(2s);
  expect_refusal();
  EXPECT_TRUE(get_obstacles(get_storage_id(4)).lacks_intact_disks);

  restore_images(intact_image);
  restart({damaged.front()});
  wait_until_ready({kWriterA});
  EXPECT_EQ(read_number(kWriterA, kX), 5);
}

TEST_F(RestartTest, DamageInTheLastFramesOfThreeWalsLosesNothing) {
  const std::vector<RuleId> rules = commit_on_four_replicas();
  crash(get_cluster().get_all_nodes());
  run_for(100ms);
  remove_rules(rules);
  for (const NodeId node : select_storage({0, 1, 2})) {
    std::string& file = get_cluster().get_device(node).image.files.begin()->second;
    file.at(measure_wal_frames(file) - kDiskBlockBytes + 40) ^= 1;
  }
  restart(get_other_storage({get_storage_id(3)}));
  restart({kWriterB});
  run_for(2s);
  expect_refusal();
  const auto get_last_index = [&](std::size_t node_index) {
    const StorageNode& node = get_cluster().find_storage(get_storage_id(node_index))->storage_node;
    return node.get_disk_summary({}).value_or(DiskSummary()).held_positions.front().index;
  };
  const LogIndex rolled_back_index = get_last_index(0);

  const std::vector<RuleId> isolation = isolate({get_storage_id(3)});
  restart({get_storage_id(3)});
  run_for(100ms);
  ASSERT_GT(get_last_index(3), rolled_back_index);
  remove_rules(isolation);
  wait_until_ready({kWriterB});
  EXPECT_EQ(read_number(kWriterB, kX), 1);
}

TEST_F(RestartTest, WriterReportsThatItCannotCommitWithThreeHungDisks) {
  const Engine& engine = get_cluster().find_writer(kWriterA)->engine;
  wait_until([&] { return !engine.get_status().commit_obstacle; });
  for (const NodeId node : select_storage({0, 1, 2})) {
    get_device_conditions(node).is_hung = true;
  }
  start(kWriterB, plan_increment({kX}));
  run_for(6s);
  EXPECT_TRUE(engine.get_status().commit_obstacle);
}

TEST_F(RestartTest, WriterReportsThatItCannotCommitWithThreeVoters) {
  const Nodes restarted = select_storage({0, 1, 2});
  drop<SyncReply>(kAnyNode, restarted);
  restart(restarted);
  run_for(3s);
  const EngineStatus status = get_cluster().find_writer(kWriterA)->engine.get_status();
  EXPECT_TRUE(status.is_available);
  EXPECT_EQ(status.commit_obstacle, "fewer than 4 replicas of segment 0 are voting");
}

}  // namespace
}  // namespace quorate::simulation
