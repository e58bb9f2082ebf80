// A writer loses its links while its process keeps running.

#include "tests/simulation/scenarios/membership_scenario.h"
#include "tests/simulation/workload/programs.h"

namespace quorate::simulation {
namespace {

class UnlinkedWriterTest : public MembershipScenario {
 protected:
  void move_groups(std::size_t first_group, std::size_t end_group) {
    for (std::size_t group = first_group; group < end_group; ++group) {
      add_learner(kOldNode, kNewNode, group);
    }
    publish();
    wait_until_complete(kNewNode);
    for (std::size_t group = first_group; group < end_group; ++group) {
      promote(kOldNode, kNewNode, group);
    }
    publish();
    wait_until_ready({kNewNode});
  }

  void adjust_options(ClusterOptions& options) override {
    MembershipScenario::adjust_options(options);
    options.segment_count = kSlotCount + 1;
  }
};

TEST_F(UnlinkedWriterTest, SchemaChangeOutlastsTheSnapshotsOfAClosedEpoch) {
  run_for(2s);
  partition({kWriterB});
  for (const NodeId node : get_cluster().get_storage_nodes()) {
    get_cluster().get_network().report_disconnect(kWriterB, node);
  }
  ASSERT_EQ(run(kWriterA, {.body = change_schema}), Outcome::kCommitted);
  EXPECT_FALSE(get_cluster().is_ready(kWriterB));
}

TEST_F(UnlinkedWriterTest, SchemaChangeEndsWhileAnotherWriterKeepsRestarting) {
  const TransactionRecord* change = nullptr;
  for (int count = 0; count < 8; ++count) {
    restart({kWriterB});
    run_for(500ms);
    if (count == 1) change = &start(kWriterA, {.body = change_schema});
  }
  EXPECT_EQ(change->outcome, Outcome::kCommitted);
}

TEST_F(UnlinkedWriterTest, WriterWithoutTheQuorumOfOneSegmentLosesItsEpoch) {
  // Only the replicas of segment 16, which has no log, still include the old node.
  move_groups(0, kSlotCount);

  const Nodes unlinked_nodes = select_storage({0, 1, 2});
  for (const NodeId node : unlinked_nodes) {
    get_cluster().get_network().block_link(kWriterB, node);
  }
  run_for(4s);
  EXPECT_FALSE(get_cluster().is_ready(kWriterB));
  EXPECT_TRUE(get_cluster().is_ready(kWriterA));
  for (const NodeId node : unlinked_nodes) {
    get_cluster().get_network().unblock_link(kWriterB, node);
  }
  move_groups(kSlotCount, kSlotCount + 1);
}

}  // namespace
}  // namespace quorate::simulation
