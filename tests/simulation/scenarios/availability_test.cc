// What keeps working, and what is refused, while nodes, links and disks fail. Times are virtual.

#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

class AvailabilityTest : public Scenario {
 protected:
  // Commits plan repeatedly for duration, and returns the longest time that a commit took.
  Duration measure_max_latency(NodeId writer, const TransactionPlan& plan, Duration duration) {
    Duration max_latency{};
    for (const Time end_time = get_time() + duration; get_time() < end_time; run_for(10ms)) {
      const Time start_time = get_time();
      commit(writer, plan);
      max_latency = std::max(max_latency, get_time() - start_time);
    }
    return max_latency;
  }

  // Leaves votes of writer A on kX at every replica, and the attempt undecided.
  void start_undecided_write() {
    commit(kWriterA, plan_increment({kX}));
    drop<VoteReply>(kAnyNode, {kWriterA});
    start(kWriterA, plan_increment({kX}));
    run_for(5ms);
  }

  Epoch get_epoch(NodeId writer) {
    return get_cluster().get_observer().get_highest_epoch(get_slot(writer));
  }
};

TEST_F(AvailabilityTest, CommitsAndReadsNeedNoLinkBetweenWriters) {
  drop(get_cluster().get_writers(), get_cluster().get_writers());
  std::int64_t count = 0;
  for (int round = 0; round < 5; ++round) {
    for (const NodeId writer : get_cluster().get_writers()) {
      EXPECT_EQ(run(writer, plan_increment({kX})), Outcome::kCommitted);
      ++count;
    }
    EXPECT_EQ(read_number(kWriterA, kX), count);
    run_for(1s);
    EXPECT_EQ(read_number(kWriterB, kX, /*is_strong=*/false), count);
  }
}

TEST_F(AvailabilityTest, PageOfKilledWriterIsWritableWithinOneSecond) {
  start_undecided_write();
  crash({kWriterA});
  EXPECT_LT(measure_max_latency(kWriterB, plan_increment({kX}), 1s), 1s);
}

TEST_F(AvailabilityTest, PageOfPausedWriterIsWritableWithinTwoSeconds) {
  start_undecided_write();
  set_paused(kWriterA, true);
  EXPECT_LT(measure_max_latency(kWriterB, plan_increment({kX}), 3s), 2s);
}

TEST_F(AvailabilityTest, PageOfWriterThatCannotReceiveIsWritableWithinTwoSeconds) {
  start_undecided_write();
  drop(kAnyNode, {kWriterA});
  EXPECT_LT(measure_max_latency(kWriterB, plan_increment({kX}), 3s), 2s);
}

TEST_F(AvailabilityTest, FailedWriterDoesNotDelayOtherPages) {
  start_undecided_write();
  set_paused(kWriterA, true);
  EXPECT_LT(measure_max_latency(kWriterB, plan_increment({kY}), 3s), 100ms);
}

TEST_F(AvailabilityTest, FalselySuspectedWriterLearnsItsOutcomeAndContinues) {
  const Epoch epoch = get_epoch(kWriterA);
  const TransactionRecord& transaction = start(kWriterA, plan_increment({kX}));
  wait_for_message<AppendRequest>({kWriterA});
  set_paused(kWriterA, true);
  run_for(2s);
  EXPECT_GT(get_epoch(kWriterA), epoch);
  set_paused(kWriterA, false);

  EXPECT_EQ(wait_for_outcome(transaction), Outcome::kCommitted);
  commit(kWriterA, plan_increment({kX}));
  EXPECT_EQ(read_number(kWriterB, kX), 2);
}

TEST_F(AvailabilityTest, LossOfZoneAndReplicaRefusesWritesAndLosesNothing) {
  const Nodes lost = select_storage({0, 3, 1});
  const RuleId lagging = drop(kAnyNode, select_storage({2, 5}));
  commit(kWriterA, plan_increment({kX, kY}));
  crash({kWriterA, kWriterC});
  wipe(lost);
  remove_rule(lagging);
  run_for(2s);

  EXPECT_FALSE(get_cluster().is_ready(kWriterB));
  const TransactionRecord& refused = start(kWriterB, plan_increment({kZ}));
  wait_for_outcome(refused);
  EXPECT_EQ(refused.error_code, ErrorCode::kUnavailable);

  crash({kWriterB});
  restart({lost.front(), kWriterC});
  commit(kWriterC, plan_increment({kX}));
  EXPECT_EQ(read_number(kWriterC, kX), 2);
  EXPECT_EQ(read_number(kWriterC, kZ), 0);
}

TEST_F(AvailabilityTest, ClusterRecoversFromPowerLossInAnyOrder) {
  Random random(0);
  Nodes nodes = get_cluster().get_storage_nodes();
  nodes.push_back(kWriterA);
  for (std::int64_t count = 1; count <= 10; ++count) {
    commit(kWriterA, plan_increment({kX}));
    crash(get_cluster().get_all_nodes(), CrashKind::kPowerLoss);
    random.shuffle(nodes);
    for (const NodeId node : nodes) {
      run_for(random.draw_duration(1ms, 2s));
      restart({node});
    }
    wait_until_ready(nodes);
    EXPECT_EQ(read_number(kWriterA, kX), count);
  }
}

