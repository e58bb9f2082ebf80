#pragma once

#include <set>

#include "cli/cluster/status.h"

namespace quorate {

// A restart that keeps the cluster from committing until storage nodes return or are excluded.
struct RestartWait {
  std::set<std::string> awaited_names;
  // The shell command that continues without them.
  std::string force_command;
  // A group has fewer than four other replicas, so force_command would be refused.
  bool lacks_quorum = false;

  [[nodiscard]] std::string format_description() const;
};

// Returns the nodes for which any node's restart waits, also in a working cluster.
[[nodiscard]] std::set<std::string> get_awaited_names(const ClusterStatus& status);

// Returns nothing if a writer is up, or if every awaited node answers and is not fenced.
[[nodiscard]] std::optional<RestartWait> find_restart_wait(const ClusterStatus& status);

}  // namespace quorate
