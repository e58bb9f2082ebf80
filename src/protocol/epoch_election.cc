#include "protocol/epoch_election.h"

#include "base/probe.h"

namespace quorate {
namespace {

// Doubles with each failure, so that an election completes however slow the disks are.
constexpr std::uint64_t kInitialTimeoutTicks = 25;
constexpr std::uint32_t kMaxTimeoutDoublings = 4;
constexpr std::uint64_t kMaxBackoffTicks = 5;
// A longer poll has probably waited for an owner or a replica.
constexpr std::uint64_t kMaxPollDurationTicks = 100;
// Long enough for a candidate's lease to expire, and for the replicas to close its log.
constexpr std::uint64_t kUnregisteredBackoffTicks = 100;
// After repeated failures, a candidate skips a random number of epochs below this. Candidates that
// request one epoch split its grants, whereas a higher one gets them all.
constexpr std::uint64_t kSkippedEpochLimit = 8;

}  // namespace

void EpochElection::start() {
  if (phase_ != Phase::kIdle) return;
  enter_phase(Phase::kPolling);
}

void EpochElection::enter_phase(Phase phase) {
  const Phase previous_phase = std::exchange(phase_, phase);
  if (previous_phase != Phase::kPolling) poll_start_tick_ = context_.get_tick_count();
  phase_ticks_ = 0;
  replies_ = {};
  registrations_ = {};
  if (phase == Phase::kBackingOff) {
    PROBE("election.backed_off");
    ++failure_count_;
    phase_limit_ticks_ = 1 + context_.get_loop().generate_random() % kMaxBackoffTicks;
    // Schema changes wait for a log that ends with an open marker (C2).
    if (previous_phase == Phase::kRegistering && failure_count_ > kMaxTimeoutDoublings) {
      phase_limit_ticks_ += kUnregisteredBackoffTicks;
    }
    return;
  }
  phase_limit_ticks_ = kInitialTimeoutTicks << std::min(failure_count_, kMaxTimeoutDoublings);
  if (is_past_poll()) phase_limit_ticks_ += 2 * poll_duration_ticks_;
  send_requests();
}

void EpochElection::send_requests() {
  const ReplicaSet& replicas = context_.get_placement().get_log_replicas(slot_);
  // While the marker is in flight, the repeated request keeps this candidate the live owner.
  context_.send(replicas, EpochRequest{.slot = slot_,
                                       .candidate = context_.get_process(),
                                       .epoch = phase_ == Phase::kPolling ? 0 : epoch_});
  if (phase_ == Phase::kAppending) context_.send(replicas, marker_request_);
  if (phase_ == Phase::kRegistering) {
    context_.send(context_.get_placement().get_log_replicas(kRegistrySlot),
                  RegistrationRequest{.slot = slot_, .epoch = epoch_});
  }
}

void EpochElection::tick() {
  if (phase_ == Phase::kIdle) return;
  if (++phase_ticks_ >= phase_limit_ticks_) {
    enter_phase(is_past_poll() ? Phase::kBackingOff : Phase::kPolling);
  } else if (phase_ != Phase::kBackingOff && phase_ticks_ % 2 == 0) {
    send_requests();
  }
}

void EpochElection::handle(NodeId sender, const EpochReply& reply) {
  const auto replica_index = context_.get_placement().find_log_replica(slot_, sender);
  const bool is_expected = (phase_ == Phase::kPolling && reply.requested_epoch == 0) ||
                           (phase_ == Phase::kRequesting && reply.requested_epoch == epoch_);
  if (!replica_index || !is_expected || reply.candidate != context_.get_process()) return;
  record_chosen_epoch(reply.status.chosen.epoch);
  highest_seen_epoch_ = std::max(highest_seen_epoch_, reply.status.promised_epoch);
  replies_.record(*replica_index, reply.status.incarnations, reply);

  const std::size_t grant_count = replies_.count_if(std::mem_fn(&EpochReply::is_granted));
  const std::size_t refusal_count = replies_.count_if(std::not_fn(&EpochReply::is_granted));
  if (grant_count >= kQuorum && phase_ == Phase::kPolling) {
    request_epoch();
  } else if (grant_count >= kQuorum) {
    append_marker();
  } else if (phase_ == Phase::kRequesting && refusal_count > 0 &&
             grant_count + refusal_count >= kQuorum) {
    // The remaining replicas may be down, so a contested epoch is not worth waiting for.
    enter_phase(Phase::kBackingOff);
  }
}

void EpochElection::record_chosen_epoch(Epoch epoch) {
  if (epoch <= chosen_epoch_) return;
  chosen_epoch_ = epoch;
  // This candidate's own open marker is no success until it is registered.
  if (marker_kind_ == EntryKind::kOpenMarker &&
      epoch == marker_request_.entry.header.position.epoch) {
    return;
  }
  failure_count_ = 0;
  poll_duration_ticks_ = 0;
}

void EpochElection::request_epoch() {
  poll_duration_ticks_ = std::clamp(context_.get_tick_count() - poll_start_tick_,
                                    poll_duration_ticks_, kMaxPollDurationTicks);
  epoch_ = std::max(epoch_, highest_seen_epoch_) + 1;
  if (failure_count_ > 1) epoch_ += context_.get_loop().generate_random() % kSkippedEpochLimit;
  enter_phase(Phase::kRequesting);
}

void EpochElection::append_marker() {
  EntryHeader previous;
  for (const std::optional<EpochReply>& reply : replies_.get_replies()) {
    if (reply && reply->is_granted && reply->last_header.position > previous.position) {
      previous = reply->last_header;
    }
  }
  marker_request_ = {
      .slot = slot_,
      .previous = previous.position,
      .entry = {
          .header = {.position = {.epoch = epoch_, .index = previous.position.index + 1},
                     .kind = marker_kind_,
                     .dependencies = previous.dependencies,
                     .low_water_mark = make_first_sequence(context_.get_loop().generate_random()),
                     .next_page_number = previous.next_page_number,
                     .membership_version = context_.get_placement().get_version(),
                     .dependency_epochs = previous.dependency_epochs}}};
  enter_phase(Phase::kAppending);
}

void EpochElection::handle(NodeId sender, const LogStatusReport& report) {
  const auto replica_index = context_.get_placement().find_log_replica(slot_, sender);
  if (!replica_index || phase_ != Phase::kAppending) return;
  tracker_.record(*replica_index, report.status);
  if (tracker_.get_chosen().epoch == epoch_) {
    marker_kind_ == EntryKind::kOpenMarker ? enter_phase(Phase::kRegistering) : report_success();
  } else if (report.status.promised_epoch > epoch_) {
    enter_phase(Phase::kBackingOff);
  }
}

void EpochElection::handle(NodeId sender, const RegistrationReply& reply) {
  const auto replica_index = context_.get_placement().find_log_replica(kRegistrySlot, sender);
  if (!replica_index || phase_ != Phase::kRegistering) return;
  registrations_.record(*replica_index, reply.incarnations, reply);
  const auto is_current = [&](const RegistrationReply& other) {
    return other.request.slot == slot_ && other.request.epoch == epoch_;
  };
  if (registrations_.count_if(is_current) >= kQuorum) report_success();
}

void EpochElection::report_success() {
  phase_ = Phase::kIdle;
  failure_count_ = 0;
  poll_duration_ticks_ = 0;
  on_success_(marker_request_.entry.header);
}

}  // namespace quorate
