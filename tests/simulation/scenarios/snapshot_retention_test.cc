// Storage keeps the page versions of a snapshot while its writer is unreachable.

#include "storage/page_keys.h"
#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

class SnapshotRetentionTest : public Scenario {
 protected:
  static constexpr Duration kSilenceTimeout = StorageOptions().silent_writer_timeout;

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
  run_for(kSilenceTimeout + 5s);
  overwrite_version();
  EXPECT_EQ(finish_read(), 1);
}

TEST_F(SnapshotRetentionTest, BusyPageKeepsTheVersionsOfEachLongSnapshotAndFewOthers) {
  constexpr std::int64_t kUpdateCount = 8000;
  std::array<Waiter, 2> resumptions;
  std::vector<std::int64_t> numbers;
  for (Waiter& resumption : resumptions) {
    const auto read = [&](RecordingTransaction& transaction) -> Result<void> {
      resumption.wait();
      numbers.push_back(TRY(transaction.read_register(kX))->number);
      return {};
    };
    start(kWriterA, {.body = read, .is_one_shot = false});
    run_for(2s);
    for (std::int64_t count = 1; count <= kUpdateCount; ++count) {
      const TransactionRecord& update = start(kWriterB, plan_increment({kX}));
      if (count % 100 == 0) wait_for_outcome(update);
    }
    run_for(2s);
  }

  const auto& entries = get_cluster().get_device(get_storage_id(0)).image.store_entries;
  std::int64_t revision_count = 0;
  for (const std::string& history :
       entries.at(make_store_key(KeyKind::kPage, get_initial_tree(0, kX))).values) {
    for_each_revision(history, [&](const PageRevision& /*revision*/) { ++revision_count; });
  }
  EXPECT_LT(revision_count, 3 * kUpdateCount / 2);
  for (Waiter& resumption : resumptions) {
    resumption.notify();
    run_for(1s);
  }
  EXPECT_EQ(numbers, (std::vector<std::int64_t>{0, kUpdateCount}));
}

TEST_F(SnapshotRetentionTest, SilentWriterWithoutALongSnapshotStopsDelayingCollection) {
  take_snapshot();
  isolate_reader();
  run_for(kSilenceTimeout + 5s);
  overwrite_version();
  EXPECT_EQ(finish_read(), std::nullopt);
  EXPECT_EQ(reader_->error_code, ErrorCode::kSnapshotTooOld);
}

}  // namespace
}  // namespace quorate::simulation
