#include "tests/simulation/long_outage.h"

#include "tests/simulation/faults/fault_kinds.h"
#include "tests/simulation/workload/programs.h"

namespace quorate::simulation {
namespace {

constexpr std::size_t kMaxCommitCount = 200;

std::vector<NodeId> select_zone(const SimulatedCluster& cluster, std::size_t zone) {
  std::vector<NodeId> nodes = cluster.get_storage_nodes();
  std::erase_if(nodes, [&](NodeId node) { return create_node_info(node).zone != zone; });
  return nodes;
}

// Commits entries of more than byte_count in all, or a few if that would take too long.
Result<void> append_entries(Simulation& simulation, std::size_t byte_count, Random& random) {
  std::size_t commit_count = byte_count / sizeof(LogEntry) + 1;
  if (commit_count > kMaxCommitCount) commit_count = random.draw_size(1, 20);
  for (; commit_count > 0; --commit_count) {
    const NodeId writer = random.draw_element(simulation.get_cluster().get_writers());
    TRY(simulation.check_progress({&writer, 1}, simulation.get_recorder().get_dataset().counters));
  }
  simulation.get_scheduler().run_for(random.draw_duration(50ms, 2s));
  return {};
}

void restart_with_empty_device(SimulatedCluster& cluster, NodeId node) {
  cluster.crash_node(node);
  cluster.get_device(node).image = {};
  cluster.start_node(node);
}

}  // namespace

Result<void> check_progress_in_long_outage(Simulation& simulation, Random& random) {
  SimulatedCluster& cluster = simulation.get_cluster();
  const StorageOptions& options = cluster.get_options().storage;
  const std::size_t zone = random.draw_index(kZoneCount);
  const std::vector<NodeId> other_zone = select_zone(cluster, (zone + 1) % kZoneCount);
  const NodeId other_node = random.draw_element(other_zone);
  const bool does_zone_return = random.draw_bool(0.7);
  const SimulatedCluster::FilterId no_copies =
      cluster.add_filter([](const Envelope& envelope) { return !is_copy_request(envelope); });
  const auto start_all_nodes = [&] {
    for (const NodeId node : cluster.get_storage_nodes()) {
      cluster.start_node(node);
    }
  };

  for (std::size_t count = does_zone_return ? random.draw_between(1, 2) : 1; count > 0; --count) {
    for (const NodeId node : select_zone(cluster, zone)) {
      cluster.crash_node(node, CrashKind::kPowerLoss);
    }
    TRY(append_entries(simulation, options.log_retention_bytes, random));
    if (does_zone_return) {
      start_all_nodes();
    } else {
      restart_with_empty_device(cluster, other_node);
    }
    if (does_zone_return && count == 1) cluster.crash_node(other_node, CrashKind::kPowerLoss);
    TRY(append_entries(simulation, options.max_log_bytes, random));
  }

  // The entries before and after the gaps then survive on different nodes.
  if (does_zone_return && cluster.get_storage_nodes().size() == kReplicaCount &&
      random.draw_bool()) {
    for (const NodeId node : cluster.get_storage_nodes()) {
      if (node != other_node && create_node_info(node).zone != zone) {
        restart_with_empty_device(cluster, node);
      }
    }
  }
  cluster.remove_filter(no_copies);
  start_all_nodes();
  return simulation.check_convergence();
}

}  // namespace quorate::simulation
