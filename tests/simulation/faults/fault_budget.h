#pragma once

#include "tests/simulation/cluster/simulated_cluster.h"

namespace quorate::simulation {

// Keeps random faults within the documented limit of three replicas of a log or segment that are
// empty, rolled back or damaged at once. Nodes that are down, slow or unreachable do not count.
class FaultBudget {
 public:
  explicit FaultBudget(SimulatedCluster& cluster) : cluster_(cluster) {}

  // The node counts as lost until it has recovered. Requires that it is down or its store is
  // damaged. Returns false, and has no effect, if the limit would be exceeded.
  bool record_loss(NodeId node);

  // Like record_loss for every node, where no two lose the same page. Permitted if none is lost.
  bool record_disjoint_losses();

  // Returns the nodes that have not recovered from a loss or a promotion.
  NodeSet get_lost_nodes();

 private:
  [[nodiscard]] bool is_within_limit(const NodeSet& lost) const;

  SimulatedCluster& cluster_;
  NodeSet lost_;
};

}  // namespace quorate::simulation
