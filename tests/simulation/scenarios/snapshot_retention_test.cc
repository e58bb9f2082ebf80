// Storage keeps the page versions of a snapshot while its writer is unreachable.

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
