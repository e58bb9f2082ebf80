// Replicas move while attempts are undecided, peers are silent or copies are unfinished.

#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

// Nodes 6 and 7 replace nodes 0 and 1.
class MembershipTest : public Scenario {
 protected:
  static constexpr NodeId kLearner = get_storage_id(6);

  // Returns when kLearner is the learner of segment 0 and log 0, and stays so until the returned
  // rule is removed.
  RuleId start_replacement() {
    commit(kWriterA, plan_increment({kX}));
    const RuleId no_pages = drop<CopyPagesReply>(kAnyNode, kAnyNode);
    wait_until_ready({get_cluster().add_storage_node(), get_cluster().add_storage_node()});
    for (const NodeId node : select_storage({0, 1})) {
      run_for(1s);
      get_cluster().set_draining(kWriterA, node, true);
    }
    run_for(10s);
    const auto* const move =
        get_cluster().get_placement().get_membership().groups.front().find_move();
    CHECK(move != nullptr && move->learner == kLearner);
    return no_pages;
  }

  bool is_promoted(NodeId node) {
    return std::ranges::count(get_cluster().get_placement().get_segment_replicas(0), node) > 0;
  }

  // Returns whether kLearner sends a message of type T about log 0 within duration.
  template <typename T>
  bool sends_status_within(Duration duration) {
    bool was_sent = false;
    const RuleId rule = add_rule<T>({kLearner}, kAnyNode, [&](const Envelope& envelope) {
      was_sent = was_sent || envelope.get_if<T>()->status.slot == 0;
      return true;
    });
    run_for(duration);
    remove_rule(rule);
    return was_sent;
  }

  // Lets writer B try to commit on kX, unknown to writer C, once both moves have had time to end.
  void race_with_new_replicas(RuleId no_pages, RuleId blocker) {
    remove_rule(no_pages);
    run_for(2500ms);
    drop<ChosenEntry>(kAnyNode, {kWriterC});
    drop<FetchReply>(kAnyNode, {kWriterC});
    drop<WatchReply>(kAnyNode, {kWriterC});
    start(kWriterB, plan_increment({kX}));
    run_for(50ms);
    remove_rule(blocker);
    run_for(3s);
  }

 private:
  void adjust_options(ClusterOptions& options) override {
    options.changes_membership = true;
    options.engine.membership.change_interval = 50ms;
  }
};

TEST_F(MembershipTest, UnannouncedMembershipVersionIsAdopted) {
  const NodeId node = get_cluster().add_storage_node();
  run_for(20s);
  ASSERT_TRUE(is_promoted(node));

  const RuleId no_notices = drop<MembershipNotice>({kWriterA}, kAnyNode);
  get_cluster().set_draining(kWriterA, node, true);
  wait_for_message<MembershipNotice>({kWriterA});
  crash({kWriterA});
  remove_rule(no_notices);
  run_for(20s);

  EXPECT_FALSE(is_promoted(node));
}

TEST_F(MembershipTest, MovedLogKeepsTheEntriesOfASilentArchiver) {
  const auto set_archived_entries = [&](const Snapshot& entries) {
    for (const NodeId node : get_other_storage({kLearner})) {
      StorageProcess& process = *get_cluster().find_storage(node);
      process.storage_node.get_archive_holds().renew_hold(/*archive_id=*/1, entries,
                                                          process.loop.get_time());
    }
  };
  set_archived_entries(Snapshot());
  commit(kWriterA, plan_increment({kX}));
  const LogIndex unarchived_index = get_cluster().get_observer().get_chosen_snapshot()[0];
  ASSERT_EQ(get_cluster().add_storage_node(), kLearner);
  run_for(30s);
  ASSERT_TRUE(is_promoted(kLearner));
  const LogStore& logs = get_cluster().find_storage(kLearner)->storage_node.get_logs();
  EXPECT_LT(logs.find_entries(0)->get_base().position.index, unarchived_index);
  set_archived_entries(make_unbounded_snapshot());
}

TEST_F(MembershipTest, WriterLearnsAMembershipWithNoneOfItsStorageNodes) {
  const Nodes old_nodes = get_cluster().get_storage_nodes();
  const std::vector<RuleId> isolation = {drop({kWriterB}, kAnyNode), drop(kAnyNode, {kWriterB})};
  for (const NodeId node : old_nodes) {
    wait_until_ready({get_cluster().add_storage_node()});
    run_for(2s);
    get_cluster().set_draining(kWriterA, node, true);
    wait_until(
        [&] { return get_cluster().get_placement().get_membership().count_groups(node) == 0; });
  }
  run_for(5s);
  const std::vector<RuleId> removal = {drop(old_nodes, kAnyNode), drop(kAnyNode, old_nodes),
                                       drop({kWriterA, kWriterC}, {kWriterB})};
  remove_rules(isolation);
  run_for(5s);
  EXPECT_EQ(run(kWriterB, plan_increment({kX})), Outcome::kCommitted);
  remove_rules(removal);
}

TEST_F(MembershipTest, CopyEndsThoughEveryReplyComesAfterTheTimeout) {
  remove_rule(start_replacement());
  const RuleId slow_pages = delay<CopyPagesReply>(kAnyNode, kAnyNode, 700ms);
  run_for(10s);
  EXPECT_TRUE(is_promoted(kLearner));
  remove_rule(slow_pages);
}

