#pragma once

#include <array>
#include <span>

#include "tests/simulation/cluster/simulated_cluster.h"

namespace quorate::simulation {

enum class DataLoss : std::uint8_t {
  // The node can tell that its disk is empty.
  kWipe,
  // The disk may look intact: it is rolled back or corrupt.
  kSilent,
};

// Keeps random faults within the documented limit of three replicas of a log or segment lost,
// rolled back or unreachable at once. Unreachable replicas count only while a loss is silent: with
// wiped disks alone, exceeding the limit must cost availability and nothing else.
class FaultBudget {
 public:
  explicit FaultBudget(SimulatedCluster& cluster) : cluster_(cluster) {}

  // Each of these returns false, and has no effect, if the limit would be exceeded.

  // The nodes count as unreachable until the matching call of end_outage.
  bool begin_outage(std::span<const NodeId> nodes);
  void end_outage(std::span<const NodeId> nodes);

  // The node counts as lost until it has recovered. Requires that it is down or has corrupt keys.
  bool record_loss(NodeId node, DataLoss loss);

  // Returns the nodes that have not recovered from a loss or a promotion.
  NodeSet get_lost_nodes();

 private:
  [[nodiscard]] bool is_within_limit(const NodeSet& lost, const NodeSet& silently_lost,
                                     const NodeSet& new_outages) const;

  SimulatedCluster& cluster_;
  std::array<int, kNodeIdLimit> outage_counts_{};
  NodeSet lost_;
  // A subset of lost_.
  NodeSet silently_lost_;
};

}  // namespace quorate::simulation
