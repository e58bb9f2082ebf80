// Replacing log replicas while the old node keeps running: the counterexamples of
// model/membership_log.pml.

#include "tests/simulation/scenarios/membership_scenario.h"

namespace quorate::simulation {
namespace {

using MembershipLogTest = MembershipScenario;

TEST_F(MembershipLogTest, OldNodeAndTwoUninformedPeersDoNotContinueTheLogSeparately) {
  const NodeId wiped = get_storage_id(3);
  const RuleId first_partition =
      partition({kOldNode, get_storage_id(4), get_storage_id(5), kWriterA});
  promote(kOldNode, kNewNode);
  publish({kNewNode});
  EXPECT_EQ(find_active_incarnation(kNewNode, 3s), std::nullopt);
  start(kWriterB, plan_increment({kX}));
  run_for(1s);

  // The wiped node learns the old version from the old node, and completes its quorum.
  remove_rule(first_partition);
  partition({kOldNode, wiped, get_storage_id(4), get_storage_id(5), kWriterA});
  wipe({wiped});
  restart({wiped});
  commit(kWriterA, plan_increment({kX}));
  EXPECT_EQ(read_number(kWriterA, kX), 1);
}

TEST_F(MembershipLogTest, WipedNodesDoNotReviveASupersededVersion) {
  const Nodes wiped = select_storage({2, 3});
  Nodes stale = {kOldNode, get_storage_id(5), kWriterA};
  const RuleId first_partition = partition(stale);
  promote(kOldNode, kNewNode);
  publish({kNewNode});
  wait_until_ready({kNewNode});
  commit(kWriterB, plan_increment({kX}));

  remove_rule(first_partition);
  stale.insert(stale.end(), wiped.begin(), wiped.end());
  partition(stale);
  wipe(wiped);
  restart(wiped);
  EXPECT_EQ(find_active_incarnation(wiped.front(), 5s), std::nullopt);
  EXPECT_EQ(read_number(kWriterA, kX), std::nullopt);
}

TEST_F(MembershipLogTest, PeerTakesNoIncarnationTwiceDuringATakeover) {
  const NodeId peer = get_storage_id(1);
  const RuleId first_partition = partition({peer, get_storage_id(4), get_storage_id(5), kNewNode});
  promote(kOldNode, kNewNode);
  publish({kNewNode});
  run_for(200ms);
  restart({peer});
  const std::optional<Incarnation> first = find_active_incarnation(peer, 4s);

  // None of the three peers at the old version has seen the first restart.
  remove_rule(first_partition);
  partition({get_storage_id(4), get_storage_id(5), kNewNode});
  wipe({peer});
  restart({peer});
  const std::optional<Incarnation> second = find_active_incarnation(peer, 4s);
  ASSERT_TRUE(second);
  EXPECT_LT(first, second);
}

TEST_F(MembershipLogTest, RestartExchangeCountsNoReplyOfAnEarlierVersion) {
  const NodeId peer = get_storage_id(1);
  drop<RestartRequest>({kNewNode}, kAnyNode);
  const auto drop_registrations = [&](const Nodes& destinations) {
    return add_rule<RestartRequest>({peer}, destinations, [](const Envelope& envelope) {
      return envelope.get_if<RestartRequest>()->incarnation == Incarnation();
    });
  };
  drop_registrations(select_storage({2, 3}));
  const RuleId late_peers = drop_registrations(select_storage({4, 5}));
  restart({peer});
  run_for(300ms);

  promote(kOldNode, kNewNode);
  publish();
  remove_rule(late_peers);
  EXPECT_EQ(find_active_incarnation(peer, 3s), std::nullopt);
}

TEST_F(MembershipLogTest, NodeThatSkipsItsOwnReplacementTakesOverAgain) {
  const RuleId isolation = partition({kOldNode});
  promote(kOldNode, kNewNode);
  publish({kNewNode});
  wait_until_ready({kNewNode});
  commit(kWriterA, plan_increment({kX}));

  promote(kNewNode, kOldNode);
  publish();
  remove_rule(isolation);
  // Start count 1 is reserved for a handover.
  const Incarnation expected{.assignment_version = 4, .start_count = 2};
  EXPECT_EQ(find_active_incarnation(kOldNode, 2s), expected);
  EXPECT_EQ(read_from_replica(kOldNode, kX), 1);
}

TEST_F(MembershipLogTest, PeersKeepTheirVersionThroughAPowerLoss) {
  const Nodes stale = {kOldNode, kWriterA};
  const RuleId isolation = partition(stale);
  promote(kOldNode, kNewNode);
  publish({kNewNode});
  wait_until_ready({kNewNode});
  commit(kWriterB, plan_increment({kX}));

  // The peers need the new node to restart, but only their own WALs tell them the version.
  const Nodes peers = select_storage({1, 2, 3, 4, 5});
  drop<MembershipNotice>({kNewNode}, kAnyNode);
  crash({kWriterB, kWriterC, kSecondNewNode});
  crash(peers, CrashKind::kPowerLoss);
  restart(peers);
  wait_until_ready(peers);
  crash({kNewNode});
  remove_rule(isolation);
  commit(kWriterA, plan_increment({kX}));
  EXPECT_EQ(read_number(kWriterA, kX), 2);
  EXPECT_EQ(get_cluster().find_storage(kOldNode)->storage_node.get_placement().get_version(), 3);
}

TEST_F(MembershipLogTest, SyncDoesNotCombineRetiredReplicasWithTheirPeers) {
  const Nodes stale = {kOldNode, kSecondOldNode, kWriterC};
  const Nodes lagging = select_storage({5});
  withhold_versions(stale);
  drop<AppendRequest>(kAnyNode, lagging);
  drop<CopyLogReply>(kAnyNode, lagging);
  drop<SyncReply>(select_storage({3, 4, 6, 7}), {kWriterC});
  promote(kOldNode, kNewNode);
  promote(kSecondOldNode, kSecondNewNode);
  publish({kNewNode, kSecondNewNode});
  run_for(300ms);
  commit(kWriterA, plan_increment({kX}));

  // Of nodes 0, 1, 2 and 5, only node 2 has the entry.
  EXPECT_EQ(read_number(kWriterC, kX), std::nullopt);
}

// Each WAL frame is a file, so that one can be lost without the later ones.
class DamagedWalTest : public MembershipScenario {
 protected:
  void adjust_options(ClusterOptions& options) override {
    MembershipScenario::adjust_options(options);
    options.storage.wal_file_bytes = kDiskBlockBytes;
  }
};

TEST_F(DamagedWalTest, EntriesAreNotKeptUnderAVersionBelowTheirStamp) {
  const NodeId damaged = get_storage_id(2);
  // Without checkpoints, no WAL file is released and the membership is logged only once.
  for (const NodeId node : get_cluster().get_storage_nodes()) {
    get_device_conditions(node).store_latency = 5s;
  }
  const RuleId late_appends = hold<AppendRequest>(kAnyNode, kAnyNode);
  publish();
  run_for(20ms);
  remove_rule(late_appends);
  commit(kWriterA, plan_increment({kX}));
  run_for(20ms);
  ASSERT_GT(get_storage_status(damaged).log_bytes, 0);

  crash({damaged});
  const std::string record = encode(get_cluster().get_placement().get_membership());
  const auto holds_record = [&](const auto& file) {
    return file.second.find(record) != std::string::npos;
  };
  ASSERT_EQ(std::erase_if(get_cluster().get_device(damaged).image.files, holds_record), 1);
  restart({damaged});
  EXPECT_EQ(get_storage_status(damaged).log_bytes, 0);
}

}  // namespace
}  // namespace quorate::simulation
