// Restarts with fewer than three active peers (R4), and losses beyond the limit (E1, E2).

#include "tests/simulation/scenarios/log_scenario.h"

namespace quorate::simulation {
namespace {

// Far longer than any timeout of the protocol.
constexpr Duration kLongAbsence = 20s;

class RestartTest : public LogScenario {
 protected:
  RestartObstacles get_obstacles(NodeId node) { return get_storage_status(node).restart_obstacles; }

  void expect_refusal() {
    for (const NodeId writer : get_cluster().get_writers()) {
      if (get_cluster().find_writer(writer) == nullptr) continue;
      EXPECT_FALSE(get_cluster().is_ready(writer));
      EXPECT_EQ(read_number(writer, kX, /*is_strong=*/false), std::nullopt);
      EXPECT_EQ(run(writer, plan_increment({kX})), Outcome::kFailed);
    }
  }
};

TEST_F(RestartTest, ColdStartWaitsForTheOnlyReplicaThatWasNotRolledBack) {
  const NodeId holder = get_storage_id(3);
  const DeviceImages old_images = save_images(select_storage({0, 1, 2}));
  const std::vector<RuleId> rules = commit_on_four_replicas();
  crash(get_cluster().get_all_nodes(), CrashKind::kPowerLoss);
  remove_rules(rules);
  restore_images(old_images);
  restart(get_other_storage({holder}));
  restart({kWriterB});
  run_for(kLongAbsence);
  expect_refusal();
  EXPECT_EQ(get_obstacles(get_storage_id(0)).missing_nodes, NodeSet().set(get_node_index(holder)));

  restart({holder});
  wait_until_ready({kWriterB});
  EXPECT_EQ(read_number(kWriterB, kX), 1);
}

TEST_F(RestartTest, TwoOldDisksAndTwoLaggingReplicasWaitForThePausedOnes) {
  const Nodes paused = select_storage({2, 3});
  const DeviceImages old_images = save_images(select_storage({0, 1}));
  const std::vector<RuleId> rules = commit_on_four_replicas();
  crash(get_cluster().get_writers());
  restore_images(old_images);
  for (const NodeId node : paused) {
    set_paused(node, true);
  }
  remove_rules(rules);
  restart({get_storage_id(0), get_storage_id(1), kWriterB});
  run_for(kLongAbsence);
  expect_refusal();

  set_paused(paused.front(), false);
  wait_until_ready({kWriterB});
  EXPECT_EQ(read_number(kWriterB, kX), 1);
}

}  // namespace
}  // namespace quorate::simulation
