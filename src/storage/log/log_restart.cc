#include "storage/log/log_restart.h"

#include "base/probe.h"

namespace quorate {
namespace {

// With the replica itself, this many peers intersect every quorum that it may have been part of.
constexpr std::size_t kPeerQuorum = kQuorum - 1;
// A peer is reported as missing after this much silence. No decision depends on it.
constexpr std::uint64_t kMissingPeerTicks = 25;
// If the log does not grow for this long, the peer that reported the merge target may be gone.
// Registering again yields a new target, and keeps what was copied.
constexpr std::uint64_t kMergeTimeoutTicks = 15;
// After this much silence of the retired node, a promoted replica also tries four peers (M3).
constexpr std::uint64_t kHandoverTimeoutTicks = 15;
// Marks the takeover. Only the one process that continues its predecessor ever registers with it.
constexpr std::uint32_t kTakeoverStartCount = 1;
// Each forced restart raises the start counts by this, which is more than a replica ever starts.
constexpr std::uint32_t kStartCountsPerForcedRestart = 1U << 22U;

}  // namespace

LogRestart::LogRestart(NodeContext& context, Slot slot, std::size_t replica_index, DurableLog& log,
                       LogCopier& copier, Task on_active)
    : context_(context),
      slot_(slot),
      replica_index_(replica_index),

