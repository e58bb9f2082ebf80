#include "protocol/membership_planner.h"

#include <gmock/gmock.h>

namespace quorate {
namespace {

using State = NodeHealth::State;
using testing::Each;
using testing::ElementsAre;

// Node i is in zone i % kZoneCount.
class MembershipPlannerTest : public testing::Test {
 protected:
  static NodeInfo make_info(std::uint16_t index) {
    return {.id = NodeId{index}, .zone = static_cast<std::uint8_t>(index % kZoneCount)};
  }

  void create_volume(std::uint16_t node_count, std::uint32_t segment_count) {
    Topology topology{.segment_count = segment_count};
    for (std::uint16_t index = 0; index < node_count; ++index) {
      topology.nodes.push_back(make_info(index));
      set_state(index, State::kReady);
    }
    membership_ = create_initial_membership(topology);
  }

  void add_node(std::uint16_t index) {
    membership_.members.push_back({.info = make_info(index)});
    set_state(index, State::kReady);
  }

  void set_state(std::uint16_t index, State state) { health_[NodeId{index}].state = state; }

  // Returns whether the step changed anything.
  bool run_step() {
    const Membership planned = plan_replica_moves(membership_, health_);
    if (planned == std::exchange(membership_, planned)) return false;
    ++membership_.version;
    return true;
  }

  void run_to_completion() {
    for (int count = 0; run_step(); ++count) {
      ASSERT_LT(count, 1000);
    }
  }

  [[nodiscard]] std::vector<std::size_t> count_groups(std::vector<std::uint16_t> indexes) const {
    std::vector<std::size_t> counts(indexes.size());
    std::ranges::transform(indexes, counts.begin(), [&](std::uint16_t index) {
      return membership_.count_groups(NodeId{index});
    });
    return counts;
  }

  [[nodiscard]] std::size_t count_moves() const {
    return std::ranges::count_if(
        membership_.groups, [](const ReplicaGroup& group) { return group.find_move() != nullptr; });
  }

