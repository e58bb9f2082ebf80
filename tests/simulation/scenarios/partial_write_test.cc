// A writer dies in the middle of a commit.

#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

// The number of replicas that the write reaches, and of the other replicas that survive.
class PartialWriteTest : public Scenario,
                         public testing::WithParamInterface<std::tuple<std::size_t, std::size_t>> {
 protected:
  Nodes get_first_nodes(std::size_t count) {
    Nodes nodes = get_cluster().get_storage_nodes();
    nodes.resize(count);
    return nodes;
  }

  Nodes get_holders() { return get_first_nodes(std::get<0>(GetParam())); }

  // Kills writer A and every node but the survivors, and wipes as many of them as the limit allows.
  Nodes fail_all_but_survivors() {
    const auto [holder_count, other_count] = GetParam();
    Nodes failed =
        get_other_storage(get_first_nodes(std::min(kReplicaCount, holder_count + other_count)));
    crash({kWriterA});
    crash(failed);
    wipe(Nodes(failed.begin(), failed.begin() + std::min<std::ptrdiff_t>(3, std::ssize(failed))));
    return failed;
  }
};

TEST_P(PartialWriteTest, RecordsNeverBecomeVisible) {
  commit(kWriterA, plan_increment({kX, kY}));
  drop<VoteRequest>({kWriterA}, get_other_storage(get_holders()));
  start(kWriterA, plan_increment({kX, kY}));
  run_for(5ms);
  for (const NodeId holder : get_holders()) {
    ASSERT_GT(get_storage_status(holder).held_attempt_bytes, 0);
  }

  const Nodes failed = fail_all_but_survivors();
  run_for(3s);
  EXPECT_EQ(read_number(kWriterB, kX).value_or(1), 1);
  restart(failed);
  commit(kWriterB, plan_increment({kY}));

  EXPECT_EQ(read_number(kWriterC, kX), 1);
  EXPECT_EQ(read_number(kWriterC, kY), 2);
}

// The client was not answered, so either result is right, but it is atomic and final.
TEST_P(PartialWriteTest, UnchosenEntryIsDecidedOnce) {
  drop<AppendRequest>({kWriterA}, get_other_storage(get_holders()));
  const RuleId no_copies = drop<CopyLogReply>(kAnyNode, kAnyNode);
  const TransactionRecord& transaction = start(kWriterA, plan_increment({kX, kY}));
  run_for(200ms);
  EXPECT_FALSE(transaction.has_ended());

  const Nodes failed = fail_all_but_survivors();
  remove_rule(no_copies);
  run_for(3s);
  restart(failed);
  commit(kWriterB, plan_increment({kY}));
  const std::optional<std::int64_t> x = read_number(kWriterB, kX);
  ASSERT_TRUE(x);
  EXPECT_EQ(read_number(kWriterC, kY), *x + 1);

  wait_until_ready(get_cluster().get_storage_nodes());
  wipe(get_holders());
  restart(get_holders());
  restart({kWriterC});
  wait_until_ready({kWriterC});
  EXPECT_EQ(read_number(kWriterC, kX), x);
}

INSTANTIATE_TEST_SUITE_P(HoldersAndOtherSurvivors, PartialWriteTest,
                         testing::Combine(testing::Values(1, 2, 3), testing::Values(1, 2, 5)));

// The two segments have no node in common.
class TwoSegmentTest : public Scenario, public testing::WithParamInterface<std::size_t> {
  void adjust_options(ClusterOptions& options) override {
    options.storage_node_count = 2 * kReplicaCount;
    options.segment_count = 2;
  }
};

TEST_P(TwoSegmentTest, QuorumOfOneSegmentCommitsNothing) {
  const ReplicaSet& replicas = get_cluster().get_placement().get_segment_replicas(1);
  const Nodes unreached(replicas.begin() + GetParam(), replicas.end());
  drop<VoteRequest>({kWriterA}, unreached);
  const TransactionRecord& transaction = start(kWriterA, plan_increment({kX, kY}));
  run_for(20ms);
  for (const NodeId node : get_other_storage(unreached)) {
    ASSERT_GT(get_storage_status(node).held_attempt_bytes, 0);
  }
  EXPECT_FALSE(transaction.has_ended());

  crash({kWriterA});
  const Nodes wiped(replicas.end() - 2, replicas.end());
  wipe(wiped);
  commit(kWriterB, plan_increment({kX}));

  EXPECT_EQ(read_number(kWriterC, kX), 1);
  EXPECT_EQ(read_number(kWriterC, kY), 0);
}

INSTANTIATE_TEST_SUITE_P(HoldersInSecondSegment, TwoSegmentTest, testing::Values(0, 1, 2, 3));

}  // namespace
}  // namespace quorate::simulation
