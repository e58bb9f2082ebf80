// Commits and catch-up when replicas miss more entries than the logs keep in memory (T1, T2, T4).

#include <ranges>

#include "storage/log/cold_log_file.h"
#include "tests/simulation/scenarios/stored_revisions.h"

namespace quorate::simulation {
namespace {

constexpr std::size_t kMaxLogBytes = 8192;
// Their entries take several times kMaxLogBytes.
constexpr int kCommitCount = 100;
constexpr NodeId kCompleteNode = get_storage_id(2);
constexpr NodeId kReturningNode = get_storage_id(0);

// Has no space for cold logs.
class LongOutageTest : public Scenario {
 protected:
  void adjust_options(ClusterOptions& options) override {
    options.storage.log_retention_bytes = 1;
    options.storage.max_log_bytes = kMaxLogBytes;
    // Every entry is dropped as soon as T1 permits.
    options.storage.min_cold_log_bytes = 0;
    options.storage.wal_file_bytes = 2 * kDiskBlockBytes;
    options.storage.transfer_bytes = 2000;
  }

  void expect_steady_commits(const std::vector<RegisterId>& registers = {kX}) {
    for (int count = 0; count < kCommitCount; ++count) {
      const Time start_time = get_time();
      commit(kWriterA, plan_increment(registers));
      ASSERT_LT(get_time() - start_time, 2s);
    }
    run_for(2s);
    EXPECT_EQ(get_storage_status(kCompleteNode).log_bytes, 0);
  }

  void commit_without(const Nodes& nodes, const std::vector<RegisterId>& registers = {kX}) {
    run_for(2s);
    crash(nodes);
    expect_steady_commits(registers);
  }

  void commit_during_two_outages() {
    for (int count = 0; count < 2; ++count) {
      commit_without({kReturningNode});
      restart({kReturningNode});
      expect_steady_commits();
    }
  }

  std::vector<RuleId> stall_catch_up() {
    return {drop<CopyPagesRequest>(kAnyNode, kAnyNode), drop<BackfillRequest>(kAnyNode, kAnyNode)};
  }

