#pragma once

#include "protocol/node_context.h"

namespace quorate {

// Orders storage nodes by measured round-trip time, so that requests which need one replica go to
// a near and healthy one.
class ReplicaRanking {
 public:
  explicit ReplicaRanking(const NodeContext& context) : context_(context) {}

  void record_reply(NodeId node, Duration round_trip, bool is_serving_pages);
  void record_disconnect(NodeId node) { samples_[node] = {}; }

  // Returns the replica with the given rank, modulo kReplicaCount. Rank 0 is the best.
  [[nodiscard]] NodeId choose_replica(ReplicaSet replicas, std::size_t rank) const;

  [[nodiscard]] Duration get_round_trip(NodeId node) const {
    return samples_.get_value(node).round_trip;
  }

 private:
  struct Sample {
    Duration round_trip{};
    // The node ranks last once another has replied at this time or later.
    MonotonicTime expiry = MonotonicTime::min();
  };

  const NodeContext& context_;
  NodeArray<Sample> samples_;
  MonotonicTime last_reply_time_ = MonotonicTime::min();
};

}  // namespace quorate
