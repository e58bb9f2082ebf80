// Forced restarts from one surviving replica of each log and segment (R5).

#include <gmock/gmock.h>

#include "storage/pages/page_keys.h"
#include "tests/simulation/cluster/forced_restart.h"
#include "tests/simulation/faults/wal_layout.h"
#include "tests/simulation/scenarios/log_scenario.h"

namespace quorate::simulation {
namespace {

constexpr NodeId kSurvivor = get_storage_id(0);

class SalvageScenario : public LogScenario {
 protected:
  // Returns the error's message, or an empty string.
  std::string salvage_volume(const Nodes& survivors, Duration request_interval = {}) {
    disable_history_checks();
    wipe(get_other_storage(survivors));
    run_for(100ms);
    restart(get_cluster().get_storage_nodes());
    run_for(2s);
    return force_restart(get_cluster(), get_cluster().get_storage_nodes(), request_interval);
  }
};

using DamagedSalvageTest = SalvageScenario;

TEST_F(DamagedSalvageTest, UnusedLogsOfADamagedWalAreNoObstacle) {
  commit(kWriterA, plan_increment({kX}));
  run_for(100ms);
  commit(kWriterA, plan_increment({kY}));
  run_for(100ms);
  crash(get_cluster().get_all_nodes(), CrashKind::kPowerLoss);
  std::string& file = get_cluster().get_device(kSurvivor).image.files.begin()->second;
  file.at(measure_wal_frames(file) - kDiskBlockBytes + kWalFrameHeaderBytes) ^= 1;

  ASSERT_EQ(salvage_volume({kSurvivor}), "");
  restart({kWriterA});
  wait_until_ready({kWriterA});
  EXPECT_EQ(read_number(kWriterA, kX), 1);
}

TEST_F(DamagedSalvageTest, UsedLogWithoutAnyEntryIsRefused) {
  commit(kWriterA, plan_increment({kX}));
  run_for(5s);
  crash(get_cluster().get_all_nodes(), CrashKind::kPowerLoss);
  // Only the empty frame and the memberships of versions 0 and 1 remain.
  get_cluster().get_device(kSurvivor).image.files.begin()->second.resize(3 * kDiskBlockBytes);
  EXPECT_THAT(salvage_volume({kSurvivor}), testing::HasSubstr("replica of log 0 is empty"));
}

TEST_F(DamagedSalvageTest, LogWhoseFirstEntriesAreDamagedIsReportedAsLost) {
  constexpr Slot kSlot = 1;
  commit(kWriterB, plan_increment({kX}));
  run_for(100ms);
  crash(get_cluster().get_all_nodes(), CrashKind::kPowerLoss);
  disable_history_checks();
  DeviceImage& image = get_cluster().get_device(kSurvivor).image;
  image.store_entries.clear();
  std::string& file = image.files.begin()->second;
  const LogEntry marker{.header = {.position = {1, 1}, .kind = EntryKind::kOpenMarker}};
  // The record up to the low-water mark, which is random.
  constexpr std::size_t kPrefixBytes = 7 + kSlotCount;
  const std::size_t offset = file.find(
      encode(WalRecord(LogEntryRecord{.slot = kSlot, .entry = marker})).substr(0, kPrefixBytes));
  ASSERT_NE(offset, std::string::npos);
  file.at(offset) ^= 1;
  wipe(get_other_storage({kSurvivor}));
  restart(get_cluster().get_storage_nodes());
  run_for(2s);

  const auto plan = plan_restart(get_cluster(), get_cluster().get_storage_nodes());
  ASSERT_TRUE(plan) << plan.error()->message;
  EXPECT_EQ(plan->list.restarts.back().last_positions.at(kSlot).index, 0);
  EXPECT_THAT(plan->damaged_logs, testing::Contains(kSlot));
  EXPECT_THAT(plan->damaged_logs, testing::Not(testing::Contains(kSlotCount - 1)));
}

// The parameter is a seed.
class RandomSalvageTest : public SalvageScenario, public testing::WithParamInterface<int> {
 protected:
  void adjust_options(ClusterOptions& options) override {
    options.seed = GetParam();
    options.storage_node_count = GetParam() % 2 == 0 ? 6 : 9;
    options.segment_count = 2;
    options.storage.checkpoint_interval = 1s;
  }

