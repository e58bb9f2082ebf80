// A retired node hands its log and pages over to its successor (M3, M8).

#include "tests/simulation/scenarios/membership_scenario.h"

namespace quorate::simulation {
namespace {

// With the old node, these are a quorum.
const Nodes kFirstPeers = select_storage({1, 2, 3});
const Nodes kLastPeers = select_storage({4, 5});

class HandoverTest : public MembershipScenario {
 protected:
  void SetUp() override {
    MembershipScenario::SetUp();
    add_rule<RestartRequest>(
        {kNewNode, kSecondNewNode}, kAnyNode, [this](const Envelope& envelope) {
          has_taken_over_ |= envelope.get_if<RestartRequest>()->incarnation.start_count > 0;
          return true;
        });
  }

  void retire_old_node() {
    promote_and_retain(kOldNode, kNewNode);
    publish();
  }

  // The final check expects a membership without moves.
  void finish_move(const std::vector<RuleId>& faults) {
    remove_rules(faults);
    release_retired_nodes();
    publish();
  }

  // Commits an increment of kX of which only the old node and kFirstPeers learn.
  std::vector<RuleId> commit_on_first_quorum() {
    const Nodes others = select_storage({4, 5, 6, 7});
    std::vector<RuleId> rules = {
        drop<AppendRequest>(kAnyNode, others), drop<CopyLogReply>(kAnyNode, others),
        drop<CommitNotice>(kAnyNode, others), drop<FetchReply>(kAnyNode, others)};
    commit(kWriterA, plan_increment({kX}));
    return rules;
  }

  // The new node copies the log. Then the old node loses its disk, rejoins the old version, which
  // kFirstPeers have not left, and accepts an increment of kX. Returns the partition.
  RuleId revive_old_node_after_copy() {
    const RuleId first_partition = partition({kOldNode, kNewNode, kLastPeers[0], kLastPeers[1]});
    promote_and_retain(kOldNode, kNewNode);
    publish({kNewNode});
    run_for(100ms);
    remove_rule(first_partition);
    const RuleId second_partition = partition({kNewNode, kLastPeers[0], kLastPeers[1]});
    wipe({kOldNode});
    run_for(100ms);
    restart({kOldNode});
    commit(kWriterA, plan_increment({kX}));
    return second_partition;
  }

  // Restarts a peer, and returns the status of log 0 in the new node's reply.
  LogStatus get_restart_reply_status() {
    LogStatus status;
    restart({kFirstPeers.front()});
    wait_for_message<RestartReply>({kNewNode}, [&](const RestartReply& reply) {
      status = reply.status;
      return status.slot == 0;
    });
    return status;
  }

