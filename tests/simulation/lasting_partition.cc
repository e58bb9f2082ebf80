#include "tests/simulation/lasting_partition.h"

#include <set>

#include "tests/simulation/workload/version_order.h"

namespace quorate::simulation {
namespace {

constexpr Duration kHealthBound = 60s;
// LinkReports show a failed link to the planner within this time.
constexpr Duration kLinkDetectionBound = 1s;

struct Partition {
  std::set<std::pair<NodeId, NodeId>> blocked_links;
  // Without paths between all six replicas, a restart needs the three other nodes of a quorum (R4).
  bool connects_all_storage_nodes = true;
};

// survivor keeps its links to the storage nodes of two zones.
Partition draw_partition(SimulatedCluster& cluster, NodeId survivor, Random& random) {
  enum class Kind : std::uint8_t { kTwoZones, kStorageLinks, kRandomLinks };
  const Kind kind = random.draw_one_of({Kind::kTwoZones, Kind::kStorageLinks, Kind::kRandomLinks});
  const auto get_zone = [](NodeId node) { return create_node_info(node).zone; };
  const std::size_t third_zone = random.draw_index(kZoneCount);
  const double blocked_share = random.draw_log_uniform(0.1, 0.9);
  const auto is_blocked = [&](NodeId sender, NodeId destination) {
    if (kind == Kind::kStorageLinks) return is_storage_node(sender) && is_storage_node(destination);
    if (kind == Kind::kTwoZones) {
      return get_zone(sender) != get_zone(destination) && get_zone(sender) != third_zone &&
             get_zone(destination) != third_zone;
    }
    const bool is_in_quorum = (sender == survivor && get_zone(destination) != third_zone) ||
                              (destination == survivor && get_zone(sender) != third_zone);
    return !is_in_quorum && random.draw_bool(blocked_share);
  };
  Partition partition{.connects_all_storage_nodes = kind != Kind::kRandomLinks};
  for (const NodeId sender : cluster.get_all_nodes()) {
    for (const NodeId destination : cluster.get_all_nodes()) {
      if (is_blocked(sender, destination)) partition.blocked_links.emplace(sender, destination);
    }
  }
  return partition;
}

bool reaches_quorum(const Placement& placement, const Partition& partition, NodeId writer) {
  const auto is_linked = [&](const auto& replica) {
    return !partition.blocked_links.contains({writer, replica.node}) &&
           !partition.blocked_links.contains({replica.node, writer});
  };
  return std::ranges::all_of(placement.get_membership().groups, [&](const ReplicaGroup& group) {
    return std::cmp_greater_equal(std::ranges::count_if(group.replicas, is_linked), kQuorum);
  });
}

// Unblocks the links between writer and the replicas that the current version has promoted.
void unblock_promoted_replicas(SimulatedCluster& cluster, Partition& partition, NodeId writer) {
  for (const ReplicaGroup& group : cluster.get_placement().get_membership().groups) {
    for (const auto& [node, version] : group.replicas) {
      if (version != cluster.get_placement().get_version()) continue;
      for (const auto& link : {std::pair(writer, node), std::pair(node, writer)}) {
        if (partition.blocked_links.erase(link) == 0) continue;
        cluster.get_scheduler().print_trace("link {} -> {} is unblocked after a promotion",
                                            get_node_index(link.first),
                                            get_node_index(link.second));
        cluster.get_network().unblock_link(link.first, link.second);
      }
    }
  }
}

}  // namespace

Result<void> check_progress_in_lasting_partition(Simulation& simulation,
                                                 absl::FunctionRef<bool()> is_executing,
                                                 Random& random) {
  SimulatedCluster& cluster = simulation.get_cluster();
  Scheduler& scheduler = cluster.get_scheduler();
  if (!simulation.poll_until([&] { return cluster.is_healthy(); }, kHealthBound, is_executing)) {
    return make_violation("the cluster does not become healthy after the faults");
  }
  const NodeId survivor = random.draw_element(cluster.get_writers());
  Partition partition = draw_partition(cluster, survivor, random);
  const Time detection_deadline = scheduler.get_time() + kLinkDetectionBound;
  for (const auto& [sender, destination] : partition.blocked_links) {
    scheduler.print_trace("link {} -> {} stays blocked", get_node_index(sender),
                          get_node_index(destination));
    cluster.get_network().block_link(sender, destination);
  }
  scheduler.run_for(random.draw_duration(1ms, 2s));

  for (const NodeId writer : cluster.get_writers()) {
    simulation.start_transaction(writer,
                                 plan_increment(simulation.get_recorder().get_dataset().counters));
  }
  scheduler.run_for(random.draw_duration(100us, 10ms));
  std::vector<NodeId> connected_writers;
  for (const NodeId writer : cluster.get_writers()) {
    if (writer != survivor && random.draw_bool(0.3)) {
      cluster.crash_node(writer, CrashKind::kPowerLoss);
    } else if (reaches_quorum(cluster.get_placement(), partition, writer)) {
      connected_writers.push_back(writer);
    }
  }
  for (std::size_t count = random.draw_between(0, partition.connects_all_storage_nodes ? 8 : 1);
       count > 0; --count) {
    const NodeId node = random.draw_element(cluster.get_storage_nodes());
    cluster.crash_node(node);
    cluster.start_node(node);
  }
  // A promotion may break a writer's quorum before the planner can know of the blocked links. That
  // writer gets a quorum again, and must still commit within the bound.
  const SimulatedCluster::FilterId filter = cluster.add_filter([&](const Envelope& /*envelope*/) {
    if (scheduler.get_time() >= detection_deadline) return true;
    for (const NodeId writer : connected_writers) {
      if (!reaches_quorum(cluster.get_placement(), partition, writer)) {
        unblock_promoted_replicas(cluster, partition, writer);
      }
    }
    return true;
  });
  Result<void> recovery = simulation.check_recovery(connected_writers, is_executing);
  cluster.remove_filter(filter);
  TRY(std::move(recovery));

  for (const auto& [sender, destination] : partition.blocked_links) {
    cluster.get_network().unblock_link(sender, destination);
  }
  for (const NodeId writer : cluster.get_writers()) {
    cluster.start_node(writer);
  }
  return {};
}

}  // namespace quorate::simulation