  // Returns the number of commits, each of which increments both kX and kY.
  int commit_for(Duration duration) {
    int commit_count = 0;
    for (const Time end = get_time() + duration; get_time() < end; ++commit_count) {
      commit(random_.draw_element(get_cluster().get_writers()), plan_increment({kX, kY}));
      run_for(random_.draw_duration(1ms, 50ms));
    }
    return commit_count;
  }

  Random random_{static_cast<std::uint64_t>(GetParam())};
};

TEST_P(RandomSalvageTest, SurvivorsReturnToTheLatestClosedSnapshot) {
  const int received_count = commit_for(random_.draw_duration(1s, 5s));
  run_for(50ms);
  const bool has_one_survivor = get_cluster().get_storage_nodes().size() == kReplicaCount;
  const std::vector<RuleId> rules =
      has_one_survivor
          ? std::vector{drop({kWriterA}, {kSurvivor}), drop<CopyLogReply>(kAnyNode, {kSurvivor})}
          : isolate({kSurvivor});
  const int later_count = commit_for(random_.draw_duration(100ms, 900ms));
  crash(get_cluster().get_all_nodes(), CrashKind::kPowerLoss);
  remove_rules(rules);
  ASSERT_EQ(salvage_volume(has_one_survivor ? Nodes{kSurvivor} : select_storage({0, 6})), "");

  restart(get_cluster().get_writers());
  wait_until_ready(get_cluster().get_storage_nodes());
  wait_until_ready(get_cluster().get_writers());
  const std::int64_t kept_count = read_number(kWriterA, kX).value_or(-1);
  EXPECT_GE(kept_count, received_count);
  EXPECT_LE(kept_count, received_count + later_count);
  // Other redo than the discarded one now makes the same page versions.
  commit(kWriterB, plan_increment({kX}));
  const std::int64_t expected_count = kept_count + commit_for(2s);
  for (const auto& [id, segment] : {std::pair(kX, 0), std::pair(kY, 1)}) {
    for (const NodeId replica : get_cluster().get_placement().get_segment_replicas(segment)) {
      EXPECT_EQ(read_from_replica(replica, id), expected_count + (id == kX ? 1 : 0));
    }
  }
}

// With nine nodes, the second survivor has applied entries that the first one's log lacks.
TEST_P(RandomSalvageTest, ParticipantThatGetsThePlanLateErasesItsEntries) {
  const int received_count = commit_for(1s);
  run_for(50ms);
  const std::vector<RuleId> rules = isolate({kSurvivor});
  const int later_count = commit_for(2s);
  crash(get_cluster().get_all_nodes(), CrashKind::kPowerLoss);
  remove_rules(rules);
  const bool has_one_survivor = get_cluster().get_storage_nodes().size() == kReplicaCount;
  ASSERT_EQ(salvage_volume(has_one_survivor ? Nodes{kSurvivor} : select_storage({0, 6}), 200ms),
            "");

  restart(get_cluster().get_writers());
  wait_until_ready(get_cluster().get_storage_nodes());
  wait_until_ready(get_cluster().get_writers());
  const std::int64_t kept_count = read_number(kWriterA, kX).value_or(-1);
  EXPECT_GE(kept_count, received_count);
  EXPECT_LE(kept_count, received_count + later_count);
  EXPECT_EQ(read_number(kWriterB, kY), kept_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSalvageTest, testing::Range(0, 24));

class StaggeredSalvageTest : public RandomSalvageTest {
 protected:
  void expect_salvage(absl::FunctionRef<void()> stop_survivor) {
    const int received_count = commit_for(random_.draw_duration(3s, 5s));
    run_for(50ms);
    stop_survivor();
    commit_for(15s);
    crash(get_cluster().get_all_nodes(), CrashKind::kPowerLoss);
    get_device_conditions(kSurvivor).is_hung = false;
    ASSERT_EQ(salvage_volume(select_storage({0, 6})), "");
    run_for(5s);
    ASSERT_EQ(get_halt_description(get_storage_id(6)), "");

    restart(get_cluster().get_writers());
    wait_until_ready(get_cluster().get_writers());
    EXPECT_GE(read_number(kWriterA, kX), received_count);
    EXPECT_EQ(read_number(kWriterA, kY), read_number(kWriterA, kX));
  }
};

TEST_P(StaggeredSalvageTest, LaterSurvivorReturnsToTheTimeOfTheEarlierOne) {
  expect_salvage([this] { crash({kSurvivor}); });
}

TEST_P(StaggeredSalvageTest, LaterSurvivorReturnsToTheTimeOfADiskStall) {
  expect_salvage([this] { get_device_conditions(kSurvivor).is_hung = true; });
}

// Odd seeds have nine nodes.
INSTANTIATE_TEST_SUITE_P(Seeds, StaggeredSalvageTest, testing::Values(1, 3, 5));

class TruncatedSalvageTest : public SalvageScenario {
 protected:
  void adjust_options(ClusterOptions& options) override {
    options.storage.wal_file_bytes = kDiskBlockBytes;
    options.storage.log_retention_bytes = 1;
  }

  void commit_past_checkpoints() {
    for (int count = 0; count < kCommitCount; ++count) {
      commit(kWriterA, plan_increment({kX}));
      run_for(500ms);
    }
    crash(get_cluster().get_all_nodes(), CrashKind::kPowerLoss);
  }

  static constexpr int kCommitCount = 4;
};

TEST_F(TruncatedSalvageTest, WalContinuesALaggingPageStore) {
  const std::vector<RuleId> rules = {drop<VoteRequest>(kAnyNode, {kSurvivor}),
                                     drop<FetchReply>(kAnyNode, {kSurvivor})};
  commit_past_checkpoints();
  remove_rules(rules);
  ASSERT_EQ(salvage_volume({kSurvivor}), "");
  restart({kWriterA});
  wait_until_ready({kWriterA});
  EXPECT_EQ(read_number(kWriterA, kX), kCommitCount);
}

TEST_F(TruncatedSalvageTest, SegmentWithoutPagesIsRefused) {
  commit_past_checkpoints();
  get_cluster().get_device(kSurvivor).image.store_entries.clear();
  EXPECT_THAT(salvage_volume({kSurvivor}), testing::HasSubstr("no remaining replica of segment 0"));
}

// D7
class CopiedPagesSalvageTest : public TruncatedSalvageTest {
 protected:
  void adjust_options(ClusterOptions& options) override {
    TruncatedSalvageTest::adjust_options(options);
    options.storage.min_cold_log_bytes = 0;
  }

  // Leaves every node down. The logs of kSurvivor and kEarlyNode end at kCommitCount increments of
  // kX, and the pages of kSurvivor have one more.
  void copy_pages_ahead_of_the_log() {
    run_for(2s);
    crash({kSurvivor});
    for (int count = 0; count < kCommitCount; ++count) {
      commit(kWriterA, plan_increment({kX}));
      run_for(2s);
    }
    const RuleId no_copies = drop<CopyPagesRequest>({kSurvivor}, kAnyNode);
    restart({kSurvivor});
    run_for(5s);
    ASSERT_THAT(get_storage_status(kSurvivor).incomplete_segments,
                testing::Not(testing::IsEmpty()));
    // This snapshot retains the version to which the salvage returns.
    const auto hold_snapshot = [](RecordingTransaction& /*transaction*/) -> Result<void> {
      sleep_fiber(60s);
      return {};
    };
    start(kWriterB, {.body = hold_snapshot, .is_one_shot = false});
    run_for(10ms);
    crash({kEarlyNode});
    const RuleId no_entries = add_rule<Message>(
        kAnyNode, {kSurvivor},
        [](const Envelope& envelope) { return envelope.get_if<CopyPagesReply>() != nullptr; });
    commit(kWriterA, plan_increment({kX}));
    run_for(5s);
    remove_rule(no_copies);
    wait_until([this] { return get_storage_status(kSurvivor).incomplete_segments.empty(); });
    run_for(5s);
    crash(get_cluster().get_all_nodes(), CrashKind::kPowerLoss);
    remove_rule(no_entries);
  }

  static constexpr NodeId kEarlyNode = get_storage_id(1);
};

TEST_F(CopiedPagesSalvageTest, VersionsBeyondTheLogAreErased) {
  copy_pages_ahead_of_the_log();
  ASSERT_EQ(salvage_volume({kSurvivor}), "");
  run_for(5s);
  ASSERT_EQ(get_halt_description(kSurvivor), "");
  restart(get_cluster().get_writers());
  wait_until_ready(get_cluster().get_writers());
  // These take the index of the lost entry.
  for (int count = 0; count < kCommitCount; ++count) {
    commit(kWriterA, plan_increment({kY}));
  }
  EXPECT_EQ(read_from_replica(kSurvivor, kX), kCommitCount);
  restart({kSurvivor});
  wait_until_ready({kSurvivor});
}

TEST_F(CopiedPagesSalvageTest, ExcludedDiskWithVersionsBeyondItsLogIsFenced) {
  copy_pages_ahead_of_the_log();
  disable_history_checks();
  wipe(get_other_storage({kSurvivor, kEarlyNode}));
  const Nodes participants = get_other_storage({kSurvivor});
  restart(participants);
  run_for(2s);
  ASSERT_EQ(force_restart(get_cluster(), participants), "");
  restart({kSurvivor, kWriterA});
  run_for(5s);
  EXPECT_THAT(get_halt_description(kSurvivor), testing::HasSubstr("fenced: the disk holds later"));
  wipe({kSurvivor});
}

class NineNodeSalvageTest : public TruncatedSalvageTest {
 protected:
  void adjust_options(ClusterOptions& options) override {
    TruncatedSalvageTest::adjust_options(options);
    options.storage_node_count = 9;
  }
};

TEST_F(NineNodeSalvageTest, LogThatCannotGoBackIsRefusedAndKept) {
  const NodeId early_survivor = get_storage_id(6);
  crash({early_survivor});
  for (int count = 0; count < kCommitCount; ++count) {
    for (const NodeId writer : get_cluster().get_writers()) {
      commit(writer, plan_increment({kX}));
      run_for(500ms);
    }
  }
  const auto get_held_positions = [&] {
    return get_cluster()
        .find_storage(kSurvivor)
        ->storage_node.get_history_guard()
        .get_held_positions();
  };
  const std::optional<LogPositions> expected_positions = get_held_positions();
  crash(get_cluster().get_all_nodes(), CrashKind::kPowerLoss);
  EXPECT_THAT(salvage_volume({kSurvivor, early_survivor}),
              testing::HasSubstr("cannot go back before them. Keep its directory"));
  EXPECT_EQ(get_held_positions(), expected_positions);
}

TEST_F(NineNodeSalvageTest, VersionsForASilentNodeAreCollectedBeyondTheLogRetention) {
  crash({get_storage_id(6)});
  for (int count = 0; count < 20; ++count) {
    for (const NodeId writer : get_cluster().get_writers()) {
      commit(writer, plan_increment({kX}));
      run_for(500ms);
    }
  }
  const auto& entries = get_cluster().get_device(kSurvivor).image.store_entries;
  for (int count = 0; count < 256; ++count) {
    commit(kWriterA, plan_increment({kX}));
  }
  run_for(5s);
  for (const std::string& history :
       entries.at(make_store_key(KeyKind::kPage, get_initial_tree(0, kX))).values) {
    for_each_revision(history,
                      [](const PageRevision& revision) { EXPECT_GT(revision.version, 30); });
  }
}

TEST_F(NineNodeSalvageTest, LostNodeOutsideTheLostZoneRestoresEveryQuorum) {
  commit(kWriterA, plan_increment({kX}));
  wipe(select_storage({0, 3, 6, 1}));
  run_for(2s);
  expect_refusal();
  restart(select_storage({1}));
  commit(kWriterB, plan_increment({kX}));
  EXPECT_EQ(read_number(kWriterB, kX), 2);
}

}  // namespace
}  // namespace quorate::simulation
