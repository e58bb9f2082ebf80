#pragma once

#include "protocol/log_prober.h"
#include "storage/checkpoint.h"

namespace quorate {

// Decides when a storage node that has started (V6) or been promoted (M4) may vote. It does not
// know the earlier votes of its replicas, so every attempt that may have counted one must be
// decided, and the decision applied here.
class VotingFence {
 public:
  // Closes the fence if version, the latest that promoted this node, is a new one.
  void record_promotion(MembershipVersion version);

  // Returns whether the fence needs the targets of a round that starts now, as next_round.
  bool request_targets(const AppliedLogs& applied, std::uint64_t next_round);
  void record_targets(const SyncTargets& targets);

  [[nodiscard]] bool needs_fence(Slot slot, Epoch epoch) const {
    return !passed_at_ && fences_.at(slot).epoch < epoch;
  }

  // Requires a reply to this process.
  void record_fence(const FenceReply& reply) {
    if (needs_fence(reply.slot, reply.epoch)) fences_.at(reply.slot) = reply;
  }

  void try_pass(const AppliedLogs& applied);
  [[nodiscard]] bool is_passed() const { return passed_at_.has_value(); }

  // Returns whether the fence is passed, and entries include what had been applied by then.
  [[nodiscard]] bool is_covered_by(const Snapshot& entries) const {
    return passed_at_ && entries.includes(*passed_at_);
  }

 private:
  [[nodiscard]] bool are_attempts_decided(Slot slot, LogPosition target,
                                          const LogProgress& log) const;

  MembershipVersion promotion_version_ = 0;
  std::optional<std::uint64_t> first_round_;
  std::optional<std::array<LogPosition, kSlotCount>> targets_;
  std::array<FenceReply, kSlotCount> fences_{};
  std::optional<Snapshot> passed_at_;
};

}  // namespace quorate
