#include "storage/log_restart.h"

#include "base/probe.h"

namespace quorate {
namespace {

// With the replica itself, this many peers intersect every quorum that it may have been part of.
constexpr std::size_t kPeerQuorum = kQuorum - 1;
constexpr std::size_t kMinIntactCount = kReplicaCount - kQuorum + 1;
// A peer is reported as missing after this much silence. No decision depends on it.
constexpr std::uint64_t kMissingPeerTicks = 25;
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
      on_active_(std::move(on_active)) {}

void LogRestart::start(LogPosition checkpointed, bool is_new_volume) {
  checkpointed_ = checkpointed;
  is_new_volume_ = is_new_volume;
  record_applied(context_.get_self(), checkpointed);
  start_exchange(Phase::kQuerying);
}

void LogRestart::start_exchange(Phase phase) {
  phase_ = phase;
  phase_ticks_ = 0;
  nonce_ = context_.get_loop().generate_random();
  active_replies_ = {};
  replies_ = {};
  previous_repliers_.reset();
  required_entry_ = applied_entry_;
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
  if (!checkpointed_) return;
  ++phase_ticks_;
  if (phase_ != Phase::kQuerying && is_superseded()) {
    PROBE("restart.found_higher_own_incarnation");
    start_exchange(Phase::kQuerying);
  } else if (phase_ == Phase::kMerging && phase_ticks_ > kMergeTimeoutTicks) {
    PROBE("restart.merge_timed_out");
    start_exchange(Phase::kRegistering);
  } else if (phase_ <= Phase::kRegistering && phase_ticks_ % kTicksPerHeartbeat == 0) {
    send_requests();
  }
}

void LogRestart::handle_membership_change() {
  if (phase_ <= Phase::kRegistering) start_exchange(phase_);
}

void LogRestart::handle(std::size_t sender_index, const RestartRequest& request) {
  if (sender_index == replica_index_ || !checkpointed_) return;
  Incarnations registered{};
  registered.at(sender_index) = request.incarnation;
  log_.learn_incarnations(registered);
  const NodeId sender = context_.get_placement().get_log_replicas(slot_).at(sender_index);
  log_.run_when_durable(
      [this, sender,
       reply = RestartReply{.nonce = request.nonce,
                            .sender = context_.get_process(),
                            .is_active = is_active(),
                            .disk_state = get_disk_state(),
                            .checkpointed = *checkpointed_,
                            .status = log_.get_status()}] { context_.send(sender, reply); });
}

void LogRestart::handle(std::size_t sender_index, const RestartReply& reply) {
  if (reply.nonce != nonce_ || phase_ > Phase::kRegistering) return;
  log_.learn_incarnations(reply.status.incarnations);
  log_.raise_promise(reply.status.promised_epoch);
  merge_target_ = std::max(merge_target_, reply.status.last);
  copier_.record_peer_position(sender_index, reply.status.last);
  record_applied(context_.get_placement().get_log_replicas(slot_).at(sender_index),
                 reply.checkpointed);
  if (reply.is_active) active_replies_.record(sender_index, reply.status.incarnations, reply);
  replies_.at(sender_index) = reply;
  last_reply_ticks_.at(sender_index) = context_.get_tick_count();
  check_quorum();
}

void LogRestart::record_applied(NodeId witness, LogPosition position) {
  if (position > applied_entry_.position) applied_entry_ = {witness, slot_, position};
}

DiskState LogRestart::get_disk_state() const {
  if (!log_.is_empty()) return DiskState::kIntact;
  return is_new_volume_ ? DiskState::kNew : DiskState::kLost;
}

bool LogRestart::has_active_quorum() const {
  const std::size_t active_count = active_replies_.count_if(std::mem_fn(&RestartReply::is_active));
  // M3: the previous node may be running. With two uninformed peers, it could restart a third.
  if (phase_ == Phase::kTakingOver) return active_count >= kQuorum;
  return active_count >= kPeerQuorum;
}

std::optional<LogRestart::Processes> LogRestart::find_all_repliers() const {
  Processes repliers{};
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    if (index == replica_index_) continue;
    const std::optional<RestartReply>& reply = replies_.at(index);
    if (!reply) return std::nullopt;
    repliers.at(index) = reply->sender;
  }
  return repliers;
}

bool LogRestart::has_enough_intact_disks() const {
  // The promise includes those of the replies.
  const bool is_log_unused = log_.get_promised_epoch() == 0;
  const auto is_intact = [&](DiskState state) {
    return state == DiskState::kIntact || (state == DiskState::kNew && is_log_unused);
  };
  const std::size_t peer_count = std::ranges::count_if(
      replies_, [&](const auto& reply) { return reply && is_intact(reply->disk_state); });
  return peer_count + (is_intact(get_disk_state()) ? 1 : 0) >= kMinIntactCount;
}

bool LogRestart::is_required_entry_lost() const {
  return std::max(merge_target_, log_.get_entries().get_last()) < required_entry_.position;
}

void LogRestart::add_obstacles(RestartObstacles& obstacles) const {
  if (phase_ > Phase::kRegistering) return;
  NodeSet missing_nodes;
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    if (index != replica_index_ &&
        context_.get_tick_count() - last_reply_ticks_.at(index) > kMissingPeerTicks) {
      missing_nodes.set(get_node_index(context_.get_placement().get_log_replicas(slot_).at(index)));
    }
  }
  obstacles.missing_nodes |= missing_nodes;
  if (missing_nodes.any() || !find_all_repliers()) return;
  if (!has_enough_intact_disks()) obstacles.lacks_intact_disks = true;
  if (is_required_entry_lost()) obstacles.lost_entry = required_entry_;
}

void LogRestart::check_quorum() {
  if (!has_active_quorum()) {
    // R4: any restarting replica may have been rolled back, so a silent peer may be the only one
    // that holds a chosen entry.
    const std::optional<Processes> repliers = find_all_repliers();
    if (phase_ == Phase::kTakingOver || !repliers || !has_enough_intact_disks()) return;
    // Equal processes in consecutive exchanges were all running at one instant, at which at most
    // three had lost their disks. Replies from different times could come from more than three.
    if (repliers != previous_repliers_) {
      start_exchange(phase_);
      previous_repliers_ = repliers;
      return;
    }
    PROBE("restart.cold_start");
  }
  if (is_required_entry_lost()) {
    PROBE("restart.refused_rolled_back_log");
    return;
  }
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
