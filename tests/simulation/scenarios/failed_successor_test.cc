// A promoted node is declared failed before it has recovered (M8).

#include "tests/simulation/scenarios/membership_scenario.h"

namespace quorate::simulation {
namespace {

// With the old node or the new one, these are a quorum.
const Nodes kFirstPeers = select_storage({1, 2, 3});
const Nodes kLastPeers = select_storage({4, 5});

// The planner moves every replica of the old node to the new one.
class FailedSuccessorTest : public Scenario {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    no_pages_ = drop<CopyPagesReply>(kAnyNode, kAnyNode);
    // A ready node would get replicas of both nodes of its zone before the drain starts.
    const RuleId no_recovery = drop<SyncReply>(kAnyNode, {kNewNode});
    ASSERT_EQ(get_cluster().add_storage_node(), kNewNode);
    run_for(1s);
    get_cluster().set_draining(kWriterA, kOldNode, true);
    run_for(1s);
    remove_rule(no_recovery);
    run_for(5s);
    const ReplicaGroup& group = get_cluster().get_placement().get_membership().groups.front();
    ASSERT_TRUE(group.find_move() != nullptr && *group.find_move() == (ReplicaMove{0, kNewNode}));
  }

  // These concern the moving replica of segment 0 and log 0.
  NodeId get_replica() { return get_cluster().get_placement().get_log_replicas(0).front(); }
  void promote_new_node() {
    remove_rule(no_pages_);
    wait_until([&] { return get_replica() == kNewNode; });
  }

  // Every third node is in the zone of the old one.
  NodeId add_spare_node() {
    get_cluster().add_storage_node();
    get_cluster().add_storage_node();
    return get_cluster().add_storage_node();
  }

  // Commits an increment of kX of which neither kLastPeers nor excluded learns.
  std::vector<RuleId> commit_without(NodeId excluded) {
    const Nodes others = {excluded, kLastPeers[0], kLastPeers[1]};
    std::vector<RuleId> rules = {
        drop<AppendRequest>({kWriterB}, others),
        add_rule<CopyLogReply>(kAnyNode, others, [](const Envelope& envelope) {
          return envelope.get_if<CopyLogReply>()->slot != 1;
        })};
    commit(kWriterB, plan_increment({kX}));
    return rules;
  }

  // Pauses the new node until the planner has reacted, and then wipes kFirstPeers before the old
  // node can recover from them.
  void pause_new_node_and_lose_disks(const std::vector<RuleId>& faults) {
    set_paused(kNewNode, true);
    const RuleId no_recovery = drop<RestartReply>(kAnyNode, {kOldNode});
    run_for(kReplacementDelay + 2s);
    EXPECT_EQ(get_replica(), kOldNode);
    crash(get_cluster().get_writers());
    wipe(kFirstPeers);
    restart({kOldNode});
    run_for(1s);
    remove_rule(no_recovery);
    remove_rules(faults);
    restart(kFirstPeers);
    restart({kWriterA, kWriterB});
  }

  void resume_new_node_and_expect_increment() {
    set_paused(kNewNode, false);
    commit(kWriterB, plan_increment({kX}));
    EXPECT_EQ(read_number(kWriterB, kX), 2);
  }

 private:
  static constexpr Duration kReplacementDelay = 3s;

  void adjust_options(ClusterOptions& options) override {
    options.changes_membership = true;
    // The logs of writers A and B then move only once no_pages_ is removed.
    options.segment_count = 2;
    options.engine.membership = {.replacement_delay = kReplacementDelay, .change_interval = 50ms};
  }

