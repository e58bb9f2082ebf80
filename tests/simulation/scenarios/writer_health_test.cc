// A writer that cannot serve gives up its epoch, and no transaction waits for a lost quorum.

#include "tests/simulation/scenarios/scenario.h"
#include "tests/simulation/workload/programs.h"

namespace quorate::simulation {
namespace {

class WriterHealthTest : public Scenario {
 protected:
  Engine& get_engine(NodeId writer) { return get_cluster().find_writer(writer)->engine; }

  bool has_lost_epoch(NodeId writer) {
    return get_engine(kWriterC).has_ended(get_engine(writer).get_writer_epoch());
  }

  void hang_disks(const Nodes& nodes) {
    for (const NodeId node : nodes) {
      get_device_conditions(node).is_hung = true;
    }
  }

  void expect_refusal(const TransactionRecord& transaction) {
    ASSERT_TRUE(transaction.has_ended());
    EXPECT_EQ(transaction.error_code, ErrorCode::kUnavailable);
  }
};

TEST_F(WriterHealthTest, WriterWithLateRepliesGivesUpItsEpochUntilTheyAreTimely) {
  RuleId rule = delay(kAnyNode, {kWriterA}, 400ms);
  for (const Duration duration : {800ms, 1200ms}) {
    run_for(1s);
    remove_rule(std::exchange(rule, delay(kAnyNode, {kWriterA}, duration)));
  }
  run_for(4s);
  EXPECT_FALSE(has_lost_epoch(kWriterA));
  run_for(4s);
  EXPECT_TRUE(has_lost_epoch(kWriterA));

  const Epoch epoch = get_cluster().get_observer().get_highest_epoch(get_slot(kWriterA));
  run_for(20s);
  EXPECT_EQ(get_cluster().get_observer().get_highest_epoch(get_slot(kWriterA)), epoch);
  remove_rule(rule);
  commit(kWriterA, plan_increment({kX}));
}

TEST_F(WriterHealthTest, RepeatedShortLagsEndNoEpoch) {
  for (int count = 0; count < 5; ++count) {
    const std::vector<RuleId> rules = {drop<ChosenEntry>(kAnyNode, {kWriterA}),
                                       drop<FetchReply>(kAnyNode, {kWriterA})};
    const Epoch epoch = get_engine(kWriterA).get_writer_epoch().epoch;
    commit(kWriterB, plan_increment({kX}));
    run_for(4s);
    EXPECT_FALSE(get_cluster().is_ready(kWriterA));
    remove_rules(rules);
    wait_until_ready({kWriterA});
    run_for(100ms);
    EXPECT_EQ(get_engine(kWriterA).get_writer_epoch().epoch, epoch);
  }
}

// Writer A has no link to two of the six replicas.
class FourLinkTest : public WriterHealthTest {
 protected:
  void SetUp() override {
    WriterHealthTest::SetUp();
    for (const NodeId node : select_storage({2, 5})) {
      get_cluster().get_network().block_link(kWriterA, node);
    }
    run_for(2s);
    wait_until_ready({kWriterA});
  }

