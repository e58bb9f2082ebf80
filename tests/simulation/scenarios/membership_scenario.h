#pragma once

#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {

// Replaces the old node of its zone in most scripts.
inline constexpr NodeId kOldNode = get_storage_id(0);
inline constexpr NodeId kNewNode = get_storage_id(6);
inline constexpr NodeId kSecondOldNode = get_storage_id(1);
inline constexpr NodeId kSecondNewNode = get_storage_id(7);

// A scenario whose script writes the memberships itself, so that it can take steps that the planner
// would not, and choose who learns of them. Version 2 has admitted the two new nodes, which hold
// nothing. kX and kZ are in segment 0, and kY is in segment 1.
class MembershipScenario : public Scenario {
 protected:
  void SetUp() override;
  void adjust_options(ClusterOptions& options) override;

  // These edit the next version. Without a group, they change every group that source is in.
  void add_learner(NodeId source, NodeId learner, std::optional<std::size_t> group = {});
  void promote(NodeId source, NodeId learner, std::optional<std::size_t> group = {});
  // Unlike promote, lists source as the retired node (M8), as the planner does.
  void promote_and_retain(NodeId source, NodeId learner);
  void release_retired_nodes();

  // Sends the next version to those of nodes that are running, and returns once they have it.
  void publish(const Nodes& nodes);
  void publish() { publish(get_cluster().get_all_nodes()); }

  // Drops the messages between nodes and the rest of the cluster.
  RuleId partition(const Nodes& nodes);
  // Keeps nodes at their version.
  RuleId withhold_versions(const Nodes& nodes) { return drop<MembershipNotice>(kAnyNode, nodes); }

  // Returns the incarnation with which node takes part in the quorums of log 0, if it does so
  // within duration.
  std::optional<Incarnation> find_active_incarnation(NodeId node, Duration duration);

  // These return once that holds for every entry that is chosen by now.
  void wait_until_applied(const Nodes& nodes);
  void wait_until_checkpointed(const Nodes& nodes);
  void wait_until_complete(NodeId node);

 private:
  void edit_replicas(NodeId source, std::optional<std::size_t> group,
                     absl::FunctionRef<void(ReplicaGroup&, std::uint8_t replica_index)> edit);
  void wait_for_chosen_entries(const Nodes& nodes, Snapshot StorageStatus::* progress);

  // Has the version that was published last.
  Membership membership_;
};

}  // namespace quorate::simulation
