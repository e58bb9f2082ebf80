#pragma once

#include <map>
#include <set>
#include <tuple>

#include "tests/simulation/cluster/simulated_cluster.h"

namespace quorate::simulation {

// Checks that no client's commit writes or validates a page of a tree whose drop by a schema change
// was chosen before the first vote request of that commit.
class DroppedTreeChecker {
 public:
  explicit DroppedTreeChecker(SimulatedCluster& cluster);
  DroppedTreeChecker(const DroppedTreeChecker&) = delete;
  DroppedTreeChecker& operator=(const DroppedTreeChecker&) = delete;
  ~DroppedTreeChecker() { cluster_.remove_filter(filter_); }

  // A client's commit uses one of receipt_trees. Maintenance may use dropped trees.
  [[nodiscard]] Result<void> check_commits(const std::set<TreeId>& receipt_trees) const;

 private:
  struct VotedAttempt {
    // The entries that were chosen before its first vote request.
    Snapshot chosen;
    std::set<PageId> pages;
  };

  SimulatedCluster& cluster_;
  std::map<std::tuple<Slot, Epoch, AttemptSequence>, VotedAttempt> attempts_;
  decltype(cluster_.add_filter({})) filter_;
};

}  // namespace quorate::simulation
