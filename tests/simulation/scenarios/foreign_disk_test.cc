// One disk from another history of the volume, beside five intact ones (E4, R6).

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/simulation/cluster/forced_restart.h"
#include "tests/simulation/scenarios/log_scenario.h"

namespace quorate::simulation {
namespace {

using testing::HasSubstr;

constexpr NodeId kForeignNode = get_storage_id(5);

class ForeignDiskTest : public LogScenario {
 protected:
  void SetUp() override {
    LogScenario::SetUp();
    increment(kWriterA, 1);
    disable_history_checks();
    // After closed logs, both histories open the same epoch.
    crash(get_cluster().get_writers());
    run_for(2s);
    stop_cluster();
    common_images_ = save_images(get_cluster().get_storage_nodes());
  }

  void increment(NodeId writer, int commit_count) {
    for (int count = 0; count < commit_count; ++count) {
      commit(writer, plan_increment({kX}));
    }
    run_for(1s);
  }

  void stop_cluster() {
    crash(get_cluster().get_all_nodes(), CrashKind::kPowerLoss);
    run_for(100ms);
  }

  void start_cluster() {
    restart(get_cluster().get_storage_nodes());
    run_for(2s);
    restart({kWriterA});
    run_for(1s);
  }

  // Keeps the disk of kForeignNode, and returns every disk to the state after SetUp.
  void abandon_history() {
    stop_cluster();
    foreign_image_ = save_images({kForeignNode});
    restore_images(common_images_);
  }

  void create_restarted_history(int epoch_count) {
    start_cluster();
    for (int count = 0; count < epoch_count; ++count) {
      if (count > 0) restart({kWriterA});
      increment(kWriterA, 5);
    }
  }

  void create_salvaged_history() {
    wipe(get_other_storage({kForeignNode}));
    start_cluster();
    ASSERT_EQ(force_restart(get_cluster(), get_cluster().get_storage_nodes()), "");
    increment(kWriterA, 10);
    abandon_history();
  }

  void start_foreign_node() {
    restore_images(foreign_image_);
    restart({kForeignNode});
    run_for(2s);
  }

  // Also checks that the other disks keep expected_number.
  void expect_refused_cold_start(std::int64_t expected_number) {
    const auto get_last_positions = [this] {
      return get_cluster()
          .find_storage(get_storage_id(0))
          ->storage_node.get_logs()
          .get_last_positions();
    };
    const LogPositions last_positions = get_last_positions();
    stop_cluster();
    restore_images(foreign_image_);
    start_cluster();
    expect_refusal();
    EXPECT_EQ(get_last_positions(), last_positions);
    EXPECT_THAT(force_restart(get_cluster(), get_cluster().get_storage_nodes()),
                HasSubstr("different histories"));
    stop_cluster();
    wipe({kForeignNode});
    start_cluster();
    EXPECT_EQ(read_number(kWriterA, kX), expected_number);
  }