  Membership membership_;
  std::map<NodeId, NodeHealth> health_;
};

TEST_F(MembershipPlannerTest, InitialMembershipNeedsNoMove) {
  for (std::uint16_t node_count = kReplicaCount; node_count <= 100; ++node_count) {
    for (const std::uint32_t segment_count : {1, 16, 200}) {
      create_volume(node_count, segment_count);
      EXPECT_FALSE(run_step()) << node_count << " nodes, " << segment_count << " segments";
    }
  }
}

TEST_F(MembershipPlannerTest, NewNodesGetTheirShareOfTheirZone) {
  create_volume(6, 200);
  add_node(6);
  add_node(9);
  run_to_completion();

  EXPECT_THAT(count_groups({0, 3, 6, 9}), Each(100));
  EXPECT_THAT(count_groups({1, 2, 4, 5}), Each(200));
}

TEST_F(MembershipPlannerTest, DrainingAndFailedNodesLoseEveryReplica) {
  create_volume(15, 200);
  membership_.find_member(NodeId{0})->is_draining = true;
  set_state(1, State::kFailed);
  run_to_completion();

  EXPECT_THAT(count_groups({0, 1}), Each(0));
  EXPECT_THAT(count_groups({3, 6, 9, 12, 4, 7, 10, 13}), Each(100));
}

TEST_F(MembershipPlannerTest, ReplicasStayInTheirZone) {
  create_volume(7, 16);
  set_state(1, State::kFailed);

  EXPECT_FALSE(run_step());
}

TEST_F(MembershipPlannerTest, RepairIsCancelledWhenTheNodeReturns) {
  create_volume(9, 16);
  const Membership initial = membership_;
  set_state(0, State::kFailed);
  ASSERT_TRUE(run_step());
  ASSERT_EQ(count_moves(), initial.count_groups(NodeId{0}));

  set_state(0, State::kReady);
  ASSERT_TRUE(run_step());
  EXPECT_LE(count_moves(), 2);
  run_to_completion();
  EXPECT_THAT(count_groups({0, 3, 6}), Each(testing::AnyOf(10, 11)));
}

TEST_F(MembershipPlannerTest, RepairStopsBeforeItFillsADisk) {
  create_volume(7, 16);
  set_state(0, State::kFailed);
  const auto set_free_space = [&](FreeSpace free_space) {
    health_[NodeId{3}].free_space = health_[NodeId{6}].free_space = free_space;
  };
  set_free_space(FreeSpace::kLow);
  EXPECT_FALSE(run_step());

  set_free_space(FreeSpace::kAmple);
  ASSERT_TRUE(run_step());
  ASSERT_GT(count_moves(), 0);

  set_free_space(FreeSpace::kBelowReserve);
  ASSERT_TRUE(run_step());
  EXPECT_EQ(count_moves(), 0);
  EXPECT_EQ(count_groups({0}).front(), 11);
}

TEST_F(MembershipPlannerTest, LearnerIsPromotedOnlyWhereItIsCompleteAndItsPeersAreReady) {
  create_volume(6, 16);
  add_node(6);
  membership_.find_member(NodeId{0})->is_draining = true;
  ASSERT_TRUE(run_step());
  ASSERT_EQ(count_moves(), 16);

  set_state(1, State::kUnready);
  EXPECT_FALSE(run_step());

  set_state(1, State::kReady);
  health_[NodeId{6}].incomplete_segments = {3};
  ASSERT_TRUE(run_step());
  EXPECT_EQ(membership_.groups[0].replicas[0], (Assignment{NodeId{6}, membership_.version}));
  run_to_completion();
  EXPECT_THAT(count_groups({0, 6}), ElementsAre(1, 16));
}

// Node 6 has just replaced node 0 in every group.
class RetirementPlannerTest : public MembershipPlannerTest {
 protected:
  void SetUp() override {
    create_volume(6, 16);
    add_node(6);
    membership_.find_member(NodeId{0})->is_draining = true;
    ASSERT_TRUE(run_step());
    ASSERT_TRUE(run_step());
    ASSERT_EQ(count_moves(), 0);
  }
};

TEST_F(RetirementPlannerTest, RetiredNodeKeepsItsGroupsUntilItsSuccessorIsReady) {
  set_state(6, State::kUnready);
  EXPECT_FALSE(run_step());
  set_state(0, State::kFailed);
  EXPECT_FALSE(run_step());
  EXPECT_THAT(count_groups({0, 6}), Each(16));

  set_state(6, State::kReady);
  ASSERT_TRUE(run_step());
  EXPECT_THAT(count_groups({0, 6}), ElementsAre(0, 16));
}

TEST_F(RetirementPlannerTest, FailedSuccessorExchangesRolesWithTheRetiredNode) {
  const Assignment successor = membership_.groups[0].replicas[0];
  set_state(6, State::kFailed);
  set_state(0, State::kUnready);
  EXPECT_FALSE(run_step());

  set_state(0, State::kReady);
  ASSERT_TRUE(run_step());
  EXPECT_EQ(membership_.groups[0].replicas[0], (Assignment{NodeId{0}, membership_.version}));
  EXPECT_THAT(membership_.groups[0].find_retirement(0), testing::Pointee(Retirement{0, successor}));
  EXPECT_THAT(count_groups({0, 6}), Each(16));
}

TEST_F(RetirementPlannerTest, RepairOfTwoFailedNodesWaitsForTheOperator) {
  add_node(9);
  set_state(0, State::kFailed);
  set_state(6, State::kFailed);
  EXPECT_FALSE(run_step());

  membership_.find_member(NodeId{6})->is_draining = true;
  run_to_completion();
  EXPECT_THAT(count_groups({0, 6, 9}), ElementsAre(0, 0, 16));
}

TEST_F(RetirementPlannerTest, TwoFailedNodesDoNotBlockTheRepairOfAnotherReplica) {
  add_node(9);
  for (const std::uint16_t index : {0, 3, 6}) {
    set_state(index, State::kFailed);
  }
  run_to_completion();
  EXPECT_THAT(count_groups({0, 3, 6, 9}), ElementsAre(16, 0, 16, 16));
}

TEST_F(RetirementPlannerTest, ReturnOfTheRetiredNodeKeepsAConcurrentRepair) {
  add_node(9);
  for (const std::uint16_t index : {0, 3, 6}) {
    set_state(index, State::kFailed);
  }
  ASSERT_TRUE(run_step());
  set_state(9, State::kUnready);
  set_state(0, State::kReady);
  ASSERT_TRUE(run_step());
  EXPECT_THAT(membership_.groups[0].get_non_voters(), ElementsAre(NodeId{9}, NodeId{6}));

  set_state(9, State::kReady);
  run_to_completion();
  EXPECT_THAT(count_groups({0, 3, 6, 9}), ElementsAre(16, 0, 0, 16));
}

TEST_F(RetirementPlannerTest, FailedSuccessorIsReplacedOnlyWithFourReadyPeers) {
  add_node(9);
  set_state(6, State::kFailed);
  set_state(1, State::kUnready);
  set_state(2, State::kUnready);
  EXPECT_FALSE(run_step());

  set_state(2, State::kReady);
  run_to_completion();
  EXPECT_THAT(count_groups({0, 6}), ElementsAre(16, 0));

  // M7: the drain of node 0 needs five ready peers.
  set_state(1, State::kReady);
  run_to_completion();
  EXPECT_THAT(count_groups({0, 6, 9}), ElementsAre(0, 0, 16));
}

}  // namespace
}  // namespace quorate