      log_(log),
      copier_(copier),
      on_active_(std::move(on_active)),
      // M3: the query must run between two replies of one process of the retired node.
      handover_(context, slot, replica_index, log, copier,
                [this] { start_exchange(Phase::kQuerying); }) {}

void LogRestart::start(LogPosition checkpointed, bool is_new_volume) {
  checkpointed_ = checkpointed;
  is_new_volume_ = is_new_volume;
  record_applied(context_.get_self(), checkpointed);
  if (!has_taken_over()) handover_.send_request();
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
  required_dependency_ = dependencies_.get_dependency();
  merge_target_ = {};
  send_requests();
}

void LogRestart::send_requests() {
  context_.send(
      context_.get_placement().get_log_replicas(slot_),
      RestartRequest{.slot = slot_,
                     .nonce = nonce_,
                     .incarnation = phase_ == Phase::kQuerying ? Incarnation() : incarnation_,
                     .histories = context_.get_history_guard().get_latest_histories()});
}

void LogRestart::tick() {
  if (!checkpointed_) return;
  ++phase_ticks_;
  if (!has_taken_over() && context_.is_heartbeat_tick()) {
    handover_.send_request();
    if (phase_ != Phase::kQuerying) continue_takeover();
  }
  if (phase_ != Phase::kQuerying && is_superseded()) {
    PROBE("restart.found_higher_own_incarnation");
    start_exchange(Phase::kQuerying);
  } else if (phase_ == Phase::kMerging && phase_ticks_ > kMergeTimeoutTicks) {
    PROBE("restart.merge_timed_out");
    start_exchange(has_taken_over() ? Phase::kRegistering : Phase::kTakingOver);
  } else if (phase_ <= Phase::kRegistering && phase_ticks_ % kTicksPerHeartbeat == 0) {
    send_requests();
  }
}

void LogRestart::handle_membership_change() {
  if (phase_ <= Phase::kRegistering) start_exchange(phase_);
}

void LogRestart::handle_forced_restart() {
  const auto restart_count = static_cast<std::uint32_t>(
      context_.get_history_guard().get_forced_restarts().restarts.size());
  const ReplicaGroup& group = context_.get_placement().get_membership().groups.at(slot_);
  Incarnations incarnations;
  std::ranges::transform(group.replicas, incarnations.begin(), [&](const Assignment& assignment) {
    return Incarnation{assignment.version, restart_count * kStartCountsPerForcedRestart};
  });
  log_.learn_incarnations(incarnations);
  log_.merge_registry(make_unknown_registry());
  applied_entry_ = {};
  dependencies_ = DependencyTracker(slot_);
  excluded_nodes_.reset();
  if (checkpointed_) start_exchange(Phase::kQuerying);
}

void LogRestart::exclude_nodes(std::span<const NodeId> nodes) {
  if (!is_active()) excluded_nodes_.emplace(nodes.begin(), nodes.end());
}

void LogRestart::handle(std::size_t sender_index, const RestartRequest& request) {
  if (sender_index == replica_index_ || !checkpointed_) return;
  Incarnations registered{};
  registered.at(sender_index) = request.incarnation;
  log_.learn_incarnations(registered);
  const NodeId sender = context_.get_placement().get_log_replicas(slot_).at(sender_index);
  if (has_taken_over() || handover_.find_predecessor() == nullptr) {
    send_reply(sender, request.nonce);
  } else {
    // M3: the retired node holds this replica's state, and may still be using it.
    handover_.run_when_confirmed(
        [this, sender, nonce = request.nonce] { send_reply(sender, nonce); });
  }
}

void LogRestart::send_reply(NodeId requester, Nonce nonce) {
  RestartReply reply{.nonce = nonce,
                     .sender = context_.get_process(),
                     .is_active = is_active() || (continues_predecessor_ && !is_superseded()),
                     .disk_state = get_disk_state(),
                     .checkpointed = checkpointed_.value_or(LogPosition()),
                     .status = log_.get_status(),
                     .histories = context_.get_history_guard().get_latest_histories(),
                     .registry = log_.get_registry()};
  const HandoverReply* const predecessor = handover_.find_copied_state();
  if (predecessor != nullptr && !has_taken_over()) {
    PROBE("handover.answered_for_predecessor");
    reply.is_active = predecessor->is_active;
    // R3 then drops the reply if an earlier process of this node has taken over.
    reply.status.incarnations.at(replica_index_) =
        predecessor->status.incarnations.at(replica_index_);
  }
  log_.run_when_durable([this, requester, reply] { context_.send(requester, reply); });
}

void LogRestart::handle(const HandoverReply& reply) {
  if (!has_taken_over()) handover_.handle(reply);
}

void LogRestart::handle(std::size_t sender_index, const RestartReply& reply) {
  if (reply.nonce != nonce_ || phase_ > Phase::kRegistering) return;
  handover_.record_incarnations(reply.status.incarnations);
  log_.learn_incarnations(reply.status.incarnations);
  log_.raise_promise(reply.status.promised_epoch);
  log_.merge_registry(reply.registry);
  merge_target_ = std::max(merge_target_, reply.status.last);
  copier_.record_peer_position(sender_index, reply.status.last);
  record_applied(context_.get_placement().get_log_replicas(slot_).at(sender_index),
                 reply.checkpointed);
  if (reply.is_active) active_replies_.record(sender_index, reply.status.incarnations, reply);
  replies_.at(sender_index) = reply;
  intact_peers_[sender_index] = reply.disk_state == DiskState::kIntact;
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

bool LogRestart::is_required_peer(std::size_t index) const {
  const NodeId node = context_.get_placement().get_log_replicas(slot_).at(index);
  return index != replica_index_ &&
         (!excluded_nodes_ || std::ranges::count(*excluded_nodes_, node) == 0);
}

std::optional<LogRestart::Processes> LogRestart::find_all_repliers() const {
  Processes repliers{};
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    if (!is_required_peer(index)) continue;
    const std::optional<RestartReply>& reply = replies_.at(index);
    if (!reply) return std::nullopt;
    repliers.at(index) = reply->sender;
  }
  return repliers;
}

bool LogRestart::has_enough_intact_disks() const {
  if (excluded_nodes_) return true;
  // The promise includes those of the replies.
  const bool is_log_unused = log_.get_promised_epoch() == 0;
  const auto is_intact = [&](DiskState state) {
    return state == DiskState::kIntact || (state == DiskState::kNew && is_log_unused);
  };
  const std::size_t peer_count = std::ranges::count_if(
      replies_, [&](const auto& reply) { return reply && is_intact(reply->disk_state); });
  return peer_count + (is_intact(get_disk_state()) ? 1 : 0) >= kMinIntactCount;
}

bool LogRestart::has_intact_peers() const {
  return intact_peers_.count() >= kPeerQuorum;
}

NodeSet LogRestart::get_unreported_nodes() const {
  return excluded_nodes_ ? NodeSet() : dependencies_.get_missing_nodes(context_.get_placement());
}

std::optional<AppliedEntry> LogRestart::find_lost_entry() const {
  const LogPosition last = std::max(merge_target_, log_.get_entries().get_last());
  if (last < required_entry_.position) return required_entry_;
  if (!can_contain_dependency(last, required_dependency_.position)) return required_dependency_;
  return std::nullopt;
}

void LogRestart::add_obstacles(RestartObstacles& obstacles) const {
  if (phase_ > Phase::kRegistering) return;
  NodeSet missing_nodes = phase_ticks_ > kMissingPeerTicks ? get_unreported_nodes() : NodeSet();
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    if (is_required_peer(index) &&
        context_.get_tick_count() - last_reply_ticks_.at(index) > kMissingPeerTicks) {
      missing_nodes.set(get_node_index(context_.get_placement().get_log_replicas(slot_).at(index)));
    }
  }
  const Assignment* const predecessor = handover_.find_predecessor();
  if (predecessor != nullptr && !has_taken_over() &&
      handover_.get_silent_ticks() > kMissingPeerTicks) {
    missing_nodes.set(get_node_index(predecessor->node));
  }
  const NodeSet unconfirmed_nodes = context_.get_history_guard().get_unconfirmed_nodes();
  obstacles.missing_nodes |= missing_nodes - unconfirmed_nodes;
  obstacles.unconfirmed_nodes |= missing_nodes & unconfirmed_nodes;
  if (missing_nodes.any() || !find_all_repliers()) return;
  if (!has_enough_intact_disks()) obstacles.lacks_intact_disks = true;
  if (const std::optional<AppliedEntry> entry = find_lost_entry()) obstacles.lost_entry = entry;
}