 private:
  DeviceImages common_images_;
  DeviceImages foreign_image_;
};

// The parameters are the epoch count of the foreign history, and the commit count of the own one.
class RestartedHistoryTest : public ForeignDiskTest,
                             public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  void SetUp() override {
    ForeignDiskTest::SetUp();
    create_restarted_history(std::get<0>(GetParam()));
    abandon_history();
    start_cluster();
    increment(kWriterA, std::get<1>(GetParam()));
  }
};

TEST_P(RestartedHistoryTest, ColdStartChangesNoIntactDisk) {
  expect_refused_cold_start(1 + std::get<1>(GetParam()));
}

TEST_P(RestartedHistoryTest, RunningClusterReportsTheLoss) {
  start_foreign_node();
  expect_refusal();
  EXPECT_THAT(get_halt_description(get_storage_id(0)), HasSubstr("which node5 has applied"));
}

TEST_P(RestartedHistoryTest, DeclaredRollbackFencesOnlyTheForeignDisk) {
  ASSERT_EQ(force_restart(get_cluster(), get_cluster().get_storage_nodes()), "");
  restart({kWriterA});
  wait_until_ready({kWriterA});
  for (int start_count = 0; start_count < 2; ++start_count) {
    start_count == 0 ? start_foreign_node() : restart({kForeignNode});
    run_for(1s);
    EXPECT_THAT(get_halt_description(kForeignNode), HasSubstr("fenced"));
    EXPECT_EQ(read_number(kWriterA, kX), 1 + std::get<1>(GetParam()));
  }
}

INSTANTIATE_TEST_SUITE_P(Lengths, RestartedHistoryTest,
                         testing::Combine(testing::Values(1, 4), testing::Values(2, 5, 40)));

TEST_F(ForeignDiskTest, LogThatOnlyTheForeignHistoryHasContinuedIsNotCopied) {
  create_restarted_history(1);
  restart({kWriterB});
  increment(kWriterB, 5);
  abandon_history();
  start_cluster();
  increment(kWriterA, 2);
  expect_refused_cold_start(3);
}

TEST_F(ForeignDiskTest, DiskThatIs300EpochsAheadIsRecognized) {
  create_restarted_history(300);
  abandon_history();
  start_cluster();
  increment(kWriterA, 2);
  expect_refused_cold_start(3);
}

TEST_F(ForeignDiskTest, DiskWithoutEpochIdsDoesNotImposeItsMembership) {
  const NodeId node = get_storage_id(0);
  restart(get_other_storage({kForeignNode}));
  run_for(1s);
  const Placement& placement = get_cluster().find_storage(node)->storage_node.get_placement();
  const MembershipVersion expected_version = placement.get_version();
  MembershipNotice notice{.membership = placement.get_membership(),
                          .histories = LogHistories(kSlotCount)};
  ++notice.membership.version;
  notice.histories.front() =
      make_entry_history({.epoch = 100, .index = 1000}, /*low_water_mark=*/0);
  get_cluster().get_network().inject(kForeignNode, node, encode(Packet{placement.get_id(), notice}),
                                     1ms);
  run_for(1s);
  EXPECT_EQ(placement.get_version(), expected_version);
}

class ForeignMembershipTest : public ForeignDiskTest {
 protected:
  // Sends destination a later membership, with another history of log 0 in the field `evidence`.
  void expect_unchanged_membership(NodeId destination, LogHistories MembershipNotice::* evidence,
                                   LogPosition last_entry = {.epoch = 1, .index = 2}) {
    start_cluster();
    const Placement& placement =
        get_cluster().find_storage(get_storage_id(0))->storage_node.get_placement();
    const MembershipVersion expected_version = placement.get_version();
    MembershipNotice notice{.membership = placement.get_membership()};
    ++notice.membership.version;
    (notice.*evidence).resize(kSlotCount);
    (notice.*evidence).front() = make_entry_history(last_entry, make_first_sequence(0));
    get_cluster().get_network().inject(kForeignNode, destination,
                                       encode(Packet{placement.get_id(), notice}), 1ms);
    run_for(1s);
    EXPECT_EQ(placement.get_version(), expected_version);
  }
};

TEST_F(ForeignMembershipTest, WriterDoesNotPassItToStorage) {
  expect_unchanged_membership(kWriterA, &MembershipNotice::histories);
}

TEST_F(ForeignMembershipTest, DrainedNodeIsRecognizedByItsCheckpoint) {
  expect_unchanged_membership(get_storage_id(0), &MembershipNotice::received);
}

TEST_F(ForeignMembershipTest, LongerHistoryDoesNotImposeIt) {
  expect_unchanged_membership(get_storage_id(0), &MembershipNotice::received,
                              {.epoch = 100, .index = 1000});
}

TEST_F(ForeignMembershipTest, WriterDoesNotAdoptIt) {
  expect_unchanged_membership(kWriterA, &MembershipNotice::histories);
  EXPECT_EQ(run(kWriterA, plan_increment({kX})), Outcome::kCommitted);
}

// An expected failure: a writer that starts adopts the first membership that it receives.
TEST_F(ForeignMembershipTest, StartingWriterDoesNotAdoptIt) {
  start_cluster();
  MembershipNotice notice{.membership = get_cluster().get_placement().get_membership(),
                          .histories = LogHistories(kSlotCount)};
  ++notice.membership.version;
  notice.histories.front() = make_entry_history({.epoch = 1, .index = 2}, make_first_sequence(0));
  const RuleId rule = drop(kAnyNode, {kWriterB});
  restart({kWriterB});
  get_cluster().get_network().inject(
      kForeignNode, kWriterB, encode(Packet{Placement(notice.membership).get_id(), notice}), 1ms);
  run_for(10ms);
  remove_rule(rule);
  run_for(1s);
  EXPECT_EQ(run(kWriterA, plan_increment({kX})), Outcome::kCommitted);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(run(kWriterB, plan_increment({kX})), Outcome::kCommitted),
                          "kCommitted");
}

// E5 accepts the membership of an earlier release only with the logs of several replicas.
TEST_F(ForeignMembershipTest, WriterForwardsTheLogsOfEachLegacySource) {
  restart({kWriterA});
  MembershipNotice notice{.membership = get_cluster().get_placement().get_membership(),
                          .histories = LogHistories(kSlotCount)};
  const Packet request{get_cluster().get_placement().get_id(), MembershipRequest()};
  ++notice.membership.version;
  notice.histories.front() = make_entry_history({.epoch = 1, .index = 2}, /*low_water_mark=*/0);
  const Packet packet{Placement(notice.membership).get_id(), notice};
  for (const NodeId source : select_storage({0, 1, 2})) {
    get_cluster().get_network().inject(source, kWriterA, encode(packet), 1ms);
    get_cluster().get_network().inject(get_storage_id(3), kWriterA, encode(request), 2ms);
    wait_for_message<MembershipNotice>(
        {kWriterA}, [&](const MembershipNotice& forwarded) { return forwarded.source == source; });
  }
}

TEST_F(ForeignDiskTest, SalvagedDiskChangesNoNodeWithoutAWal) {
  create_salvaged_history();
  start_cluster();
  increment(kWriterA, 1);
  stop_cluster();
  const Nodes damaged_nodes = select_storage({0, 1});
  wipe({damaged_nodes.front()});
  get_cluster().get_device(damaged_nodes.back()).image.files.clear();
  restart(damaged_nodes);
  start_foreign_node();
  EXPECT_EQ(get_halt_description(damaged_nodes.back()), "");

  wipe({kForeignNode});
  restart(get_other_storage(damaged_nodes));
  restart({kWriterA});
  run_for(3s);
  EXPECT_EQ(read_number(kWriterA, kX), 2);
}

TEST_F(ForeignDiskTest, SalvagedDiskDoesNotImposeItsCommits) {
  create_salvaged_history();
  start_cluster();
  expect_refused_cold_start(1);
}

TEST_F(ForeignDiskTest, SalvagedDiskHaltsNoNodeOfAWorkingCluster) {
  create_salvaged_history();
  start_cluster();
  increment(kWriterA, 1);
  start_foreign_node();
  restart({kWriterB});
  run_for(1s);
  EXPECT_EQ(read_number(kWriterA, kX), 2);
  EXPECT_EQ(read_number(kWriterB, kX), 2);
  EXPECT_EQ(get_obstacles(kForeignNode).foreign_nodes.count(), kReplicaCount - 1);
}

}  // namespace
}  // namespace quorate::simulation
