// Storage keeps the page versions of a snapshot while its writer is unreachable.

#include "storage/pages/page_keys.h"
#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

class SnapshotRetentionTest : public Scenario {
 protected:
  // Starts a transaction on writer A, which does not have kX in its cache.
  void take_snapshot() {
    commit(kWriterB, plan_increment({kX}));
    restart({kWriterA});
    wait_until_ready({kWriterA});
    const auto read = [this](RecordingTransaction& transaction) -> Result<void> {
      resumption_.wait();
      number_ = TRY(transaction.read_register(kX))->number;
      return {};
    };
    reader_ = &start(kWriterA, {.body = read, .is_one_shot = false});
    run_for(10ms);
  }

  void isolate_reader() { partition_ = {drop({kWriterA}, kAnyNode), drop(kAnyNode, {kWriterA})}; }

  // Lets every storage node collect the snapshot's version of kX, unless it retains it.
  void overwrite_version() {
    for (int count = 0; count < 3; ++count) {
      commit(kWriterB, plan_increment({kX}));
      run_for(500ms);
    }
    // The simulated store compacts a value at random reads.
    for (int count = 0; count < 10; ++count) {
      for (const NodeId node : get_other_storage({})) {
        read_from_replica(node, kX);
      }
    }
  }

  void update_busy_page(std::int64_t update_count) {
    for (std::int64_t count = 1; count <= update_count; ++count) {
      const TransactionRecord& update = start(kWriterB, plan_increment({kX}));
      if (count % 100 == 0 || count == update_count) wait_for_outcome(update);
    }
  }

  std::int64_t count_stored_revisions() {
    const auto& entries = get_cluster().get_device(get_storage_id(0)).image.store_entries;
    std::int64_t revision_count = 0;
    for (const std::string& history :
         entries.at(make_store_key(KeyKind::kPage, get_initial_tree(0, kX))).values) {
      for_each_revision(history, [&](const PageRevision& /*revision*/) { ++revision_count; });
    }
    return revision_count;
  }

  // Every 256th version makes the checkpoint merge the whole history.
  void force_collection() {
    run_for(2s);
    update_busy_page(256);
    run_for(2s);
  }

  // Each reader adds the value of kX at its snapshot to numbers once resumption is notified.
  void start_reader(Waiter& resumption, std::vector<std::int64_t>& numbers) {
    const auto read = [&](RecordingTransaction& transaction) -> Result<void> {
      resumption.wait();
      numbers.push_back(TRY(transaction.read_register(kX))->number);
      return {};
    };
    start(kWriterA, {.body = read, .is_one_shot = false});
  }

  std::optional<std::int64_t> finish_read() {
    remove_rules(partition_);
    resumption_.notify();
    wait_for_outcome(*reader_);
    return number_;
  }

  const TransactionRecord* reader_ = nullptr;

 private:
  Waiter resumption_;
  std::vector<RuleId> partition_;
  std::optional<std::int64_t> number_;
};

TEST_F(SnapshotRetentionTest, NewSnapshotSurvivesAPartition) {
  take_snapshot();
  isolate_reader();
  run_for(20s);
  overwrite_version();
  EXPECT_EQ(finish_read(), 1);
}

TEST_F(SnapshotRetentionTest, SnapshotSurvivesARestartOfAllStorageNodes) {
  take_snapshot();
  isolate_reader();
  restart(get_other_storage({}));
  run_for(65s);
  overwrite_version();
  EXPECT_EQ(finish_read(), 1);
}

TEST_F(SnapshotRetentionTest, LongSnapshotSurvivesALongPartitionAndARollingRestart) {
  take_snapshot();
  run_for(2s);
  isolate_reader();
  for (const NodeId node : get_other_storage({})) {
    restart({node});
    run_for(2s);
  }
  run_for(65s);
  overwrite_version();
  EXPECT_EQ(finish_read(), 1);
}

