#include "writer/log_sync.h"

namespace quorate {
namespace {

constexpr std::uint64_t kMaxOutstandingRoundCount = 8;
constexpr std::size_t kMaxAnsweredRoundCount = 64;

}  // namespace

LogSync::LogSync(NodeContext& context, BatchTimer& batch_timer, ReplicaRanking& ranking,
                 LogApplier& applier, Task on_completion)
    : context_(context),
      applier_(applier),
      on_completion_(std::move(on_completion)),
      prober_(context, ranking, [this](const SyncTargets& targets) { handle_targets(targets); }),
      start_requested_round_(batch_timer, [this] { start_requested_round(); }) {}

std::uint64_t LogSync::request_round() {
  requested_round_ = prober_.get_next_round();
  // Overlapping rounds wait for the batch, whose frames they then share.
  if (prober_.get_outstanding_count() == 0) {
    start_requested_round_.request_soon();
  } else {
    start_requested_round_.request(/*is_urgent=*/false);
  }
  return requested_round_;
}

void LogSync::start_requested_round() {
  if (requested_round_ == prober_.get_next_round() &&
      prober_.get_outstanding_count() < kMaxOutstandingRoundCount) {
    prober_.start_round(LogProber::Scope::kRequiredLogs);
  }
}

void LogSync::handle_membership_change() {
  prober_.discard_rounds();
  request_round();
}

void LogSync::tick() {
  if (context_.is_heartbeat_tick()) prober_.start_round();
}

NodeSet LogSync::get_answering_nodes(std::uint64_t max_silent_ticks) const {
  NodeSet nodes;
  for (const NodeId node : context_.get_placement().get_storage_nodes()) {
    nodes.set(get_node_index(node),
              context_.get_tick_count() - reply_ticks_.get_value(node) <= max_silent_ticks);
  }
  return nodes;
}

bool LogSync::has_quorum() const {
  return last_answer_tick_ && context_.get_tick_count() - *last_answer_tick_ <= kQuorumTimeoutTicks;
}

bool LogSync::is_behind_storage(Duration max_age) const {
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (applier_.get_applied(slot).position < chosen_positions_.at(slot)) return true;
  }
  return !applier_.is_consistent() || context_.get_time() - answered_start_time_ > max_age;
}

void LogSync::handle(NodeId sender, const SyncReply& reply) {
  for (const LogStatus& status : reply.statuses) {
    if (status.slot >= kSlotCount) continue;
    chosen_positions_.at(status.slot) = std::max(chosen_positions_.at(status.slot), status.chosen);
  }
  reply_ticks_[sender] = context_.get_tick_count();
  const std::optional<SyncTargets> targets = prober_.handle(sender, reply);
  if (!targets) return;
  const auto round = std::ranges::find(answered_rounds_, targets->round, &SyncTargets::round);
  if (round == answered_rounds_.end() || round->positions == targets->positions) return;
  PROBE("sync.lowered_targets");
  std::ranges::transform(round->positions, targets->positions, round->positions.begin(),
                         std::ranges::min);
  complete_rounds();
}

void LogSync::handle_targets(const SyncTargets& targets) {
  last_answer_tick_ = context_.get_tick_count();
  answered_start_time_ = targets.start_time;
  if (answered_rounds_.size() == kMaxAnsweredRoundCount) answered_rounds_.pop_back();
  answered_rounds_.push_back(targets);
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    applier_.get_fetcher().fetch_entries_through(slot, targets.positions.at(slot));
  }
  if (requested_round_ == prober_.get_next_round()) request_round();
  complete_rounds();
}

void LogSync::complete_rounds() {
  const auto is_applied = [&](const SyncTargets& targets) {
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      if (applier_.get_applied(slot).position < targets.positions.at(slot)) return false;
    }
    return applier_.is_consistent();
  };
  const std::uint64_t initial_round = completed_round_;
  for (; !answered_rounds_.empty() && is_applied(answered_rounds_.front());
       answered_rounds_.pop_front()) {
    completed_round_ = answered_rounds_.front().round;
    completed_start_time_ = answered_rounds_.front().start_time;
  }
  if (completed_round_ == initial_round) return;
  lag_ = context_.get_time() - completed_start_time_;
  on_completion_();
}

}  // namespace quorate
