#include "protocol/membership_verifier.h"

#include <algorithm>

#include "protocol/node_context.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxMembershipCount = 16;
// A holder is passed on only for this long, because its disk may since have been replaced.
constexpr Duration kHolderTimeout = std::chrono::seconds(1);

// Holds for the groups of consecutive versions.
bool retains_replicas(const ReplicaGroup& group, const ReplicaGroup& next) {
  return std::ranges::all_of(
      group.replicas, [&](const Assignment& replica) { return retains_replica(next, replica); });
}

// E4 compares a notice only with the logs that the node holds.
bool conflicts_with_applied(const MembershipNotice& notice, const LogHistories& applied,
                            Slot slot) {
  const auto has_conflict = [&](const LogHistories& histories) {
    return slot < std::min(histories.size(), applied.size()) &&
           histories[slot].conflicts_with(applied[slot]);
  };
  return has_conflict(notice.histories) || has_conflict(notice.received);
}

// M3 permits a promotion without a retired node, which the planner does not create.
bool is_direct_promotion(const Membership& current, const Membership& next) {
  return next.version == current.version + 1 &&
         std::ranges::any_of(next.groups, [&](const ReplicaGroup& group) {
           return group.get_retirements().empty() &&
                  std::ranges::count(group.replicas, next.version, &Assignment::version) > 0;
         });
}

}  // namespace

std::vector<LogEpoch> MembershipVerifier::get_last_epochs() const {
  const HistoryGuard& guard = context_.get_history_guard();
  // The page store of a node that has lost its WAL does not start without a membership.
  LogHistories received =
      context_.get_placement().get_version() == 0 && guard.find_storage() != nullptr
          ? guard.find_storage()->get_checkpointed_histories()
          : guard.get_received_histories();
  received.resize(kSlotCount);
  std::vector<LogEpoch> epochs;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    EpochRange last = received[slot].get_last_chosen_epoch();
    if (const LogHistory* const log = guard.find_log_history(slot)) {
      last = std::ranges::max(last, log->get_last_chosen_epoch(), {}, &EpochRange::epoch);
    }
    if (last.id != 0) epochs.push_back({slot, last.epoch, last.id});
  }
  return epochs;
}

const MembershipVerifier::Evidence& MembershipVerifier::get_evidence(MembershipId id) const {
  static const Evidence kNoEvidence;
  const auto entry = evidence_.find(id);
  return entry == evidence_.end() ? kNoEvidence : entry->second;
}

bool MembershipVerifier::is_recent(MonotonicTime report_time) const {
  return context_.get_time() < report_time + kHolderTimeout;
}

// Entries that an empty node has fetched from a survivor do not show that a group has its data.
bool MembershipVerifier::is_holder() const {
  const HistoryGuard& guard = context_.get_history_guard();
  return guard.find_storage() != nullptr && !guard.find_storage()->has_lost_log() &&
         guard.get_held_positions().value_or(LogPositions()) != LogPositions();
}

MembershipEvidence MembershipVerifier::create_evidence(
    std::span<const LogEpoch> queried_epochs) const {
  const HistoryGuard& guard = context_.get_history_guard();
  const Evidence& recorded = get_evidence(context_.get_placement().get_id());
  MembershipEvidence evidence{.epochs = get_last_epochs()};
  for (const LogEpoch& epoch : queried_epochs) {
    const LogHistory* const log = guard.find_log_history(epoch.slot);
    if (recorded.epochs.contains(epoch) ||
        (log != nullptr && log->may_include_epoch(epoch.epoch, epoch.id))) {
      evidence.epochs.push_back(epoch);
    }
  }
  for (const NodeId node : context_.get_placement().get_storage_nodes()) {
    const auto report = recorded.holders.find(node);
    const bool is_recently_reported = report != recorded.holders.end() && is_recent(report->second);
    if (node == context_.get_self() ? is_holder() : is_recently_reported) {
      evidence.holders.push_back(node);
    }
  }
  return evidence;
}

void MembershipVerifier::record_evidence(MembershipId id, const MembershipEvidence& evidence) {
  const MembershipId current = context_.get_placement().get_id();
  const HistoryGuard& guard = context_.get_history_guard();
  has_only_copied_data_ = current.version == 0 ? guard.find_storage() != nullptr &&
                                                     guard.get_held_positions() == LogPositions()
                                               : has_only_copied_data_ && !is_holder();
  const bool is_full = evidence_.size() > kMaxMembershipCount;
  std::erase_if(evidence_, [&](const auto& entry) {
    return entry.first != current && (is_full || entry.first.version <= current.version);
  });
  Evidence& recorded = evidence_[id];
  recorded.epochs.insert(evidence.epochs.begin(), evidence.epochs.end());
  for (const NodeId node : evidence.holders) {
    if (get_node_index(node) < kNodeIdLimit) recorded.holders[node] = context_.get_time();
  }
}

