#include "protocol/log_prober.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr std::size_t kRetainedRoundCount = 64;
constexpr std::uint64_t kQuorumExpiryTicks = 2 * kTicksPerHeartbeat;
// Far less than the replicas of a log need to restart from other disks.
constexpr Duration kHistoryCheckInterval = std::chrono::milliseconds(50);

// The number of replicas that can lack a chosen entry.
constexpr std::size_t kMaxLaggingCount = kReplicaCount - kQuorum;

}  // namespace

LogProber::LogProber(NodeContext& context, ReplicaRanking& ranking, TargetHandler on_targets)
    : context_(context),
      ranking_(ranking),
      on_targets_(std::move(on_targets)),
      nonce_offset_(context.get_loop().generate_random()) {}

void LogProber::start_round(Scope scope) {
  if (rounds_.size() == kRetainedRoundCount) rounds_.pop_front();
  rounds_.push_back({.scope = scope,
                     .start_time = context_.get_time(),
                     .received = context_.get_history_guard().get_received_positions(),
                     .page_origins = context_.get_history_guard().get_page_origins()});
  SyncRequest request{.nonce = nonce_offset_ + next_round_++,
                      .sender = context_.get_process(),
                      .tick_count = context_.get_tick_count()};
  if (context_.get_info().slot) {
    request.wall_time = context_.get_loop().get_wall_time().time_since_epoch().count();
    request.system_time = context_.get_loop().get_system_time().time_since_epoch().count();
  }
  if (request.tick_count >= quorum_expiry_tick_) request.applied = rounds_.back().received;
  if (scope == Scope::kAllNodes || context_.get_time() >= next_check_time_) {
    request.received = context_.get_history_guard().get_received_histories();
    rounds_.back().checks_history = true;
  }
  if (scope == Scope::kAllNodes || context_.get_placement().get_version() == 0) {
    context_.send(context_.get_placement().get_storage_nodes(), request);
  } else {
    context_.send(list_required_nodes(rounds_.back()), request);
  }
}

// S10. The answer is final only once four replicas of log kRegistrySlot have replied to round.
bool LogProber::can_skip_log(Slot slot, const Round& round) const {
  const LogPosition target = known_targets_.at(slot).value_or(LogPosition());
  // E2: the replicas must have confirmed what this node has of the log.
  if (slot == kRegistrySlot || round.received.at(slot) > target ||
      round.page_origins[slot] > target.index) {
    return false;
  }
  const std::optional<Epoch> epoch = registry_.epochs.at(slot);
  return !epoch || target.epoch > *epoch || (*epoch == 0 && known_targets_.at(slot));
}

std::vector<NodeId> LogProber::list_required_nodes(const Round& round) const {
  std::vector<NodeId> nodes;
  NodeSet listed_nodes;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (can_skip_log(slot, round)) continue;
    for (const NodeId node : context_.get_placement().get_log_replicas(slot)) {
      if (!listed_nodes.test(get_node_index(node))) nodes.push_back(node);
      listed_nodes.set(get_node_index(node));
    }
  }
  return nodes;
}

// B8, B9
void LogProber::follow_clocks(NodeId sender, const SyncReply& reply, const Round& round) {
  EventLoop& loop = context_.get_loop();
  // Those rounds are frequent enough for the reference.
  if (round.checks_history) {
    std::optional<WallTime> time;
    if (reply.reference_time != 0) time.emplace(Duration(reply.reference_time));
    const MonotonicTime now = context_.get_time();
    reference_clocks_.record_time(sender, time, round.start_time, now);
    if (const auto median =
            reference_clocks_.find_median_time(loop.get_system_time(), loop.get_wall_time(), now)) {
      loop.set_reference_time(*median, now);
    }
  }
  loop.advance_wall_time(WallTime(Duration(reply.wall_time)));
  // Later, a time that was too far ahead would come within kMaxClockSkew, and cause a step.
  if (has_answered_round_) return;
  previous_process_time_ = std::max(previous_process_time_, reply.previous_process_time);
  loop.advance_wall_time(WallTime(Duration(previous_process_time_)));
}

void LogProber::record_positions(const SyncReply& reply, Round& round) {
  bool has_checked_received = true;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    auto& positions = round.last_positions.at(slot);
    const std::optional<LogPosition>& position = reply.last_positions.at(slot);
    if (position) positions.insert(std::ranges::upper_bound(positions, *position), *position);
    has_checked_received &= positions.size() >= kQuorum || round.received.at(slot).index == 0;
    if (!position || positions.size() != kQuorum) continue;
    const LogPosition target = positions[kMaxLaggingCount];
    known_targets_.at(slot) = std::max(known_targets_.at(slot).value_or(target), target);
    if (!target.can_extend(round.received.at(slot))) {
      context_.get_history_guard().report_lost_entry(slot, round.received.at(slot));
    } else if (target.index < round.page_origins[slot]) {
      context_.get_history_guard().report_lost_entry(slot, {.index = round.page_origins[slot]});
    }
  }
  if (has_checked_received && !context_.get_history_guard().get_halt()) {
    quorum_expiry_tick_ = context_.get_tick_count() + kQuorumExpiryTicks;
  }
}

std::optional<LogPositions> LogProber::find_targets(const Round& round) const {
  LogPositions targets;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (round.last_positions.at(slot).size() >= kQuorum) {
      targets.at(slot) = round.last_positions.at(slot)[kMaxLaggingCount];
    } else if (can_skip_log(slot, round)) {
      targets.at(slot) = known_targets_.at(slot).value_or(LogPosition());
    } else {
      return std::nullopt;
    }
  }
  return targets;
}

std::optional<SyncTargets> LogProber::handle(NodeId sender, const SyncReply& reply) {
  const std::uint64_t number = reply.nonce - nonce_offset_;
  if (number >= next_round_ || next_round_ - number > rounds_.size()) return std::nullopt;
  Round& round = rounds_[rounds_.size() - (next_round_ - number)];
  if (round.senders.test(get_node_index(sender))) return std::nullopt;
  round.senders.set(get_node_index(sender));
  if (context_.get_info().slot) follow_clocks(sender, reply, round);
  ranking_.record_reply(sender, context_.get_time() - round.start_time, reply.is_serving_pages);
  const EpochRegistry previous_registry = registry_;
  registry_.merge(reply.registry);
  record_positions(reply, round);
  if (context_.get_history_guard().get_halt()) return std::nullopt;

  const std::optional<LogPositions> positions = find_targets(round);
  if (!positions) {
    // The replicas of a log that has just been opened may have got no request.
    if (round.scope == Scope::kRequiredLogs && registry_ != previous_registry) {
      PROBE("sync.found_opened_log");
      start_round(Scope::kRequiredLogs);
    }
    return std::nullopt;
  }
  const SyncTargets targets{number, round.start_time, *positions};
  if (number <= last_answered_round_) return targets;
  if (round.checks_history) next_check_time_ = round.start_time + kHistoryCheckInterval;
  last_answered_round_ = number;
  has_answered_round_ = true;
  on_targets_(targets);
  return std::nullopt;
}

}  // namespace quorate
