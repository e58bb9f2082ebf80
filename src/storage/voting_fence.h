#pragma once

#include "protocol/log_prober.h"
#include "storage/checkpoint.h"

namespace quorate {

// Decides when a storage node that has started may vote (V6). It has forgotten its earlier votes,
// so every attempt that may have counted one must be decided, and the decision applied here.
class VotingFence {
 public:
  // Only the first targets after the start matter.
  void record_targets(const SyncTargets& targets) {
    if (!targets_) targets_ = targets.positions;
  }

  [[nodiscard]] bool needs_fence(Slot slot, Epoch epoch) const {
    return fences_.at(slot).epoch < epoch;
  }

  // Requires a reply to this process.
  void record_fence(const FenceReply& reply) {
    if (needs_fence(reply.slot, reply.epoch)) fences_.at(reply.slot) = reply;
  }

  [[nodiscard]] bool is_passed(const AppliedLogs& applied) const;

  // Returns whether logs include everything that was chosen before this process started.
  [[nodiscard]] bool covers_start(const AppliedLogs& logs) const;

 private:
  std::optional<std::array<LogPosition, kSlotCount>> targets_;
  std::array<FenceReply, kSlotCount> fences_{};
};

}  // namespace quorate