void LogRestart::check_quorum() {
  if (!has_active_quorum()) {
    // R4: any restarting replica may have been rolled back, so a silent peer may be the only one
    // that holds a chosen entry.
    const std::optional<Processes> repliers = find_all_repliers();
    if (phase_ == Phase::kTakingOver || !repliers || !has_enough_intact_disks()) return;
    // E1: another log may depend on an entry that all six replicas have lost. The marker that
    // follows this restart would take its position.
    if (get_unreported_nodes().any()) return;
    // Equal processes in consecutive exchanges were all running at one instant, at which at most
    // three had lost their disks. Replies from different times could come from more than three.
    if (repliers != previous_repliers_) {
      start_exchange(phase_);
      previous_repliers_ = repliers;
      return;
    }
    PROBE("restart.cold_start");
  }
  if (find_lost_entry()) {
    PROBE("restart.refused_rolled_back_log");
    return;
  }
  is_history_confirmed_ = true;
  if (phase_ == Phase::kQuerying) {
    has_taken_over() ? take_incarnation() : start_takeover();
    return;
  }
  phase_ = Phase::kMerging;
  phase_ticks_ = 0;
  copier_.request_copy();
  check_merge();
}

bool LogRestart::has_taken_over() const {
  return shows_takeover(log_.get_incarnations().at(replica_index_), log_.get_assignment_version());
}

void LogRestart::raise_own_incarnation(std::uint32_t start_count) {
  incarnation_ = {log_.get_assignment_version(), start_count};
  continues_predecessor_ = false;
  Incarnations incarnations{};
  incarnations.at(replica_index_) = incarnation_;
  log_.learn_incarnations(incarnations);
}

void LogRestart::take_incarnation() {
  raise_own_incarnation(log_.get_incarnations().at(replica_index_).start_count + 1);
  start_exchange(Phase::kRegistering);
}

// Registering would supersede the replies that this replica gives for its predecessor, so it waits.
void LogRestart::start_takeover() {
  phase_ = Phase::kHandingOver;
  incarnation_ = {.assignment_version = log_.get_assignment_version()};
  continue_takeover();
}

void LogRestart::continue_takeover() {
  const bool awaits_predecessor =
      handover_.find_predecessor() != nullptr && handover_.has_predecessor_taken_over();
  if (awaits_predecessor) {
    handover_.run_when_confirmed([this] {
      const HandoverReply* const predecessor = handover_.find_copied_state();
      if (predecessor != nullptr && !has_taken_over()) finish_takeover(predecessor->is_active);
    });
  }
  if (phase_ == Phase::kHandingOver &&
      (!awaits_predecessor || handover_.get_silent_ticks() > kHandoverTimeoutTicks)) {
    PROBE("restart.started_takeover");
    raise_own_incarnation(0);
    start_exchange(Phase::kTakingOver);
  }
}

// The mark follows the copied entries in the WAL, and no peer learns of it before it is durable.
void LogRestart::finish_takeover(bool continues_predecessor) {
  phase_ = Phase::kSyncing;
  raise_own_incarnation(kTakeoverStartCount);
  continues_predecessor_ = continues_predecessor;
  log_.run_when_durable([this, nonce = nonce_] {
    if (nonce != nonce_) return;
    continues_predecessor_ ? start_exchange(Phase::kRegistering) : take_incarnation();
  });
}

void LogRestart::check_merge() {
  if (!has_taken_over()) handover_.check_copy();
  if (phase_ != Phase::kMerging) return;
  const LogPosition last = log_.get_entries().get_last();
  if (std::exchange(merged_position_, last) != last) phase_ticks_ = 0;
  if (last < merge_target_) return;
  phase_ = Phase::kSyncing;
  log_.mark_non_empty();
  if (incarnation_.start_count == 0) {
    finish_takeover(/*continues_predecessor=*/false);
    return;
  }
  log_.run_when_durable([this, nonce = nonce_] {
    if (nonce != nonce_) return;
    phase_ = Phase::kActive;
    excluded_nodes_.reset();
    on_active_();
  });
}

}  // namespace quorate
