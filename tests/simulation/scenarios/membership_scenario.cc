#include "tests/simulation/scenarios/membership_scenario.h"

namespace quorate::simulation {
namespace {

// Returns evidence that satisfies E6 at the node of guard, which a scripted version may need
// before any node holds it.
MembershipEvidence create_evidence(const HistoryGuard& guard, const Nodes& storage_nodes) {
  MembershipEvidence evidence{.holders = storage_nodes};
  const auto add_epoch = [&](Slot slot, const LogHistory& history) {
    const EpochRange last = history.get_last_chosen_epoch();
    evidence.epochs.push_back({slot, last.epoch, last.id});
  };
  const LogHistories received = guard.get_received_histories();
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (!received.empty()) add_epoch(slot, received[slot]);
    if (const LogHistory* const log = guard.find_log_history(slot)) add_epoch(slot, *log);
  }
  return evidence;
}

}  // namespace

void MembershipScenario::adjust_options(ClusterOptions& options) {
  options.segment_count = 2;
  options.engine.membership.change_interval = std::chrono::hours(1);
}

void MembershipScenario::SetUp() {
  Scenario::SetUp();
  membership_ = get_cluster().get_placement().get_membership();
  for (const NodeId node : {kNewNode, kSecondNewNode}) {
    CHECK(get_cluster().add_storage_node() == node);
    membership_.members.push_back({.info = create_node_info(node)});
  }
  publish();
  wait_until_ready({kNewNode, kSecondNewNode});
  run_for(1s);
}

void MembershipScenario::edit_replicas(NodeId source, std::optional<std::size_t> group,
                                       absl::FunctionRef<void(ReplicaGroup&, std::uint8_t)> edit) {
  for (std::size_t index = 0; index < membership_.groups.size(); ++index) {
    auto& replicas = membership_.groups[index].replicas;
    const auto* const replica = std::ranges::find(replicas, source, &Assignment::node);
    if (replica == replicas.end() || group.value_or(index) != index) continue;
    edit(membership_.groups[index], replica - replicas.begin());
  }
}

void MembershipScenario::add_learner(NodeId source, NodeId learner,
                                     std::optional<std::size_t> group) {
  edit_replicas(source, group, [&](ReplicaGroup& edited, std::uint8_t replica_index) {
    edited.transition = ReplicaMove{.replica_index = replica_index, .learner = learner};
  });
}

void MembershipScenario::promote(NodeId source, NodeId learner, std::optional<std::size_t> group) {
  edit_replicas(source, group, [&](ReplicaGroup& edited, std::uint8_t replica_index) {
    edited.replicas.at(replica_index) = {.node = learner, .version = membership_.version + 1};
    edited.transition = {};
  });
}

void MembershipScenario::promote_and_retain(NodeId source, NodeId learner) {
  edit_replicas(source, std::nullopt, [&](ReplicaGroup& edited, std::uint8_t replica_index) {
    const Assignment successor{.node = learner, .version = membership_.version + 1};
    edited.transition =
        Retirement{replica_index, std::exchange(edited.replicas.at(replica_index), successor)};
  });
}

void MembershipScenario::release_retired_nodes() {
  for (ReplicaGroup& group : membership_.groups) {
    if (!group.get_retirements().empty()) group.transition = {};
  }
}

void MembershipScenario::publish(const Nodes& nodes) {
  ++membership_.version;
  // The final check expects an even load on the nodes that are not draining.
  for (Member& member : membership_.members) {
    member.is_draining = !member.info.slot && membership_.count_groups(member.info.id) == 0;
  }
  for (const NodeId node : nodes) {
    if (get_cluster().find_process(node) == nullptr) continue;
    const StorageProcess* const storage = get_cluster().find_storage(node);
    const HistoryGuard& guard = storage != nullptr
                                    ? storage->storage_node.get_history_guard()
                                    : get_cluster().find_writer(node)->engine.get_history_guard();
    const MembershipNotice notice{
        .membership = membership_,
        .evidence = create_evidence(guard, get_cluster().get_storage_nodes())};
    const Packet packet{Placement(membership_).get_id(), notice, guard.get_history_id()};
    get_cluster().get_network().inject(node, node, encode(packet));
  }
  run_for(1ms);
}

Scenario::RuleId MembershipScenario::partition(const Nodes& nodes) {
  return add_rule<Message>(kAnyNode, kAnyNode, [nodes](const Envelope& envelope) {
    return std::ranges::count(nodes, envelope.sender) ==
           std::ranges::count(nodes, envelope.destination);
  });
}

std::optional<Incarnation> MembershipScenario::find_active_incarnation(NodeId node,
                                                                       Duration duration) {
  std::optional<Incarnation> incarnation;
  const RuleId rule = add_rule<LogStatusReport>({node}, kAnyNode, [&](const Envelope& envelope) {
    const LogStatus& status = envelope.get_if<LogStatusReport>()->status;
    const Placement& placement = get_cluster().find_storage(node)->storage_node.get_placement();
    const std::optional<std::size_t> replica_index = placement.find_log_replica(0, node);
    if (status.slot == 0 && replica_index) incarnation = status.incarnations.at(*replica_index);
    return true;
  });
  run_for(duration);
  remove_rule(rule);
  return incarnation;
}

void MembershipScenario::wait_for_chosen_entries(const Nodes& nodes,
                                                 Snapshot StorageStatus::* progress) {
  const Snapshot chosen = get_cluster().get_observer().get_chosen_snapshot();
  for (const NodeId node : nodes) {
    wait_until([&] { return (get_storage_status(node).*progress).includes(chosen); });
  }
}

void MembershipScenario::wait_until_applied(const Nodes& nodes) {
  wait_for_chosen_entries(nodes, &StorageStatus::applied);
}

void MembershipScenario::wait_until_checkpointed(const Nodes& nodes) {
  wait_for_chosen_entries(nodes, &StorageStatus::checkpointed);
}

void MembershipScenario::wait_until_complete(NodeId node) {
  wait_until([&] { return get_storage_status(node).incomplete_segments.empty(); });
}

}  // namespace quorate::simulation
