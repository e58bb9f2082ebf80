// Losses beyond the limit, of which some node holds evidence (E1 to E3).

#include <gmock/gmock.h>

#include "storage/pages/page_keys.h"
#include "tests/simulation/cluster/forced_restart.h"
#include "tests/simulation/scenarios/log_scenario.h"

namespace quorate::simulation {
namespace {

using testing::HasSubstr;

void lose_checkpoint(DeviceImage& image) {
  const std::string key(kCheckpointKey);
  image.store_entries.erase(key);
  image.lost_keys.push_back({.first = key, .last = key});
}

class ExcessLossTest : public LogScenario {
 protected:
  // Commits increments through writer A, and returns the disks from before them.
  DeviceImages commit_after_copying_disks(int commit_count) {
    commit(kWriterA, plan_increment({kX}));
    run_for(1s);
    DeviceImages old_images = save_images(get_storage());
    for (int count = 0; count < commit_count; ++count) {
      commit(kWriterA, plan_increment({kX}));
    }
    run_for(1s);
    disable_history_checks();
    return old_images;
  }

  // Rolls back every disk and restarts writer A, while writer C alone remembers the lost commits.
  void roll_back_behind_paused_writer(int commit_count) {
    const DeviceImages old_images = commit_after_copying_disks(commit_count);
    set_paused(kWriterC, true);
    isolation_ = isolate({kWriterC});
    crash({kWriterA, kWriterB});
    restore_images(old_images);
    run_for(100ms);
    restart(get_storage());
    restart({kWriterA});
    wait_until_ready({kWriterA});
  }

  // Makes the new history of log 0 longer than the lost one, then resumes writer C.
  void overtake_paused_writer() {
    for (int count = 0; count < 10; ++count) {
      commit(kWriterA, plan_increment({kX}));
    }
    resume_paused_writer();
  }

  void resume_paused_writer() {
    remove_rules(isolation_);
    set_paused(kWriterC, false);
    run_for(2s);
  }

  void expect_halt() {
    expect_refusal();
    for (const NodeId node : get_storage()) {
      EXPECT_THAT(get_halt_description(node), HasSubstr("commits are lost"));
    }
  }

  const Nodes& get_storage() { return get_cluster().get_storage_nodes(); }

 private:
  std::vector<RuleId> isolation_;
};

TEST_F(ExcessLossTest, OneCheckpointAheadOfEveryWalPreventsTheRestart) {
  const NodeId witness = get_storage_id(5);
  DeviceImages old_images = commit_after_copying_disks(3);
  crash(get_cluster().get_all_nodes());
  const DeviceImages current_images = save_images(get_storage());
  old_images.at(witness).store_entries = current_images.at(witness).store_entries;
  restore_images(old_images);
  const RuleId no_probes = drop<SyncRequest>({witness}, kAnyNode);
  restart(get_storage());
  restart({kWriterB});
  run_for(2s);
  expect_refusal();
  for (const NodeId node : get_storage()) {
    EXPECT_EQ(get_obstacles(node).lost_entry.value_or(AppliedEntry()).witness, witness);
  }

  remove_rule(no_probes);
  restore_images(current_images);
  restart(get_storage());
  wait_until_ready({kWriterB});
  EXPECT_EQ(read_number(kWriterB, kX), 4);
}

// Nodes 0 to 5 hold log 0. Only the WALs of the others hold the entry that depends on the lost one.
class StaggeredCopiesTest : public ExcessLossTest {
 protected:
  void adjust_options(ClusterOptions& options) override { options.storage_node_count = 9; }

  void restore_staggered_copies() {
    DeviceImages images = commit_after_copying_disks(1);
    commit(kWriterB, plan_increment({kX}));
    run_for(100ms);
    crash(get_cluster().get_all_nodes());
    run_for(100ms);
    for (const NodeId node : witnesses_) {
      images.at(node).files = get_cluster().get_device(node).image.files;
    }
    restore_images(images);
  }

  void expect_refusal_with_late_witnesses() {
    restart(get_other_storage(witnesses_));
    run_for(3s);
    EXPECT_EQ(get_obstacles(get_storage_id(0)).missing_nodes.count(), witnesses_.size());
    restart(witnesses_);
    restart({kWriterB});
    run_for(2s);
    expect_refusal();
    for (const NodeId node : get_other_storage(witnesses_)) {
      EXPECT_THAT(witnesses_, testing::Contains(
                                  get_obstacles(node).lost_entry.value_or(AppliedEntry()).witness));
    }
  }