TEST_F(AvailabilityTest, SlowDisksEndNoEpoch) {
  const Epoch epoch = get_epoch(kWriterA);
  for (const NodeId node : get_cluster().get_storage_nodes()) {
    get_device_conditions(node) = {.file_latency = 1s, .store_latency = 2s};
  }
  for (int count = 0; count < 5; ++count) {
    EXPECT_EQ(run(kWriterA, plan_increment({kX})), Outcome::kCommitted);
  }
  EXPECT_EQ(get_epoch(kWriterA), epoch);
}

// Votes need no disk, so more attempts win than the entries in flight can hold.
TEST_F(AvailabilityTest, EveryCommitGetsAnAnswerWhileThreeDisksHang) {
  commit(kWriterA, plan_increment({kX}));
  for (const NodeId node : select_storage({0, 1, 2})) {
    get_device_conditions(node).is_hung = true;
  }
  std::vector<const TransactionRecord*> transactions;
  for (int count = 0; count < 20; ++count) {
    transactions.push_back(&start(kWriterA, plan_increment({kX})));
    run_for(5ms);
  }
  run_for(6s);

  for (const TransactionRecord* transaction : transactions) {
    EXPECT_TRUE(transaction->has_ended());
  }
  EXPECT_EQ(transactions.front()->error_code, ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(transactions.back()->error_code, ErrorCode::kUnavailable);
}

TEST_F(AvailabilityTest, ReplicaThatCannotAppendDoesNotCloseALogRepeatedly) {
  const Epoch epoch = get_epoch(kWriterA);
  drop<AppendRequest>(kAnyNode, select_storage({0}));
  drop<CopyLogReply>(kAnyNode, select_storage({0}));
  crash({kWriterA});
  run_for(3s);
  // Elections can collide.
  EXPECT_LE(get_epoch(kWriterA), epoch + 3);
}

TEST_F(AvailabilityTest, WriterWithLongLoopIterationsKeepsItsEpoch) {
  const Epoch epoch = get_epoch(kWriterA);
  for (int count = 0; count < 20; ++count) {
    set_paused(kWriterA, true);
    run_for(300ms);
    set_paused(kWriterA, false);
    run_for(1ms);
  }
  EXPECT_EQ(get_epoch(kWriterA), epoch);
}

TEST_F(AvailabilityTest, StallOfTheWholeMachineEndsNoEpoch) {
  const Epoch epoch = get_epoch(kWriterA);
  for (const bool is_paused : {true, false}) {
    for (const NodeId node : get_cluster().get_all_nodes()) {
      if (!is_rival_writer(node)) set_paused(node, is_paused);
    }
    run_for(10s);
  }
  EXPECT_EQ(get_epoch(kWriterA), epoch);
}

// Two replicas fail in the given way while their network answers.
class FailedDiskTest : public AvailabilityTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr std::size_t kLimitBytes = 64 * 1024;

 private:
  void adjust_options(ClusterOptions& options) override {
    options.storage.checkpoint_bytes = kLimitBytes / 8;
    options.storage.log_retention_bytes = kLimitBytes / 2;
    options.storage.max_log_bytes = kLimitBytes;
  }
};

TEST_P(FailedDiskTest, StallsNothingStaysBoundedAndIsReported) {
  const Nodes failed = select_storage({0, 1});
  for (const NodeId node : failed) {
    get_device_conditions(node) = {.is_hung = GetParam(), .is_full = !GetParam()};
  }
  const auto write_row = [](RecordingTransaction& transaction) -> Result<void> {
    const std::int64_t count = TRY(transaction.add_to_register(kX, 1));
    return transaction.put_row(count % transaction.get_dataset().row_count, 1000 + count % 7);
  };
  // A write to a hung disk keeps its pages in memory.
  std::size_t hung_import_count = 0;
  const RuleId counter =
      add_rule<CopyPagesReply>(kAnyNode, {failed.front()}, [&](const Envelope& envelope) {
        const bool is_hung = get_device_conditions(failed.front()).is_hung;
        hung_import_count += is_hung && !envelope.get_if<CopyPagesReply>()->pages.empty() ? 1 : 0;
        return true;
      });

  // About ten times kLimitBytes.
  EXPECT_LT(measure_max_latency(kWriterA, {.body = write_row}, 10s), 100ms);

  remove_rule(counter);
  EXPECT_LE(hung_import_count, 2);

  for (const NodeId node : get_cluster().get_storage_nodes()) {
    const StorageStatus status = get_storage_status(node);
    EXPECT_EQ(status.is_disk_stalled, std::ranges::count(failed, node) > 0);
    EXPECT_LT(status.log_bytes + status.held_attempt_bytes, 2 * kLimitBytes);
  }
}

INSTANTIATE_TEST_SUITE_P(HungOrFull, FailedDiskTest, testing::Bool());

}  // namespace
}  // namespace quorate::simulation
