// The logs that a sync_logs round skips (L6, S10).

#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

// The even logs and the only segment are on one half of the nodes, and the odd logs on the other.
class UnusedLogTest : public Scenario {
 protected:
  void adjust_options(ClusterOptions& options) override {
    options.storage_node_count = 2 * kReplicaCount;
    options.segment_count = 1;
    options.writer_count = 1;
  }

  Nodes get_replicas(Slot slot, std::ptrdiff_t begin_index, std::ptrdiff_t end_index) {
    const ReplicaSet& replicas = get_cluster().get_placement().get_log_replicas(slot);
    return {replicas.begin() + begin_index, replicas.begin() + end_index};
  }
};

TEST_F(UnusedLogTest, LostQuorumStopsNoWriter) {
  crash(get_replicas(1, 0, 3));
  run_for(3s);
  commit(kWriterA, plan_increment({kX}));
  restart({kWriterA});
  wait_until_ready({kWriterA});
  EXPECT_EQ(read_number(kWriterA, kX), 1);
}

TEST_F(UnusedLogTest, FullRestartDoesNotWaitForItsReplicas) {
  commit(kWriterA, plan_increment({kX}));
  crash(get_cluster().get_storage_nodes(), CrashKind::kPowerLoss);
  restart(get_replicas(kRegistrySlot, 0, 6));
  wait_until_ready(get_replicas(kRegistrySlot, 0, 6));
  commit(kWriterA, plan_increment({kX}));
  EXPECT_EQ(read_number(kWriterA, kX), 2);
}

TEST_F(UnusedLogTest, ItsReplicasGetOnlyPeriodicRounds) {
  std::int64_t request_count = 0;
  const RuleId counter =
      add_rule<SyncRequest>({kWriterA}, get_replicas(1, 0, 1), [&](const Envelope&) {
        ++request_count;
        return true;
      });
  const Time start_time = get_time();
  for (int read_count = 0; read_count < 100; ++read_count) {
    EXPECT_EQ(read_number(kWriterA, kX), 0);
  }
  remove_rule(counter);
  EXPECT_LE(request_count, (get_time() - start_time) / (kTicksPerHeartbeat * kTickInterval) + 1);
}

class ClosedLogTest : public UnusedLogTest {
 protected:
  void adjust_options(ClusterOptions& options) override {
    UnusedLogTest::adjust_options(options);
    options.writer_count = 2;
  }

  void SetUp() override {
    UnusedLogTest::SetUp();
    commit(kWriterB, plan_increment({kX}));
    crash({kWriterB});
    run_for(1s);
  }

  // Writer A can then learn only from the registry that writer B has committed.
  void hide_log_from_writer_a() {
    drop({kWriterB}, {kWriterA});
    drop(get_replicas(1, 0, 6), {kWriterA});
  }

  void reopen_log_and_commit() {
    restart({kWriterB});
    wait_until_ready({kWriterB});
    commit(kWriterB, plan_increment({kX}));
  }
};

TEST_F(ClosedLogTest, LostQuorumStopsNoRunningWriter) {
  crash(get_replicas(1, 0, 3));
  run_for(3s);
  commit(kWriterA, plan_increment({kX}));
  EXPECT_EQ(read_number(kWriterA, kX), 2);
}

TEST_F(ClosedLogTest, StrongReadNoticesAReopenedLog) {
  hide_log_from_writer_a();
  reopen_log_and_commit();
  EXPECT_EQ(read_number(kWriterA, kX), std::nullopt);
}

TEST_F(ClosedLogTest, WriterWaitsForFourRegistrations) {
  drop<RegistrationRequest>({kWriterB}, get_replicas(kRegistrySlot, 0, 3));
  restart({kWriterB});
  run_for(2s);
  EXPECT_FALSE(get_cluster().is_ready(kWriterB));
}

TEST_F(ClosedLogTest, RegistrationSurvivesAPowerLoss) {
  hide_log_from_writer_a();
  set_paused(kWriterA, true);
  reopen_log_and_commit();
  const Nodes replicas = get_replicas(kRegistrySlot, 0, 6);
  crash(replicas, CrashKind::kPowerLoss);
  restart(replicas);
  wait_until_ready(replicas);
  set_paused(kWriterA, false);
  run_for(1s);
  EXPECT_EQ(read_number(kWriterA, kX), std::nullopt);
}

TEST_F(ClosedLogTest, EmptyReplicaCopiesTheRegistry) {
  reopen_log_and_commit();
  const Nodes replica = get_replicas(kRegistrySlot, 0, 1);
  wipe(replica);
  restart(replica);
  wait_until_ready(replica);
  wait_for_message<SyncReply>(replica, [](const SyncReply& reply) {
    EXPECT_GE(reply.registry.epochs[1], 3U);
    return true;
  });
}

}  // namespace
}  // namespace quorate::simulation