TEST_F(SnapshotRetentionTest, BusyPageKeepsTheVersionsOfEachLongSnapshotAndFewOthers) {
  constexpr std::int64_t kUpdateCount = 8000;
  std::array<Waiter, 2> resumptions;
  std::vector<std::int64_t> numbers;
  for (Waiter& resumption : resumptions) {
    start_reader(resumption, numbers);
    run_for(2s);
    update_busy_page(kUpdateCount);
    run_for(2s);
  }

  EXPECT_LT(count_stored_revisions(), 3 * kUpdateCount / 2);
  for (Waiter& resumption : resumptions) {
    resumption.notify();
    run_for(1s);
  }
  EXPECT_EQ(numbers, (std::vector<std::int64_t>{0, kUpdateCount}));
}

TEST_F(SnapshotRetentionTest, HundredsOfStaggeredSnapshotsKeepOnlyTheirVersions) {
  constexpr std::int64_t kUpdatesPerSnapshot = 30;
  std::deque<Waiter> resumptions(300);
  std::vector<std::int64_t> numbers;
  std::vector<std::int64_t> expected;
  for (Waiter& resumption : resumptions) {
    expected.push_back(std::ssize(expected) * kUpdatesPerSnapshot);
    start_reader(resumption, numbers);
    run_for(5ms);
    update_busy_page(kUpdatesPerSnapshot);
    run_for(5ms);
  }
  update_busy_page(5000);
  force_collection();

  EXPECT_LT(count_stored_revisions(), 1500);
  for (Waiter& resumption : resumptions) {
    resumption.notify();
    run_for(20ms);
  }
  EXPECT_EQ(numbers, expected);
}

TEST_F(SnapshotRetentionTest, NewSnapshotOfABusyPageSurvivesALongPartition) {
  take_snapshot();
  isolate_reader();
  update_busy_page(5000);
  run_for(10s);
  for (const NodeId node : get_other_storage({})) {
    restart({node});
    run_for(10s);
  }
  force_collection();

  EXPECT_EQ(finish_read(), 1);
}

class OldSnapshotTest : public SnapshotRetentionTest {
 protected:
  static constexpr Duration kGuaranteedAge = 20s;

  void report_free_space(FreeSpace free_space) {
    get_cluster().find_storage(get_storage_id(0))->storage_node.set_free_space(free_space);
  }

 private:
  void adjust_options(ClusterOptions& options) override {
    options.engine.guaranteed_snapshot_age = kGuaranteedAge;
    options.storage.silent_writer_timeout = kGuaranteedAge;
  }
};

TEST_F(OldSnapshotTest, StaysReadableWhileStorageHasSpace) {
  take_snapshot();
  report_free_space(FreeSpace::kBelowReserve);
  overwrite_version();
  report_free_space(FreeSpace::kLow);
  run_for(2 * kGuaranteedAge);
  overwrite_version();
  EXPECT_EQ(finish_read(), 1);
}

TEST_F(OldSnapshotTest, ExpiresWhenANodeIsBelowItsReserve) {
  take_snapshot();
  report_free_space(FreeSpace::kBelowReserve);
  overwrite_version();
  run_for(2 * kGuaranteedAge);
  overwrite_version();
  EXPECT_EQ(finish_read(), std::nullopt);
  EXPECT_EQ(reader_->error_code, ErrorCode::kSnapshotTooOld);
}

class SnapshotExpiryTest : public SnapshotRetentionTest {
 protected:
  static constexpr Duration kSilenceTimeout = 60s;

 private:
  void adjust_options(ClusterOptions& options) override {
    options.storage.silent_writer_timeout = kSilenceTimeout;
  }
};

TEST_F(SnapshotExpiryTest, SilentWriterStopsDelayingCollection) {
  take_snapshot();
  isolate_reader();
  run_for(kSilenceTimeout + 5s);
  overwrite_version();
  EXPECT_EQ(finish_read(), std::nullopt);
  EXPECT_EQ(reader_->error_code, ErrorCode::kSnapshotTooOld);
}

}  // namespace
}  // namespace quorate::simulation
