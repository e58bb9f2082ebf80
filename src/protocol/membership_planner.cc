#include "protocol/membership_planner.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <functional>
#include <span>
#include <utility>

#include "base/probe.h"

namespace quorate {
namespace {

using State = NodeHealth::State;

class Planner {
 public:
  Planner(Membership& membership, const std::map<NodeId, NodeHealth>& health)
      : membership_(membership), health_(health) {
    for (const auto& [info, is_draining] : membership.members) {
      if (info.slot) continue;
      const State state = get_state(info.id);
      if (is_draining) draining_nodes_.insert(info.id);
      if (is_draining || state == State::kFailed) leaving_nodes_.insert(info.id);
      if (!is_draining && state == State::kReady &&
          health.at(info.id).free_space == FreeSpace::kAmple) {
        targets_.at(info.zone).push_back(info.id);
      }
    }
  }

  // Starts and cancels moves so that these groups are spread evenly.
  void plan_moves(std::span<ReplicaGroup> groups) {
    loads_.clear();
    for (const ReplicaGroup& group : groups) {
      for (const Assignment& replica : group.replicas) {
        ++loads_[replica.node];
      }
      if (const ReplicaMove* const move = group.find_move()) {
        shift_load(get_source(group, *move), move->learner);
      }
    }
    for (std::size_t zone = 0; zone < kZoneCount; ++zone) {
      sort_targets(zone);
    }
    for (ReplicaGroup& group : groups) {
      cancel_needless_move(group);
    }
    for (ReplicaGroup& group : groups) {
      start_move(group, [&](NodeId source, NodeId /*target*/) { return is_leaving(source); });
    }
    for (ReplicaGroup& group : groups) {
      if (count_ready_replicas(group) < kReplicaCount) continue;
      start_move(group, std::bind_front(&Planner::is_overloaded, this));
    }
  }

  // Promotes one learner, wherever it can be, because a promoted node briefly stops voting (M4).
  void promote_learner() {
    std::optional<NodeId> promoted;
    for (std::size_t index = 0; index < membership_.groups.size(); ++index) {
      ReplicaGroup& group = membership_.groups[index];
      for (const ReplicaMove move : list_candidates(group)) {
        if ((promoted && promoted != move.learner) || !can_promote(index, move)) continue;
        if (breaks_writer_quorum(group, move)) {
          PROBE("membership.deferred_promotion");
          continue;
        }
        PROBE("membership.promoted_learner");
        promoted = move.learner;
        const Assignment predecessor = std::exchange(group.replicas.at(move.replica_index),
                                                     {move.learner, membership_.version + 1});
        group.remove_step(move.replica_index);
        group.add_step(Retirement{move.replica_index, predecessor});
      }
    }
  }

  // M8. If both nodes have failed, their replica needs a learner. They may only be absent, so it
  // takes an operator's removal of the successor to give them up.
  void release_retired_nodes() {
    for (ReplicaGroup& group : membership_.groups) {
      for (const Retirement& retirement : group.get_retirements()) {
        const NodeId successor = group.replicas.at(retirement.replica_index).node;
        if (get_state(successor) == State::kReady ||
            (have_both_failed(group, retirement) && draining_nodes_.contains(successor) &&
             count_ready_replicas(group) >= kQuorum)) {
          PROBE("membership.released_retired_node");
          group.remove_step(retirement.replica_index);
        }
      }
    }
  }

 private:
  static NodeId get_source(const ReplicaGroup& group, ReplicaMove move) {
    return group.replicas.at(move.replica_index).node;
  }

  [[nodiscard]] State get_state(NodeId node) const {
    const auto health = health_.find(node);
    return health == health_.end() ? State::kUnready : health->second.state;
  }

  [[nodiscard]] bool have_both_failed(const ReplicaGroup& group,
                                      const Retirement& retirement) const {
    return get_state(group.replicas.at(retirement.replica_index).node) == State::kFailed &&
           get_state(retirement.predecessor.node) == State::kFailed;
  }

  // Returns the moves that a promotion would complete. M8: a retired node exchanges roles with a
  // successor that has failed, because either may hold the last copy of an entry.
  [[nodiscard]] absl::InlinedVector<ReplicaMove, 2> list_candidates(
      const ReplicaGroup& group) const {
    absl::InlinedVector<ReplicaMove, 2> moves;
    if (const ReplicaMove* const move = group.find_move()) moves.push_back(*move);
    for (const Retirement& retirement : group.get_retirements()) {
      const ReplicaMove reversal{retirement.replica_index, retirement.predecessor.node};
      if (get_state(get_source(group, reversal)) == State::kFailed) moves.push_back(reversal);
    }
    return moves;
  }

  [[nodiscard]] bool is_leaving(NodeId node) const { return leaving_nodes_.contains(node); }

  bool is_overloaded(NodeId node, NodeId other) { return loads_[node] > loads_[other] + 1; }

  void shift_load(NodeId source, NodeId target) {
    --loads_[source];
    ++loads_[target];
  }

  void sort_targets(std::size_t zone) {
    std::ranges::sort(targets_.at(zone), {},
                      [&](NodeId node) { return std::pair(loads_[node], node); });
  }

  [[nodiscard]] std::size_t count_ready_replicas(const ReplicaGroup& group) const {
    return std::ranges::count_if(group.replicas, [&](const Assignment& replica) {
      return get_state(replica.node) == State::kReady;
    });
  }