  const Nodes witnesses_ = select_storage({6, 7, 8});
};

TEST_F(StaggeredCopiesTest, DependencyInAnotherLogPreventsTheRestart) {
  restore_staggered_copies();
  expect_refusal_with_late_witnesses();
}

TEST_F(StaggeredCopiesTest, ReplicasOfAnEarlierEpochHeedTheDependency) {
  const DeviceImages earliest_images = save_images(select_storage({0, 1, 2, 3}));
  restart({kWriterA});
  wait_until_ready({kWriterA});
  restore_staggered_copies();
  restore_images(earliest_images);
  expect_refusal_with_late_witnesses();
}

// The copies of log 0 end in an aborted entry, at the index of the marker on which its rival
// depends.
// The parameter says whether a marker has closed the rival's log.
class AbortedEntryTest : public StaggeredCopiesTest, public testing::WithParamInterface<bool> {};

TEST_P(AbortedEntryTest, DoesNotSatisfyADependencyOnItsMarker) {
  const NodeId holder = get_storage_id(0);
  DeviceImages images = commit_after_copying_disks(0);
  const std::vector<RuleId> rules = {drop<AppendRequest>({kWriterA}, get_other_storage({holder})),
                                     drop<CopyLogReply>({holder}, kAnyNode)};
  start(kWriterA, plan_increment({kX, kY}));
  wait_for_message<AppendRequest>({kWriterA});
  run_for(20ms);
  crash({kWriterA, holder});
  images.at(holder) = get_cluster().get_device(holder).image;
  // The replicas apply the marker before the rival's writer does.
  const RuleId no_marker = hold<FetchReply>(kAnyNode, {kWriterB});
  run_for(400ms);
  const TransactionRecord& rival = start(kWriterB, plan_increment({kX, kZ}));
  run_for(200ms);
  remove_rule(no_marker);
  ASSERT_EQ(wait_for_outcome(rival), Outcome::kCommitted);
  if (GetParam()) crash({kWriterB});
  run_for(GetParam() ? 1s : 5ms);
  crash(get_cluster().get_all_nodes());
  remove_rules(rules);
  for (const NodeId node : witnesses_) {
    images.at(node).files = get_cluster().get_device(node).image.files;
  }
  restore_images(images);
  expect_refusal_with_late_witnesses();

  crash({kWriterB});
  ASSERT_EQ(force_restart(get_cluster(), get_storage()), "");
  restart({kWriterB});
  wait_until_ready({kWriterB});
  EXPECT_EQ(read_number(kWriterB, kX), 2);
  EXPECT_EQ(read_number(kWriterB, kY), 1);
  EXPECT_EQ(read_number(kWriterB, kZ), 0);
}

INSTANTIATE_TEST_SUITE_P(RivalLog, AbortedEntryTest, testing::Bool());

// Nodes 0 to 5 include exactly three replicas of each log that the witnesses hold.
TEST_F(StaggeredCopiesTest, ThreeActiveReplicasReportForTheirLog) {
  const Placement& placement = get_cluster().get_placement();
  DependencyTracker tracker(0);
  DependencyReport report{.registry = make_unknown_registry()};
  for (const NodeId node : select_storage({0, 1, 2, 3, 4, 5})) {
    tracker.record_report(node, report);
  }
  EXPECT_EQ(tracker.get_missing_nodes(placement).count(), witnesses_.size());
  report.is_active.fill(true);
  for (const NodeId node : select_storage({0, 1, 2, 3, 4})) {
    tracker.record_report(node, report);
  }
  EXPECT_EQ(tracker.get_missing_nodes(placement).count(), witnesses_.size());
  tracker.record_report(get_storage_id(5), report);
  EXPECT_TRUE(tracker.get_missing_nodes(placement).none());
}

class DamagedWitnessTest : public ExcessLossTest {
 protected:
  static constexpr NodeId kWitness = get_storage_id(5);

  // Rolls back everything except the pages of kWitness, which loses its checkpoint.
  void roll_back_disks() {
    DeviceImages old_images = commit_after_copying_disks(5);
    crash(get_cluster().get_all_nodes());
    DeviceImage& image = old_images.at(kWitness);
    image.store_entries = get_cluster().get_device(kWitness).image.store_entries;
    lose_checkpoint(image);
    restore_images(old_images);
  }

