#pragma once

#include <absl/functional/any_invocable.h>

#include "protocol/chosen_tracker.h"
#include "protocol/node_context.h"

namespace quorate {

// Acquires the next epoch of one log and gets a marker entry chosen in it (L4), which ends every
// earlier epoch. A writer opens its slot this way, and a storage node closes a silent writer's.
// A writer's epoch is then registered (L6). Retries until it succeeds or is cancelled.
class EpochElection {
 public:
  using SuccessHandler = absl::AnyInvocable<void(const EntryHeader& marker)>;

  EpochElection(NodeContext& context, Slot slot, EntryKind marker_kind, SuccessHandler on_success)
      : context_(context),
        slot_(slot),
        marker_kind_(marker_kind),
        on_success_(std::move(on_success)) {}

  // Has no effect while running.
  void start();
  void cancel() { phase_ = Phase::kIdle; }

  // Returns whether replicas may have granted an epoch to this run.
  [[nodiscard]] bool is_past_poll() const { return phase_ > Phase::kPolling; }

  void tick();
  void handle(NodeId sender, const EpochReply& reply);
  void handle(NodeId sender, const LogStatusReport& report);
  void handle(NodeId sender, const RegistrationReply& reply);

 private:
  enum class Phase : std::uint8_t {
    kIdle,
    kBackingOff,
    kPolling,
    kRequesting,
    kAppending,
    kRegistering
  };

  void enter_phase(Phase phase);
  void send_requests();
  void request_epoch();
  void record_chosen_epoch(Epoch epoch);
  void append_marker();
  void report_success();

  NodeContext& context_;
  Slot slot_;
  EntryKind marker_kind_;
  SuccessHandler on_success_;

  Phase phase_ = Phase::kIdle;
  std::uint64_t phase_ticks_ = 0;
  // The length of the backoff or the timeout of the phase.
  std::uint64_t phase_limit_ticks_ = 0;
  // These two outlast a cancelled run, until a marker is chosen.
  std::uint32_t failure_count_ = 0;
  // The longest time that a successful poll has taken, which estimates the round trip.
  std::uint64_t poll_duration_ticks_ = 0;
  // Of the polls since the last start or backoff.
  std::uint64_t poll_start_tick_ = 0;
  // The highest of an entry that a replica has reported as chosen.
  Epoch chosen_epoch_ = 0;
  // Never reused, so that this process appends at most one marker in an epoch.
  Epoch epoch_ = 0;
  Epoch highest_seen_epoch_ = 0;
  ReplySet<EpochReply> replies_;
  AppendRequest marker_request_;
  ChosenTracker tracker_;
  ReplySet<RegistrationReply> registrations_;
};

}  // namespace quorate
