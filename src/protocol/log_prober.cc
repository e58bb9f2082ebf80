#include "protocol/log_prober.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr std::size_t kRetainedRoundCount = 64;
constexpr std::uint64_t kQuorumExpiryTicks = 2 * kTicksPerHeartbeat;
// Far less than the replicas of a log need to restart from other disks.
constexpr Duration kHistoryCheckInterval = std::chrono::milliseconds(50);

// A chosen entry is on four replicas, so at least two of any four report it.
constexpr std::size_t kQuorumOverlap = 2 * kQuorum - kReplicaCount;

}  // namespace

LogProber::LogProber(NodeContext& context, ReplicaRanking& ranking, TargetHandler on_targets)
    : context_(context),
      ranking_(ranking),
      on_targets_(std::move(on_targets)),
      nonce_offset_(context.get_loop().generate_random()) {}

void LogProber::start_round() {
  if (rounds_.size() == kRetainedRoundCount) rounds_.pop_front();
  rounds_.push_back({.start_time = context_.get_time(),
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
  if (context_.get_time() >= next_check_time_) {
    request.received = context_.get_history_guard().get_received_histories();
    rounds_.back().checks_history = true;
  }
  context_.send(context_.get_placement().get_storage_nodes(), request);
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

void LogProber::handle(NodeId sender, const SyncReply& reply) {
  const std::uint64_t number = reply.nonce - nonce_offset_;
  if (number >= next_round_ || next_round_ - number > rounds_.size()) return;
  Round& round = rounds_[rounds_.size() - (next_round_ - number)];
  if (round.senders.test(get_node_index(sender))) return;
  round.senders.set(get_node_index(sender));
  if (context_.get_info().slot) follow_clocks(sender, reply, round);
  ranking_.record_reply(sender, context_.get_time() - round.start_time, reply.is_serving_pages);
  if (number <= last_answered_round_) return;

  bool is_answered = true;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    auto& positions = round.last_positions.at(slot);
    const std::optional<LogPosition>& position = reply.last_positions.at(slot);
    if (position && positions.size() < kQuorum) positions.push_back(*position);
    is_answered = is_answered && positions.size() == kQuorum;
  }
  if (!is_answered) return;

  SyncTargets targets{.round = number, .start_time = round.start_time};
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    auto& positions = round.last_positions.at(slot);
    std::ranges::sort(positions, std::ranges::greater());
    targets.positions.at(slot) = positions[kQuorumOverlap - 1];
    if (!targets.positions.at(slot).can_extend(round.received.at(slot))) {
      context_.get_history_guard().report_lost_entry(slot, round.received.at(slot));
    } else if (targets.positions.at(slot).index < round.page_origins[slot]) {
      context_.get_history_guard().report_lost_entry(slot, {.index = round.page_origins[slot]});
    }
  }
  if (context_.get_history_guard().get_halt()) return;
  quorum_expiry_tick_ = context_.get_tick_count() + kQuorumExpiryTicks;
  if (round.checks_history) next_check_time_ = round.start_time + kHistoryCheckInterval;
  last_answered_round_ = number;
  has_answered_round_ = true;
  on_targets_(targets);
}

}  // namespace quorate