  void expect_recovery(std::int64_t expected_number) {
    wait_until_ready({kReturningNode});
    EXPECT_EQ(read_from_replica(kReturningNode, kX), expected_number);
  }
};

TEST_F(LongOutageTest, CommitsContinueWhileAnEmptyNodeCopiesAndAZoneIsDown) {
  commit_without(select_storage({1, 4}));
  stall_catch_up();
  wipe({kReturningNode});
  restart({kReturningNode});
  expect_steady_commits();
}

TEST_F(LongOutageTest, CommitsContinueWhileAZoneCopiesAndAnotherNodeIsDown) {
  commit_without(select_storage({0, 3}));
  stall_catch_up();
  restart(select_storage({0, 3}));
  crash(select_storage({5}));
  expect_steady_commits();
}

TEST_F(LongOutageTest, EntriesBetweenTwoGapsOutliveTheirOtherThreeHolders) {
  const std::vector<RuleId> rules = stall_catch_up();
  commit_without({kReturningNode});
  restart({kReturningNode});
  // Only nodes 0 to 3 get these entries.
  commit_without(select_storage({4, 5}));
  restart(select_storage({4, 5}));
  commit_without({kReturningNode});
  restart({kReturningNode});
  run_for(2s);

  wipe(select_storage({1, 2, 3}));
  restart(get_cluster().get_storage_nodes());
  remove_rules(rules);
  expect_recovery(std::int64_t{3} * kCommitCount);
}

TEST_F(LongOutageTest, FurtherGapDoesNotRestartAPageCopy) {
  commit_without({kReturningNode});
  std::set<Nonce> nonces;
  const RuleId no_pages =
      add_rule<CopyPagesRequest>({kReturningNode}, kAnyNode, [&](const Envelope& envelope) {
        nonces.insert(envelope.get_if<CopyPagesRequest>()->nonce);
        return false;
      });
  restart({kReturningNode});
  run_for(2s);
  const RuleId isolation = drop(kAnyNode, {kReturningNode});
  expect_steady_commits();
  remove_rule(isolation);
  run_for(2s);

  EXPECT_EQ(get_storage_status(kReturningNode).applied, get_storage_status(kCompleteNode).applied);
  EXPECT_EQ(nonces.size(), 1);
  remove_rule(no_pages);
  expect_recovery(std::int64_t{2} * kCommitCount);
}

TEST_F(LongOutageTest, PagesThatWereReadBeforeAGapDoNotFillIt) {
  commit_without({kReturningNode});
  const RuleId held_pages = hold<CopyPagesReply>(kAnyNode, {kReturningNode});
  restart({kReturningNode});
  run_for(2s);
  const std::vector<RuleId> rules = stall_catch_up();
  const RuleId isolation = drop(kAnyNode, {kReturningNode});
  expect_steady_commits();
  remove_rule(isolation);
  run_for(2s);

  remove_rule(held_pages);
  run_for(1s);
  EXPECT_GT(get_storage_status(kReturningNode).copied_bytes, 0);
  EXPECT_FALSE(get_storage_status(kReturningNode).is_serving_pages);
  remove_rules(rules);
  expect_recovery(std::int64_t{2} * kCommitCount);
}

// Nodes 0 and 3 miss the first commits, 1 and 4 the later ones, and then 2 and 5 fail.
class TwoZonesWithGapsTest : public LongOutageTest {
 protected:
  void SetUp() override {
    LongOutageTest::SetUp();
    add_rule<CopyPagesRequest>(kAnyNode, kAnyNode, [](const Envelope& envelope) {
      const PageRange pages = envelope.get_if<CopyPagesRequest>()->pages;
      return pages.first == pages.last;
    });
    commit_without(select_storage({0, 3}), {kX, kZ});
    restart(select_storage({0, 3}));
    commit_without(select_storage({1, 4}));
    restart(select_storage({1, 4}));
    run_for(2s);
  }
};

TEST_F(TwoZonesWithGapsTest, ReadsContinueWithoutACompleteReplica) {
  crash(select_storage({2, 5}));
  restart({kWriterC});
  run_for(1s);
  EXPECT_EQ(read_number(kWriterC, kX), 2 * kCommitCount);
  EXPECT_EQ(read_number(kWriterC, kZ), kCommitCount);
  EXPECT_FALSE(get_storage_status(kReturningNode).is_serving_pages);
  run_for(1s);
  EXPECT_EQ(get_cluster().find_writer(kWriterC)->engine.get_status().commit_obstacle, std::nullopt);
}

TEST_F(TwoZonesWithGapsTest, HistoryFromASourceWithTheSameGapIsNotServed) {
  crash(select_storage({2, 5}));
  drop<PageRequest>(kAnyNode, get_other_storage({kReturningNode}));
  // Node 3 answers in place of the chosen source, as if that had restarted from an older disk.
  add_rule<CopyPagesRequest>({kReturningNode}, kAnyNode, [this](const Envelope& envelope) {
    const PageRange pages = envelope.get_if<CopyPagesRequest>()->pages;
    if (pages.first == pages.last) {
      get_cluster().get_network().inject(envelope.sender, get_storage_id(3),
                                         std::string(envelope.encoded), 1ms);
    }
    return false;
  });
  restart({kWriterC});
  run_for(4s);
  EXPECT_EQ(read_number(kWriterC, kZ), std::nullopt);
}

class ManySegmentsTest : public LongOutageTest {
  void adjust_options(ClusterOptions& options) override {
    LongOutageTest::adjust_options(options);
    options.segment_count = 100;
  }