  void restart_storage_and_writer() {
    restart(get_storage());
    run_for(2s);
    restart({kWriterB});
    run_for(2s);
  }
};

TEST_F(DamagedWitnessTest, PagesShowTheLossWhenTheCheckpointIsDamaged) {
  roll_back_disks();

  // The witness writes a new checkpoint after the first start, which must not hide the evidence.
  for (int start_count = 0; start_count < 2; ++start_count) {
    restart_storage_and_writer();
    expect_refusal();
    for (const NodeId node : get_storage()) {
      EXPECT_FALSE(get_storage_status(node).are_logs_active);
      EXPECT_EQ(get_obstacles(node).lost_entry.value_or(AppliedEntry()).witness, kWitness);
    }
  }
}

// Without a WAL, the witness does not know the epoch of the lost entries, so only E2 applies.
TEST_F(DamagedWitnessTest, PagesWithoutAWalHaltTheCluster) {
  roll_back_disks();
  for (int start_count = 0; start_count < 2; ++start_count) {
    crash({kWitness});
    get_cluster().get_device(kWitness).image.files.clear();
    restart_storage_and_writer();
    expect_halt();
  }
}

TEST_F(ExcessLossTest, PageStoresReportThatEveryWalIsLost) {
  commit_after_copying_disks(1);
  crash(get_cluster().get_all_nodes());
  const DeviceImages current_images = save_images(get_storage());
  for (const NodeId node : get_storage()) {
    get_cluster().get_device(node).image.files.clear();
  }
  const NodeId empty_node = get_storage_id(0);
  wipe({empty_node});
  lose_checkpoint(get_cluster().get_device(get_storage_id(1)).image);
  restart(get_storage());
  restart({kWriterB});
  run_for(2s);
  expect_refusal();
  for (const NodeId node : get_storage()) {
    EXPECT_EQ(get_storage_status(node).is_wal_lost, node != empty_node);
  }

  restore_images(current_images);
  restart(get_storage());
  wait_until_ready({kWriterB});
  EXPECT_EQ(read_number(kWriterB, kX), 2);
}

TEST_F(ExcessLossTest, RunningWriterPreventsTheRestartAndOutlastsTheRepair) {
  const DeviceImages old_images = commit_after_copying_disks(3);
  const DeviceImages current_images = save_images(get_storage());
  restore_images(old_images);
  restart(select_storage({0, 1, 2, 3, 4}));
  run_for(1s);
  restart(select_storage({5}));
  run_for(2s);
  expect_refusal();
  EXPECT_TRUE(get_obstacles(get_storage_id(0)).lost_entry);

  restore_images(current_images);
  restart(get_storage());
  wait_until_ready({kWriterB});
  EXPECT_EQ(read_number(kWriterB, kX), 4);
}

TEST_F(ExcessLossTest, NewEpochDoesNotHideTheLossFromALateWitness) {
  roll_back_behind_paused_writer(10);
  resume_paused_writer();
  expect_halt();

  restart(get_storage());
  run_for(2s);
  expect_refusal();
}

// Most rounds of a busy node carry no histories, so the replicas cannot detect the conflict (E4).
TEST_F(ExcessLossTest, NewEpochDoesNotHideTheLossFromARoundWithoutHistories) {
  roll_back_behind_paused_writer(10);
  add_rule<SyncRequest>({kWriterC}, kAnyNode, [&](const Envelope& envelope) {
    SyncRequest request = *envelope.get_if<SyncRequest>();
    if (request.received.empty()) return true;
    request.received.clear();
    get_cluster().get_network().inject(
        envelope.sender, envelope.destination,
        encode(Packet{get_cluster().get_placement().get_id(), request}));
    return false;
  });
  resume_paused_writer();
  expect_halt();
}

TEST_F(ExcessLossTest, WitnessRejectsTheEntriesOfALongerHistory) {
  roll_back_behind_paused_writer(5);
  // The logs are not truncated, so the witness reads the entry after its last one.
  drop<CheckpointReport>(kAnyNode, kAnyNode);
  overtake_paused_writer();
  expect_halt();
}

class TruncatedLossTest : public ExcessLossTest {
  // The WAL then soon releases the markers of the new history.
  void adjust_options(ClusterOptions& options) override {
    options.storage.wal_file_bytes = kDiskBlockBytes;
  }
};

TEST_F(TruncatedLossTest, WitnessDoesNotSkipToALongerHistory) {
  roll_back_behind_paused_writer(5);
  for (int count = 0; count < 10; ++count) {
    commit(kWriterA, plan_increment({kX}));
    run_for(500ms);
  }
  restart(get_storage());
  wait_until_ready(get_storage());
  run_for(1s);
  overtake_paused_writer();
  expect_halt();
}

TEST_F(ExcessLossTest, ProcessHaltsIfAPeerHasHeardFromItsFuture) {
  const NodeId node = get_storage_id(0);
  SyncRequest request;
  wait_for_message<SyncRequest>({node}, [&](const SyncRequest& sent) {
    request = sent;
    return true;
  });
  const auto deliver_request = [&] {
    get_cluster().get_network().inject(
        node, get_storage_id(1), encode(Packet{get_cluster().get_placement().get_id(), request}));
    run_for(300ms);
  };
  run_for(1s);
  deliver_request();
  EXPECT_TRUE(get_cluster().is_ready(node));

  // To its peer, the process now looks as if it had been resumed from a snapshot of a minute ago.
  request.tick_count += 60s / kTickInterval;
  deliver_request();
  EXPECT_THAT(get_halt_description(node), HasSubstr("snapshot of its memory"));
  restart({node});
}

}  // namespace
}  // namespace quorate::simulation