  void TearDown() override {
    for (const NodeId node : select_storage({2, 5})) {
      get_cluster().get_network().unblock_link(kWriterA, node);
    }
    WriterHealthTest::TearDown();
  }
};

TEST_F(FourLinkTest, WriterGivesUpItsEpochIfOneOfThemDoesNotVote) {
  drop<FenceReply>(kAnyNode, kAnyNode);
  restart(select_storage({0}));
  run_for(7s);
  EXPECT_TRUE(has_lost_epoch(kWriterA));
  EXPECT_EQ(run(kWriterB, plan_increment({kX})), Outcome::kCommitted);
}

TEST_F(FourLinkTest, WriterKeepsCommittingIfOneOfThemVotesWithAHungDisk) {
  const WriterEpoch epoch = get_engine(kWriterA).get_writer_epoch();
  hang_disks(select_storage({0}));
  for (int count = 0; count < 12; ++count) {
    EXPECT_EQ(run(kWriterA, plan_increment({kX})), Outcome::kCommitted);
    run_for(1s);
  }
  EXPECT_FALSE(get_engine(kWriterC).has_ended(epoch));
}

TEST_F(FourLinkTest, WriterGivesUpItsEpochIfAnEntryGetsNoQuorum) {
  const RuleId rule = drop<CopyLogReply>(kAnyNode, select_storage({2, 5}));
  hang_disks(select_storage({0}));
  const WriterEpoch epoch = get_engine(kWriterA).get_writer_epoch();
  const TransactionRecord& transaction = start(kWriterA, plan_increment({kX}));
  run_for(12s);
  EXPECT_NE(transaction.outcome, Outcome::kCommitted);
  // The marker that ends the epoch needs the copies too.
  remove_rule(rule);
  run_for(3s);
  EXPECT_TRUE(get_engine(kWriterC).has_ended(epoch));
  EXPECT_EQ(run(kWriterB, plan_increment({kX})), Outcome::kCommitted);
}

TEST_F(WriterHealthTest, RoundsThatWaitForAHungFourthDiskEndNoEpoch) {
  const WriterEpoch epoch = get_engine(kWriterA).get_writer_epoch();
  crash(select_storage({2, 5}));
  hang_disks(select_storage({0}));
  start(kWriterA, plan_increment({kX}));
  run_for(10s);
  EXPECT_FALSE(get_cluster().is_ready(kWriterA));
  get_device_conditions(get_storage_id(0)).is_hung = false;
  run_for(2s);
  EXPECT_FALSE(get_engine(kWriterC).has_ended(epoch));
}

TEST_F(WriterHealthTest, LoserToACommitOnThreeHungDisksIsRefused) {
  commit(kWriterB, plan_increment({kX}));
  run_for(5s);
  hang_disks(select_storage({0, 1, 2}));
  start(kWriterA, plan_increment({kX}));
  run_for(100ms);
  const TransactionRecord& loser = start(kWriterB, plan_increment({kX}));
  run_for(7s);
  expect_refusal(loser);
  EXPECT_FALSE(get_engine(kWriterB).can_commit());
  EXPECT_EQ(read_number(kWriterB, kY, /*is_strong=*/false), 0);

  for (const NodeId node : select_storage({0, 1, 2})) {
    get_device_conditions(node).is_hung = false;
  }
  run_for(1s);
  EXPECT_TRUE(get_engine(kWriterA).can_commit());
  EXPECT_EQ(run(kWriterB, plan_increment({kX})), Outcome::kCommitted);
}

TEST_F(WriterHealthTest, RivalsWithoutFourVotersAreAllRefused) {
  for (const NodeId writer : get_cluster().get_writers()) {
    commit(writer, plan_increment({kX}));
  }
  run_for(5s);
  drop<FenceReply>(kAnyNode, kAnyNode);
  for (const NodeId node : select_storage({0, 1, 2})) {
    restart({node});
    run_for(300ms);
  }
  std::vector<const TransactionRecord*> transactions;
  for (const NodeId writer : get_cluster().get_writers()) {
    transactions.push_back(&start(writer, plan_increment({kX})));
    run_for(100ms);
  }
  run_for(5s);
  for (const TransactionRecord* const transaction : transactions) {
    expect_refusal(*transaction);
  }
}

TEST_F(WriterHealthTest, EpochOfAKilledWriterEndsAlthoughTheFourthReplicaIsSlow) {
  crash(select_storage({2, 5}));
  get_cluster().get_network().set_node_delay(get_storage_id(0), 300ms);
  run_for(3s);
  wait_until_ready({kWriterA, kWriterC});
  const WriterEpoch epoch = get_engine(kWriterA).get_writer_epoch();
  crash({kWriterA});
  run_for(6s);
  EXPECT_TRUE(get_engine(kWriterC).has_ended(epoch));
  get_cluster().get_network().set_node_delay(get_storage_id(0), {});
}

TEST_F(WriterHealthTest, CommitsResumeSoonAfterAnOutageBesideASlowReplica) {
  crash(select_storage({2, 5}));
  get_cluster().get_network().set_node_delay(get_storage_id(0), 75ms);
  for (int count = 0; count < 10; ++count) {
    crash(select_storage({4}));
    run_for(3s);
    restart(select_storage({4}));
    const Time start_time = get_time();
    commit(kWriterA, plan_increment({kX}));
    EXPECT_LT(get_time() - start_time, 8s);
  }
  get_cluster().get_network().set_node_delay(get_storage_id(0), {});
}

TEST_F(WriterHealthTest, SchemaChangeOutlastsTheSnapshotsOfAReplacedProcess) {
  run_for(2s);
  drop({kWriterA}, kAnyNode);
  drop(kAnyNode, {kWriterA});
  for (const NodeId node : get_cluster().get_storage_nodes()) {
    get_cluster().get_network().report_disconnect(kWriterA, node);
  }
  restart({kRivalOfA});
  wait_until_ready({kRivalOfA});
  ASSERT_TRUE(get_cluster().is_ready(kWriterA));
  ASSERT_EQ(run(kRivalOfA, {.body = change_schema}), Outcome::kCommitted);
  EXPECT_FALSE(get_cluster().is_ready(kWriterA));
}

}  // namespace
}  // namespace quorate::simulation