  RuleId no_pages_{};
};

TEST_F(FailedSuccessorTest, PausedSuccessorDoesNotCountAsALostDisk) {
  commit(kWriterB, plan_increment({kX}));
  promote_new_node();
  pause_new_node_and_lose_disks({});

  resume_new_node_and_expect_increment();
}

TEST_F(FailedSuccessorTest, RemovalOfAPausedSuccessorKeepsTheRetiredNode) {
  promote_new_node();
  set_paused(kNewNode, true);
  add_spare_node();
  run_for(1s);
  get_cluster().set_draining(kWriterA, kNewNode, true);

  wait_until([&] { return get_replica() != kNewNode; });
  EXPECT_EQ(get_replica(), kOldNode);
  set_paused(kNewNode, false);
}

TEST_F(FailedSuccessorTest, SuccessorKeepsTheLastCopyOfAnEntry) {
  promote_new_node();
  const RuleId no_reports = drop<MemberStatus>({kNewNode}, kAnyNode);
  run_for(1s);
  std::vector<RuleId> faults = commit_without(kOldNode);
  faults.push_back(no_reports);
  pause_new_node_and_lose_disks(faults);
  run_for(5s);
  EXPECT_FALSE(get_storage_status(kFirstPeers.front()).are_logs_active);

  resume_new_node_and_expect_increment();
}

TEST_F(FailedSuccessorTest, DeadSuccessorIsReplaced) {
  promote_new_node();
  wipe({kNewNode});
  const NodeId spare_node = add_spare_node();

  wait_until([&] {
    const Membership& membership = get_cluster().get_placement().get_membership();
    return membership.count_groups(kOldNode) + membership.count_groups(kNewNode) == 0;
  });
  EXPECT_EQ(get_replica(), spare_node);
}

// The nodes that return after the concurrent promotion, and those that then lose their disks.
using ConcurrentRepairFaults = std::tuple<Nodes, Nodes>;

const NodeId kZonePeer = get_storage_id(3);
const NodeId kSpareNode = get_storage_id(9);
const Nodes kFailedZone = {kOldNode, kNewNode, kZonePeer};

// The zone of the move is paused, and the spare node has just replaced its other replica.
class ConcurrentRepairTest : public FailedSuccessorTest,
                             public testing::WithParamInterface<ConcurrentRepairFaults> {
 protected:
  void SetUp() override {
    FailedSuccessorTest::SetUp();
    commit(kWriterB, plan_increment({kX}));
    promote_new_node();
    set_nodes_paused(kFailedZone, true);
    ASSERT_EQ(add_spare_node(), kSpareNode);
    commit(kWriterB, plan_increment({kX}));
    wait_until([&] { return get_group().get_retirements().size() == 2; });
  }

  const ReplicaGroup& get_group() { return get_cluster().get_placement().get_group(1); }

  void set_nodes_paused(const Nodes& nodes, bool is_paused) {
    for (const NodeId node : nodes) {
      set_paused(node, is_paused);
    }
  }
};

TEST_F(ConcurrentRepairTest, RepairedGroupCommitsWithoutAnotherNode) {
  wait_until([&] { return !get_group().has_node(kZonePeer); });
  EXPECT_TRUE(get_group().has_node(kOldNode));
  crash({kLastPeers.front()});
  commit(kWriterB, plan_increment({kX}));
  EXPECT_EQ(read_number(kWriterB, kX), 3);
  set_nodes_paused(kFailedZone, false);
}

TEST_P(ConcurrentRepairTest, ThreeLostDisksLoseNoCommit) {
  const auto& [returning_nodes, lost_nodes] = GetParam();
  set_nodes_paused(returning_nodes, false);
  crash(get_cluster().get_writers());
  wipe(lost_nodes);
  restart(lost_nodes);
  restart({kWriterA, kWriterB});
  run_for(5s);
  set_nodes_paused(kFailedZone, false);
  commit(kWriterB, plan_increment({kX}));
  EXPECT_EQ(read_number(kWriterB, kX), 3);
}

INSTANTIATE_TEST_SUITE_P(
    Faults, ConcurrentRepairTest,
    testing::Combine(testing::Values(Nodes(), Nodes{kOldNode}, Nodes{kNewNode}, Nodes{kZonePeer},
                                     kFailedZone),
                     testing::Values(select_storage({1, 2, 4}), select_storage({1, 2, 9}),
                                     select_storage({1, 6, 9}), select_storage({0, 1, 3}))));

}  // namespace
}  // namespace quorate::simulation
