#include <fmt/format.h>
#include <gmock/gmock.h>

#include "cli/cluster/fault.h"
#include "cli/cluster/init.h"
#include "cli/cluster/slow_nodes.h"

namespace quorate {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Result<ClusterConfig> plan_local_cluster(std::size_t writer_count, std::size_t storage_node_count) {
  return plan_cluster({.writer_hosts = std::vector<std::string>(writer_count, "127.0.0.1"),
                       .storage_hosts = std::vector<std::string>(storage_node_count, "127.0.0.1"),
                       .segment_count = 200});
}

// Returns lines of the form "<node> <direction> <peer ids>".
std::vector<std::string> describe_partition(const ClusterFaultOptions& options) {
  const ClusterConfig config = plan_local_cluster(2, 6).value();
  const auto calls = plan_cluster_fault(config, FaultKind::kDropOutgoing, options).value();
  std::vector<std::string> lines;
  for (const ControlCall& call : calls) {
    for (const Fault& fault : call.request.faults) {
      std::string& line = lines.emplace_back(call.node.name);
      line += fault.kind == FaultKind::kDropOutgoing ? " to" : " from";
      for (const NodeId peer : fault.peers) {
        line += fmt::format(" {}", get_node_index(peer));
      }
    }
  }
  return lines;
}

TEST(PlanClusterTest, StaysWithinThePortRange) {
  const ClusterConfig config = plan_local_cluster(6, 87).value();
  EXPECT_EQ(config.nodes.front().sql_address->port, 5501);
  EXPECT_EQ(config.nodes.back().address.port, 5599);
  EXPECT_FALSE(config.nodes.front().metrics_address);
  EXPECT_THAT(plan_local_cluster(6, 88).error()->message, HasSubstr("more than 99 ports"));
}

TEST(SelectSlowNodesTest, EverySegmentHasASlowReplica) {
  for (std::size_t node_count = 6; node_count <= 40; ++node_count) {
    const Topology topology = get_topology(plan_local_cluster(6, node_count).value());
    const Placement placement(create_initial_membership(topology));
    const NodeSet slow_nodes = select_slow_nodes(topology);
    for (SegmentId segment = 0; segment < 200; ++segment) {
      const std::size_t slow_count =
          (placement.get_page_nodes(get_first_page(segment)) & slow_nodes).count();
      ASSERT_GE(slow_count, 1U) << node_count;
      // With an odd node count in every zone, no choice gives each segment exactly one.
      ASSERT_LE(slow_count, node_count % 6 == 3 ? 2U : 1U) << node_count;
    }
  }
}

TEST(PlanClusterFaultTest, BothEndsEnforceAOneWayPartition) {
  EXPECT_THAT(describe_partition({.nodes = "writer-2", .peers = "zone-c", .is_one_way = true}),
              ElementsAre("writer-2 to 18 21", "storage-3 from 1", "storage-6 from 1"));
}

TEST(PlanClusterFaultTest, OverlappingSidesCutTheLinksWithinAGroup) {
  EXPECT_THAT(describe_partition({.nodes = "writers", .peers = "writers"}),
              ElementsAre("writer-1 to 1", "writer-1 from 1", "writer-2 to 0", "writer-2 from 0"));
}

TEST(PlanClusterFaultTest, FaultWithoutEffectIsAnError) {
  const ClusterConfig config = plan_local_cluster(2, 6).value();
  EXPECT_FALSE(plan_cluster_fault(config, FaultKind::kStallDisk, {.nodes = "writer-1"}));
  EXPECT_THAT(plan_cluster_fault(config, FaultKind::kHeal, {.nodes = "writer-3"}).error()->message,
              HasSubstr("unknown node \"writer-3\""));
}

}  // namespace
}  // namespace quorate