void MembershipVerifier::record_peer_replicas(NodeId sender, const MembershipNotice& notice) {
  PeerReplicas& peer = peer_replicas_[sender] = {.report_time = context_.get_time()};
  if (std::ranges::count(notice.evidence.holders, sender) == 0) return;
  for (std::size_t index = 0; index < notice.membership.groups.size(); ++index) {
    for (const Assignment& replica : notice.membership.groups[index].replicas) {
      if (replica.node == sender) peer.assignments.emplace(index, replica);
    }
  }
}

bool MembershipVerifier::is_reported_intact(std::size_t group_index,
                                            const Assignment& replica) const {
  const auto peer = peer_replicas_.find(replica.node);
  if (peer == peer_replicas_.end()) return false;
  const auto& [report_time, assignments] = peer->second;
  const auto assignment = assignments.find(group_index);
  return is_recent(report_time) && assignment != assignments.end() && assignment->second == replica;
}

std::vector<NodeId> MembershipVerifier::list_missing_holders(MembershipId id,
                                                             const Membership& next) const {
  const Evidence& evidence = get_evidence(id);
  const NodeId self = context_.get_self();
  // The empty nodes of a salvage must not stay at the version of the survivor that they heard
  // first.
  const std::size_t min_holder_count = has_only_copied_data_ ? 1 : kMinIntactCount;
  const auto is_held = [&](const ReplicaGroup& group, const ReplicaGroup& next_group) {
    if (retains_replicas(group, next_group)) return true;
    const auto has_adopted = [&](const Assignment& replica) {
      return evidence.holders.contains(replica.node);
    };
    std::size_t holder_count = std::ranges::count_if(next_group.replicas, has_adopted);
    const auto* const own = std::ranges::find(group.replicas, self, &Assignment::node);
    const bool loses_replica = own != group.replicas.end() && !retains_replica(next_group, *own);
    // No node is promoted before it has been the learner, so this disk is not one of the intact
    // ones. It would count as a holder without having the data.
    const bool gains_replica = !group.has_node(self) &&
                               std::ranges::count(next_group.replicas, self, &Assignment::node) > 0;
    // A peer that keeps its replica of this group may be waiting for this node in another group.
    // Only one counts, because a group replaces this node only with four of the other five (M7).
    const std::size_t group_index = &next_group - next.groups.data();
    const auto is_intact_stale_peer = [&](const Assignment& replica) {
      return !has_adopted(replica) && is_reported_intact(group_index, replica);
    };
    if (loses_replica && holder_count > 0 &&
        std::ranges::any_of(next_group.replicas, is_intact_stale_peer)) {
      ++holder_count;
    }
    return holder_count >= (loses_replica || gains_replica ? min_holder_count : 1);
  };
  const std::vector<ReplicaGroup>& groups = context_.get_placement().get_membership().groups;
  std::set<NodeId> nodes;
  for (std::size_t index = 0; index < std::min(groups.size(), next.groups.size()); ++index) {
    if (is_held(groups[index], next.groups[index])) continue;
    for (const Assignment& replica : next.groups[index].replicas) {
      if (!evidence.holders.contains(replica.node)) nodes.insert(replica.node);
    }
  }
  return {nodes.begin(), nodes.end()};
}

bool MembershipVerifier::is_source_ahead(const MembershipNotice& notice, Slot slot) const {
  const LogHistory* const log = context_.get_history_guard().find_log_history(slot);
  return log != nullptr && !log->epochs.empty() && slot < notice.received.size() &&
         notice.received[slot].get_last_chosen_epoch().epoch > log->epochs.back().epoch;
}

bool MembershipVerifier::is_confirmed(MembershipId id, const MembershipNotice& notice) const {
  const Membership& current = context_.get_placement().get_membership();
  const Evidence& evidence = get_evidence(id);
  if (current.version == 0) {
    // The pages of a node that has lost its WAL have a history. All histories share the initial
    // membership.
    const HistoryGuard& guard = context_.get_history_guard();
    if (guard.find_storage() == nullptr) return true;
    return guard.get_held_positions() &&
           (id.version == kInitialMembershipVersion ||
            std::ranges::includes(evidence.epochs, get_last_epochs()));
  }
  if (current.groups.size() != notice.membership.groups.size()) return false;
  const bool releases_replicas =
      !std::ranges::equal(current.groups, notice.membership.groups, retains_replicas) &&
      !is_direct_promotion(current, notice.membership);
  // A storage node knows its applied entries only once its page store has started.
  const LogHistories applied = context_.get_history_guard().get_received_histories();
  if (releases_replicas &&
      (applied.empty() || !list_missing_holders(id, notice.membership).empty())) {
    return false;
  }
  // An epoch can be chosen after the commit of the next version, by replicas that do not know of
  // that version. They must be able to adopt it, because its holders cannot learn of the epoch.
  const bool requires_every_epoch = releases_replicas || context_.get_info().slot.has_value();
  return std::ranges::all_of(get_last_epochs(), [&](const LogEpoch& epoch) {
    return evidence.epochs.contains(epoch) ||
           (!requires_every_epoch && !is_source_ahead(notice, epoch.slot) &&
            !conflicts_with_applied(notice, applied, epoch.slot));
  });
}

}  // namespace quorate
