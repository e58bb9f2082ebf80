// Votes of promoted replicas (M4). Two replicas are replaced, so that the quorums {0, 1, 2, 3} and
// {4, 5, 6, 7} are disjoint.

#include "tests/simulation/scenarios/membership_scenario.h"

namespace quorate::simulation {
namespace {

class MembershipVoteTest : public MembershipScenario {
 protected:
  void adjust_options(ClusterOptions& options) override {
    MembershipScenario::adjust_options(options);
    // Two checkpoints raise the vote floor by themselves.
    options.storage.checkpoint_interval = 5s;
  }

  void promote_both() {
    promote(kOldNode, kNewNode);
    promote(kSecondOldNode, kSecondNewNode);
  }

  // Writer A wins kX on the old quorum and cannot append. Once change_membership has run, writer B
  // must not win kX on the new quorum.
  void expect_rival_waits(absl::FunctionRef<void()> change_membership) {
    drop<VoteRequest>({kWriterA}, select_storage({4, 5}));
    const RuleId no_appends = drop<AppendRequest>({kWriterA}, kAnyNode);
    const TransactionRecord& first = start(kWriterA, plan_increment({kX}));
    wait_for_message<AppendRequest>({kWriterA});
    change_membership();
    run_for(500ms);
    const RuleId new_quorum = drop<VoteRequest>({kWriterB}, select_storage({2, 3}));
    const TransactionRecord& second = start(kWriterB, plan_increment({kX}));
    run_for(500ms);
    EXPECT_FALSE(second.has_ended());

    remove_rules({no_appends, new_quorum});
    EXPECT_EQ(wait_for_outcome(first), Outcome::kCommitted);
    EXPECT_EQ(wait_for_outcome(second), Outcome::kCommitted);
    EXPECT_EQ(read_number(kWriterC, kX), 2);
  }
};

TEST_F(MembershipVoteTest, PromotedReplicasWaitForTheAttemptsThatTheirPredecessorsAccepted) {
  expect_rival_waits([&] {
    promote_both();
    publish();
  });
}

TEST_F(MembershipVoteTest, PromotedReplicasWaitForAWriterThatOpensAtTheOldVersion) {
  const Nodes peers = select_storage({2, 3, 4, 5});
  const Nodes promoted = {kNewNode, kSecondNewNode};
  crash(get_cluster().get_writers());
  run_for(2s);
  // The peers answer a sync_logs at the new version, and then lose its unsynced WAL record.
  const RuleId no_versions = withhold_versions({kOldNode, kSecondOldNode});
  std::map<NodeId, SimulatedDevice> synced_devices;
  for (const NodeId peer : peers) {
    synced_devices[peer] = get_cluster().get_device(peer);
    get_device_conditions(peer).is_hung = true;
  }
  promote_both();
  publish(promoted);
  run_for(500ms);
  const RuleId isolation = partition(promoted);
  crash(peers, CrashKind::kPowerLoss);
  run_for(10ms);
  for (const NodeId peer : peers) {
    get_cluster().get_device(peer) = synced_devices[peer];
  }
  restart(peers);
  restart(get_cluster().get_writers());
  wait_until_ready(get_cluster().get_writers());
  wait_until_ready(peers);
  run_for(200ms);

  expect_rival_waits([&] {
    remove_rules({no_versions, isolation});
    publish();
  });
}

TEST_F(MembershipVoteTest, PromotedReplicasRejectABaseFromBeforeTheyStoredTheSegment) {
  EXPECT_EQ(read_number(kWriterB, kX), 0);
  const Nodes uninformed = {get_storage_id(4), get_storage_id(5), kWriterB};
  const std::vector<RuleId> rules = {
      drop<VoteRequest>({kWriterA}, uninformed), drop<CommitNotice>({kWriterA}, uninformed),
      drop<ChosenEntry>({kWriterA}, uninformed), drop<FetchReply>(kAnyNode, uninformed),
      drop<WatchReply>(kAnyNode, uninformed)};
  commit(kWriterA, plan_increment({kX}));
  wait_until_applied({kNewNode, kSecondNewNode});
  promote_both();
  publish();
  run_for(400ms);
  drop<VoteRequest>({kWriterB}, select_storage({2, 3}));
  const TransactionRecord& stale = start(kWriterB, make_interactive(plan_increment({kX})));
  wait_for_message<VoteReply>({kNewNode});
  run_for(100ms);
  remove_rules(rules);

  EXPECT_EQ(wait_for_outcome(stale), Outcome::kFailed);
}

}  // namespace
}  // namespace quorate::simulation
