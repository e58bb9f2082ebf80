// Some links fail for good while every node stays connected through others.

#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

class PartialPartitionTest : public Scenario {
 protected:
  void TearDown() override {
    for (const auto& [sender, destination] : blocked_links_) {
      get_cluster().get_network().unblock_link(sender, destination);
    }
    Scenario::TearDown();
  }

  // Unlike drop, this leaves the paths through other nodes open.
  void block_links(const Nodes& senders, const Nodes& destinations) {
    for (const NodeId sender : senders) {
      for (const NodeId destination : destinations) {
        get_cluster().get_network().block_link(sender, destination);
        blocked_links_.emplace_back(sender, destination);
      }
    }
  }

  void separate_nodes(const Nodes& left, const Nodes& right) {
    block_links(left, right);
    block_links(right, left);
  }

  void separate_two_zones() {
    separate_nodes({get_storage_id(0), get_storage_id(3), kWriterA},
                   {get_storage_id(1), get_storage_id(4), kWriterB});
  }

  void block_storage_links() { block_links(get_other_storage({}), get_other_storage({})); }

  // P4
  void expect_commits(const Nodes& writers) {
    const Time start_time = get_time();
    for (const NodeId writer : writers) {
      commit(writer, plan_increment({kX}));
    }
    EXPECT_LT(get_time() - start_time, 5s);
  }

 private:
  std::vector<std::pair<NodeId, NodeId>> blocked_links_;
};

TEST_F(PartialPartitionTest, RestartedNodesObtainTheFenceOfAnUnreachableWriter) {
  separate_two_zones();
  for (const NodeId node : select_storage({0, 1, 3})) {
    restart({node});
    run_for(300ms);
  }
  expect_commits({kWriterC, kWriterA, kWriterB});
}

TEST_F(PartialPartitionTest, AllStorageNodesRestart) {
  commit(kWriterA, plan_increment({kX}));
  separate_two_zones();
  restart(get_other_storage({}));
  expect_commits({kWriterC, kWriterA, kWriterB});
}

TEST_F(PartialPartitionTest, FenceCrossesALinkThatFailsInOneDirection) {
  block_links(select_storage({0, 3}), {kWriterA});
  block_links({kWriterB}, select_storage({1, 4}));
  restart(select_storage({0, 3, 1}));
  expect_commits({kWriterC, kWriterA, kWriterB});
}

// Node 0 reaches writer B only through writer A and a storage node that both writers reach.
TEST_F(PartialPartitionTest, FenceCrossesTwoRelays) {
  crash({kWriterC});
  separate_two_zones();
  block_storage_links();
  restart(select_storage({0}));
  expect_commits({kWriterA, kWriterB});
}

TEST_F(PartialPartitionTest, EpochOfADeadWriterIsClosedWithoutStorageLinks) {
  block_storage_links();
  drop<AppendRequest>({kWriterA}, kAnyNode);
  start(kWriterA, plan_increment({kX}));
  wait_for_message<AppendRequest>({kWriterA});
  crash({kWriterA}, CrashKind::kPowerLoss);
  expect_commits({kWriterB});
  EXPECT_EQ(read_number(kWriterC, kX), 1);
}

TEST_F(PartialPartitionTest, LastEntryOfADeadWriterIsCopiedWithoutStorageLinks) {
  block_storage_links();
  drop<AppendRequest>({kWriterA}, select_storage({3, 4, 5}));
  start(kWriterA, plan_increment({kX}));
  run_for(10ms);
  crash({kWriterA}, CrashKind::kPowerLoss);
  expect_commits({kWriterB});
  EXPECT_EQ(read_number(kWriterC, kX), 2);
}

TEST_F(PartialPartitionTest, WipedNodeRecoversWithoutStorageLinks) {
  commit(kWriterA, plan_increment({kX}));
  run_for(1s);
  block_storage_links();
  const NodeId wiped = get_storage_id(0);
  wipe({wiped});
  restart({wiped});
  wait_until_ready({wiped});
  EXPECT_EQ(read_from_replica(wiped, kX), 1);
}

TEST_F(PartialPartitionTest, WriterWithThreeDirectLinksRefusesWrites) {
  separate_nodes({kWriterA}, select_storage({0, 1, 2}));
  run_for(5s);
  const TransactionRecord& transaction = start(kWriterA, plan_increment({kX}));
  wait_for_outcome(transaction);
  EXPECT_EQ(transaction.error_code, ErrorCode::kUnavailable);
  expect_commits({kWriterB});
}

}  // namespace
}  // namespace quorate::simulation