  [[nodiscard]] bool is_out_of_space(NodeId node) const {
    return get_state(node) == State::kReady &&
           health_.at(node).free_space == FreeSpace::kBelowReserve;
  }

  void cancel_needless_move(ReplicaGroup& group) {
    const ReplicaMove* const move = group.find_move();
    if (move == nullptr) return;
    const NodeId source = get_source(group, *move);
    const NodeId learner = move->learner;
    const bool is_source_back =
        get_state(source) == State::kReady && !is_leaving(source) && is_overloaded(learner, source);
    if (!is_leaving(learner) && !is_out_of_space(learner) && !is_source_back &&
        !is_blocking_repair(group, source)) {
      return;
    }
    PROBE("membership.cancelled_move");
    shift_load(learner, source);
    sort_targets(move->replica_index / kReplicasPerZone);
    group.remove_step(move->replica_index);
  }

  // A group has one move at a time, and that of a working replica waits for the failed ones.
  bool is_blocking_repair(const ReplicaGroup& group, NodeId source) {
    return get_state(source) != State::kFailed &&
           std::ranges::any_of(group.replicas, [&](const Assignment& replica) {
             return get_state(replica.node) == State::kFailed;
           });
  }

  // Returns the least loaded node of the zone that could join group.
  [[nodiscard]] std::optional<NodeId> find_target(const ReplicaGroup& group,
                                                  std::size_t zone) const {
    for (const NodeId node : targets_.at(zone)) {
      if (!group.has_node(node)) return node;
    }
    return std::nullopt;
  }

  // M8: only a repair runs beside another move, and only if that one cannot continue.
  [[nodiscard]] bool can_start_move(const ReplicaGroup& group, std::size_t replica_index) const {
    if (std::holds_alternative<std::monostate>(group.transition)) return true;
    const auto* const retirement = std::get_if<Retirement>(&group.transition);
    return retirement != nullptr && retirement->replica_index != replica_index &&
           have_both_failed(group, *retirement) &&
           get_state(group.replicas.at(replica_index).node) == State::kFailed;
  }

  template <typename Predicate>
  void start_move(ReplicaGroup& group, Predicate should_move) {
    for (std::uint8_t index = 0; index < std::uint8_t{kReplicaCount}; ++index) {
      if (!can_start_move(group, index)) continue;
      const NodeId source = group.replicas.at(index).node;
      const std::optional<NodeId> target = find_target(group, index / kReplicasPerZone);
      if (!target || !should_move(source, *target) || is_blocking_repair(group, source)) continue;
      group.add_step(ReplicaMove{.replica_index = index, .learner = *target});
      shift_load(source, *target);
      sort_targets(index / kReplicasPerZone);
      return;
    }
  }

  // Returns whether a writer might have direct links to fewer than four replicas after move. A
  // repair waits only while the failed node still stores that writer's commits.
  [[nodiscard]] bool breaks_writer_quorum(const ReplicaGroup& group, ReplicaMove move) const {
    const NodeId source = get_source(group, move);
    return std::ranges::any_of(health_.at(move.learner).unlinked_writers, [&](NodeId writer) {
      const auto is_linked = [&](NodeId node) {
        const auto health = health_.find(node);
        return health != health_.end() &&
               (health->second.state == State::kReady || health->second.takes_part_in_commits) &&
               std::ranges::count(health->second.unlinked_writers, writer) == 0;
      };
      const std::size_t remaining_count = std::ranges::count_if(
          group.replicas, [&](NodeId node) { return node != source && is_linked(node); },
          &Assignment::node);
      return remaining_count < kQuorum &&
             (get_state(source) != State::kFailed || is_linked(source));
    });
  }

  // Without its predecessor, the new log replica needs four active peers (M3). It also votes only
  // after a delay (M4), so a replica that has not failed is replaced only with five ready peers.
  [[nodiscard]] bool can_promote(std::size_t group_index, ReplicaMove move) const {
    const ReplicaGroup& group = membership_.groups[group_index];
    const State source_state = get_state(get_source(group, move));
    const std::size_t ready_peer_count =
        count_ready_replicas(group) - (source_state == State::kReady ? 1 : 0);
    return ready_peer_count >= (source_state == State::kFailed ? kQuorum : kReplicaCount - 1) &&
           get_state(move.learner) == State::kReady &&
           !std::ranges::binary_search(health_.at(move.learner).incomplete_segments, group_index);
  }

  Membership& membership_;
  const std::map<NodeId, NodeHealth>& health_;
  absl::flat_hash_set<NodeId> draining_nodes_;
  absl::flat_hash_set<NodeId> leaving_nodes_;
  // The number of replicas per node once the moves have ended.
  absl::flat_hash_map<NodeId, int> loads_;
  // Per zone, the nodes that can take replicas, least loaded first.
  std::array<std::vector<NodeId>, kZoneCount> targets_;
};

}  // namespace

Membership plan_replica_moves(Membership membership, const std::map<NodeId, NodeHealth>& health) {
  Planner planner(membership, health);
  planner.release_retired_nodes();
  const std::vector<ReplicaGroup> initial_groups = membership.groups;
  // The groups that have a log cost more than the others, so they are balanced by themselves.
  planner.plan_moves(std::span(membership.groups).first(kSlotCount));
  planner.plan_moves(std::span(membership.groups).subspan(kSlotCount));
  // A learner's health says nothing about a move that starts in this step.
  if (membership.groups == initial_groups) planner.promote_learner();
  return membership;
}

}  // namespace quorate
