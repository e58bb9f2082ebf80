#pragma once

#include <bitset>

#include "protocol/node_context.h"

namespace quorate {

// Collects the proof of health of rule E7: four replicas of every group answer one request, which
// only a node does that has recovered and has a quorum. Performs no I/O.
class HealthProbe {
 public:
  explicit HealthProbe(NodeContext& context) : context_(context) {}

  // Returns the membership version of the latest proof, unless that proof has expired.
  [[nodiscard]] std::optional<MembershipVersion> find_healthy_version() const;

  // Returns whether the latest proof also shows, for each segment, a replica that has read all its
  // pages after snapshot_time.
  [[nodiscard]] bool has_verified_pages(MonotonicTime snapshot_time) const;

  // Call it at each tick while a proof may be needed.
  void send_request_if_due(std::optional<MonotonicTime> snapshot_time);
  void handle_reply(NodeId sender, const HealthReply& reply);

 private:
  struct Round {
    Nonce nonce = 0;
    MembershipVersion version = 0;
    // The age of a proof counts from here, because a paused process receives replies late.
    MonotonicTime start_time;
    std::optional<MonotonicTime> snapshot_time;
    NodeSet healthy_nodes;
    std::bitset<kMaxSegmentCount> verified_segments;
  };

  [[nodiscard]] bool is_younger_than(const Round& round, Duration age) const {
    return context_.get_time() - round.start_time < age;
  }

  NodeContext& context_;
  std::optional<Round> running_round_;
  std::optional<Round> completed_round_;
};

}  // namespace quorate
