#pragma once

#include "protocol/log_prober.h"
#include "storage/checkpoint.h"

namespace quorate {

// Decides when a storage node that has started may vote (V6). It has forgotten its earlier votes,
// so every attempt that may have counted one must be decided, and the decision applied here.
class VotingFence {
 public:
  // checkpointed is what the node had applied before it started.
  explicit VotingFence(const AppliedLogs& checkpointed) : checkpointed_(checkpointed) {}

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

  // Returns whether a log lacks entries that this node has checkpointed. That takes more than three
  // lost replicas, and the node's pages then contradict the logs.
  [[nodiscard]] bool are_logs_rolled_back() const;

  // Returns whether logs include everything that was chosen before this process started.
  [[nodiscard]] bool covers_start(const AppliedLogs& logs) const;

 private:
  AppliedLogs checkpointed_;
  std::optional<std::array<LogPosition, kSlotCount>> targets_;
  std::array<FenceReply, kSlotCount> fences_{};
};

}  // namespace quorate
