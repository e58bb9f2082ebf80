// Interleavings of appends, elections and replica restarts that break simpler designs.

#include "tests/simulation/scenarios/log_scenario.h"

namespace quorate::simulation {
namespace {

bool is_poll(const Envelope& envelope) {
  return envelope.get_if<EpochRequest>()->epoch == 0;
}

using LogTest = LogScenario;

TEST_F(LogTest, CommitSurvivesEmptyRestartOfEveryReplicaInTurn) {
  remove_rules(commit_on_four_replicas());
  crash(get_cluster().get_writers());
  for (const NodeId node : get_cluster().get_storage_nodes()) {
    wipe({node});
    restart({node});
    wait_until_ready({node});
  }
  restart({kWriterB});
  wait_until_ready({kWriterB});
  EXPECT_EQ(read_number(kWriterB, kX), 1);
}

TEST_F(LogTest, RolledBackReplicaDoesNotActivateWithTwoPeers) {
  const NodeId replica = get_storage_id(0);
  const DeviceImage old_image = get_cluster().get_device(replica).image;
  const std::vector<RuleId> rules = commit_on_four_replicas();
  crash({kWriterA, replica});
  get_cluster().get_device(replica).image = old_image;
  drop({replica}, select_storage({1, 2, 3}));
  drop(select_storage({1, 2, 3}), {replica});
  remove_rules(rules);
  const RuleId no_copies = drop<CopyLogReply>(kAnyNode, kAnyNode);
  add_rule<SyncReply>({replica}, kAnyNode, [](const Envelope& envelope) {
    EXPECT_EQ(envelope.get_if<SyncReply>()->last_positions[0], std::nullopt);
    return true;
  });
  restart({replica});
  run_for(5s);
  remove_rule(no_copies);

  EXPECT_EQ(read_number(kWriterB, kX), 1);
}

TEST_F(LogTest, CommitSurvivesPowerLossAtItsAcknowledgement) {
  for (const NodeId node : get_cluster().get_storage_nodes()) {
    get_device_conditions(node).file_latency = 50ms;
  }
  commit(kWriterA, plan_increment({kX}));
  crash(get_cluster().get_all_nodes(), CrashKind::kPowerLoss);
  restart(get_cluster().get_storage_nodes());
  restart({kWriterB});

  wait_until_ready({kWriterB});
  EXPECT_EQ(read_number(kWriterB, kX), 1);
}

TEST_F(LogTest, WipedReplicasDoNotReplaceUnreachableHolders) {
  const std::vector<RuleId> rules = commit_on_four_replicas();
  crash({kWriterA});
  crash(select_storage({2, 3}));
  wipe(select_storage({0, 1}));
  remove_rules(rules);
  restart(select_storage({0, 1}));
  run_for(5s);
  EXPECT_EQ(read_number(kWriterB, kX), std::nullopt);

  // Node 2 cannot prove that its disk is current.
  restart(select_storage({2}));
  run_for(5s);
  EXPECT_EQ(read_number(kWriterB, kX), std::nullopt);

  restart(select_storage({3}));
  wait_until_ready({kWriterB});
  EXPECT_EQ(read_number(kWriterB, kX), 1);
}

TEST_F(LogTest, WipedReplicasCopyTheLogBeforeTheyGrant) {
  const std::vector<RuleId> rules = commit_on_four_replicas();
  crash({kWriterA});
  const RuleId no_copies = drop<CopyLogReply>(kAnyNode, kAnyNode);
  const std::vector<RuleId> silent_holders = {
      drop<EpochReply>(select_storage({2, 3}), kAnyNode),
      drop<LogStatusReport>(select_storage({2, 3}), select_storage({0, 1}))};
  wipe(select_storage({0, 1}));
  restart(select_storage({0, 1}));
  run_for(3s);
  remove_rules(rules);
  remove_rules(silent_holders);
  remove_rule(no_copies);

  wait_until_ready({kWriterB});
  EXPECT_EQ(read_number(kWriterB, kX), 1);
}

TEST_F(LogTest, ReportsOfReplicasThatHaveSinceBeenWipedDoNotCount) {
  const RuleId no_copies = drop<CopyLogReply>(select_storage({0, 1, 2, 3}), kAnyNode);
  const RuleId no_appends = drop<AppendRequest>({kWriterA}, select_storage({4, 5}));
  const RuleId late_appends = hold<AppendRequest>({kWriterA}, select_storage({0, 1}));
  const TransactionRecord& transaction = start(kWriterA, plan_increment({kX}));
  run_for(10ms);
  const std::vector<RuleId> no_repeats = {drop({kWriterA}, select_storage({2, 3})),
                                          drop(select_storage({2, 3}), {kWriterA})};
  wipe(select_storage({2, 3}));
  restart_empty(select_storage({2, 3}));
  remove_rule(late_appends);
  run_for(10ms);
  EXPECT_FALSE(transaction.has_ended());

  crash({kWriterA});
  crash(select_storage({0, 1}));
  remove_rules({no_copies, no_appends});
  run_for(1s);
  EXPECT_EQ(read_number(kWriterB, kX), 0);
}

TEST_F(LogTest, ReplicaThatLearnsOfAHigherOwnIncarnationRegistersAgain) {
  const Nodes replica = select_storage({0});
  const Nodes witness = select_storage({1});
  // Two restarts register incarnations 2 and 3 with the witness only.
  const Nodes others = select_storage({2, 3, 4, 5});
  const RuleId silent_witness = drop(witness, others);
  const RuleId no_registration =
      add_rule<RestartRequest>(replica, others, [](const Envelope& envelope) {
        return envelope.get_if<RestartRequest>()->incarnation == Incarnation();
      });
  for (int count = 0; count < 2; ++count) {
    restart(replica);
    run_for(50ms);
  }
  remove_rule(no_registration);
  const RuleId hidden_witness = drop(witness, replica);
  restart_empty(replica);

  const auto wait_for_incarnation = [&](std::uint32_t start_count) {
    wait_for_message<LogStatusReport>(replica, [=](const LogStatusReport& report) {
      return report.status.slot == 0 &&
             report.status.incarnations.front().start_count == start_count;
    });
  };
  wait_for_incarnation(2);
  remove_rules({silent_witness, hidden_witness});
  start(kWriterA, plan_increment({kX}));
  wait_for_incarnation(4);
}

TEST_F(LogTest, IdleWriterDoesNotKeepALogWhoseCloserDiedAfterItsGrants) {
  const Nodes storage = get_cluster().get_storage_nodes();
  // No node checkpoints the last entry.
  for (const NodeId node : storage) {
    get_device_conditions(node).store_latency = 5s;
  }
  commit(kWriterA, plan_increment({kX}));
  const std::vector<RuleId> rules = {drop<Heartbeat>({kWriterA}, kAnyNode),
                                     drop<AppendRequest>(storage, kAnyNode)};
  wait_for_message<AppendRequest>(storage);
  // The replicas forget that the last entry is chosen, and their promise keeps them from deriving
  // it.
  crash(storage, CrashKind::kPowerLoss);
  remove_rules(rules);
  for (const NodeId node : storage) {
    get_device_conditions(node) = {};
  }
  // A heartbeat arrives before any replica is active.
  const RuleId late_replies = hold<RestartReply>(kAnyNode, kAnyNode);
  restart(storage);
  run_for(150ms);
  remove_rule(late_replies);

  const Time start_time = get_time();
  commit(kWriterB, plan_increment({kX}));
  wait_until_ready(storage);
  EXPECT_LT(get_time() - start_time, 5s);
}

TEST_F(LogTest, MarkerCountsOnlyWithTheEntriesBeforeIt) {
  const std::vector<RuleId> rules = commit_on_four_replicas();
  crash({kWriterA});
  const RuleId no_replies = drop(select_storage({0, 1}), {kWriterB});
  run_for(300ms);
  std::int64_t number = 0;
  const TransactionRecord& read =
      start(kWriterB, {.body = [&](RecordingTransaction& transaction) -> Result<void> {
                         number = TRY(transaction.read_register(kX))->number;
                         return {};
                       },
                       .options = {.is_strong = true}});
  run_for(100ms);
  remove_rules(rules);
  remove_rule(no_replies);

  EXPECT_EQ(wait_for_outcome(read), Outcome::kCommitted);
  EXPECT_EQ(number, 1);
}

TEST_F(LogTest, TwoProcessesNeverShareAnEpoch) {
  Random random(0);
  for (std::int64_t count = 1; count <= 20; ++count) {
    crash({kWriterA, kRivalOfA});
    run_for(random.draw_duration(1ms, 500ms));
    restart({kWriterA, kRivalOfA});
    wait_until(
        [&] { return get_cluster().is_ready(kWriterA) || get_cluster().is_ready(kRivalOfA); });
    run_for(1s);
    ASSERT_NE(get_cluster().is_ready(kWriterA), get_cluster().is_ready(kRivalOfA));
    commit(get_cluster().is_ready(kWriterA) ? kWriterA : kRivalOfA, plan_increment({kX}));
    EXPECT_EQ(read_number(kWriterB, kX), count);
  }
}

TEST_F(LogTest, NeitherProcessOwnsAnEpochThatIsSplitThreeToThree) {
  crash({kWriterA});
  run_for(1s);
  add_rule<EpochRequest>({kWriterA}, select_storage({3, 4, 5}), is_poll);
  add_rule<EpochRequest>({kRivalOfA}, select_storage({0, 1, 2}), is_poll);
  const RuleId late_polls = hold<EpochReply>(kAnyNode, {kWriterA, kRivalOfA});
  restart({kWriterA, kRivalOfA});
  run_for(100ms);
  remove_rule(late_polls);
  run_for(300ms);

  EXPECT_FALSE(get_cluster().is_ready(kWriterA));
  EXPECT_FALSE(get_cluster().is_ready(kRivalOfA));
}

TEST_F(LogTest, GrantsOfReplicasThatHaveSinceBeenWipedDoNotCount) {
  crash({kWriterA});
  run_for(1s);
  // Polls pass, so that both processes ask for the same epoch.
  add_rule<EpochRequest>({kWriterA}, select_storage({4, 5}), is_poll);
  const RuleId late_requests = add_rule<EpochRequest>({kWriterA}, select_storage({0, 1}), is_poll);
  const RuleId late_rival = add_rule<EpochRequest>({kRivalOfA}, kAnyNode, is_poll);
  drop<EpochRequest>({kRivalOfA}, select_storage({0, 1}));
  drop<AppendRequest>({kWriterA}, kAnyNode);
  restart({kWriterA, kRivalOfA});
  run_for(10ms);

  drop({kWriterA}, select_storage({2, 3}));
  wipe(select_storage({2, 3}));
  restart_empty(select_storage({2, 3}));
  remove_rules({late_requests, late_rival});
  wait_until_ready({kRivalOfA});
  commit(kRivalOfA, plan_increment({kX}));
}

TEST_F(LogTest, TwoNodesThatCloseOneEpochAgreeOnItsEnd) {
  // Each of nodes 0 and 5 reaches a different quorum, and only one quorum has the last entry.
  drop<AppendRequest>({kWriterA}, select_storage({1, 2, 3, 4, 5}));
  const RuleId no_copies = drop<CopyLogReply>(kAnyNode, kAnyNode);
  start(kWriterA, plan_increment({kX, kY}));
  run_for(10ms);
  drop<EpochRequest>(select_storage({1, 2, 3, 4}), kAnyNode);
  drop<EpochRequest>(select_storage({0}), select_storage({4, 5}));
  drop<EpochRequest>(select_storage({5}), select_storage({0, 1}));
  const RuleId late_markers = hold<AppendRequest>(select_storage({0, 5}), kAnyNode);
  crash({kWriterA});
  wait_for_message<AppendRequest>(select_storage({0}));
  const RuleId silent_first = drop<EpochRequest>(select_storage({0}), kAnyNode);
  wait_for_message<AppendRequest>(select_storage({5}));
  remove_rules({no_copies, late_markers, silent_first});
  run_for(1s);

  EXPECT_EQ(read_number(kWriterB, kX), 0);
  EXPECT_EQ(read_number(kWriterC, kY), 0);
}

TEST_F(LogTest, RestartingReplicasStopAskingAPeerThatHasGoneDown) {
  const Nodes restarted = select_storage({1, 2});
  const Nodes source = select_storage({0});
  // Only the source has the last entry, and the restarted replicas learn of it.
  drop<AppendRequest>({kWriterA}, get_other_storage(source));
  drop<CopyLogReply>(source, kAnyNode);
  start(kWriterA, plan_increment({kX}));
  run_for(10ms);
  // Without this, the three other peers could complete the restart before the source answers.
  const RuleId silence = drop<RestartReply>(select_storage({5}), restarted);
  restart(restarted);
  run_for(100ms);
  ASSERT_FALSE(get_storage_status(restarted.front()).are_logs_active);
  crash({kWriterA, source.front()});
  remove_rule(silence);
  const Time crash_time = get_time();

  wait_until_active(restarted.front());
  EXPECT_LT(get_time() - crash_time, 2s);
}

class TruncationTest : public LogTest {
  void adjust_options(ClusterOptions& options) override {
    options.storage.log_retention_bytes = 1;
    options.storage.min_cold_log_bytes = 0;
    options.storage.wal_file_bytes = kDiskBlockBytes;
    options.storage.silent_writer_timeout = 5s;
  }
};

TEST_F(TruncationTest, TruncatedCommitIsNotReportedAsAborted) {
  const TransactionRecord& transaction = start(kWriterA, plan_increment({kX}));
  wait_for_message<AppendRequest>({kWriterA});
  const std::vector<RuleId> rules = isolate({kWriterA});
  set_paused(kWriterA, true);
  run_for(3s);
  EXPECT_EQ(get_storage_status(get_storage_id(0)).log_bytes, 0);
  remove_rules(rules);
  set_paused(kWriterA, false);

  EXPECT_NE(wait_for_outcome(transaction), Outcome::kFailed);
  EXPECT_EQ(read_number(kWriterB, kX), 1);
}

TEST_F(TruncationTest, ReadOfACollectedVersionFails) {
  commit(kWriterB, plan_increment({kX}));
  const auto read_later = [](RecordingTransaction& transaction) -> Result<void> {
    sleep_fiber(10s);
    TRY(transaction.read_register(kX));
    return {};
  };
  const TransactionRecord& reader =
      start(kWriterA, {.body = read_later, .options = {.is_strong = true}, .is_one_shot = false});
  run_for(10ms);
  // The replicas forget the snapshots of a writer that they do not hear from.
  const std::vector<RuleId> rules = isolate({kWriterA});
  for (int count = 0; count < 9; ++count) {
    commit(kWriterB, plan_increment({kX}));
    run_for(1s);
  }
  drop<Heartbeat>({kWriterA}, kAnyNode);
  drop<SnapshotHold>({kWriterA}, kAnyNode);
  remove_rules(rules);

  wait_for_outcome(reader);
  EXPECT_EQ(reader.error_code, ErrorCode::kSnapshotTooOld);
}

TEST_F(TruncationTest, EntryOutlivesTheLossOfTheOnlyThreeCheckpoints) {
  for (const NodeId node : select_storage({3, 4, 5})) {
    get_device_conditions(node).store_latency = 5s;
  }
  commit(kWriterA, plan_increment({kX}));
  run_for(1s);
  crash(get_cluster().get_all_nodes());
  wipe(select_storage({0, 1, 2}));
  for (const NodeId node : get_cluster().get_storage_nodes()) {
    get_device_conditions(node) = {};
    restart({node});
  }
  restart({kWriterB});

  wait_until_ready({kWriterB});
  EXPECT_EQ(read_number(kWriterB, kX), 1);
}

TEST_F(TruncationTest, EntriesAppliedAfterAGapCountAsCheckpoints) {
  const Nodes copying = select_storage({4, 5});
  const RuleId no_pages = drop<CopyPagesReply>(kAnyNode, kAnyNode);
  crash(copying);
  commit(kWriterA, plan_increment({kX}));
  run_for(1s);
  restart(copying);
  run_for(1s);
  for (const NodeId node : select_storage({2, 3})) {
    get_device_conditions(node).store_latency = 5s;
  }
  commit(kWriterA, plan_increment({kX}));
  run_for(1s);
  EXPECT_EQ(get_storage_status(get_storage_id(0)).log_bytes, 0);

  crash(get_cluster().get_all_nodes());
  wipe(select_storage({0, 1}));
  remove_rule(no_pages);
  for (const NodeId node : get_cluster().get_storage_nodes()) {
    get_device_conditions(node) = {};
    restart({node});
  }
  restart({kWriterB});
  wait_until_ready({kWriterB});
  EXPECT_EQ(read_number(kWriterB, kX), 2);
}

// A few entries fill the logs, and no checkpoint is due by time.
class FullLogTest : public LogTest {
 protected:
  void expect_steady_commits() {
    for (int count = 0; count < 100; ++count) {
      const Time start_time = get_time();
      commit(kWriterA, plan_increment({kX}));
      ASSERT_LT(get_time() - start_time, 1s);
    }
  }

 private:
  void adjust_options(ClusterOptions& options) override {
    options.storage.log_retention_bytes = 1;
    options.storage.max_log_bytes = 4096;
    options.storage.checkpoint_interval = 5s;
  }
};

TEST_F(FullLogTest, AppendsDoNotWaitForTheCheckpointInterval) {
  expect_steady_commits();
}

TEST_F(FullLogTest, AppendsContinueWhileThreeReplicasCopyPages) {
  const Nodes wiped = select_storage({0, 3, 1});
  expect_steady_commits();
  drop<CopyPagesReply>(kAnyNode, kAnyNode);
  wipe(wiped);
  restart(wiped);
  commit(kWriterA, plan_increment({kX}));

  expect_steady_commits();
  EXPECT_FALSE(get_cluster().is_ready(wiped.front()));
}

}  // namespace
}  // namespace quorate::simulation
