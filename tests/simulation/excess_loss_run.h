#pragma once

#include "tests/simulation/simulation.h"

namespace quorate::simulation {

// Loses the disks of more than three replicas, while at least one node keeps evidence of every
// commit. Reads must then be right or be refused with a reason. Puts the disks back afterwards.
class ExcessLossRun {
 public:
  // Copies each disk at a random time within duration.
  ExcessLossRun(Simulation& simulation, Random random, Duration duration);

  // Returns whether the cluster refused. Requires that the clients have finished. The next
  // check_final_state checks the results of the reads.
  Result<bool> inject_and_check();

 private:
  // Returns the node that keeps the evidence.
  NodeId lose_disks();
  void lose_disk(NodeId node, bool keeps_pages);
  Result<bool> check_reads();
  bool is_refusal_explained();

  Simulation& simulation_;
  SimulatedCluster& cluster_;
  Random random_;
  double wipe_probability_ = random_.draw_one_of({0.0, 0.2, 0.7});
  std::map<NodeId, DeviceImage> old_images_;
};

}  // namespace quorate::simulation
