// What a storage node drops first at its limits of memory and disk space.

#include "tests/simulation/scenarios/stored_revisions.h"

namespace quorate::simulation {
namespace {

constexpr NodeId kObservedNode = get_storage_id(0);
constexpr std::size_t kRetentionBytes = 16 * kDiskBlockBytes;

class StorageLimitTest : public Scenario {
 protected:
  // The other nodes learn of it from kObservedNode.
  void set_archived_entries(const Snapshot& entries, std::uint64_t archive_id = 1) {
    StorageProcess& process = *get_cluster().find_storage(kObservedNode);
    process.storage_node.get_archive_holds().renew_hold(archive_id, entries,
                                                        process.loop.get_time());
  }

  void adjust_options(ClusterOptions& options) override {
    options.storage.log_retention_bytes = kRetentionBytes;
    options.storage.max_held_bytes = 1;
  }

  // Fills 60% of the retention with entries of writers B and C.
  void fill_other_logs() {
    const LogStore& logs = get_cluster().find_storage(kObservedNode)->storage_node.get_logs();
    for (const NodeId writer : {kWriterB, kWriterC}) {
      while (logs.find_entries(get_slot(writer))->get_bytes() < 3 * kRetentionBytes / 10) {
        commit(writer, plan_increment({kZ}));
      }
    }
  }