  bool has_taken_over_ = false;
};

TEST_F(HandoverTest, ColdStartWaitsForTheRetiredNode) {
  std::map<NodeId, SimulatedDevice> old_devices;
  for (const NodeId peer : kFirstPeers) {
    old_devices[peer] = get_cluster().get_device(peer);
  }
  const std::vector<RuleId> lag = commit_on_first_quorum();
  crash(get_cluster().get_all_nodes());
  run_for(100ms);
  remove_rules(lag);
  for (const NodeId peer : kFirstPeers) {
    get_cluster().get_device(peer) = old_devices[peer];
  }
  const RuleId isolation = partition({kOldNode});
  restart(get_cluster().get_storage_nodes());
  retire_old_node();
  EXPECT_EQ(find_active_incarnation(kFirstPeers.front(), 5s), std::nullopt);

  remove_rule(isolation);
  restart({kWriterB});
  commit(kWriterB, plan_increment({kX}));
  EXPECT_EQ(read_number(kWriterB, kX), 2);
  finish_move({});
}

// The first release listed no retired node.
TEST_F(HandoverTest, ColdStartCompletesAPromotionWithoutARetiredNode) {
  commit(kWriterA, plan_increment({kX}));
  const RuleId no_takeover = drop<RestartRequest>({kNewNode}, kAnyNode);
  promote(kOldNode, kNewNode);
  publish();
  run_for(100ms);
  restart(get_cluster().get_storage_nodes());
  remove_rule(no_takeover);

  wait_until_ready({kNewNode});
  EXPECT_EQ(read_from_replica(kNewNode, kX), 1);
}

TEST_F(HandoverTest, OutdatedCopyRestartsNoPeer) {
  remove_rule(revive_old_node_after_copy());
  const NodeId wiped = kFirstPeers.front();
  const RuleId isolation = partition({kNewNode, kLastPeers[0], kLastPeers[1], wiped});
  wipe({wiped});
  restart({wiped});

  EXPECT_EQ(find_active_incarnation(wiped, 3s), std::nullopt);
  finish_move({isolation});
}

TEST_F(HandoverTest, ThreePeersDoNotReplaceTheRetiredNodesConfirmation) {
  remove_rule(revive_old_node_after_copy());
  const RuleId isolation = partition({kNewNode, kLastPeers[0], kLastPeers[1], kFirstPeers[0]});
  run_for(3s);

  EXPECT_FALSE(has_taken_over_);
  finish_move({isolation});
}

TEST_F(HandoverTest, LogIsCopiedAgainFromAnotherProcessOfTheRetiredNode) {
  const RuleId isolation = revive_old_node_after_copy();
  wait_until_ready({kOldNode});
  crash(get_cluster().get_writers());
  wipe(kFirstPeers);
  remove_rule(isolation);

  restart({kFirstPeers.front(), kWriterB});
  commit(kWriterB, plan_increment({kX}));
  EXPECT_EQ(read_number(kWriterB, kX), 2);
  finish_move({});
}

TEST_F(HandoverTest, QueryFromBeforeTheCopyDoesNotCount) {
  const RuleId three_peers = drop<RestartReply>(kLastPeers, {kNewNode});
  const RuleId no_handover = drop<HandoverRequest>(kAnyNode, kAnyNode);
  retire_old_node();
  run_for(100ms);
  const RuleId no_peers = drop<RestartReply>(kAnyNode, {kNewNode});
  remove_rule(no_handover);
  run_for(2s);
  EXPECT_FALSE(has_taken_over_);

  remove_rule(no_peers);
  EXPECT_TRUE(find_active_incarnation(kNewNode, 2s));
  finish_move({three_peers});
}

TEST_F(HandoverTest, OnlyTheFirstProcessOfTheSuccessorContinuesTheReplica) {
  const RuleId no_registration =
      add_rule<RestartRequest>({kNewNode}, kAnyNode, [](const Envelope& envelope) {
        return envelope.get_if<RestartRequest>()->incarnation == Incarnation();
      });
  retire_old_node();
  run_for(100ms);
  const Incarnation first = get_restart_reply_status().incarnations.front();
  ASSERT_TRUE(has_taken_over_);

  wipe({kNewNode});
  remove_rule(no_registration);
  restart({kNewNode});
  EXPECT_GT(find_active_incarnation(kNewNode, 2s), first);
  finish_move({});
}

TEST_F(HandoverTest, ReplyForThePredecessorHasItsIncarnationAndPromise) {
  constexpr Epoch kPromisedEpoch = 50;
  const std::optional<Incarnation> incarnation = find_active_incarnation(kOldNode, 1s);
  const RuleId silence = drop({kOldNode}, kAnyNode);
  const EpochRequest request{.candidate = ProcessId{1}, .epoch = kPromisedEpoch};
  get_cluster().get_network().inject(
      kWriterB, kOldNode, encode(Packet{get_cluster().get_placement().get_id(), request}));
  run_for(1ms);
  // The new node starts to register with four peers, which raises its own incarnation.
  const RuleId three_peers = drop<RestartReply>(kLastPeers, {kNewNode});
  retire_old_node();
  run_for(1s);
  const RuleId no_peers = drop<RestartReply>(kAnyNode, {kNewNode});
  remove_rule(silence);
  run_for(500ms);

  const LogStatus status = get_restart_reply_status();
  EXPECT_EQ(status.incarnations.front(), incarnation);
  EXPECT_EQ(status.promised_epoch, kPromisedEpoch);
  finish_move({three_peers, no_peers});
}

TEST_F(HandoverTest, NodeThatNeverTookOverCannotHandOver) {
  const RuleId isolation = partition({kOldNode, kLastPeers[0], kLastPeers[1]});
  promote(kOldNode, kSecondNewNode);
  publish({kSecondNewNode});
  run_for(200ms);
  promote_and_retain(kSecondNewNode, kNewNode);
  publish({kNewNode});
  run_for(3s);

  EXPECT_FALSE(has_taken_over_);
  finish_move({isolation});
}

TEST_F(HandoverTest, TakeoverWithFourPeersRequiresTheirEntries) {
  const RuleId isolation = partition({kOldNode});
  const RuleId no_entries = drop<CopyLogReply>(kAnyNode, {kNewNode});
  const RuleId watch = add_rule<RestartRequest>({kNewNode}, kAnyNode, [](const Envelope& envelope) {
    const RestartRequest& request = *envelope.get_if<RestartRequest>();
    EXPECT_FALSE(request.slot == 0 && request.incarnation.start_count > 0);
    return true;
  });
  retire_old_node();
  run_for(2s);

  remove_rules({no_entries, watch});
  EXPECT_TRUE(find_active_incarnation(kNewNode, 2s));
  finish_move({isolation});
}

class PageHandoverTest : public HandoverTest {
  void adjust_options(ClusterOptions& options) override {
    HandoverTest::adjust_options(options);
    options.storage.log_retention_bytes = 1;
  }
};

TEST_F(PageHandoverTest, RetiredNodeServesTheLastCopyOfATruncatedEntry) {
  add_learner(kOldNode, kNewNode);
  publish();
  wait_until_complete(kNewNode);
  const std::vector<RuleId> lag = commit_on_first_quorum();
  wait_until([&] { return get_storage_status(kOldNode).log_bytes == 0; });
  retire_old_node();
  crash(get_cluster().get_writers());
  wipe(kFirstPeers);
  remove_rules(lag);
  run_for(5s);

  restart(kFirstPeers);
  wait_until_ready({kNewNode});
  EXPECT_EQ(read_from_replica(kNewNode, kX), 1);
  finish_move({});
}

}  // namespace
}  // namespace quorate::simulation
