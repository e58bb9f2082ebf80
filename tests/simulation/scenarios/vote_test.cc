// Interleavings of votes, notices and restarts that break simpler designs.

#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

using VoteTest = Scenario;

TEST_F(VoteTest, NoticeOfLaterVersionKeepsTheEarlierRecord) {
  const Nodes replica = select_storage({0});
  const RuleId no_fetches = drop<FetchReply>(kAnyNode, replica);
  const RuleId late_notices = hold<CommitNotice>({kWriterA}, replica);
  commit(kWriterA, plan_increment({kX}));
  commit(kWriterB, plan_increment({kX}));
  run_for(10ms);
  remove_rule(late_notices);
  run_for(10ms);
  EXPECT_EQ(get_storage_status(replica.front()).applied,
            get_cluster().get_observer().get_chosen_snapshot());
  remove_rule(no_fetches);

  EXPECT_EQ(read_from_replica(replica.front(), kX), 2);
}

TEST_F(VoteTest, LostLastCommitNoticeIsMadeUpFromTheLog) {
  drop<CommitNotice>(kAnyNode, kAnyNode);
  commit(kWriterA, plan_increment({kX}));
  run_for(500ms);
  for (const NodeId node : get_cluster().get_storage_nodes()) {
    EXPECT_EQ(get_storage_status(node).held_attempt_bytes, 0);
    EXPECT_EQ(read_from_replica(node, kX), 1);
  }
}

TEST_F(VoteTest, RequestThatArrivesAfterItsAbortNoticeDoesNotBlockThePage) {
  const RuleId late_requests = hold<VoteRequest>({kWriterA}, select_storage({0, 1, 2}));
  const RuleId no_replies = hold<VoteReply>(kAnyNode, {kWriterB});
  const TransactionRecord& blocker = start(kWriterB, plan_increment({kX}));
  run_for(5ms);
  EXPECT_EQ(run(kWriterA, make_interactive(plan_increment({kX, kY}))), Outcome::kFailed);
  remove_rule(no_replies);
  wait_for_outcome(blocker);
  remove_rule(late_requests);

  const Time start_time = get_time();
  commit(kWriterC, plan_increment({kY}));
  EXPECT_LT(get_time() - start_time, 1s);
}

TEST_F(VoteTest, RestartedReplicasDoNotVoteAgainOnTheSameBase) {
  drop<VoteRequest>({kWriterA}, select_storage({4, 5}));
  const RuleId late_append = hold<AppendRequest>({kWriterA}, kAnyNode);
  const TransactionRecord& first = start(kWriterA, plan_increment({kX}));
  wait_for_message<AppendRequest>({kWriterA});
  restart(select_storage({2, 3}));
  drop<VoteRequest>({kWriterB}, select_storage({0, 1}));
  const TransactionRecord& second = start(kWriterB, plan_increment({kX}));
  run_for(500ms);
  EXPECT_FALSE(second.has_ended());

  remove_rule(late_append);
  EXPECT_EQ(wait_for_outcome(first), Outcome::kCommitted);
  EXPECT_EQ(wait_for_outcome(second), Outcome::kCommitted);
  EXPECT_EQ(read_number(kWriterC, kX), 2);
}

TEST_F(VoteTest, RestartedReplicasGrantNoTurnBeforeTheyVote) {
  EXPECT_EQ(read_number(kWriterA, kX), 0);
  EXPECT_EQ(read_number(kWriterB, kX), 0);
  const RuleId late_fences = hold<FenceReply>(kAnyNode, kAnyNode);
  restart(select_storage({2, 3, 4, 5}));
  run_for(500ms);
  const TransactionRecord& first = start(kWriterA, plan_increment({kX}));
  wait_for_message<VoteReply>(select_storage({0, 1}));
  run_for(5ms);
  int request_count = 0;
  const RuleId counter =
      add_rule<VoteRequest>({kWriterB}, select_storage({0}), [&](const Envelope& /*envelope*/) {
        ++request_count;
        return true;
      });
  const TransactionRecord& second = start(kWriterB, plan_increment({kX}));
  run_for(600ms);
  remove_rule(counter);
  EXPECT_EQ(request_count, 1);
  EXPECT_FALSE(second.has_ended());

  remove_rule(late_fences);
  EXPECT_EQ(wait_for_outcome(first), Outcome::kCommitted);
  EXPECT_EQ(wait_for_outcome(second), Outcome::kCommitted);
  EXPECT_EQ(read_number(kWriterC, kX), 2);
}

