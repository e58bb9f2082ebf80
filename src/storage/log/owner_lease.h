#pragma once

#include "protocol/node_context.h"

namespace quorate {

// One log replica's opinion of which process is using the log. It only decides when elections
// start; safety does not depend on it.
class OwnerLease {
 public:
  static constexpr std::uint64_t kWriterTicks = 50;
  // A candidate repeats its request more often than a writer its heartbeat.
  static constexpr std::uint64_t kCandidateTicks = 15;

  // Has no effect while the owner of a later epoch is live.
  void renew(NodeId node, ProcessId process, Epoch epoch, std::uint64_t ticks) {
    if (epoch < epoch_ && remaining_ticks_ > 0) return;
    remaining_ticks_ = process == process_ ? std::max(remaining_ticks_, ticks) : ticks;
    node_ = node;
    process_ = process;
    epoch_ = epoch;
  }

  void tick() { remaining_ticks_ -= remaining_ticks_ > 0 ? 1 : 0; }

  // The owner's heartbeats are queued behind a large message.
  void handle_long_transfer(NodeId node) {
    if (node == node_ && remaining_ticks_ > 0) remaining_ticks_ = kWriterTicks;
  }

  void handle_disconnect(NodeId node) {
    if (node == node_) remaining_ticks_ = 0;
  }

  // Returns ProcessId::kNone if no process of first_epoch or later is live.
  [[nodiscard]] ProcessId get_owner(Epoch first_epoch) const {
    return remaining_ticks_ > 0 && epoch_ >= first_epoch ? process_ : ProcessId::kNone;
  }

 private:
  NodeId node_{};
  ProcessId process_ = ProcessId::kNone;
  Epoch epoch_ = 0;
  std::uint64_t remaining_ticks_ = 0;
};

}  // namespace quorate
