// Interleavings of votes, notices and restarts that break simpler designs.

#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

class VoteTest : public Scenario {
 protected:
  // Reads through an empty cache, with only replica serving pages.
  std::optional<std::int64_t> read_from_replica(NodeId replica, RegisterId id) {
    const RuleId rule = drop<PageRequest>({kWriterC}, get_other_storage({replica}));
    restart({kWriterC});
    wait_until_ready({kWriterC});
    const std::optional<std::int64_t> number = read_number(kWriterC, id);
    remove_rule(rule);
    return number;
  }
};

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

}  // namespace
}  // namespace quorate::simulation