TEST_F(MembershipTest, PromotionWaitsWhileItWouldBreakTheQuorumOfAWriter) {
  drop({kWriterB}, select_storage({2, 5}));
  // Unlike drop, this passes relayed messages, which the new node needs to become ready.
  get_cluster().get_network().block_link(kLearner, kWriterB);
  ASSERT_EQ(get_cluster().add_storage_node(), kLearner);
  run_for(10s);
  EXPECT_FALSE(is_promoted(kLearner));
  EXPECT_EQ(run(kWriterB, plan_increment({kX})), Outcome::kCommitted);

  get_cluster().get_network().unblock_link(kLearner, kWriterB);
  wait_until([&] { return is_promoted(kLearner); });
  commit(kWriterB, plan_increment({kX}));
}

TEST_F(MembershipTest, RepairWaitsOnlyWhileAWriterNeedsTheFailedNode) {
  const NodeId failed_node = get_storage_id(0);
  Duration& store_latency = get_device_conditions(failed_node).store_latency;
  const Duration normal_latency = std::exchange(store_latency, 1000s);
  commit(kWriterB, plan_increment({kX}));
  drop({kWriterB}, select_storage({2, 5}));
  get_cluster().get_network().block_link(kLearner, kWriterB);
  ASSERT_EQ(get_cluster().add_storage_node(), kLearner);
  run_for(get_cluster().get_options().engine.membership.replacement_delay + 20s);
  EXPECT_FALSE(is_promoted(kLearner));
  EXPECT_EQ(run(kWriterB, plan_increment({kX})), Outcome::kCommitted);

  crash({failed_node});
  store_latency = normal_latency;
  wait_until([&] { return is_promoted(kLearner); });
  get_cluster().get_network().unblock_link(kLearner, kWriterB);
}

TEST_F(MembershipTest, PromotedReplicasDoNotVoteAgainstAnAppendedAttempt) {
  const RuleId no_pages = start_replacement();
  drop<VoteRequest>({kWriterC}, select_storage({4, 5, 6, 7}));
  const RuleId no_appends = drop<AppendRequest>({kWriterC}, kAnyNode);
  start(kWriterC, plan_increment({kX}));
  wait_for_message<VoteReply>(select_storage({0}));
  run_for(10ms);
  race_with_new_replicas(no_pages, no_appends);
}

TEST_F(MembershipTest, VotesOfReplacedReplicasDoNotCommitAWaitingAttempt) {
  const RuleId no_pages = start_replacement();
  // The second attempt wins on nodes 0 to 3, and waits for the first.
  const RuleId no_first_votes = drop<VoteRequest>({kWriterC}, kAnyNode);
  start(kWriterC, plan_increment({kZ}));
  run_for(2ms);
  remove_rule(no_first_votes);
  const RuleId few_votes = drop<VoteRequest>({kWriterC}, select_storage({4, 5, 6, 7}));
  start(kWriterC, plan_increment({kZ, kX}));
  run_for(5ms);
  remove_rule(few_votes);
  race_with_new_replicas(no_pages, drop<VoteRequest>({kWriterC}, kAnyNode));
}

TEST_F(MembershipTest, PromotedLogReplicaTakesNoPartWithOnlyThreePeers) {
  const RuleId no_pages = start_replacement();
  drop<RestartReply>(select_storage({4, 5}), {kLearner});
  drop<HandoverReply>(kAnyNode, {kLearner});
  remove_rule(no_pages);
  wait_until([&] { return is_promoted(kLearner); });
  EXPECT_FALSE(sends_status_within<LogStatusReport>(3s));

  restart(select_storage({5}));
  EXPECT_FALSE(sends_status_within<RestartReply>(1s));
}

TEST_F(MembershipTest, RetiredNodeIsReleasedOnlyOnceItsSuccessorHasRecovered) {
  remove_rule(start_replacement());
  wait_until([&] { return is_promoted(kLearner); });
  const RuleId no_fence = drop<SyncReply>(kAnyNode, {kLearner});
  const auto is_released = [&] {
    return get_cluster().get_placement().get_group(0).get_retirements().empty();
  };
  run_for(3s);
  EXPECT_FALSE(is_released());

  remove_rule(no_fence);
  wait_until(is_released);
}

TEST_F(MembershipTest, LearnerIsPromotedOnlyWithItsPagesAndFiveReadyPeers) {
  const RuleId no_pages = start_replacement();
  EXPECT_FALSE(is_promoted(kLearner));

  crash(select_storage({5}));
  run_for(1s);
  remove_rule(no_pages);
  run_for(3s);
  EXPECT_FALSE(is_promoted(kLearner));

  restart(select_storage({5}));
  wait_until([&] { return is_promoted(kLearner); });
}

// Node 6 stores the segment of kY, but not that of kX.
class SecondSegmentTest : public Scenario {
  void adjust_options(ClusterOptions& options) override {
    options.changes_membership = true;
    options.storage_node_count = 7;
    options.segment_count = 2;
  }
};

TEST_F(SecondSegmentTest, LearnerAppliesRecordsThatWereNotRoutedToIt) {
  const Nodes learner = select_storage({6});
  const RuleId no_appends = drop<AppendRequest>({kWriterC}, kAnyNode);
  const TransactionRecord& transaction = start(kWriterC, plan_increment({kX, kY}));
  run_for(10ms);
  get_cluster().set_draining(kWriterA, get_storage_id(0), true);
  const auto get_group = [&] { return get_cluster().get_placement().get_membership().groups[0]; };
  wait_until([&] { return get_group().find_move() != nullptr; });
  run_for(200ms);
  remove_rule(no_appends);
  ASSERT_EQ(wait_for_outcome(transaction), Outcome::kCommitted);
  wait_until([&] { return get_group().find_move() == nullptr; });

  drop<PageRequest>({kWriterB}, get_other_storage(learner));
  wait_until_ready(learner);
  EXPECT_EQ(read_number(kWriterB, kX), 1);
}

}  // namespace
}  // namespace quorate::simulation
