#include "tests/simulation/cluster/forced_restart.h"

namespace quorate::simulation {
namespace {

DiskSummaries collect_disks(SimulatedCluster& cluster, const std::vector<NodeId>& participants,
                            const LogPositions& available) {
  DiskSummaries disks;
  for (const NodeId node : participants) {
    disks[node] = cluster.find_storage(node)->storage_node.get_disk_summary(available).value_or(
        DiskSummary());
  }
  return disks;
}

Result<void> replace_halted_process(SimulatedCluster& cluster, NodeId node,
                                    const ForcedRestartPlan& plan) {
  const HistoryGuard& guard = cluster.find_storage(node)->storage_node.get_history_guard();
  if (!guard.get_halt()) return {};
  CHECK(cluster.get_scheduler().run_until(
      [&] { return guard.is_halted_by(HaltCause::kStaleProcess); }, std::chrono::seconds(10)));
  cluster.crash_node(node);
  cluster.start_node(node);
  return cluster.find_storage(node)->storage_node.force_restart(plan);
}

Result<void> execute_restart(SimulatedCluster& cluster, const std::vector<NodeId>& participants,
                             Duration request_interval) {
  const ForcedRestartPlan plan = TRY(plan_restart(cluster, participants));
  for (const NodeId node : participants) {
    TRY(cluster.find_storage(node)->storage_node.force_restart(plan));
    if (request_interval == Duration()) continue;
    TRY(replace_halted_process(cluster, node, plan));
    cluster.get_scheduler().run_for(request_interval);
  }
  for (const NodeId node : participants) {
    TRY(replace_halted_process(cluster, node, plan));
  }
  return {};
}

}  // namespace

Result<ForcedRestartPlan> plan_restart(SimulatedCluster& cluster,
                                       const std::vector<NodeId>& participants) {
  const LogPositions available = find_available_entries(collect_disks(cluster, participants, {}));
  const StorageNode& first = cluster.find_storage(participants.front())->storage_node;
  return plan_forced_restart(
      first.get_placement().get_membership(), collect_disks(cluster, participants, available),
      create_restart_id(/*secret_fingerprint=*/0,
                        cluster.find_process(participants.front())->loop.generate_random()));
}

std::string force_restart(SimulatedCluster& cluster, const std::vector<NodeId>& participants,
                          Duration request_interval) {
  const Result<void> result = execute_restart(cluster, participants, request_interval);
  return result ? "" : result.error()->message;
}

}  // namespace quorate::simulation
