#include "writer/writer_health.h"

#include <algorithm>

namespace quorate {
namespace {

// A writer whose sync_logs rounds have been too late for this long gives up its epoch.
constexpr std::uint64_t kMaxLaggingTicks = 250;
// The bound of S4.
constexpr Duration kMaxAnswerAge = std::chrono::seconds(1);
// A node that has not voted for this long is not expected to. It equals the timeout of a vote
// round.
constexpr std::uint64_t kVotingTimeoutTicks = 200;
// Added to the 3 s after which a node reports a stalled disk.
constexpr std::uint64_t kAppendingTimeoutTicks = 150;

std::size_t count_replicas(const ReplicaSet& replicas, const NodeSet& nodes) {
  return std::ranges::count_if(replicas,
                               [&](NodeId node) { return nodes.test(get_node_index(node)); });
}

}  // namespace

void WriterHealth::tick(bool is_current, bool has_overdue_entry) {
  current_tick_count_ = is_current ? current_tick_count_ + 1 : 0;
  // A round that waits for an entry to be chosen delays every writer, and may need their epochs.
  const bool is_lagging = !is_current && sync_.is_behind_storage(kMaxAnswerAge);
  lagging_tick_count_ = is_lagging ? lagging_tick_count_ + (sync_.has_quorum() ? 1 : 0) : 0;
  if (!context_.is_heartbeat_tick()) return;

  const NodeSet voting_nodes = monitor_.get_voting_nodes(kVotingTimeoutTicks);
  const NodeSet appending_nodes = monitor_.get_appending_nodes(kAppendingTimeoutTicks);
  stalled_logs_.reset().set(slot_, has_overdue_entry);
  stalled_segments_.clear();
  update_links(voting_nodes, appending_nodes);
  // After an outage or a lag of this writer, the nodes first get the time to report and to recover.
  if (current_tick_count_ >= kVotingTimeoutTicks) update_quorums(voting_nodes, appending_nodes);
  can_commit_ = has_log_quorum(slot_) &&
                (stalled_segments_.empty() ||
                 stalled_segments_.size() < context_.get_placement().get_segment_count());
}

// Votes and appends are never relayed. A group whose replicas are down does not count, because no
// other writer has its quorum either.
void WriterHealth::update_links(const NodeSet& voting_nodes, const NodeSet& appending_nodes) {
  const Placement& placement = context_.get_placement();
  const NodeSet linked_nodes = sync_.get_answering_nodes(LogSync::kQuorumTimeoutTicks);
  NodeSet running_nodes = linked_nodes;
  for (const NodeId node : placement.get_storage_nodes()) {
    if (context_.get_router().find_relay(node)) running_nodes.set(get_node_index(node));
  }
  lacks_commit_links_ = lacks_registry_links_ = false;
  if (linked_nodes == running_nodes) return;

  const auto lacks_links = [&](const ReplicaSet& replicas, const NodeSet& working_nodes) {
    return count_replicas(replicas, linked_nodes & working_nodes) < kQuorum &&
           count_replicas(replicas, running_nodes & working_nodes) >= kQuorum;
  };
  lacks_registry_links_ = lacks_links(placement.get_log_replicas(kRegistrySlot), appending_nodes);
  // The unlinked replicas normally copy the entries from their peers (L5).
  lacks_commit_links_ =
      !has_log_quorum(slot_) && lacks_links(placement.get_log_replicas(slot_), appending_nodes);
  for (std::uint32_t segment = 0; segment < placement.get_segment_count(); ++segment) {
    const ReplicaSet& replicas = placement.get_segment_replicas(segment);
    // A replica that does not vote may be waiting for the end of this writer's epoch (V6).
    lacks_commit_links_ |=
        lacks_links(replicas, voting_nodes) || lacks_links(replicas, running_nodes);
  }
}

void WriterHealth::update_quorums(const NodeSet& voting_nodes, const NodeSet& appending_nodes) {
  const Placement& placement = context_.get_placement();
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (count_replicas(placement.get_log_replicas(slot), appending_nodes) < kQuorum) {
      stalled_logs_.set(slot);
    }
  }
  const NodeSet voters = voting_nodes & sync_.get_answering_nodes(kVotingTimeoutTicks);
  for (std::uint32_t segment = 0; segment < placement.get_segment_count(); ++segment) {
    if (count_replicas(placement.get_segment_replicas(segment), voters) < kQuorum) {
      stalled_segments_.push_back(static_cast<SegmentId>(segment));
    }
  }
}

bool WriterHealth::must_give_up_epoch() const {
  return lacks_commit_links_ || lagging_tick_count_ > kMaxLaggingTicks;
}

bool WriterHealth::can_commit_to(SegmentId segment) const {
  return has_log_quorum(slot_) && !std::ranges::binary_search(stalled_segments_, segment);
}

std::optional<std::string> WriterHealth::find_commit_obstacle() const {
  if (std::optional<std::string> obstacle = monitor_.find_commit_obstacle()) return obstacle;
  if (!has_log_quorum(slot_)) return fmt::format("an entry of log {} has no quorum", slot_);
  if (stalled_segments_.empty()) return std::nullopt;
  return fmt::format("fewer than {} voting replicas of segment {} answer", kQuorum,
                     stalled_segments_.front());
}

}  // namespace quorate