 protected:
  // Returns the time between the first and the last request of an empty node's copy.
  Duration measure_copy(bool has_commits) {
    wipe({kReturningNode});
    restart({kReturningNode});
    std::vector<Time> times;
    const RuleId rule =
        add_rule<CopyPagesRequest>(kAnyNode, kAnyNode, [&](const Envelope& /*envelope*/) {
          times.push_back(get_time());
          return true;
        });
    while (has_commits && !get_cluster().is_ready(kReturningNode)) {
      commit(kWriterA, plan_increment({kX}));
    }
    wait_until_ready({kReturningNode});
    remove_rule(rule);
    return times.back() - times.front();
  }
};

TEST_F(ManySegmentsTest, EmptyNodeCopiesFromEveryPeerAtOnce) {
  expect_steady_commits();
  std::set<NodeId> sources;
  add_rule<CopyPagesRequest>({kReturningNode}, kAnyNode, [&](const Envelope& envelope) {
    sources.insert(envelope.destination);
    return true;
  });
  hold<CopyPagesReply>(kAnyNode, kAnyNode);
  wipe({kReturningNode});
  restart({kReturningNode});
  wait_until([&] { return !sources.empty(); });
  run_for(100ms);
  EXPECT_EQ(sources.size(), kReplicaCount - 1);
}

TEST_F(ManySegmentsTest, CopyYieldsToCommits) {
  expect_steady_commits();
  const Duration idle_duration = measure_copy(/*has_commits=*/false);
  run_for(2s);
  EXPECT_GT(measure_copy(/*has_commits=*/true), 3 * idle_duration);
}

class HotPageInGapTest : public LongOutageTest {
  void adjust_options(ClusterOptions& options) override {
    LongOutageTest::adjust_options(options);
    options.storage.hot_page_version_bits = 6;
  }
};

TEST_F(HotPageInGapTest, HistoryStaysBoundedWhileTheSegmentIsCopied) {
  commit_without({kReturningNode});
  add_rule<CopyPagesRequest>(kAnyNode, kAnyNode, [](const Envelope& envelope) {
    const PageRange pages = envelope.get_if<CopyPagesRequest>()->pages;
    return pages.first == pages.last;
  });
  restart({kReturningNode});
  for (int count = 0; count < 20; ++count) {
    expect_steady_commits();
  }
  ASSERT_FALSE(get_cluster().is_ready(kReturningNode));
  EXPECT_LT(count_stored_revisions(get_cluster().get_device(kReturningNode).image, kX),
            5 * kCommitCount);
}

class GapLimitTest : public LongOutageTest {
  void adjust_options(ClusterOptions& options) override {
    LongOutageTest::adjust_options(options);
    options.storage.max_gap_count = 1;
  }
};

TEST_F(GapLimitTest, NodeSkipsAgainOnlyOnceAGapIsFilled) {
  const std::vector<RuleId> rules = stall_catch_up();
  commit_during_two_outages();
  EXPECT_FALSE(get_storage_status(kReturningNode).is_voting);
  remove_rules(rules);
  expect_recovery(std::int64_t{4} * kCommitCount);
}

class ColdLogTest : public LongOutageTest {
 protected:
  void adjust_options(ClusterOptions& options) override {
    LongOutageTest::adjust_options(options);
    options.cold_log_capacity = std::size_t{1} << 30U;
  }

  DeviceImage::Files& get_cold_files(NodeId node) {
    return get_cluster().get_device(node).image.cold_log_files;
  }