TEST_F(VoteTest, DeposedProcessCannotValidateAgainstItsSuccessorsWrite) {
  EXPECT_EQ(read_number(kWriterA, kX), 0);
  // Writer A and nodes 0 to 3 do not learn that the epoch ends.
  const Nodes lagging = select_storage({0, 1, 2, 3});
  drop<CommitNotice>(kAnyNode, lagging);
  drop<FetchReply>(kAnyNode, lagging);
  drop<Heartbeat>({kWriterA}, kAnyNode);
  add_rule<Message>(kAnyNode, {kWriterA}, [](const Envelope& envelope) {
    return envelope.get_if<VoteReply>() != nullptr;
  });
  for (const NodeId node : get_cluster().get_storage_nodes()) {
    get_cluster().get_network().report_disconnect(kWriterA, node);
  }
  restart({kRivalOfA});
  commit(kRivalOfA, plan_increment({kX}));
  ASSERT_TRUE(get_cluster().is_ready(kWriterA));

  EXPECT_EQ(run(kWriterA, make_interactive(plan_increment({}, {kX}))), Outcome::kFailed);
}

TEST_F(VoteTest, VoteOfSlowWriterDoesNotExpire) {
  const RuleId late_append = hold<AppendRequest>({kWriterA}, kAnyNode);
  start(kWriterA, plan_increment({kX}));
  wait_for_message<AppendRequest>({kWriterA});
  const RuleId no_repeats = drop<VoteRequest>({kWriterA}, kAnyNode);
  start(kWriterB, plan_increment({kX}));
  run_for(3s);
  remove_rule(late_append);
  remove_rule(no_repeats);
  run_for(1s);
  EXPECT_GE(read_number(kWriterC, kX), 1);
}

TEST_F(VoteTest, StaleWriterLosesAfterReplicasForgetTheVersion) {
  EXPECT_EQ(read_number(kWriterB, kX), 0);
  const RuleId no_stream = drop<ChosenEntry>(kAnyNode, {kWriterB});
  const RuleId no_fetches = drop<FetchReply>(kAnyNode, {kWriterB});
  const RuleId late_requests = hold<VoteRequest>({kWriterB}, kAnyNode);
  const TransactionRecord& stale = start(kWriterB, make_interactive(plan_increment({kX})));
  commit(kWriterA, plan_increment({kX}));
  // Two checkpoints later, the version is below the floor.
  for (const Time end_time = get_time() + 800ms; get_time() < end_time; run_for(50ms)) {
    commit(kWriterA, plan_increment({kY}));
  }
  remove_rule(late_requests);
  run_for(20ms);
  remove_rule(no_stream);
  remove_rule(no_fetches);

  EXPECT_EQ(wait_for_outcome(stale), Outcome::kFailed);
}

// Writer B and nodes 4 and 5 have missed a commit to kX. With two wiped replicas, they would be
// enough for a second commit on the same base.
class MissedCommitTest : public Scenario {
 protected:
  static constexpr Duration kSlowStoreLatency = 5s;

  void SetUp() override {
    Scenario::SetUp();
    EXPECT_EQ(read_number(kWriterB, kX), 0);
    drop<ChosenEntry>(kAnyNode, {kWriterB});
    no_writer_fetches_ = drop<FetchReply>(kAnyNode, {kWriterB});
    drop<VoteRequest>({kWriterB}, select_storage({0, 1}));
    drop({kWriterA}, select_storage({4, 5}));
    no_fetches_ = drop<FetchReply>(kAnyNode, select_storage({4, 5}));
    commit(kWriterA, plan_increment({kX}));
  }

