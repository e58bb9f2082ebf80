#include "storage/log_restart.h"

#include "base/probe.h"

namespace quorate {
namespace {

// With the replica itself, this many peers intersect every quorum that it may have been part of.
constexpr std::size_t kPeerQuorum = kQuorum - 1;
constexpr std::size_t kMinNonEmptyCount = kReplicaCount - kQuorum + 1;
constexpr std::uint64_t kGracePeriodTicks = 50;
// If the log does not grow for this long, the peer that reported the merge target may be gone.
// Registering again yields a new target, and keeps what was copied.
constexpr std::uint64_t kMergeTimeoutTicks = 15;

}  // namespace

LogRestart::LogRestart(NodeContext& context, Slot slot, std::size_t replica_index, DurableLog& log,
                       LogCopier& copier, Task on_active)
    : context_(context),
      slot_(slot),
      replica_index_(replica_index),

      log_(log),
      copier_(copier),
      on_active_(std::move(on_active)) {
  start_exchange(Phase::kQuerying);
}

void LogRestart::start_exchange(Phase phase) {
  phase_ = phase;
  phase_ticks_ = 0;
  nonce_ = context_.get_loop().generate_random();
  active_replies_ = {};
  restarting_replies_ = {};
  merge_target_ = {};
  send_requests();
}

void LogRestart::send_requests() {
  context_.send(
      context_.get_placement().get_log_replicas(slot_),
      RestartRequest{.slot = slot_,
                     .nonce = nonce_,
                     .incarnation = phase_ == Phase::kQuerying ? Incarnation() : incarnation_});
}

void LogRestart::tick() {
  ++phase_ticks_;
  if (phase_ != Phase::kQuerying && is_superseded()) {
    PROBE("restart.found_higher_own_incarnation");
    start_exchange(Phase::kQuerying);
  } else if (phase_ == Phase::kMerging && phase_ticks_ > kMergeTimeoutTicks) {
    PROBE("restart.merge_timed_out");
    start_exchange(Phase::kRegistering);
  } else if (phase_ <= Phase::kRegistering && phase_ticks_ % kTicksPerHeartbeat == 0) {
    check_quorum();
    // What a restarting peer reported may be lost again before this restart ends.
    if (phase_ticks_ % kGracePeriodTicks == 0) restarting_replies_ = {};
    if (phase_ <= Phase::kRegistering) send_requests();
  }
}

void LogRestart::handle_membership_change() {
  if (phase_ <= Phase::kRegistering) start_exchange(phase_);
}

void LogRestart::handle(std::size_t sender_index, const RestartRequest& request) {
  // M3: before the takeover, this replica and two peers need not intersect the old node's quorums.
  if (sender_index == replica_index_ || !has_taken_over()) return;
  Incarnations registered{};
  registered.at(sender_index) = request.incarnation;
  log_.learn_incarnations(registered);
  const NodeId sender = context_.get_placement().get_log_replicas(slot_).at(sender_index);
  log_.run_when_durable(
      [this, sender,
       reply = RestartReply{.nonce = request.nonce,
                            .is_active = is_active(),
                            .is_empty = log_.is_empty(),
                            .status = log_.get_status()}] { context_.send(sender, reply); });
}

void LogRestart::handle(std::size_t sender_index, const RestartReply& reply) {
  if (reply.nonce != nonce_ || phase_ > Phase::kRegistering) return;
  log_.learn_incarnations(reply.status.incarnations);
  log_.raise_promise(reply.status.promised_epoch);
  merge_target_ = std::max(merge_target_, reply.status.last);
  copier_.record_peer_position(sender_index, reply.status.last);
  if (reply.is_active) {
    active_replies_.record(sender_index, reply.status.incarnations, reply);
  } else {
    restarting_replies_.at(sender_index) = reply;
  }
  check_quorum();
}

bool LogRestart::has_quorum() const {
  const std::size_t active_count = active_replies_.count_if(std::mem_fn(&RestartReply::is_active));
  // M3: the previous node may be running. With two uninformed peers, it could restart a third.
  if (phase_ == Phase::kTakingOver) return active_count >= kQuorum;
  if (active_count >= kPeerQuorum) return true;
  std::size_t peer_count = 0;
  std::size_t non_empty_count = log_.is_empty() ? 0 : 1;
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    const auto& active_reply = active_replies_.get_replies().at(index);
    const auto& reply = active_reply ? active_reply : restarting_replies_.at(index);
    peer_count += reply ? 1 : 0;
    non_empty_count += reply && !reply->is_empty ? 1 : 0;
  }
  const std::size_t required_count =
      phase_ticks_ >= kGracePeriodTicks ? kPeerQuorum : kReplicaCount - 1;
  if (peer_count < required_count || non_empty_count < kMinNonEmptyCount) return false;
  PROBE("restart.cold_start");
  return true;
}

void LogRestart::check_quorum() {
  if (!has_quorum()) return;
  if (phase_ < Phase::kRegistering) {
    take_incarnation();
    return;
  }
  phase_ = Phase::kMerging;
  phase_ticks_ = 0;
  copier_.request_copy();
  check_merge();
}

// Only a replica that has taken over ever raises the start count.
bool LogRestart::has_taken_over() const {
  const MembershipVersion version = log_.get_assignment_version();
  return version == kInitialMembershipVersion ||
         log_.get_incarnations().at(replica_index_) > Incarnation{.assignment_version = version};
}

void LogRestart::take_incarnation() {
  const bool needs_takeover = phase_ == Phase::kQuerying && !has_taken_over();
  if (needs_takeover) PROBE("restart.started_takeover");
  Incarnations incarnations = log_.get_incarnations();
  Incarnation& own = incarnations.at(replica_index_);
  const MembershipVersion version = log_.get_assignment_version();
  if (own.assignment_version != version) own = {.assignment_version = version};
  if (!needs_takeover) ++own.start_count;
  incarnation_ = own;
  log_.learn_incarnations(incarnations);
  start_exchange(needs_takeover ? Phase::kTakingOver : Phase::kRegistering);
}

void LogRestart::check_merge() {
  if (phase_ != Phase::kMerging) return;
  const LogPosition last = log_.get_entries().get_last();
  if (std::exchange(merged_position_, last) != last) phase_ticks_ = 0;
  if (last < merge_target_) return;
  phase_ = Phase::kSyncing;
  log_.mark_non_empty();
  log_.run_when_durable([this, nonce = nonce_] {
    if (nonce != nonce_) return;
    phase_ = Phase::kActive;
    on_active_();
  });
}

}  // namespace quorate