  void expect_recovery_without_page_copy(std::int64_t expected_number = kCommitCount) {
    drop<CopyPagesRequest>({kReturningNode}, kAnyNode);
    restart({kReturningNode});
    expect_recovery(expected_number);
  }
};

TEST_F(ColdLogTest, FilesExistOnlyWhileANodeNeedsThem) {
  commit_without({kReturningNode});
  EXPECT_FALSE(get_cold_files(kCompleteNode).empty());
  expect_recovery_without_page_copy();
  run_for(2s);
  EXPECT_TRUE(get_cold_files(kCompleteNode).empty());
}

TEST_F(ColdLogTest, FilesSurviveAPowerLossOfEveryNode) {
  commit_without({kReturningNode});
  crash(get_other_storage({kReturningNode}), CrashKind::kPowerLoss);
  restart(get_other_storage({kReturningNode}));
  expect_recovery_without_page_copy();
}

TEST_F(ColdLogTest, OneIntactCopySuffices) {
  commit_without({kReturningNode});
  crash(select_storage({1}));
  get_cold_files(get_storage_id(3)).clear();
  for (const NodeId node : select_storage({4, 5})) {
    for (auto& [name, contents] : get_cold_files(node)) {
      contents[100] = static_cast<char>(~contents[100]);
    }
  }
  expect_recovery_without_page_copy();
}

TEST_F(ColdLogTest, FilesOfAnotherHistoryAreNotServed) {
  run_for(2s);
  const Slot slot = get_slot(kWriterA);
  const LogStore& logs = get_cluster().find_storage(kCompleteNode)->storage_node.get_logs();
  LogEntry foreign{.header = logs.find_entries(slot)->get_last_header()};
  foreign.header.low_water_mark = make_first_sequence(0);
  std::string contents;
  for (int count = 0; count < kCommitCount; ++count) {
    ++foreign.header.position.index;
    append_cold_log_frame({&foreign, 1}, contents);
  }
  commit_without({kReturningNode});
  for (const NodeId node : get_other_storage({kReturningNode})) {
    std::ranges::fill(std::views::values(get_cold_files(node)), contents);
  }
  const RuleId no_pages = drop<CopyPagesRequest>(kAnyNode, kAnyNode);
  restart({kReturningNode});
  run_for(3s);
  EXPECT_FALSE(get_storage_status(kReturningNode).is_serving_pages);
  remove_rule(no_pages);
  expect_recovery(kCommitCount);
}

TEST_F(ColdLogTest, SeveralGapsAreFilledAfterARestart) {
  const std::vector<RuleId> rules = stall_catch_up();
  commit_during_two_outages();
  remove_rules(rules);
  expect_recovery_without_page_copy(std::int64_t{4} * kCommitCount);
}

TEST_F(ColdLogTest, LackOfSpaceCostsAPageCopyAndNoCommit) {
  commit_without({kReturningNode});
  for (const NodeId node : get_cluster().get_storage_nodes()) {
    get_cluster().get_device(node).cold_log_capacity = kDiskBlockBytes;
  }
  expect_steady_commits();
  EXPECT_LE(get_cold_files(kCompleteNode).size(), 1);

  restart({kReturningNode});
  wait_for_message<CopyPagesRequest>({kReturningNode});
  expect_recovery(std::int64_t{2} * kCommitCount);
}

TEST_F(ColdLogTest, FullDiskInTheOnlyQuorumRefusesWritesUntilSpaceReturns) {
  commit_without(select_storage({0, 3}));
  get_device_conditions(kCompleteNode).is_full = true;
  EXPECT_NE(run(kWriterA, plan_increment({kZ})), Outcome::kCommitted);
  const TransactionRecord& refused = start(kWriterA, plan_increment({kX}));
  wait_for_outcome(refused);
  EXPECT_EQ(refused.error_code, ErrorCode::kUnavailable);

  get_device_conditions(kCompleteNode).is_full = false;
  expect_steady_commits();
  expect_recovery_without_page_copy(std::int64_t{2} * kCommitCount);
}

class ColdLogWithLargeRetentionTest : public ColdLogTest {
  void adjust_options(ClusterOptions& options) override {
    ColdLogTest::adjust_options(options);
    options.storage.log_retention_bytes = 32 * kMaxLogBytes;
    options.storage.max_log_bytes = 64 * kMaxLogBytes;
    options.storage.wal_file_bytes = StorageOptions().wal_file_bytes;
  }
};

TEST_F(ColdLogWithLargeRetentionTest, EntriesForASilentNodeLeaveMemoryEarly) {
  run_for(2s);
  crash({kReturningNode});
  for (int count = 0; count < kCommitCount; ++count) {
    commit(kWriterA, plan_increment({kX}));
  }
  EXPECT_GT(get_storage_status(kCompleteNode).log_bytes, 2 * kMaxLogBytes);
  run_for(4s);
  EXPECT_LT(get_storage_status(kCompleteNode).log_bytes, kMaxLogBytes);
  expect_recovery_without_page_copy();
}

class ColdLogOfLargeClusterTest : public ColdLogTest {
  void adjust_options(ClusterOptions& options) override {
    ColdLogTest::adjust_options(options);
    options.storage_node_count = 2 * kReplicaCount;
    options.segment_count = 2;
  }
};

class LargeClusterFetchTest : public Scenario {
  void adjust_options(ClusterOptions& options) override {
    options.storage_node_count = 2 * kReplicaCount;
    options.segment_count = 2;
  }
};

TEST_F(ColdLogOfLargeClusterTest, NodeReceivesOnlyTheRecordsOfItsSegments) {
  ASSERT_EQ(get_cluster().get_placement().get_stored_segments(kReturningNode),
            std::vector<SegmentId>{0});
  commit_without({kReturningNode}, {kY});
  expect_recovery_without_page_copy(0);
  EXPECT_EQ(get_storage_status(kReturningNode).copied_bytes, 0);
}

TEST_F(LargeClusterFetchTest, LaggingNodeFetchesOnlyTheRecordsOfItsSegments) {
  std::array<std::size_t, 2> record_counts{};
  const RuleId counter =
      add_rule<FetchReply>(kAnyNode, {kReturningNode}, [&](const Envelope& envelope) {
        for (const LogEntry& entry : envelope.get_if<FetchReply>()->entries) {
          for_each_attempt(entry.attempts, [&](const AttemptRecords& attempt) {
            for (const Record& record : attempt.records) {
              ++record_counts.at(get_segment(record.page));
            }
          });
        }
        return true;
      });
  drop({kWriterA}, {kReturningNode});
  commit(kWriterA, plan_increment({kX, kY}));
  run_for(1s);
  remove_rule(counter);
  EXPECT_GT(record_counts[0], 0);
  EXPECT_EQ(record_counts[1], 0);
}

}  // namespace
}  // namespace quorate::simulation
