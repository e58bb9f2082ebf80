#pragma once

#include <map>
#include <vector>

#include "tests/simulation/faults/fault_budget.h"

namespace quorate::simulation {

// What faults act on, and the repairs that are due for those in effect.
class FaultContext {
 public:
  FaultContext(SimulatedCluster& simulated_cluster, Random fault_random, Duration max_duration)
      : cluster(simulated_cluster),
        random(fault_random),
        budget(simulated_cluster),
        max_duration_(max_duration) {}

  // Calls repair after duration, or in repair_all if that comes first.
  void schedule_repair(Duration duration, Task repair);
  void repair_all();

  // Returns how long a fault lasts.
  Duration draw_duration() { return random.draw_duration(max_duration_ / 200, max_duration_); }

  // Returns 1 to max_count distinct storage nodes, starting with target if it is one.
  std::vector<NodeId> draw_storage_nodes(NodeId target, std::size_t max_count);

  // Returns target if it is a writer, and otherwise a random one.
  NodeId draw_writer(NodeId target) {
    return is_storage_node(target) ? random.draw_element(cluster.get_writers()) : target;
  }

  SimulatedCluster& cluster;
  Random random;
  FaultBudget budget;
  // Earlier states of each storage node's device.
  std::map<NodeId, std::vector<DeviceImage>> old_images;

 private:
  Duration max_duration_;
  std::map<std::size_t, Task> repairs_;
  std::size_t repair_count_ = 0;
};

}  // namespace quorate::simulation