  void increment_slowly(int commit_count) {
    for (int count = 0; count < commit_count; ++count) {
      commit(kWriterA, plan_increment({kX}));
      run_for(20ms);
    }
    run_for(1s);
  }
};

TEST_F(StorageLimitTest, UndecidedAttemptsOfOneWriterDoNotBlockAnother) {
  drop<VoteReply>(kAnyNode, {kWriterA});
  const TransactionRecord& undecided = start(kWriterA, plan_increment({kX}));
  run_for(50ms);
  const TransactionRecord& unrelated = start(kWriterB, plan_increment({kZ}));
  run_for(500ms);
  EXPECT_FALSE(undecided.has_ended());
  EXPECT_EQ(unrelated.outcome, Outcome::kCommitted);
  wait_for_outcome(undecided);
}

TEST_F(StorageLimitTest, ArchivedEntriesAreDroppedBeforeUnarchivedOnes) {
  crash(select_storage({5}));
  increment_slowly(400);
  StorageNode& node = get_cluster().find_storage(kObservedNode)->storage_node;
  const Snapshot archived = node.get_status().applied;
  set_archived_entries(archived);
  commit(kWriterB, plan_increment({kZ}));
  increment_slowly(50);

  EXPECT_LE(node.get_status().log_bytes, kRetentionBytes);
  const Slot slot = get_slot(kWriterB);
  EXPECT_LE(node.get_logs().find_entries(slot)->get_base().position.index, archived[slot]);
  set_archived_entries(make_unbounded_snapshot());
}

TEST_F(StorageLimitTest, AbandonedArchiveCausesNoGapInACurrentOne) {
  StorageNode& node = get_cluster().find_storage(kObservedNode)->storage_node;
  set_archived_entries(node.get_status().applied);
  fill_other_logs();
  const Snapshot archived = node.get_status().applied;
  constexpr std::uint64_t kCurrentArchiveId = 2;
  set_archived_entries(archived, kCurrentArchiveId);
  increment_slowly(1);
  const CommitLog& log = *node.get_logs().find_entries(get_slot(kWriterA));
  while (log.get_bytes() < 7 * kRetentionBytes / 10) {
    increment_slowly(10);
    ASSERT_LE(log.get_base().position.index, archived[get_slot(kWriterA)]);
  }
  set_archived_entries(make_unbounded_snapshot());
  set_archived_entries(make_unbounded_snapshot(), kCurrentArchiveId);
}

TEST_F(StorageLimitTest, AbandonedArchiveCausesNoGapInTheSlowerOfTwoOthers) {
  StorageNode& node = get_cluster().find_storage(kObservedNode)->storage_node;
  set_archived_entries(node.get_status().applied);
  fill_other_logs();
  const Snapshot archived = node.get_status().applied;
  constexpr std::uint64_t kSlowArchiveId = 2;
  constexpr std::uint64_t kFastArchiveId = 3;
  set_archived_entries(archived, kSlowArchiveId);
  const CommitLog& log = *node.get_logs().find_entries(get_slot(kWriterA));
  while (log.get_bytes() < 7 * kRetentionBytes / 10) {
    increment_slowly(10);
    set_archived_entries(node.get_status().applied, kFastArchiveId);
    ASSERT_LE(log.get_base().position.index, archived[get_slot(kWriterA)]);
  }
  for (std::uint64_t archive_id = 1; archive_id <= kFastArchiveId; ++archive_id) {
    set_archived_entries(make_unbounded_snapshot(), archive_id);
  }
}

class WalLimitTest : public StorageLimitTest {
 protected:
  void adjust_options(ClusterOptions& options) override {
    StorageLimitTest::adjust_options(options);
    options.storage.wal_file_bytes = kRetentionBytes;
  }
};

TEST_F(WalLimitTest, PaddingCountsAgainstTheRetention) {
  crash(select_storage({5}));
  increment_slowly(400);
  EXPECT_LE(get_cluster().get_device(kObservedNode).image.files.size(), 8);
}

TEST_F(WalLimitTest, UnarchivedEntryOfAnIdleLogDoesNotRetainEveryFile) {
  StorageNode& node = get_cluster().find_storage(kObservedNode)->storage_node;
  set_archived_entries(node.get_status().applied);
  commit(kWriterB, plan_increment({kZ}));
  const CommitLog& idle_log = *node.get_logs().find_entries(get_slot(kWriterB));
  increment_slowly(100);
  const LogIndex unarchived_index = idle_log.get_last().index;
  EXPECT_LT(idle_log.get_base().position.index, unarchived_index);

  increment_slowly(1000);
  EXPECT_LT(idle_log.get_base().position.index, unarchived_index);
  EXPECT_LE(get_cluster().get_device(kObservedNode).image.files.size(), 12);
  set_archived_entries(make_unbounded_snapshot());
}

TEST_F(WalLimitTest, UnarchivedEntriesAreRewrittenWithoutPaddingAndSurviveRestarts) {
  const Snapshot archived = get_storage_status(kObservedNode).applied;
  set_archived_entries(archived);
  commit(kWriterB, plan_increment({kZ}));
  for (int round = 0; round < 2; ++round) {
    increment_slowly(90);
    EXPECT_LE(get_cluster().get_device(kObservedNode).image.files.size(), 9);

    crash(get_cluster().get_storage_nodes(), CrashKind::kPowerLoss);
    restart(get_cluster().get_storage_nodes());
    set_archived_entries(archived);
    wait_until_ready(get_cluster().get_storage_nodes());
    const LogStore& logs = get_cluster().find_storage(kObservedNode)->storage_node.get_logs();
    for (const Slot slot : {get_slot(kWriterA), get_slot(kWriterB)}) {
      EXPECT_LE(logs.find_entries(slot)->get_base().position.index, archived[slot]);
    }
  }
  set_archived_entries(make_unbounded_snapshot());
}

// A writer can have several undecided attempts.
class PipelinedWalLimitTest : public WalLimitTest {
  void adjust_options(ClusterOptions& options) override {
    WalLimitTest::adjust_options(options);
    options.storage.max_held_bytes = StorageOptions().max_held_bytes;
  }
};

TEST_F(PipelinedWalLimitTest, ReplacedEntriesOfADeadWriterRetainNoFile) {
  commit(kWriterB, plan_increment({kZ}));
  const std::vector<RuleId> rules = {
      drop<AppendRequest>({kWriterB}, get_other_storage({kObservedNode})),
      drop<CopyLogReply>({kObservedNode}, kAnyNode), drop<EpochReply>({kObservedNode}, kAnyNode)};
  for (const RegisterId id : {kY, kZ}) {
    start(kWriterB, plan_increment({id}));
    run_for(20ms);
  }
  increment_slowly(20);
  const LogStore& logs = get_cluster().find_storage(kObservedNode)->storage_node.get_logs();
  const LogIndex unchosen_index = logs.find_entries(get_slot(kWriterB))->get_last().index;
  crash({kWriterB});
  run_for(3s);
  ASSERT_LT(logs.find_entries(get_slot(kWriterB))->get_last().index, unchosen_index);
  remove_rules(rules);

  increment_slowly(400);
  EXPECT_LE(get_cluster().get_device(kObservedNode).image.files.size(), 8);
}

using SnapshotLimitTest = Scenario;

TEST_F(SnapshotLimitTest, HistoryOfABusyPageStaysBoundedWithManySnapshotsAndADeadWriter) {
  constexpr std::int64_t kUpdateCount = 8000;
  std::deque<Waiter> resumptions(300);
  for (Waiter& resumption : resumptions) {
    const auto wait = [&](RecordingTransaction& /*transaction*/) -> Result<void> {
      resumption.wait();
      return {};
    };
    start(kWriterA, {.body = wait, .is_one_shot = false});
    commit(kWriterB, plan_increment({kZ}));
    run_for(5ms);
  }
  crash({kWriterC});
  run_for(6s);
  for (std::int64_t count = 1; count <= kUpdateCount; ++count) {
    const TransactionRecord& update = start(kWriterB, plan_increment({kX}));
    if (count % 100 != 0) continue;
    wait_for_outcome(update);
    run_for(100ms);
  }

  EXPECT_LT(count_stored_revisions(get_cluster().get_device(kObservedNode).image, kX),
            3 * kUpdateCount / 4);
  std::ranges::for_each(resumptions, [](Waiter& resumption) { resumption.notify(); });
  run_for(1s);
}

}  // namespace
}  // namespace quorate::simulation