  void expect_stale_write_fails_after_wipe() {
    wipe(select_storage({2, 3}));
    restart(select_storage({2, 3}));
    run_for(10ms);
    // Two checkpoints would raise the floor in any case.
    for (const NodeId node : select_storage({2, 3, 4, 5})) {
      get_device_conditions(node).store_latency = kSlowStoreLatency;
    }
    run_for(300ms);
    ASSERT_TRUE(get_cluster().is_ready(kWriterB));
    EXPECT_EQ(run(kWriterB, make_interactive(plan_increment({kX}))), Outcome::kFailed);
  }

  void adjust_options(ClusterOptions& options) override {
    options.storage.checkpoint_interval = 20ms;
    options.storage.log_retention_bytes = 1;
  }

  RuleId no_fetches_{};
  RuleId no_writer_fetches_{};
};

TEST_F(MissedCommitTest, WipedReplicasDoNotVoteBeforeApplyingTheLogs) {
  drop<FetchReply>(kAnyNode, select_storage({2, 3}));
  expect_stale_write_fails_after_wipe();
}

TEST_F(MissedCommitTest, WriterThatSkipsTheCommitAbortsItsAttempt) {
  const RuleId no_votes = drop<VoteRequest>({kWriterB}, kAnyNode);
  const TransactionRecord& stale = start(kWriterB, make_interactive(plan_increment({kX})));
  remove_rule(no_fetches_);
  // Later checkpoints move the commit below the floor.
  for (int count = 0; count < 5; ++count) {
    commit(kWriterA, plan_increment({kY}));
    run_for(100ms);
  }
  remove_rule(no_writer_fetches_);
  run_for(200ms);
  remove_rule(no_votes);

  EXPECT_EQ(wait_for_outcome(stale), Outcome::kFailed);
}

class MissedCommitWithFullLogsTest : public MissedCommitTest {
  // Only then does a node drop entries that it has not checkpointed itself.
  void adjust_options(ClusterOptions& options) override {
    MissedCommitTest::adjust_options(options);
    options.storage.max_log_bytes = 2;
  }
};

TEST_F(MissedCommitWithFullLogsTest, SkipRaisesTheFloorBeforeAnyCheckpoint) {
  const NodeId replica = get_storage_id(5);
  drop<CopyPagesReply>(kAnyNode, kAnyNode);
  drop<VoteRequest>({kWriterB}, get_other_storage({replica}));
  run_for(250ms);
  get_device_conditions(replica).store_latency = kSlowStoreLatency;
  remove_rule(no_fetches_);
  wait_until([&] { return !get_storage_status(replica).incomplete_segments.empty(); });

  start(kWriterB, make_interactive(plan_increment({kX})));
  wait_for_message<VoteReply>({replica}, [](const VoteReply& reply) {
    EXPECT_TRUE(reply.acceptances.empty());
    return true;
  });
  get_device_conditions(replica) = {};
  run_for(kSlowStoreLatency);
}

TEST_F(MissedCommitWithFullLogsTest, ReplicasThatSkipTheCommitRejectSnapshotsWithoutIt) {
  drop<CopyPagesReply>(kAnyNode, kAnyNode);
  run_for(250ms);
  for (const NodeId node : get_cluster().get_storage_nodes()) {
    ASSERT_EQ(get_storage_status(node).log_bytes, 0);
  }
  remove_rule(no_fetches_);
  expect_stale_write_fails_after_wipe();

  // A scheduled store operation keeps its latency, and the recovery bound of TearDown must start
  // after that fault has ended. CopyPagesReply is still dropped, so the bound covers every copy.
  for (const NodeId node : get_cluster().get_storage_nodes()) {
    get_device_conditions(node) = {};
  }
  run_for(kSlowStoreLatency);
}

}  // namespace
}  // namespace quorate::simulation
