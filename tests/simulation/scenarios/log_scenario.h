#pragma once

#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {

using DeviceImages = std::map<NodeId, DeviceImage>;

// The base of scripts in which log replicas lose their disks.
class LogScenario : public Scenario {
 protected:
  // Commits an increment of kX whose entry is on nodes 0 to 3 only, and that only they and its
  // writer know of. The returned rules keep it that way.
  std::vector<RuleId> commit_on_four_replicas() {
    const Nodes uninformed = {get_storage_id(4), get_storage_id(5), kWriterB, kWriterC};
    std::vector<RuleId> rules = {
        drop<AppendRequest>({kWriterA}, uninformed),
        drop<CommitNotice>({kWriterA}, uninformed),
        drop<ChosenEntry>({kWriterA}, uninformed),
        drop<FetchReply>(kAnyNode, uninformed),
        drop<CopyLogReply>(kAnyNode, uninformed),
        drop<LogStatusReport>(select_storage({0, 1, 2, 3}), select_storage({4, 5}))};
    commit(kWriterA, plan_increment({kX}));
    return rules;
  }

  std::vector<RuleId> isolate(const Nodes& nodes) {
    return {drop(nodes, kAnyNode), drop(kAnyNode, nodes)};
  }

  // Returns when node takes part in the quorums of the log of writer A.
  void wait_until_active(NodeId node) {
    wait_for_message<LogStatusReport>(
        {node}, [](const LogStatusReport& report) { return report.status.slot == 0; });
  }

  void restart_empty(const Nodes& nodes) {
    for (const NodeId node : nodes) {
      wipe({node});
      restart({node});
      wait_until_active(node);
    }
  }

  DeviceImages save_images(const Nodes& nodes) {
    DeviceImages images;
    for (const NodeId node : nodes) {
      images[node] = get_cluster().get_device(node).image;
    }
    return images;
  }

  // Leaves the nodes down.
  void restore_images(const DeviceImages& images) {
    for (const auto& [node, image] : images) {
      crash({node});
      get_cluster().get_device(node).image = image;
    }
  }

  RestartObstacles get_obstacles(NodeId node) { return get_storage_status(node).restart_obstacles; }

  void expect_refusal() {
    for (const NodeId writer : get_cluster().get_writers()) {
      if (get_cluster().find_writer(writer) == nullptr) continue;
      EXPECT_FALSE(get_cluster().is_ready(writer));
      EXPECT_EQ(read_number(writer, kX, /*is_strong=*/false), std::nullopt);
      EXPECT_EQ(run(writer, plan_increment({kX})), Outcome::kFailed);
    }
  }

  // Returns the description of the node's halt, or an empty string.
  std::string get_halt_description(NodeId node) {
    return get_storage_status(node).halt.value_or(Halt()).description;
  }

  // For a script that loses commits, after which the checks of a random seed cannot hold.
  void disable_history_checks() {
    checks_history_ = false;
    get_cluster().set_observing(false);
  }

  void TearDown() override {
    if (checks_history_) Scenario::TearDown();
  }

 private:
  bool checks_history_ = true;
};

}  // namespace quorate::simulation
