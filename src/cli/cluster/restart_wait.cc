#include "cli/cluster/restart_wait.h"

#include <fmt/format.h>

#include <algorithm>

namespace quorate {

std::set<std::string> get_awaited_names(const ClusterStatus& status) {
  std::set<std::string> names;
  for (const NodeStatus& node : status.nodes) {
    names.insert(node.awaited_names.begin(), node.awaited_names.end());
  }
  return names;
}

std::optional<RestartWait> find_restart_wait(const ClusterStatus& status) {
  const std::set<std::string> awaited_names = get_awaited_names(status);
  RestartWait wait;
  // A forced restart must also exclude the absent nodes that hold no log.
  std::vector<std::string> absent_names;
  NodeSet present_nodes;
  for (const NodeStatus& entry : status.nodes) {
    const NodeConfig& node = entry.node;
    if (node.role == NodeRole::kWriter) {
      if (entry.state == NodeState::kUp) return std::nullopt;
    } else if (entry.state == NodeState::kDown || entry.state == NodeState::kFenced) {
      absent_names.push_back(node.name);
      if (awaited_names.contains(node.name)) wait.awaited_names.insert(node.name);
    } else {
      present_nodes.set(get_node_index(node.id));
    }
  }
  if (wait.awaited_names.empty()) return std::nullopt;
  wait.force_command =
      fmt::format("quorate cluster force-restart {} --without {} --accept-data-loss",
                  status.location_option, fmt::join(absent_names, ","));
  wait.lacks_quorum = std::ranges::any_of(status.membership.groups, [&](const ReplicaGroup& group) {
    const auto is_present = [&](const Assignment& replica) {
      return present_nodes.test(get_node_index(replica.node));
    };
    return std::cmp_less(std::ranges::count_if(group.replicas, is_present), kQuorum);
  });
  return wait;
}

std::string RestartWait::format_description() const {
  const std::string text = fmt::format(
      "\nTHE CLUSTER IS NOT SERVING, AND THIS WAIT HAS NO TIMEOUT.\n"
      "A restart waits for {}, which may hold the only copies of commits.\n"
      "Start each, with an empty directory if its disk is lost.\n",
      fmt::join(awaited_names, ", "));
  if (lacks_quorum) {
    return text +
           "Once four replicas of every group run, this status shows how to force the restart.\n";
  }
  return text +
         fmt::format(
             "If that is impossible, this ends the wait, and may lose the latest commits:\n  {}\n",
             force_command);
}

}  // namespace quorate
